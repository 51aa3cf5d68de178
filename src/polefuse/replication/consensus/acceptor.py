"""The Paxos acceptor of all registers of one sector."""

from collections.abc import Iterable
from typing import Final

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.vote_list import Vote, VoteList
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.consensus.voters import UNFENCED_WEIGHT, Voters, compute_vote_weight
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import (
    CACHED_FRAMES,
    EARLIEST_VOTE_NS,
    EPOCH_LEAD_FRAMES,
    PLAN_SCOPE_FRAMES,
    ROUND_TIMEOUT_NS,
)
from polefuse.replication.load.overloads import OverloadRecord
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import (
    Accept,
    Accepted,
    Message,
    Prepare,
    Promise,
    Receipt,
    Reject,
    Seal,
    Sealed,
)
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.requests import AcceptRecord, LogRecord, PromiseRecord, SealRecord
from polefuse.storage.values import Ballot, Epoch, Span

_MAX_PROMISE_COUNT: Final = 128
# Bounds the memory of a proposer whose disk keeps failing.
_MAX_HELD_VOTE_COUNT: Final = 64
# By this age, the live stream has passed a paused frame.
_PAUSED_VOTE_DELAY_NS: Final = 2 * ROUND_TIMEOUT_NS


def _build_vote(record: PromiseRecord | AcceptRecord) -> Vote:
    frames = record.span if isinstance(record, AcceptRecord) else record
    return frames.start, frames.stop, record.ballot, record


def _get_ballot(vote: Vote) -> Ballot:
    return vote[2]


class Acceptor:
    """Keeps each vote until its frames are in the history files."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        learner: Learner,
        writer: VoteWriter,
        losses: DiskLosses,
        overloads: OverloadRecord,
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._learner = learner
        self._writer = writer
        self._losses = losses
        self._overloads = overloads
        self._votes = VoteList()
        self._held_records: dict[tuple[int, int], AcceptRecord] = {}  # unwritten votes, by frames
        self._sealed_frame: int | None = None
        self._sealed_members: tuple[int, ...] = ()

    @property
    def _can_write(self) -> bool:
        return self._writer.can_vote and not self._learner.is_backlogged

    def load_record(self, record: PromiseRecord | AcceptRecord | SealRecord) -> None:
        """Adopt a record of the vote log."""
        if isinstance(record, SealRecord):
            self._sealed_frame, self._sealed_members = record.frame, record.members
        else:
            self._add_vote(_build_vote(record))

    def list_records(self) -> list[LogRecord]:
        """Return the records from which load_record rebuilds this state, but for held votes."""
        votes = self._votes.items
        records: list[LogRecord] = [vote[3] for vote in votes if not self._is_held(vote)]
        if (sealed_frame := self.get_sealed_frame()) is not None:
            records.append(SealRecord(sealed_frame, self._sealed_members))
        return records

    def list_accepted_spans(self) -> list[Span]:
        """Return the accepted values of single frames, by descending ballot."""
        return [
            record.span
            for start, stop, _, record in sorted(self._votes.items, key=_get_ballot, reverse=True)
            if stop == start + 1 and isinstance(record, AcceptRecord)
        ]

    def list_needed_proofs(self) -> list[AcceptRecord]:
        """Return the proofs of the frames that are unknown or stored as lost."""
        known, lost = self._learner.known, self._learner.lost
        first_frame = min([known.find_absent(self._votes.first_frame), *lost.bounds[:1]])
        return [
            record
            for start, stop, _, record in self._votes.list_tail(first_frame)
            if isinstance(record, AcceptRecord) and record.has_proven_result
            if not known.covers(start, stop) or lost.overlaps(start, stop)
        ]

    def has_accepted(self, span: Span) -> bool:
        """Return whether the newest vote on the single frame of span is written, with its value."""
        if span.stop == span.start + 1:
            for vote in reversed(self._votes.list_tail(span.start)):
                if vote[0] == span.start and isinstance(record := vote[3], AcceptRecord):
                    return record.span == span and not self._is_held(vote)
        return False

    def has_voted(self, frame: int, ballot: Ballot) -> bool:
        """Return whether ballot is the highest for which this replica has voted on frame."""
        votes = self._votes.list_tail(frame)
        return (
            max((item[2] for item in votes if item[0] <= frame < item[1]), default=None) == ballot
        )

    def get_sealed_frame(self) -> int | None:
        """Return the undecided frame that may decide a new epoch."""
        frame = self._sealed_frame
        if frame is not None and (
            frame in self._learner.known
            or self._membership.epochs.items[-1].first_frame >= frame + EPOCH_LEAD_FRAMES
        ):
            self._sealed_frame = None
        return self._sealed_frame

    def get_sealed_members(self) -> tuple[int, ...]:
        """Return the members of the epoch that the sealed frame may decide."""
        return () if self.get_sealed_frame() is None else self._sealed_members

    def list_seals(self) -> list[SealRecord]:
        """Return the seals of unknown frames that this replica and its reachable peers hold."""
        seals = [(self.get_sealed_frame(), self._sealed_members)]
        for summary in self._membership.get_current_summaries().values():
            seals.append((summary.sealed_frame, summary.sealed_members))
        return [
            SealRecord(frame, members)
            for frame, members in seals
            if frame is not None and frame not in self._learner.known
        ]

    def find_voters(self, epoch: Epoch) -> Voters:
        """Return the voters of the frames of epoch."""
        return self._membership.find_voters(epoch, self.get_sealed_members())

    def receive_prepare(self, node: int, message: Prepare) -> None:
        """Promise, and report the accepted values."""
        start, stop = message.start, message.stop
        vote = _build_vote(PromiseRecord(message.ballot, start, stop))
        if self._admit_vote(node, vote, message) and self._can_write:
            accepted = [
                record
                for old_start, old_stop, _, record in self._votes.list_tail(start)
                if old_start < stop and start < old_stop and isinstance(record, AcceptRecord)
            ]
            weight = compute_vote_weight(start, self._fence.frame)
            losses = self._losses.reported_record
            ranges = self._overloads.find_range(), self._overloads.find_pause_range()
            # The votes on a damaged frame were pruned.
            is_damaged = self._learner.damaged.overlaps(start, stop)
            witness_frame = stop if is_damaged else self._fence.witness_frame
            process = self._membership.identity.incarnation, witness_frame
            reply = Promise(message.ballot, start, weight, accepted, losses, *ranges, *process)
            self._cast_vote((node,), vote, reply)

    def receive_accept(self, node: int, message: Accept, has_witness: bool = False) -> bool:
        """Accept a value, and return whether as a witness of its frames.

        has_witness states that another witness has accepted message, which is this replica's own.
        """
        ballot, span = message.ballot, message.span
        incarnation = self._membership.identity.incarnation
        is_witness = span.start >= self._fence.witness_frame
        has_witness |= message.is_witnessed and node != self._membership.node
        record = self._build_record(message, is_witness, has_witness)
        vote = span.start, span.stop, ballot, record
        # An earlier process may have promised a higher ballot since phase 1 of this one.
        may_accept = is_witness or incarnation in message.promised_incarnations
        if not (self._admit_vote(node, vote, message) and self._can_write and may_accept):
            return False
        weight = compute_vote_weight(span.start, self._fence.frame)
        losses = self._losses.reported_record
        reply = Accepted(ballot, span.start, weight, incarnation, losses, record.is_proven)
        nodes: tuple[int, ...] = (node,)
        if message.learners:
            nodes = tuple({*message.learners, node, self._membership.node})
        self._cast_vote(nodes, vote, reply)
        self._held_records.pop(vote[:2], None)
        is_peer = node != self._membership.node
        if message.needs_receipt and is_peer and record.is_proven and weight == UNFENCED_WEIGHT:
            self._outbox.send_message((node,), Receipt(ballot, span.start))
        return is_witness

    def hold_vote(self, message: Accept) -> bool:
        """Accept this witness's own message only in memory, and return whether it may.

        Promises report the vote, but it counts only once receive_accept has written it. It needs no
        disk, so the votes of the peers are proofs even while the local disk fails.
        """
        span = message.span
        record = self._build_record(message, is_witness=True, has_witness=False)
        vote = span.start, span.stop, message.ballot, record
        has_capacity = self._can_write or len(self._held_records) < _MAX_HELD_VOTE_COUNT
        if is_admitted := has_capacity and self._admit_vote(self._membership.node, vote, message):
            # A checkpoint still needs the written records that the held one supersedes.
            votes = self._votes.list_tail(span.start)
            written = [old for old in votes if _supersedes(vote, old) and not self._is_held(old)]
            self._add_vote(vote, written)
            self._held_records[vote[:2]] = record
        return is_admitted

    def save_proof(self, proof: AcceptRecord) -> bool:
        """Write a peer's proof, and return whether this replica keeps it. It is no new vote.

        It keeps the ballot at which its value was proposed, so any promise may report it.
        """
        span, learner = proof.span, self._learner
        is_stored = learner.stored.covers(span.start, span.stop)
        if not self._can_write or (is_stored and not learner.lost.overlaps(span.start, span.stop)):
            return False
        ballot, ballots = proof.ballot, tuple[Ballot, ...]()
        for *_, old in self._votes.list_tail(span.start):
            if isinstance(old, AcceptRecord) and old.span == span:
                ballot, ballots = max(ballot, old.ballot), old.list_witnessed_ballots()
        record = AcceptRecord(ballot, span, ballots, is_proven=True)
        self._add_vote(_build_vote(record))
        self._writer.write_vote([record], (), None)
        return True

    def receive_seal(self, node: int, message: Seal) -> None:
        """Promise to vote in the possible new epoch only jointly until its frame is decided."""
        epochs = self._membership.epochs.items
        is_repeat = (message.frame, message.members) == (self._sealed_frame, self._sealed_members)
        sealed_frame = self.get_sealed_frame()
        # Quorums do not depend on an epoch that keeps the members.
        is_replaceable = sealed_frame is None or (
            {*self._sealed_members} == {*epochs[-1].configuration.members}
            and message.frame >= sealed_frame + EPOCH_LEAD_FRAMES
        )
        if (
            self._writer.can_vote
            and message.epoch_count == len(epochs)
            and message.epoch_checksum in (None, self._membership.epochs.checksum)
            and message.frame > epochs[-1].first_frame
            and self._fence.highest_frame + PLAN_SCOPE_FRAMES < message.frame + EPOCH_LEAD_FRAMES
            and (is_replaceable or is_repeat)
        ):
            record = SealRecord(message.frame, message.members)
            self.load_record(record)
            expiry_frame = self._learner.durable_manifest.expiry_frame
            reply = Sealed(message.frame, message.members, expiry_frame)
            self._writer.write_vote([record], (node,), reply)

    def prune_votes(self) -> None:
        """Drop the votes on stored frames, and bound the promises that a long outage leaves."""
        stored = self._learner.stored
        votes = [
            vote
            for vote in self._votes.items
            if not stored.covers(*vote[:2]) or self._is_recoverable(vote[3])
        ]
        self._votes = VoteList(votes)
        self._held_records = {
            key: record for key, record in self._held_records.items() if not stored.covers(*key)
        }
        promises = [record for *_, record in votes if isinstance(record, PromiseRecord)]
        if len(promises) > _MAX_PROMISE_COUNT:
            # Promising more frames at a higher ballot is always safe.
            oldest = sorted(promises, key=lambda vote: vote.stop)[: -_MAX_PROMISE_COUNT // 2]
            ballot, start = max(vote.ballot for vote in oldest), min(vote.start for vote in oldest)
            self._add_vote(_build_vote(PromiseRecord(ballot, start, oldest[-1].stop)))

    def _build_record(self, message: Accept, is_witness: bool, has_witness: bool) -> AcceptRecord:
        """Return the vote for message, with the evidence of the vote that it supersedes."""
        span = message.span
        ballots: tuple[Ballot, ...] = ()
        is_proven = message.is_decided or (
            is_witness
            and has_witness
            and not message.sealed_groups
            and self._membership.node in self._membership.epochs.get_members(span.start)
        )
        for _, _, _, record in self._votes.list_tail(span.start):
            if isinstance(record, AcceptRecord) and record.span == span:
                ballots, is_proven = record.list_witnessed_ballots(), is_proven or record.is_proven
        if is_witness and message.ballot not in ballots:
            ballots = (*ballots, message.ballot)
        return AcceptRecord(message.ballot, span, ballots, is_proven)

    def _is_held(self, vote: Vote) -> bool:
        return vote[3] is self._held_records.get(vote[:2])

    def _is_recoverable(self, record: PromiseRecord | AcceptRecord) -> bool:
        return (
            isinstance(record, AcceptRecord)
            and self._learner.lost.overlaps(record.span.start, record.span.stop)
            and record.has_proven_result
        )

    def _admit_vote(self, node: int, vote: Vote, request: Prepare | Accept) -> bool:
        """Return whether to cast vote. If not, tell node about a decision or a higher ballot."""
        learner = self._learner
        start, stop, ballot, _ = vote
        # The votes on a known frame may have been pruned.
        if self._learner.known.overlaps(start, stop):
            spans = learner.list_cached_spans(start, stop)[:CACHED_FRAMES]
            if node != self._membership.node:
                learner.send_spans((node,), spans, start < self._timeline.get_first_live_frame())
            return False
        for old_start, old_stop, old_ballot, _ in self._votes.list_tail(start):
            if start < old_stop and old_start < stop and old_ballot > ballot:
                # A range may overlap many promises, which would each cost one more round.
                number = max(item.number for _, _, item, _ in self._votes.items)
                self._outbox.send_message((node,), Reject(ballot, start, number))
                return False
        # Only the local proposer knows that it must not get a new value. An uncertain frame gets
        # none from any proposer, and a restore must declare it lost even if all copies lack it.
        if (
            learner.damaged.bounds
            and node != self._membership.node
            and learner.damaged.overlaps(start, stop)
            and not (self._losses.is_uncertain(start) and self._losses.may_decide(start, stop))
        ):
            return False
        return (
            # A fence's clock bound assumes that nobody votes on a future frame.
            self._timeline.clock.is_synchronized
            and self._timeline.get_age_ns(stop - 1) >= EARLIEST_VOTE_NS
            # The epoch and the seal extend to the frames that the value and its owner plan.
            and request.revision == self._membership.epochs.get_plan_revision(stop - 1)
            and request.start_revision in (0, self._membership.epochs.get_revision(start))
            and (
                self._sealed_frame is None
                or self._sealed_members in request.sealed_groups
                or not self._is_sealed(stop - 1 + PLAN_SCOPE_FRAMES)
            )
            and (
                start > self._membership.epochs.paused_frame
                or self._timeline.get_age_ns(start) >= _PAUSED_VOTE_DELAY_NS
            )
        )

    def _is_sealed(self, frame: int) -> bool:
        """Return whether frame lies in an epoch that may have been decided."""
        sealed_frame = self.get_sealed_frame()
        return sealed_frame is not None and frame >= sealed_frame + EPOCH_LEAD_FRAMES

    def _cast_vote(self, nodes: tuple[int, ...], vote: Vote, reply: Message) -> None:
        start, stop, ballot, record = vote
        if self._learner.stored.overlaps(start, stop):
            fail_invariant(f"{ballot} gets a vote on frame {start}, which could be decided twice")
        is_held = bool(self._held_records) and record == self._held_records.get(vote[:2])
        if vote in self._votes.list_tail(start) and not is_held:
            self._writer.write_vote([], nodes, reply)
        else:
            self._add_vote(vote)
            self._writer.write_vote([record], nodes, reply)

    def _add_vote(self, vote: Vote, kept_votes: Iterable[Vote] = ()) -> None:
        """Add vote, and drop those that it supersedes, except for kept_votes."""
        start, stop, _, _ = vote
        votes = []
        for old in self._votes.list_tail(start):
            if _conflicts(vote, old):
                fail_invariant(f"{vote[2]} proposes two values for frame {start}")
            if not _supersedes(vote, old):
                votes.append(old)
        self._votes.replace_tail(start, (*votes, *kept_votes, vote))
        self._fence.observe_frame(stop - 1)


def _conflicts(new: Vote, old: Vote) -> bool:
    (start, stop, ballot, record), (old_start, old_stop, old_ballot, old_record) = new, old
    return (
        ballot == old_ballot
        and start < old_stop
        and old_start < stop
        and isinstance(record, AcceptRecord)
        and isinstance(old_record, AcceptRecord)
        and record.span.value != old_record.span.value
    )


def _may_replace(record: PromiseRecord | AcceptRecord, old_record: AcceptRecord) -> bool:
    """Only another proof replaces a proof, whose outcome may have been served."""
    return isinstance(record, AcceptRecord) and (
        record.has_proven_result or not old_record.has_proven_result
    )


def _supersedes(new: Vote, old: Vote) -> bool:
    (start, stop, ballot, record), (old_start, old_stop, old_ballot, old_record) = new, old
    return (
        start <= old_start
        and old_stop <= stop
        and old_ballot <= ballot
        and (isinstance(old_record, PromiseRecord) or _may_replace(record, old_record))
    )
