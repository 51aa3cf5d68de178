"""Decides when this replica asks whom about a live frame. Any round is safe at any time."""

from typing import Final

import msgspec

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    LATEST_CLOSE_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.replication.interface import ProposalRequest
from polefuse.replication.learner import Learner
from polefuse.replication.limits import (
    LATEST_PROPOSAL_NS,
    NEVER_NS,
    STARTUP_HEARTBEAT_INTERVAL_NS,
)
from polefuse.replication.membership import Membership
from polefuse.replication.outbox import Outbox
from polefuse.replication.ownership import Ownership
from polefuse.replication.proposer import Proposer
from polefuse.replication.timeline import Timeline
from polefuse.replication.timing import MARGIN_NS, FrameTiming
from polefuse.replication.values import NO_BALLOT, OWNER_BALLOT_NUMBER, Ballot, Owner

# Members learn of a founding up to two heartbeats apart. The primary must choose the first frame,
# since a standby's round would start too late.
_STANDBY_JOIN_DELAY_NS: Final = 3 * STARTUP_HEARTBEAT_INTERVAL_NS


class _OpenFrame(msgspec.Struct, gc=False):
    """What this replica knows about an undecided live frame."""

    close_offset_ns: int = LATEST_CLOSE_NS
    receivers: tuple[int, ...] | None = None  # of its uploads; None if its plan is unknown
    progress: tuple[Ballot, int] = (NO_BALLOT, 0)  # the newest ballot and phase that a peer sent
    proposal_age_ns: int = NEVER_NS  # of the frame, when its owner's Accept arrived
    hold_ns: int = 0  # a round is in progress until this time
    attempt_count: int = 0
    fusion_ns: int | None = None  # when to request the proposal for this replica's phase 1
    is_input_read: bool = False  # since the takeover became due


class TakeoverScheduler:
    """Starts phase 1 for a frame whose decision is overdue, or whose owner has failed.

    No takeover is due before deadline_ns, which is 0 if it must be computed again.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        learner: Learner,
        proposer: Proposer,
        ownership: Ownership,
        timing: FrameTiming,
    ) -> None:
        self.deadline_ns = 0
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._learner = learner
        self._proposer = proposer
        self._ownership = ownership
        self._timing = timing
        self._frames: dict[int, _OpenFrame] = {}
        self._decision_ns = -NEVER_NS  # when the latest frame was learned

    def reset_deadline(self) -> None:
        """Compute deadline_ns again, because a clock, a peer or the known frames have changed."""
        self.deadline_ns = 0

    def expect_close(self, frame: int, close_offset_ns: int, receivers: tuple[int, ...]) -> None:
        """Record when the undecided frame closes, and which nodes receive its uploads."""
        state = self._get_state(frame)
        state.close_offset_ns, state.receivers = close_offset_ns, receivers

    def observe_request(self, frame: int, ballot: Ballot, phase: int) -> None:
        """Give a peer's round the time to finish. Retransmissions do not count."""
        state, timing = self._get_state(frame), self._timing
        if (ballot, phase) > state.progress:
            timeout_ns = MARGIN_NS + timing.farthest_round_trip_ns // 2
            if ballot.number == OWNER_BALLOT_NUMBER:
                state.proposal_age_ns = self._timeline.get_age_ns(frame)
            elif self._get_owner(frame) == self._membership.identity:
                # An Accept follows a whole round trip after its Prepare.
                timeout_ns = MARGIN_NS + timing.farthest_round_trip_ns
            else:
                timeout_ns = 2 * (timeout_ns + timing.median_ns)
            state.progress = ballot, phase
            state.hold_ns = max(state.hold_ns, self._timeline.now.monotonic_ns + timeout_ns)

    def observe_decision(self, frame: int) -> None:
        """Measure the duration of frame, which this replica has just learned."""
        state, self.deadline_ns = self._frames.pop(frame, None), 0
        if state is not None and state.receivers is not None:
            self._decision_ns = self._timeline.now.monotonic_ns
            age_ns = self._timeline.get_age_ns(frame)
            if state.attempt_count and self._timing.is_distant:
                # Its own promise made it wait for a distant vote, which the owner did not need.
                age_ns = min(age_ns, state.proposal_age_ns)
            self._timing.add_duration(age_ns - state.close_offset_ns)

    def compute_hedge_ns(self, frame: int) -> int:
        """Return the time until which the owner of frame asks only one peer for its vote."""
        offset_ns = self._timing.compute_hedge_offset_ns(self._get_state(frame).close_offset_ns)
        if self._ownership.is_overloaded:  # Every frame is slow, and a third vote adds to the load.
            offset_ns = max(
                offset_ns,
                self._timeline.get_age_ns(frame) + FRAME_PERIOD_NS + self._timing.median_ns,
            )
        return self._timeline.get_capture_ns(frame) + offset_ns

    def take_over_frames(self) -> None:
        """Start the takeovers that are due, and set deadline_ns."""
        timeline, known = self._timeline, self._learner.known
        frame = known.find_absent(timeline.get_first_live_frame())
        deadline_ns = timeline.now.monotonic_ns + LATEST_PROPOSAL_NS
        while (capture_ns := timeline.get_capture_ns(frame)) < deadline_ns:
            deadline_ns = min(deadline_ns, self._take_over_frame(frame, capture_ns))
            frame = known.find_absent(frame + 1)
        self.deadline_ns = deadline_ns

    def discard_past_frames(self) -> None:
        """Drop the state of the frames that are decided or no longer live."""
        first_live_frame, known = self._timeline.get_first_live_frame(), self._learner.known
        self._frames = {
            frame: state
            for frame, state in self._frames.items()
            if frame >= first_live_frame and frame not in known
        }
        self._proposer.discard_proposals(first_live_frame)

    def _get_state(self, frame: int) -> _OpenFrame:
        return self._frames.get(frame) or self._frames.setdefault(frame, _OpenFrame())

    def _take_over_frame(self, frame: int, capture_ns: int) -> int:
        """Start a round for frame, or return the time at which to start it."""
        now_ns, state = self._timeline.now.monotonic_ns, self._get_state(frame)
        timing = self._timing
        if state.fusion_ns is not None:
            return self._request_proposal(frame, state)
        if frame > self._learner.newest_frame and state.receivers:
            # Most frames are decided before any takeover could be due.
            usual_ns = capture_ns + state.close_offset_ns + timing.median_ns + MARGIN_NS // 2
            earliest_ns = usual_ns - timing.farthest_round_trip_ns // 2
            if now_ns < earliest_ns and not self._ownership.has_failing_owner(frame):
                return earliest_ns
        epoch = self._membership.epochs.get_epoch(frame)
        if epoch is None or self._membership.node not in epoch.configuration.members:
            return NEVER_NS
        offset_ns = self._compute_offset_ns(frame, state, epoch.configuration.members)
        due_ns = max(capture_ns + offset_ns, state.hold_ns)
        is_too_late = max(due_ns, now_ns) + timing.median_ns > capture_ns + DEADLINE_NS
        if self._ownership.is_overloaded and self._is_owner_working(frame):
            return max(due_ns, now_ns + FRAME_PERIOD_NS)
        if is_too_late and self._has_active_proposer(frame, state):
            due_ns += DEADLINE_NS  # The cause is load, to which another round would add.
        if now_ns < due_ns:
            return due_ns
        if not self._is_round_useful(frame, capture_ns):
            return NEVER_NS
        if not state.is_input_read and offset_ns > state.close_offset_ns:
            # A replica that was busy runs its timer before it reads the waiting decision.
            state.is_input_read, state.hold_ns = True, now_ns + MILLISECOND_NS
            return state.hold_ns
        self._proposer.start_prepare(frame, frame + 1, epoch)
        timeout_ns = MARGIN_NS + timing.farthest_round_trip_ns
        state.hold_ns = now_ns + (timeout_ns << state.attempt_count)
        state.attempt_count += 1
        if state.attempt_count > 1 or now_ns > capture_ns + DEADLINE_NS:
            return NEVER_NS
        # A distant owner's proposal may still be on its way, and would make fusion unnecessary.
        state.fusion_ns = now_ns + timing.is_distant * timing.nearest_round_trip_ns // 2
        return self._request_proposal(frame, state)

    def _request_proposal(self, frame: int, state: _OpenFrame) -> int:
        """Let collection and fusion overlap a phase 1 that is unlikely to find a value."""
        if state.fusion_ns is not None and self._timeline.now.monotonic_ns < state.fusion_ns:
            return state.fusion_ns
        state.fusion_ns = None
        if state.progress[0] == NO_BALLOT:
            self._outbox.effects.proposal_requests.append(ProposalRequest(frame, is_takeover=True))
        return max(state.hold_ns, self._timeline.now.monotonic_ns + MILLISECOND_NS)

    def _is_round_useful(self, frame: int, capture_ns: int) -> bool:
        is_standby = self._membership.node != self._membership.target.members[0]
        peers, oldest_ns = self._membership.peers, capture_ns - FRAME_PERIOD_NS
        return (
            not self._proposer.has_round(frame, frame + 1)
            # A replica that has had no message for a whole frame may be unable to receive.
            and any(self._membership.has_sent_since(node, oldest_ns) for node in peers)
            # A new sector starts with a frame that can be on time. The earlier ones are an outage.
            and capture_ns >= self._learner.joined_ns + is_standby * _STANDBY_JOIN_DELAY_NS
            and not self._learner.is_left_to_copy(frame)
            # A round that cannot finish could only preempt others.
            and self._proposer.has_quorum(frame)
        )

    def _compute_offset_ns(self, frame: int, state: _OpenFrame, members: tuple[int, ...]) -> int:
        """Return the offset from capture at which it is this replica's turn to take frame over."""
        membership, timing, close_ns = self._membership, self._timing, state.close_offset_ns
        owner = self._get_owner(frame)
        owner_node, receivers = owner.node if owner else None, state.receivers or members
        nodes = [node for node in members if self._is_responsive(node)]
        nodes.sort(key=lambda node: (node == owner_node, node not in receivers))
        round_trip_ns = timing.farthest_round_trip_ns
        stagger_ns = nodes.index(membership.node) * (
            MARGIN_NS + max(round_trip_ns, timing.median_ns) + timing.backlog_ns
        )
        if owner is not None and self._has_failed(owner, frame):
            return max(close_ns - round_trip_ns, 0) + 2 * stagger_ns
        if frame < self._learner.newest_frame:  # A peer probably knows the decision.
            return close_ns + timing.median_ns + stagger_ns
        if owner is None:
            # If a round is about to name the owner, a takeover would only add to the backlog.
            is_named_soon = self._is_in_progress(frame - PLAN_LEAD_FRAMES)
            return NEVER_NS if is_named_soon else close_ns + 3 * MARGIN_NS // 2 + stagger_ns
        # An owner closes a frame only after the previous decision.
        close_ns = max(close_ns, self._decision_ns - self._timeline.get_capture_ns(frame))
        if owner_node in nodes and owner_node != membership.node and len(nodes) < len(members):
            # A takeover would need the late owner's vote, and so would save no time.
            return close_ns + DEADLINE_NS
        overdue_ns = timing.compute_takeover_offset_ns(close_ns, owner_node)
        if frame in self._proposer.proposals:  # Its retry needs no fusion, and so goes first.
            return overdue_ns
        if (
            membership.node not in receivers
            or self._ownership.awaits_proposal(frame)
            or self._is_in_progress(frame - 1)
        ):
            return timing.compute_last_resort_offset_ns(close_ns, owner_node) + stagger_ns
        return overdue_ns + stagger_ns

    def _is_responsive(self, node: int) -> bool:
        """Return whether node is reachable and, if all members vote on every frame, does so."""
        # Two members that are near each other do not send their votes to a distant third.
        is_left_out = self._membership.node in self._ownership.distant_nodes
        if node == self._membership.node or is_left_out or not self._timing.is_distant:
            return self._membership.is_reachable(node)
        oldest_ns = self._decision_ns - 3 * FRAME_PERIOD_NS // 2
        return self._membership.is_reachable(node) and self._membership.has_sent_since(
            node, oldest_ns
        )

    def _is_in_progress(self, frame: int) -> bool:
        """Return whether the undecided frame has an owner or a round."""
        state = self._frames.get(frame)
        return state is not None and bool(state.receivers or state.hold_ns)

    def _has_active_proposer(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether a round for frame, or its owner, still shows progress."""
        owner, (_, phase) = self._get_owner(frame), state.progress
        if phase == 1:  # Its sender may be unable to receive the promises.
            return self._timing.backlog_ns > MARGIN_NS
        if phase or state.attempt_count or owner == self._membership.identity:
            return True
        close_ns = self._timeline.get_capture_ns(frame) + state.close_offset_ns
        return owner is not None and self._membership.has_sent_since(owner.node, close_ns)

    def _is_owner_working(self, frame: int) -> bool:
        """Return whether the owner of frame still sends messages, and frames are being decided."""
        owner, oldest_ns = (
            self._get_owner(frame),
            self._timeline.now.monotonic_ns - LATEST_PROPOSAL_NS,
        )
        if owner is None or self._decision_ns < oldest_ns:
            return False
        is_own = owner == self._membership.identity
        return is_own or self._membership.has_sent_since(owner.node, oldest_ns + DEADLINE_NS // 2)

    def _get_owner(self, frame: int) -> Owner | None:
        naming_span = self._learner.cache.get(frame - PLAN_LEAD_FRAMES)
        return naming_span.value.next_owner if naming_span else None

    def _has_failed(self, owner: Owner, frame: int) -> bool:
        """Return whether owner has just missed a frame, and has been silent since."""
        if owner.node == self._membership.node or not self._ownership.has_failing_owner(frame):
            return False
        oldest_ns = self._timeline.get_capture_ns(frame) - FRAME_PERIOD_NS // 2
        return not self._membership.has_sent_since(owner.node, oldest_ns)
