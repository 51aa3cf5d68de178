"""Decides when this replica starts phase 1: for a late live frame, or for an outage."""

import itertools

import msgspec

from polefuse.constants import DEADLINE_NS, FIRST_TAKEOVER_NS, FRAME_PERIOD_NS, PLAN_LEAD_FRAMES
from polefuse.replication.fence import Fence
from polefuse.replication.frame_set import FrameSet
from polefuse.replication.interface import ProposalRequest
from polefuse.replication.learner import Learner
from polefuse.replication.limits import (
    CONGESTED_STAGGER_NS,
    CONGESTION_HOLD_NS,
    INPUT_DRAIN_NS,
    LATEST_PROPOSAL_NS,
    LIVE_FRAMES,
    MAX_FRAME,
    MAX_OUTAGE_ROUNDS,
    NEVER_NS,
    OUTAGE_STAGGER_NS,
    OWNER_COMMIT_TIMEOUT_NS,
    OWNER_RETRY_NS,
    OWNER_SILENCE_NS,
    PROGRESS_TIMEOUT_NS,
    ROUND_TIMEOUT_NS,
    STANDBY_JOIN_DELAY_NS,
    TAKEOVER_OFFSETS_NS,
)
from polefuse.replication.membership import Membership
from polefuse.replication.outbox import Outbox
from polefuse.replication.ownership import Ownership
from polefuse.replication.proposer import Proposer
from polefuse.replication.timeline import Timeline
from polefuse.replication.values import NO_BALLOT, OWNER_BALLOT_NUMBER, Ballot, Owner
from polefuse.replication.voters import compute_vote_weight


class _Contention(msgspec.Struct, gc=False):
    """The rounds of one live frame. progress is the newest (ballot, phase) that a peer sent."""

    progress: tuple[Ballot, int] = (NO_BALLOT, 0)
    progress_ns: int = -NEVER_NS
    owner_accept_ns: int = -NEVER_NS
    attempt_count: int = 0

    @property
    def is_first_round(self) -> bool:
        """Whether this replica's first attempt is the only round that it knows of."""
        has_peer_round = self.progress[0] != NO_BALLOT or self.owner_accept_ns != -NEVER_NS
        return self.attempt_count == 1 and not has_peer_round


class TakeoverScheduler:
    """Staggers the members' rounds. It affects only liveness: any round is safe at any time.

    No single fault makes a frame miss its deadline, so a miss indicates congestion. Takeovers would
    then add to the load that delays decisions, and only abandoned frames get one.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        learner: Learner,
        proposer: Proposer,
        ownership: Ownership,
    ) -> None:
        self.first_due_ns = 0  # No takeover is due earlier, unless a clock or a disk changes.
        self.deferred_frames: set[int] = set()
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._learner = learner
        self._proposer = proposer
        self._ownership = ownership
        self._contentions: dict[int, _Contention] = {}
        self._drain_ends_ns: dict[int, int] = {}  # by frame whose takeover has been due
        self._outage_progress_ns = self._congestion_end_ns = self._timeline.now.monotonic_ns
        self.last_message_ns: dict[int, int] = {}  # by node
        proposer.is_congested = self.is_congested

    def is_congested(self) -> bool:
        """Return whether decisions are late for lack of CPU time."""
        return self._timeline.now.monotonic_ns < self._congestion_end_ns

    def report_congestion(self) -> None:
        """Assume congestion for CONGESTION_HOLD_NS."""
        self._congestion_end_ns = self._timeline.now.monotonic_ns + CONGESTION_HOLD_NS

    def _predates_replica(self, frame: int) -> bool:
        is_standby = self._membership.node != self._membership.target.members[0]
        joined_ns = self._learner.joined_ns + is_standby * STANDBY_JOIN_DELAY_NS
        return self._timeline.get_capture_ns(frame) < joined_ns

    def observe_progress(self, start: int, ballot: Ballot, phase: int) -> None:
        """Note a peer's request, so as not to preempt its round. Retransmissions do not count."""
        if ballot.number == OWNER_BALLOT_NUMBER:
            self._contentions.setdefault(
                start, _Contention(owner_accept_ns=self._timeline.now.monotonic_ns)
            )
            return
        self._proposer.observe_ballot(ballot.number)
        if start < self._timeline.get_first_live_frame():
            self._outage_progress_ns = self._timeline.now.monotonic_ns
        elif start <= self._timeline.get_current_frame():
            contention = self._contentions.setdefault(start, _Contention())
            if (ballot, phase) > contention.progress:
                contention.progress = (ballot, phase)
                contention.progress_ns = self._timeline.now.monotonic_ns

    def take_over_frames(self) -> int:
        """Start the takeovers that are due, and return the time of the next one."""
        known = self._learner.known
        frame = known.find_absent(self._timeline.get_first_live_frame())
        due_ns = self.first_due_ns = self._timeline.get_capture_ns(frame) + FIRST_TAKEOVER_NS
        deadline_ns = NEVER_NS
        while due_ns <= self._timeline.now.monotonic_ns:
            deadline_ns = min(deadline_ns, self._take_over_frame(frame))
            frame = known.find_absent(frame + 1)
            due_ns = self._timeline.get_capture_ns(frame) + FIRST_TAKEOVER_NS
        return min(deadline_ns, due_ns)

    def fill_outages(self, sealed_frame: int | None) -> None:
        """Start rounds for the past frames that no reachable replica has stored."""
        undecided = self._learner.find_undecided_frames()
        if undecided.bounds:
            # A slow round may still decide the younger frames.
            undecided.remove_range(
                self._timeline.get_current_frame() - ROUND_TIMEOUT_NS // FRAME_PERIOD_NS, MAX_FRAME
            )
        if not undecided.bounds:
            self._outage_progress_ns = self._timeline.now.monotonic_ns
            return
        idle_ns = self._timeline.now.monotonic_ns - self._outage_progress_ns
        if self._learner.damaged.bounds:
            idle_ns = NEVER_NS  # A peer's round gets no vote from this replica, so do not wait.
        ranges = (
            item
            for item in self._split_ranges(undecided, sealed_frame)
            if self._has_quorum(item[0]) and self._membership.reaches_later_epochs(item[0])
        )
        for start, stop in itertools.islice(ranges, MAX_OUTAGE_ROUNDS):
            epoch = self._membership.epochs.get_epoch(start)
            members = [
                node
                for node in self._membership.epochs.get_members(start)
                if self._membership.is_reachable(node)
            ]
            if (
                epoch is not None
                and self._membership.node in members
                and idle_ns >= members.index(self._membership.node) * OUTAGE_STAGGER_NS
                and not self._proposer.has_round(start, stop)
            ):
                self._proposer.start_prepare(start, stop, epoch)

    def discard_past_frames(self) -> None:
        """Drop the contention state and the proposals of frames that are no longer live."""
        first_live_frame = self._timeline.get_first_live_frame()
        for table in (self._contentions, self._drain_ends_ns, self._proposer.proposals):
            for frame in [frame for frame in table if frame < first_live_frame]:
                del table[frame]
        self.deferred_frames = {item for item in self.deferred_frames if item >= first_live_frame}

    def _take_over_frame(self, frame: int) -> int:
        """Start a round for the late frame, or return the time at which to start it."""
        now_ns, epoch = self._timeline.now.monotonic_ns, self._membership.epochs.get_epoch(frame)
        if epoch is None or self._membership.node not in epoch.configuration.members:
            return NEVER_NS
        # A new sector starts with a frame that can be on time. The earlier ones are an outage.
        if self._predates_replica(frame) or self._learner.is_left_to_copy(frame):
            return NEVER_NS
        # A round that cannot finish could only preempt others.
        if not self._has_quorum(frame):
            return NEVER_NS
        if self._shows_congestion(frame):
            self.report_congestion()
        if self._proposer.has_round(frame, frame + 1):
            return NEVER_NS
        takeover_ns = self._compute_takeover_ns(frame, epoch.configuration.members)
        # On a busy worker the drain takes 20 ms, and a failing owner has sent no Commit.
        if now_ns >= takeover_ns and not self._ownership.has_failing_owner(frame):
            takeover_ns = self._drain_ends_ns.setdefault(frame, now_ns + INPUT_DRAIN_NS)
        if now_ns < takeover_ns:
            return takeover_ns
        contention = self._contentions.setdefault(frame, _Contention())
        contention.attempt_count += 1
        contention.progress_ns = now_ns
        self._proposer.start_prepare(frame, frame + 1, epoch)
        if contention.is_first_round and self._timeline.get_age_ns(frame) < OWNER_RETRY_NS:
            # Phase 1 is unlikely to find a value, so fusion overlaps its round trip.
            self._outbox.effects.proposal_requests.append(ProposalRequest(frame, is_takeover=True))
        return NEVER_NS

    def _shows_congestion(self, frame: int) -> bool:
        """Return whether frame is overdue for another reason than an outage that just ended."""
        if self._timeline.get_age_ns(frame) <= DEADLINE_NS:
            return False
        if self._get_owner(frame) is not None:
            return True
        contention = self._contentions.get(frame)
        slow_start_ns = self._timeline.now.monotonic_ns - PROGRESS_TIMEOUT_NS
        return contention is not None and contention.progress_ns < slow_start_ns

    def _compute_takeover_ns(self, frame: int, members: tuple[int, ...]) -> int:
        owner = self._get_owner(frame)
        owner_node = owner.node if owner else None
        order = sorted(
            members, key=lambda node: (not self._membership.is_reachable(node), node == owner_node)
        )
        if self.is_congested():
            stagger_ns = order.index(self._membership.node) * CONGESTED_STAGGER_NS
            due_ns = self._timeline.get_capture_ns(frame) + FIRST_TAKEOVER_NS
            return max(due_ns, self._compute_abandonment_ns(frame)) + stagger_ns
        offset_ns, timeout_ns = (
            TAKEOVER_OFFSETS_NS[order.index(self._membership.node)],
            PROGRESS_TIMEOUT_NS,
        )
        # With the third member down, a takeover needs the late owner's vote and saves no time.
        is_deferred = frame in self.deferred_frames or not all(
            map(self._membership.is_reachable, members)
        )
        if owner == self._membership.identity:
            offset_ns = TAKEOVER_OFFSETS_NS[-1]
        elif owner and self._is_running(owner) and is_deferred:
            offset_ns = TAKEOVER_OFFSETS_NS[-1] + PROGRESS_TIMEOUT_NS
        if frame in self._proposer.proposals:
            # A preempted proposer needs no time for fusion, so it retries before the third member.
            offset_ns, timeout_ns = min(offset_ns, OWNER_RETRY_NS), timeout_ns // 2
        if self._lacks_plan(frame):
            # This replica is behind, so its view of the order must not override the others'.
            offset_ns += PROGRESS_TIMEOUT_NS
        takeover_ns = self._timeline.get_capture_ns(frame) + offset_ns
        if contention := self._contentions.get(frame):
            backoff_ns = timeout_ns << max(0, contention.attempt_count - 1)
            commit_ns = contention.owner_accept_ns + OWNER_COMMIT_TIMEOUT_NS
            return max(takeover_ns, commit_ns, contention.progress_ns + backoff_ns)
        return takeover_ns

    def _lacks_plan(self, frame: int) -> bool:
        """Return whether a peer may have the plan and the uploads of frame, unlike this replica."""
        if not self._ownership.has_missed_plan(frame):
            return frame - PLAN_LEAD_FRAMES not in self._learner.known
        # After a founding or an outage, no member has a plan.
        summaries = self._membership.get_current_summaries().values()
        return any(frame - LIVE_FRAMES in FrameSet(item.known_bounds) for item in summaries)

    def _compute_abandonment_ns(self, frame: int) -> int:
        """Return the time from which neither a takeover nor an active owner will lead to frame."""
        if frame + PLAN_LEAD_FRAMES in self._learner.known:
            return 0
        for pending_frame in (frame, frame - PLAN_LEAD_FRAMES):
            contention = self._contentions.get(pending_frame)
            if contention is not None and contention.progress_ns > -NEVER_NS:
                return NEVER_NS
            if (owner := self._get_owner(pending_frame)) == self._membership.identity:
                is_streamed = pending_frame - PLAN_LEAD_FRAMES < self._learner.stream_frame
                is_missed = is_streamed and not self._ownership.awaits_proposal(frame)
                return 0 if is_missed and pending_frame == frame else NEVER_NS
            if owner is not None:
                if not self._is_running(owner):
                    return 0
                return self.last_message_ns[owner.node] + OWNER_SILENCE_NS
        # Older frames are left to one range round, so that the group catches up.
        return 0 if self._timeline.get_age_ns(frame) < LATEST_PROPOSAL_NS else NEVER_NS

    def _is_running(self, owner: Owner) -> bool:
        """Return whether owner is a reachable peer's current incarnation."""
        peer = self._membership.peers.get(owner.node)
        is_current = peer is not None and peer.summary.incarnation == owner.incarnation
        return is_current and self._membership.is_reachable(owner.node)

    def _get_owner(self, frame: int) -> Owner | None:
        naming_span = self._learner.cache.get(frame - PLAN_LEAD_FRAMES)
        return naming_span.value.next_owner if naming_span else None

    def _get_fence_frames(self) -> dict[int, int]:
        """Return the fences of the reachable replicas that can vote before a round times out."""
        fence_frames = (
            {self._membership.node: self._fence.frame}
            if self._timeline.clock.is_synchronized
            else {}
        )
        for node in self._membership.list_reachable_peers():
            summary = self._membership.peers[node].summary
            is_responsive = 2 * self._membership.peers[node].round_trip_ns < ROUND_TIMEOUT_NS
            # A vote pins the founding epoch, so the first round waits for agreement on it.
            has_epochs = (
                summary.epoch_checksum == self._membership.epochs.checksum or summary.known_bounds
            )
            if is_responsive and summary.group_ns is not None and has_epochs:
                fence_frames[node] = summary.fence_frame
        return fence_frames

    def _split_ranges(self, frames: FrameSet, sealed_frame: int | None) -> list[tuple[int, int]]:
        """Split frames wherever the voters or their weights change, and after a sealed frame."""
        edges = {epoch.first_frame for epoch in self._membership.epochs.items}
        edges.update(frame + 1 for frame in self._get_fence_frames().values())
        edges.update(self._learner.damaged.bounds, self._proposer.losses.list_edges())
        seals = [
            summary.sealed_frame for summary in self._membership.get_current_summaries().values()
        ]
        edges.update(frame + 1 for frame in (sealed_frame, *seals) if frame is not None)
        ranges: list[tuple[int, int]] = []
        for start, stop in frames.list_ranges():
            inner_edges = sorted(edge for edge in edges if start < edge < stop)
            ranges += itertools.pairwise([start, *inner_edges, stop])
        return ranges

    def _has_quorum(self, frame: int) -> bool:
        if not self._proposer.losses.may_decide(frame, frame + 1):
            return False
        epoch, fence_frames = self._membership.epochs.get_epoch(frame), self._get_fence_frames()
        weights = {node: compute_vote_weight(frame, item) for node, item in fence_frames.items()}
        return epoch is not None and self._proposer.find_voters(epoch).is_quorum(weights)
