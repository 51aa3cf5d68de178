"""Runs Paxos rounds over one frame or a range of frames."""

import itertools
from collections.abc import Callable, Collection

import msgspec

from polefuse.constants import PLAN_LEAD_FRAMES, REPLICA_COUNT
from polefuse.replication.disk_losses import DiskLosses
from polefuse.replication.fence import Fence
from polefuse.replication.frame_set import FrameSet
from polefuse.replication.interface import ProposalRequest
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import (
    HEDGE_OFFSET_NS,
    HEDGE_TIMEOUT_NS,
    LATEST_PROPOSAL_NS,
    NEVER_NS,
    PREEMPTION_GRACE_NS,
    RETRANSMIT_INTERVAL_NS,
    ROUND_TIMEOUT_NS,
)
from polefuse.replication.membership import Membership
from polefuse.replication.messages import (
    Accept,
    Accepted,
    Commit,
    Decided,
    Prepare,
    Promise,
    Reject,
)
from polefuse.replication.outbox import Outbox
from polefuse.replication.storage_requests import AcceptRecord
from polefuse.replication.timeline import Timeline
from polefuse.replication.values import (
    LOST_OUTCOME,
    OWNER_BALLOT_NUMBER,
    Ballot,
    Epoch,
    Span,
    Value,
)
from polefuse.replication.voters import Voters


class _Round(msgspec.Struct, gc=False):
    """One phase of one ballot. request is None while the application prepares a proposal."""

    start: int
    stop: int
    ballot: Ballot
    epoch: Epoch
    expiry_ns: int
    request: Prepare | Accept | None = None
    voters: Voters = Voters(())
    retransmit_ns: int = NEVER_NS
    retransmit_interval_ns: int = RETRANSMIT_INTERVAL_NS
    weights: dict[int, int] = msgspec.field(default_factory=dict)
    # The members that get request only with its first retransmission.
    skipped_nodes: list[int] = msgspec.field(default_factory=list)
    accepted: list[AcceptRecord] = msgspec.field(default_factory=list)


class Proposer:
    """proposals holds the application's values for undecided frames, for use in later rounds."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        damaged: FrameSet,
        losses: DiskLosses,
        learn_span: Callable[[Span], None],
        find_voters: Callable[[Epoch], Voters],
    ) -> None:
        self.proposals: dict[int, Value] = {}
        self.rounds: dict[int, _Round] = {}  # by start
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._damaged = damaged
        self.is_congested: Callable[[], bool] = bool
        self.losses = losses
        self._learn_span = learn_span
        self.find_voters = find_voters
        self._owner_ballot = Ballot(OWNER_BALLOT_NUMBER, *self._membership.identity)
        self._ballot_number = OWNER_BALLOT_NUMBER
        self._previous_round: _Round | None = None  # the latest that decided a value

    def has_round(self, start: int, stop: int) -> bool:
        """Return whether a round for any frame of [start, stop) is in progress."""
        return any(item.start < stop and start < item.stop for item in self.rounds.values())

    def submit_proposal(self, frame: int, value: Value, is_owner: bool) -> None:
        """Propose value at the owner's ballot, or in the takeover round that waits for it."""
        span = Span(frame, frame + 1, self.proposals.setdefault(frame, value))
        if (round_ := self.rounds.get(frame)) is not None:
            if round_.request is None:
                self._start_accept(round_.ballot, round_.epoch, round_.expiry_ns, span)
        elif (
            is_owner
            and self._is_writable(frame)
            and (epoch := self._membership.epochs.get_epoch(frame))
        ):
            self._start_owner_round(epoch, span)

    def start_prepare(self, start: int, stop: int, epoch: Epoch) -> None:
        """Start phase 1 for [start, stop) with a new ballot."""
        self._ballot_number += 1
        ballot = Ballot(self._ballot_number, *self._membership.identity)
        expiry_ns = self._timeline.now.monotonic_ns + ROUND_TIMEOUT_NS
        request = Prepare(self._membership.epochs.get_plan_revision(stop - 1), ballot, start, stop)
        self._start_round(_Round(start, stop, ballot, epoch, expiry_ns, request))

    def observe_ballot(self, ballot_number: int) -> None:
        """Make later ballots higher than ballot_number."""
        self._ballot_number = max(self._ballot_number, ballot_number)

    def receive_promise(self, node: int, message: Promise) -> None:
        """Count a promise, and start phase 2 on a quorum."""
        round_ = self._find_round(message.ballot, message.start)
        if (
            round_ is not None
            and isinstance(round_.request, Prepare)
            and node not in round_.weights
        ):
            round_.weights[node] = message.weight
            round_.accepted += message.accepted
            if round_.voters.is_quorum(round_.weights):
                self._finish_prepare(round_)

    def receive_accepted(self, node: int, message: Accepted) -> None:
        """Count a vote, and announce the decision on a quorum."""
        round_ = self._find_round(message.ballot, message.start)
        if round_ is not None and isinstance(round_.request, Accept):
            round_.weights[node] = message.weight
            if round_.voters.is_quorum(round_.weights) and self.losses.may_decide(
                round_.start, round_.stop
            ):
                self._announce_decision(round_, round_.request.span)

    def receive_reject(self, _node: int, message: Reject) -> None:
        """End a preempted round shortly: the other two votes may still complete it."""
        self.observe_ballot(message.promised_number)
        if (round_ := self._find_round(message.ballot, message.start)) is not None:
            grace_end_ns = self._timeline.now.monotonic_ns + PREEMPTION_GRACE_NS
            round_.expiry_ns = min(round_.expiry_ns, grace_end_ns)

    def poll_rounds(self, known: FrameSet) -> int:
        """Drop finished rounds, retransmit, and return the time at which that is next due."""
        now_ns = self._timeline.now.monotonic_ns
        deadline_ns = NEVER_NS
        for round_ in list(self.rounds.values()):
            if now_ns >= round_.expiry_ns or known.overlaps(round_.start, round_.stop):
                del self.rounds[round_.start]
                continue
            if now_ns >= round_.retransmit_ns:
                self._retransmit_request(round_)
            deadline_ns = min(deadline_ns, round_.expiry_ns, round_.retransmit_ns)
        return deadline_ns

    def _is_writable(self, frame: int) -> bool:
        """Return whether frame may get a new value, because none can have been lost."""
        return frame not in self._damaged and not self.losses.is_uncertain(frame)

    def _find_round(self, ballot: Ballot, start: int) -> _Round | None:
        round_ = self.rounds.get(start)
        # No quorum combines votes from across two disk losses.
        if (
            round_
            and round_.ballot == ballot
            and self._timeline.now.monotonic_ns < round_.expiry_ns
        ):
            return round_
        return None

    def _start_owner_round(self, epoch: Epoch, span: Span) -> None:
        """Ask only the previous frame's quorum at first, which saves the third member's fsync."""
        previous = self._previous_round
        first_nodes: Collection[int] = ()
        if previous and previous.epoch is epoch and previous.stop >= span.start - PLAN_LEAD_FRAMES:
            first_nodes = previous.weights
        expiry_ns = self._timeline.now.monotonic_ns + ROUND_TIMEOUT_NS
        self._start_accept(self._owner_ballot, epoch, expiry_ns, span, first_nodes)

    def _start_accept(
        self,
        ballot: Ballot,
        epoch: Epoch,
        expiry_ns: int,
        span: Span,
        first_nodes: Collection[int] = (),
    ) -> None:
        request = Accept(self._membership.epochs.get_plan_revision(span.stop - 1), ballot, span)
        round_ = _Round(span.start, span.stop, ballot, epoch, expiry_ns, request)
        self._start_round(round_, first_nodes)

    def _start_round(self, round_: _Round, first_nodes: Collection[int] = ()) -> None:
        """Send the request to this replica and first_nodes, or to all members if that is empty."""
        members = round_.epoch.configuration.members
        if self._membership.node not in members:
            return
        # A fence covers every round that may count an old vote.
        self._fence.observe_frame(round_.stop - 1)
        round_.voters = self.find_voters(round_.epoch)
        self.rounds[round_.start] = round_
        nodes: list[int] = []
        for node in round_.voters.nodes:
            is_asked = node in first_nodes or node == self._membership.node or not first_nodes
            (nodes if is_asked else round_.skipped_nodes).append(node)
        self._send_request(round_, nodes)
        if round_.skipped_nodes and not self.is_congested():
            hedge_ns = self._timeline.get_capture_ns(round_.start) + HEDGE_OFFSET_NS
            round_.retransmit_ns = min(hedge_ns, self._timeline.now.monotonic_ns + HEDGE_TIMEOUT_NS)

    def _retransmit_request(self, round_: _Round) -> None:
        round_.retransmit_interval_ns *= 2
        self._send_request(round_, round_.skipped_nodes or round_.voters.nodes)
        round_.skipped_nodes = []

    def _send_request(self, round_: _Round, nodes: Collection[int]) -> None:
        assert round_.request is not None
        round_.retransmit_ns = self._timeline.now.monotonic_ns + round_.retransmit_interval_ns
        if round_.weights:
            nodes = sorted({*nodes} - round_.weights.keys())
        self._outbox.send_message(nodes, round_.request)

    def _finish_prepare(self, round_: _Round) -> None:
        round_.request, round_.retransmit_ns = None, NEVER_NS
        outage_outcome = round_.epoch.configuration.outage_outcome
        # The promises may lack a value that was delivered.
        if not self.losses.may_decide(round_.start, round_.stop):
            return
        is_uncertain = self.losses.is_uncertain(round_.start)
        for start, stop, value in _select_values(round_, is_uncertain):
            if value is None and self._damaged.overlaps(start, stop):
                continue  # The frames were decided, and no vote tells their value.
            if value is None and round_.stop - round_.start == 1:
                value = self.proposals.get(start)
                if value is None and self._timeline.get_age_ns(start) < LATEST_PROPOSAL_NS:
                    self._outbox.effects.proposal_requests.append(ProposalRequest(start, True))
                    return
                # Naming an owner returns the sector to one-phase commits.
                value = value or Value(outage_outcome, next_owner=self._membership.identity)
            span = Span(start, stop, value or Value(outage_outcome))
            self._start_accept(round_.ballot, round_.epoch, round_.expiry_ns, span)

    def _announce_decision(self, round_: _Round, span: Span) -> None:
        members = round_.epoch.configuration.members
        del self.rounds[round_.start]
        if len(round_.weights.keys() & members) <= REPLICA_COUNT // 2:
            fail_invariant(f"frame {span.start} is decided by the votes {round_.weights}")
        self._learn_span(span)
        self._previous_round = round_
        # A replica keeps only live values until their Commit.
        is_live = span.start >= self._timeline.get_first_live_frame()
        informed_nodes: list[int] = []
        uninformed_nodes = [
            node
            for node in self._membership.peers
            if node not in members and self._membership.is_reachable(node)
        ]
        for node in members:
            if node != self._membership.node:
                has_value = is_live and node not in round_.skipped_nodes
                (informed_nodes if has_value else uninformed_nodes).append(node)
        count, checksum = len(self._membership.epochs.items), self._membership.epochs.checksum
        self._outbox.send_message(
            informed_nodes, Commit(count, checksum, round_.ballot, span.start)
        )
        self._outbox.send_message(uninformed_nodes, Decided(count, checksum, [span]))


def _count_unfenced_votes(record: AcceptRecord | None, accepted: list[AcceptRecord]) -> int:
    """Return the most acceptors that accepted the span of record unfenced, at one ballot."""
    ballots = [item.unfenced_ballot for item in accepted if record and item.span == record.span]
    return max(map(ballots.count, filter(None, ballots)), default=0)


def _select_values(round_: _Round, is_uncertain: bool) -> list[tuple[int, int, Value | None]]:
    """Split the frames of round_ by the value each must get."""
    start, stop, accepted = round_.start, round_.stop, round_.accepted
    edges = {edge for record in accepted for edge in (record.span.start, record.span.stop)}
    bounds = [start, *sorted(edge for edge in edges if start < edge < stop), stop]
    parts = []
    for part_start, part_stop in itertools.pairwise(bounds):
        records = (item for item in accepted if item.span.start <= part_start < item.span.stop)
        highest = max(records, key=lambda record: record.ballot, default=None)
        value = highest.span.value if highest else None
        # Lost votes may have overruled any value short of a majority.
        if is_uncertain and _count_unfenced_votes(highest, accepted) <= REPLICA_COUNT // 2:
            value = Value(LOST_OUTCOME)
        parts.append((part_start, part_stop, value))
    return parts
