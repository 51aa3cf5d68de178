"""Learns the decisions of peers' rounds, from their votes or from an announcement."""

from collections.abc import Callable

import msgspec

from polefuse.constants import REPLICA_COUNT
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.proofs import has_enough_proofs
from polefuse.replication.consensus.voters import UNFENCED_WEIGHT
from polefuse.replication.limits import LIVE_FRAMES
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Accept, Accepted, Decided
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import Ballot, Span


class _BallotVotes(msgspec.Struct, gc=False):
    """The Accept of one ballot for a frame, and each node's unfenced vote on it."""

    accept: Accept | None = None
    votes: dict[int, Accepted] = msgspec.field(default_factory=dict)


class CommitReceiver:
    """Passes each decided span to learn_span, if this replica knows the epochs before it.

    Counting the votes here saves the half round trip back to the proposer, which may have failed.
    """

    def __init__(
        self,
        membership: Membership,
        learner: Learner,
        losses: DiskLosses,
        learn_span: Callable[[Span], None],
    ) -> None:
        self._membership = membership
        self._learner = learner
        self._losses = losses
        self._learn_span = learn_span
        self._votes_by_frame: dict[int, dict[Ballot, _BallotVotes]] = {}

    def observe_accept(self, message: Accept) -> None:
        """Keep a peer's Accept until its votes have arrived."""
        ballot_votes = self._get_ballot_votes(message.span.start, message.ballot)
        ballot_votes.accept = message
        self._count_votes(ballot_votes)

    def receive_accepted(self, node: int, message: Accepted) -> None:
        """Count a vote in a peer's round."""
        if message.weight == UNFENCED_WEIGHT and message.start not in self._learner.known:
            ballot_votes = self._get_ballot_votes(message.start, message.ballot)
            ballot_votes.votes[node] = message
            self._count_votes(ballot_votes)

    def receive_decided(self, _node: int, message: Decided) -> None:
        """Learn the values in message."""
        for span in message.spans:
            self._receive_span(span, message)

    def _get_ballot_votes(self, frame: int, ballot: Ballot) -> _BallotVotes:
        """An owner can complete its round after a takeover has started, so several may count."""
        if frame not in self._votes_by_frame:
            if len(self._votes_by_frame) >= LIVE_FRAMES:
                del self._votes_by_frame[min(self._votes_by_frame)]
            self._votes_by_frame[frame] = {}
        if ballot not in (ballots := self._votes_by_frame[frame]):
            if len(ballots) >= REPLICA_COUNT:
                del ballots[min(ballots)]
            ballots[ballot] = _BallotVotes()
        return ballots[ballot]

    def _count_votes(self, ballot_votes: _BallotVotes) -> None:
        accept, votes = ballot_votes.accept, ballot_votes.votes
        if accept is None or len(votes) <= REPLICA_COUNT // 2:
            return
        span, epochs = accept.span, self._membership.epochs
        members = epochs.get_members(span.start)
        voters = [
            node
            for node, vote in votes.items()
            if node in members and self._membership.is_vote_current(node, vote.incarnation)
        ]
        if not has_enough_proofs(span, [node for node in voters if votes[node].is_proven]):
            return
        has_epoch = accept.revision == epochs.get_plan_revision(span.stop - 1)
        is_quorum = has_epoch and len(voters) > REPLICA_COUNT // 2
        if is_quorum and self._losses.may_decide(span.start, span.stop):
            del self._votes_by_frame[span.start]
            self._receive_span(span, accept)
            if span.start < epochs.items[-1].first_frame and span.start in self._learner.known:
                # The proposer may never learn it, and a joining member has no votes to count.
                self._learner.send_spans({*epochs.get_members(MAX_FRAME)} - {*members}, [span])

    def _receive_span(self, span: Span, message: Accept | Decided) -> None:
        epochs = self._membership.epochs
        if message.epoch_checksum != epochs.checksum:
            # The sender may hold another first epoch.
            if not (epochs.items and self._learner.known.bounds):
                return
            # A known frame never hides an unknown epoch.
            if not epochs.includes_epochs(message.epoch_checksum, span.value.next_epoch):
                return
        self._learn_span(span)
