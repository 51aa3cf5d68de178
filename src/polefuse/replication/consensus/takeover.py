"""Decides when this replica starts a round for a live frame. Any round is safe at any time.

Only a single fault has a deadline, so each frame has one standby with a short timeout, and the
other members wait until the frame is late. The standby takes over in two steps:

1. It asks only the third member for a promise. The owner can still commit with the standby's vote.
2. Once that promise has arrived, it adds its own, and fuses the frame.

The owner thus keeps the frame until a standby has shown that it can do better. Only a standby with
a slow disk does both steps at once.
"""

from typing import Final

import msgspec

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, LATEST_CLOSE_NS, PLAN_LEAD_FRAMES
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.clock.timing import FrameTiming
from polefuse.replication.consensus.backlog import BacklogFiller
from polefuse.replication.consensus.cut_links import CutLinks
from polefuse.replication.consensus.decision_stream import DecisionStream
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.interface import ProposalRequest
from polefuse.replication.limits import (
    EARLIEST_VOTE_NS,
    LAST_TURN_NS,
    LATEST_PROPOSAL_NS,
    NEVER_NS,
    PEER_CHECK_INTERVAL_NS,
    STARTUP_HEARTBEAT_INTERVAL_NS,
)
from polefuse.replication.load.circuit_breaker import CircuitBreaker
from polefuse.replication.load.worker_load import LATEST_TAKEOVER_NS, WorkerLoad
from polefuse.replication.membership.epoch_log import EpochLog
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Accept, Accepted, DecisionRequest, Prepare, Promise
from polefuse.replication.outbox import Outbox
from polefuse.storage.values import NO_BALLOT, NO_FRAME, OWNER_BALLOT_NUMBER, Ballot, Owner, Span

# Members learn of a bootstrap up to two heartbeats apart. The primary must choose the first frame,
# since a standby's round would start too late.
_STANDBY_JOIN_DELAY_NS: Final = 3 * STARTUP_HEARTBEAT_INTERVAL_NS
# An owner that has just failed has sent a message within this many frames before each of its own.
_OWNER_SILENCE_FRAMES: Final = PLAN_LEAD_FRAMES + 2
_NO_OWNER: Final = Owner(-1, 0)


class _OpenFrame(msgspec.Struct, gc=False):
    """What this replica knows about an undecided live frame. Offsets count from its capture."""

    owner: Owner = _NO_OWNER
    receivers: tuple[int, ...] = ()  # of its uploads; empty if its plan is unknown
    close_offset_ns: int = LATEST_CLOSE_NS
    due_offset_ns: int = LATEST_CLOSE_NS  # this replica starts no round before it
    is_owner_overloaded: bool = False  # so its durations say nothing about that of a takeover
    is_owner_suspect: bool = False  # an earlier frame of the owner is being taken over
    progress: tuple[Ballot, int] = (NO_BALLOT, 0)  # the newest ballot and phase that a peer sent
    hold_ns: int = 0  # a takeover is in progress until this time
    attempt_count: int = 0
    is_decision_requested: bool = False
    has_vote: bool = False  # observe_vote has measured it
    prepare: Prepare | None = None  # of step 1, until a peer has promised


class TakeoverScheduler:
    """No round is due before deadline_ns, which is 0 if it must be computed again."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        learner: Learner,
        stream: DecisionStream,
        epoch_log: EpochLog,
        proposer: Proposer,
        writer: VoteWriter,
        timing: FrameTiming,
        breaker: CircuitBreaker,
        load: WorkerLoad,
    ) -> None:
        self.deadline_ns = 0
        self.backlog = BacklogFiller(timeline, membership, learner, proposer, load)
        self.cut_links = CutLinks(membership.node)
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._learner = learner
        self._stream = stream
        self._epoch_log = epoch_log
        self._proposer = proposer
        self._writer = writer
        self._timing = timing
        self._breaker = breaker
        self._load = load
        self._frames: dict[int, _OpenFrame] = {}
        self._owner_decision = 0, 0  # the latest frame that its owner decided, and when
        self._early_frame = NO_FRAME  # the newest that was decided before its capture
        self._newest_owner = _NO_OWNER  # that a live decision has named
        self._restart = _NO_OWNER.node, NO_FRAME  # a peer, and the last frame whose plan it lacks

    def reset_deadline(self) -> None:
        """Compute deadline_ns again, because a clock, a peer or the known frames have changed."""
        self.deadline_ns = 0

    def expect_close(
        self, frame: int, close_offset_ns: int, receivers: tuple[int, ...], is_overloaded: bool
    ) -> None:
        """Record when the undecided frame closes, and which nodes receive its uploads."""
        state = self._get_state(frame)
        state.close_offset_ns, state.receivers = close_offset_ns, receivers
        state.is_owner_overloaded = is_overloaded
        state.due_offset_ns = min(self._compute_due_offset_ns(frame, state), LAST_TURN_NS)

    def observe_request(self, frame: int, ballot: Ballot, phase: int) -> None:
        """Give a peer's takeover the time to finish. Retransmissions do not count."""
        state = self._get_state(frame)
        if (ballot, phase) > state.progress:
            state.progress = ballot, phase
            if ballot.number != OWNER_BALLOT_NUMBER:
                state.hold_ns = self._timeline.now.monotonic_ns + self._timing.round_timeout_ns

    def observe_restart(self, node: int) -> None:
        """Note a new run of node, which takes no role from the plans that are already decided."""
        self._restart = node, self._learner.newest_frame + PLAN_LEAD_FRAMES + 1
        for state in self._frames.values():
            state.due_offset_ns = 0

    def observe_reject(self, frame: int) -> None:
        """Retry frame once this replica's preempted round has ended, and the other one can have."""
        if state := self._frames.get(frame):
            state.due_offset_ns = 0
            delay_ns = self._load.queued_round_ns
            if self._is_cut_from_standby(frame, state):  # A retry would preempt its takeover.
                delay_ns = self._timing.round_timeout_ns
            state.hold_ns = max(state.hold_ns, self._timeline.now.monotonic_ns + delay_ns)

    def observe_promise(self, promise: Promise) -> None:
        """Do step 2 of a takeover if promise answers its step 1."""
        frame = promise.start
        state = self._frames.get(frame)
        if state and state.prepare and state.prepare.ballot == promise.ballot:
            self._outbox.send_message((self._membership.node,), state.prepare)
            state.prepare = None
            has_value = promise.accepted or state.progress[0] != NO_BALLOT
            if not has_value and self._load.has_failover_queues:
                self._suspect_silent_owner(frame, state)
            if not has_value and self._timeline.get_age_ns(frame) < DEADLINE_NS:
                # Fusion overlaps the write of this replica's promise.
                request = ProposalRequest(frame, is_takeover=True)
                self._outbox.effects.proposal_requests.append(request)

    def observe_vote(self, node: int, vote: Accepted) -> None:
        """Measure the work of a frame by this replica's vote, or as its owner by the first one."""
        state, own_node = self._frames.get(vote.start), self._membership.node
        self.cut_links.observe_vote(node, vote)
        if not (state and state.receivers) or vote.ballot.number != OWNER_BALLOT_NUMBER:
            return
        if not state.has_vote and (node == own_node) != (vote.ballot.node == own_node):
            state.has_vote = True
            duration_ns = self._timeline.get_age_ns(vote.start) - state.close_offset_ns
            self._timing.add_first_vote(duration_ns, vote.ballot.node, node, state.receivers)

    def adopt_proposal(self, accept: Accept) -> None:
        """Give a takeover that has no value yet that of the late owner, which saves a fusion."""
        state = self._frames.get(accept.span.start)
        if state and state.attempt_count and accept.ballot.number == OWNER_BALLOT_NUMBER:
            self._proposer.submit_proposal(accept.span.start, accept.span.value, False, 0)

    def observe_decision(self, span: Span) -> None:
        """Measure the duration of a frame that was just learned, or suspect its owner."""
        state, self.deadline_ns = self._frames.pop(span.start, None), 0
        if span.stop > self._timeline.get_first_live_frame():
            self.backlog.observe_decision(span.start, span.stop)
            self._breaker.record_live_decision()
        if span.stop > self._timeline.get_current_frame() + 1:
            self._early_frame = span.stop - 1
        self._newest_owner = span.value.next_owner or self._newest_owner
        named = self._frames.get(named_frame := span.start + PLAN_LEAD_FRAMES)
        if named and span.value.next_owner and self._timeline.get_age_ns(named_frame) > DEADLINE_NS:
            # The frame is late anyway, and its owner needs the time to propose it.
            hold_ns = self._timeline.now.monotonic_ns + self._timing.round_timeout_ns
            named.hold_ns = max(named.hold_ns, hold_ns)
        if state is None or not state.receivers:
            return
        now_ns = self._timeline.now.monotonic_ns
        close_ns = self._timeline.get_capture_ns(span.start) + state.close_offset_ns
        if span.value.author == state.owner:
            self._owner_decision = span.start, now_ns
        elif self._suspect_silent_owner(span.start, state):
            return
        # Like that of a silent owner, a requested decision would measure this replica's timeout.
        if now_ns > close_ns and not state.is_decision_requested:
            self._timing.add_duration(now_ns - close_ns)

    def take_over_frames(self) -> None:
        """Start the rounds that are due, and set deadline_ns."""
        timeline, now_ns = self._timeline, self._timeline.now.monotonic_ns
        frame = self._learner.known.find_absent(timeline.get_first_live_frame())
        capture_ns, deadline_ns = timeline.get_capture_ns(frame), now_ns + LATEST_PROPOSAL_NS
        if self.backlog.has_active_round():
            self.deadline_ns = now_ns + FRAME_PERIOD_NS
            return
        while capture_ns < deadline_ns:
            state = self._frames.get(frame)
            due_ns = capture_ns + (state.due_offset_ns if state else LATEST_CLOSE_NS)
            if due_ns <= now_ns:
                due_ns = self._take_over_frame(frame, capture_ns)
                if self.backlog.has_active_round():
                    deadline_ns = now_ns + FRAME_PERIOD_NS
                    break
                if now_ns > capture_ns + DEADLINE_NS and self._load.is_short_of_time:
                    due_ns = max(due_ns, now_ns + FRAME_PERIOD_NS)  # Polling would add load.
            if due_ns < deadline_ns:
                deadline_ns = due_ns
            frame, capture_ns = frame + 1, capture_ns + FRAME_PERIOD_NS
        self.deadline_ns = deadline_ns

    def discard_past_frames(self) -> None:
        """Drop the state of the frames that are no longer live."""
        first_frame = self._timeline.get_first_live_frame()
        self._frames = {key: item for key, item in self._frames.items() if key >= first_frame}
        self._proposer.discard_proposals(first_frame)

    def _get_state(self, frame: int) -> _OpenFrame:
        state = self._frames.get(frame) or self._frames.setdefault(frame, _OpenFrame())
        if state.owner is _NO_OWNER:
            span = self._learner.find_cached_span(frame - PLAN_LEAD_FRAMES)
            state.owner = (span and span.value.next_owner) or _NO_OWNER
        return state

    def _suspect_silent_owner(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether the owner is silent since frame closed. If so, mark its later frames."""
        close_ns = self._timeline.get_capture_ns(frame) + state.close_offset_ns
        node, now_ns = state.owner.node, self._timeline.now.monotonic_ns
        has_sent = self._membership.has_sent_since(node, close_ns)
        if not state.receivers or has_sent or self._load.should_wait_for(node, now_ns):
            return False
        for later_frame in range(frame + 1, frame + PLAN_LEAD_FRAMES):
            if (later := self._frames.get(later_frame)) and later.owner == state.owner:
                later.is_owner_suspect, later.due_offset_ns = True, 0
        self.deadline_ns = 0
        return True

    def _take_over_frame(self, frame: int, capture_ns: int) -> int:
        """Start a round for frame, or return the time at which to start it."""
        now_ns, epoch = self._timeline.now.monotonic_ns, self._membership.epochs.get_epoch(frame)
        members = epoch.configuration.members if epoch else ()
        if epoch is None or self._membership.node not in members or frame in self._learner.known:
            return NEVER_NS
        if frame < self._breaker.resume_frame:
            return NEVER_NS
        state = self._get_state(frame)
        if now_ns < state.hold_ns:
            return state.hold_ns
        if self._load.is_backlogged and self._has_active_proposer(frame, state):
            return now_ns + 2 * PEER_CHECK_INTERVAL_NS
        if state.owner is _NO_OWNER and not state.attempt_count and self._is_stalled(frame):
            return now_ns + FRAME_PERIOD_NS
        last_turn_ns = self._compute_last_turn_ns(frame, state, members)
        due_ns = min(capture_ns + self._compute_due_offset_ns(frame, state), last_turn_ns)
        if now_ns < due_ns:
            return due_ns
        if now_ns < last_turn_ns and self._is_owner_busy(frame, state):
            return min(now_ns + PEER_CHECK_INTERVAL_NS, last_turn_ns)
        if now_ns < last_turn_ns and self._is_congested(frame, state):
            return min(now_ns + FRAME_PERIOD_NS, last_turn_ns)
        if now_ns < last_turn_ns and self._would_only_preempt(state):
            return min(now_ns + PEER_CHECK_INTERVAL_NS, last_turn_ns)
        if not self._is_round_useful(frame, capture_ns):
            return NEVER_NS
        if self._is_backlog(frame, state):
            if not self.backlog.has_turn(members):
                return now_ns + FRAME_PERIOD_NS
            if self.backlog.fill_backlog(frame):
                self._breaker.record_round(frame)
                return NEVER_NS
        skipped_nodes: tuple[int, ...] = ()
        if not self._is_retry(frame, state):
            is_standby = self._is_standby(frame, state) or self._is_backup(frame, state)
            if is_standby and self._has_owner_restarted(state):  # Its node may be the only voter.
                skipped_nodes = (self._membership.node,)
            elif is_standby and self._proposer.has_quorum(frame, state.owner.node):
                skipped_nodes = self._membership.node, state.owner.node
                if self._needs_single_step(state):
                    skipped_nodes = (state.owner.node,)
                    self._outbox.effects.proposal_requests.append(ProposalRequest(frame, True))
            elif now_ns < (late_ns := min(due_ns + DEADLINE_NS, last_turn_ns)):
                if not state.is_decision_requested:
                    state.is_decision_requested = True
                    peers = {*members} - {self._membership.node}
                    self._outbox.send_message(peers, DecisionRequest([frame]))
                return late_ns
        prepare = self._proposer.start_prepare(frame, frame + 1, epoch, skipped_nodes)
        state.prepare = prepare if self._membership.node in skipped_nodes else None
        state.hold_ns = now_ns + (self._timing.round_timeout_ns << state.attempt_count)
        state.attempt_count += 1
        self._breaker.record_round(frame)
        return NEVER_NS

    def _compute_last_turn_ns(self, frame: int, state: _OpenFrame, members: tuple[int, ...]) -> int:
        """Return when this replica stops waiting. The reachable member of top priority is first."""
        timeline, membership = self._timeline, self._membership
        turn_ns = timeline.get_capture_ns(frame) + LAST_TURN_NS
        if next(filter(membership.is_reachable, members)) != membership.node:
            return turn_ns + FRAME_PERIOD_NS
        return turn_ns

    def _compute_due_offset_ns(self, frame: int, state: _OpenFrame) -> int:
        """Return the offset from capture at which it is this replica's turn to start a round."""
        membership, timing = self._membership, self._timing
        close_ns, owner_node = state.close_offset_ns, state.owner.node
        if self._is_retry(frame, state):
            return 0
        if state.owner == membership.identity:
            return DEADLINE_NS
        if not self._is_standby(frame, state):
            if self._is_backup(frame, state):
                return timing.compute_takeover_offset_ns(
                    close_ns, owner_node, state.receivers, DEADLINE_NS
                )
            return close_ns + max(timing.timeout_ns, FRAME_PERIOD_NS)
        if owner_node == membership.slow_node or self._is_owner_silent(frame, state):
            return max(close_ns - timing.farthest_round_trip_ns - max(timing.work_ns, 0), 0)
        if state.is_owner_overloaded:  # A takeover can only abstain, so it waits while it may.
            offset_ns = timing.compute_failure_offset_ns(close_ns, LATEST_TAKEOVER_NS)
        else:  # A result without uploads is the last resort.
            has_uploads = membership.node in state.receivers or not state.receivers
            timeout_ns = timing.timeout_ns if has_uploads else DEADLINE_NS
            offset_ns = timing.compute_takeover_offset_ns(
                close_ns, owner_node, state.receivers, timeout_ns
            )
        may_be_fusing = state.is_owner_overloaded and self._load.has_long_fusions
        if may_be_fusing or not self._load.has_failover_queues:
            return offset_ns
        # Queues lengthen the measured durations, but the other sectors reveal a failure sooner.
        failure_ns = self._load.find_failure_ns(owner_node) - self._timeline.get_capture_ns(frame)
        failure_ns = min(failure_ns, LATEST_TAKEOVER_NS) if self._load.is_shedding else failure_ns
        return min(offset_ns, timing.compute_failure_offset_ns(close_ns, failure_ns))

    def _is_owner_busy(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether the owner is running, and no slower than a takeover would be."""
        node, timeline = state.owner.node, self._timeline
        if node == self._membership.slow_node or self._is_retry(frame, state):
            return False
        if self._timing.can_replace_slow_owner:
            return False
        now_ns, age_ns = timeline.now.monotonic_ns, timeline.get_age_ns(frame)
        return self._load.should_wait_for_owner(node, now_ns, age_ns)

    def _would_only_preempt(self, state: _OpenFrame) -> bool:
        """Return whether a distant owner needs the third member, since this replica cannot vote."""
        is_foreign = state.receivers and state.owner.node != self._membership.node
        return bool(is_foreign) and not self._timing.are_members_near and self._writer.is_overdue

    def _needs_single_step(self, state: _OpenFrame) -> bool:
        """Return whether no proposal has arrived, and slow disks leave no time for two steps."""
        load, timing = self._load, self._timing
        has_queues = load.has_failover_queues or timing.queue_ns or not load.has_idle_core
        is_slow = self._writer.is_slow and timing.are_members_near and not has_queues
        return is_slow and state.progress[0] == NO_BALLOT

    def _is_cut_from_standby(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether this distant owner has not heard the standby since its relay was due."""
        membership = self._membership
        if self._timing.are_members_near or state.owner != membership.identity:
            return False
        node = next((node for node in state.receivers if node != membership.node), None)
        if node is None:
            return False
        close_ns = self._timeline.get_capture_ns(frame) + state.close_offset_ns
        # Less than the one-way delay, which can vary.
        delay_ns = self._timing.round_trips_ns.get(node, 0) // 3
        return not membership.has_sent_since(node, close_ns + delay_ns)

    def _is_cut_from_owner(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether a distant owner named itself long after its last message arrived here."""
        membership, node = self._membership, state.owner.node
        if self._timing.are_members_near or node == membership.node:
            return False
        span = self._learner.find_cached_span(frame - PLAN_LEAD_FRAMES)
        if span is None or span.value.author != state.owner:
            return False
        oldest_ns = self._timeline.get_capture_ns(frame - _OWNER_SILENCE_FRAMES)
        return not membership.has_sent_since(node, oldest_ns)

    def _has_active_proposer(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether a round would preempt a replica that is only waiting for CPU time.

        If that replica never commits frame, a later frame has no owner, and is taken over.
        """
        membership, (ballot, _) = self._membership, state.progress
        node = state.owner.node if ballot == NO_BALLOT else ballot.node
        if node == _NO_OWNER.node:  # This replica may be committing the value that names it.
            return self._proposer.has_round(frame - PLAN_LEAD_FRAMES, frame - PLAN_LEAD_FRAMES + 1)
        if ballot == NO_BALLOT and self._is_owner_silent(frame, state):
            return False
        if node == membership.node:
            return state.owner == membership.identity and not self._is_retry(frame, state)
        now_ns = self._timeline.now.monotonic_ns
        has_sent = membership.has_sent_since(node, now_ns - LATEST_PROPOSAL_NS)
        return (
            has_sent and node != membership.slow_node and self._load.should_wait_for(node, now_ns)
        )

    def _is_congested(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether load delays frame, so that another round would only add to the cause."""
        now_ns = self._timeline.now.monotonic_ns
        if self._load.is_backlogged and state.owner is _NO_OWNER and not state.attempt_count:
            return True
        is_late = self._is_too_late(frame) and not self._has_owner_failed(state)
        if state.is_owner_overloaded and not self._load.is_shedding:
            is_late &= self._timeline.get_age_ns(frame) > DEADLINE_NS
        owned_frame, decision_ns = self._owner_decision
        return is_late and owned_frame < frame and now_ns < decision_ns + LATEST_PROPOSAL_NS

    def _is_backlog(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether frame is late, and a round for it alone would make later ones late."""
        now_ns, age_ns = self._timeline.now.monotonic_ns, self._timeline.get_age_ns(frame)
        # After a pause, the peers have probably decided the frames that this replica lacks.
        if not self._load.is_short_of_time or self._load.is_delayed_by_pause(now_ns, age_ns):
            return False
        if state.attempt_count:
            return age_ns > DEADLINE_NS
        if self._has_owner_failed(state) and self._is_standby(frame, state):
            return False
        return age_ns > LATEST_PROPOSAL_NS

    def _has_owner_failed(self, state: _OpenFrame) -> bool:
        return self._timeline.now.monotonic_ns >= self._load.find_failure_ns(state.owner.node)

    def _is_stalled(self, frame: int) -> bool:
        """Return whether a commit in progress may yet give frame to a peer that has its result."""
        node = self._newest_owner.node
        if node == self._membership.node or not self._membership.is_reachable(node):
            return False
        states = (self._frames.get(key) for key in range(frame - PLAN_LEAD_FRAMES, frame + 1))
        ballots = (item.progress[0] for item in states if item)
        return any(ballot != NO_BALLOT and ballot.node == node for ballot in ballots)

    def _is_owner_silent(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether the owner has missed an earlier frame, and is still silent."""
        time_ns = self._timeline.get_capture_ns(frame) - FRAME_PERIOD_NS // 2
        has_sent = self._membership.has_sent_since
        return state.is_owner_suspect and not has_sent(state.owner.node, time_ns)

    def _is_too_late(self, frame: int) -> bool:
        """Return whether a round for frame that starts now would miss the deadline."""
        # A slow owner's work says nothing about that of a replica that has time.
        work_ns = 0 if self._timing.can_replace_slow_owner else self._timing.work_ns
        return self._timeline.get_age_ns(frame) + work_ns > DEADLINE_NS

    def _is_retry(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether this replica has already started a round for frame."""
        is_owner = state.owner == self._membership.identity
        return state.attempt_count > 0 or (is_owner and frame in self._proposer.proposals)

    def _is_standby(self, frame: int, state: _OpenFrame) -> bool:
        """The standby is the first receiver, or else reachable member, that is not the owner."""
        membership = self._membership
        if self._is_cut_from_owner(frame, state):  # Its failure would be a second fault.
            return False
        for node in state.receivers:
            if node != state.owner.node:
                return node == membership.node
        summaries = membership.get_current_summaries().values()
        is_named = self._learner.find_cached_span(frame - PLAN_LEAD_FRAMES) is not None
        if not is_named and any(summary.health.warm_frame <= frame for summary in summaries):
            return False  # The frame has an owner, or soon will, of which this replica is unaware.
        for node in membership.epochs.get_members(frame):
            if node != state.owner.node and membership.is_reachable(node):
                return node == membership.node
        return False

    def _is_backup(self, frame: int, state: _OpenFrame) -> bool:
        """Return whether a restart or a cut link has cost frame its owner or its standby."""
        node, last_frame = self._restart
        if not state.receivers or state.owner.node == self._membership.node:
            return False
        if self._timing.are_members_near:  # A distant takeover would preempt the healthy peer.
            is_planned = node != state.owner.node and frame <= last_frame
            return is_planned or self._has_owner_restarted(state)
        # By then, _is_cut_from_owner holds at the standby.
        unanswered_count = self.cut_links.count_unanswered_frames(state.owner.node, frame)
        return unanswered_count >= _OWNER_SILENCE_FRAMES

    def _has_owner_restarted(self, state: _OpenFrame) -> bool:
        peer = self._membership.peers.get(state.owner.node)
        return peer is not None and peer.summary.incarnation != state.owner.incarnation

    def _is_round_useful(self, frame: int, capture_ns: int) -> bool:
        is_standby = self._membership.node != self._membership.target.members[0]
        peers, oldest_ns = self._membership.peers, capture_ns - FRAME_PERIOD_NS
        if self._load.is_short_of_time or self._early_frame >= frame - PLAN_LEAD_FRAMES:
            oldest_ns += EARLIEST_VOTE_NS
        return (
            not self._proposer.has_round(frame, frame + 1)
            # A replica that has had no message for a whole frame may be unable to receive.
            and any(self._membership.has_sent_since(node, oldest_ns) for node in peers)
            # A new sector starts with a frame that can be on time. The earlier ones are an outage.
            and capture_ns >= self._epoch_log.joined_ns + is_standby * _STANDBY_JOIN_DELAY_NS
            and not self._stream.is_left_to_transfer(frame)
            # A round that cannot finish could only preempt others.
            and self._proposer.has_quorum(frame)
        )
