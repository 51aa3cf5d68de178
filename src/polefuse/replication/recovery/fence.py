"""Finds the newest frame on which an earlier incarnation of this replica may have voted."""

from polefuse.constants import PLAN_LEAD_FRAMES
from polefuse.replication.clock.group_clock import MAX_STEP_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.interface import VoteBound
from polefuse.replication.limits import CLOCK_ERROR_BOUND_NS, EARLIEST_VOTE_NS
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Summary
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import NO_FRAME


class Fence:
    """Every start may have lost votes, because a stale disk looks healthy.

    A lost vote matters only if another member proposed or voted on the same frame, so the
    highest frames of both peers and of the local disk bound it. With one peer, or one whose seal
    may hide other members, the clock bounds it, because acceptors do not vote on future frames.

    The peers may have been rolled back too, so no report lowers the fence below witness_frame.
    The previous run lowers both, if it passes on its vote_bound in memory.

    Attributes:
        frame: The newest fenced frame.
        witness_frame: The first frame on which no earlier process of this node can have voted.
        highest_frame: The newest frame that this replica proposed, voted on or learned.
        reported_frame: The same for its earlier processes, if they or both peers have stated it.
    """

    def __init__(self, timeline: Timeline, membership: Membership) -> None:
        self._timeline = timeline
        self._membership = membership
        self.frame = self._restart_frame = self.witness_frame = MAX_FRAME
        self._inherited = VoteBound()
        self.highest_frame = self.reported_frame = NO_FRAME
        self._start_ns: int | None = timeline.now.monotonic_ns  # None for the first process
        self._lost_frame = NO_FRAME
        self._is_exact = False
        self._reports: dict[int, Summary] = {}

    @property
    def vote_bound(self) -> VoteBound:
        """What the next run may rely on, if this one takes no further input."""
        epochs = self._membership.epochs
        frame = max(self.frame, self.highest_frame, epochs.paused_frame)
        return VoteBound(frame, max(self.highest_frame, self.reported_frame), epochs.checksum)

    def inherit_vote_bound(self, bound: VoteBound) -> None:
        """Adopt the final vote_bound of the run that directly precedes this one."""
        self._inherited, self.reported_frame = bound, bound.highest_frame

    def update_witness_frame(self) -> None:
        """Follow the group clock, which has received a sample."""
        timeline = self._timeline
        if self._start_ns is not None and timeline.clock.is_synchronized:
            start_ns = self._start_ns + timeline.clock.offset_ns
            start_frame = timeline.get_frame_at(start_ns - EARLIEST_VOTE_NS)
            self.witness_frame = min(start_frame, self._inherited.frame) + 1
            self._update_frame()

    def witness_all_frames(self) -> None:
        """Note that this process has taken part in the bootstrap, so no earlier one has voted."""
        self._start_ns, self.witness_frame = None, 0
        self._update_frame()

    def observe_frame(self, frame: int) -> None:
        """Raise highest_frame, by which this replica and its peers bound their fences."""
        if frame > self.highest_frame:
            self.highest_frame = frame

    def cover_lost_frame(self, frame: int) -> None:
        """Raise the fence to frame, whose votes or stored outcome have been lost."""
        self._lost_frame = max(self._lost_frame, frame)
        self.frame = max(self.frame, frame)

    def reset_frame(self, lost_frame: int) -> None:
        """Fence all frames until the peers report again. Only lost_frame stays covered then."""
        self.frame = self._restart_frame = MAX_FRAME
        self._lost_frame, self._is_exact, self._reports = lost_frame, False, {}
        self._inherited = VoteBound()

    def discard_reports(self) -> None:
        """Fence all frames until the peers report again."""
        self.reset_frame(self._lost_frame)

    def add_report(self, node: int, summary: Summary) -> None:
        """Lower the fence by a summary that node produced after this incarnation started."""
        if self._is_exact or not self._membership.is_current_member(node, summary):
            return
        if self._membership.is_conclusive(node, summary):
            self._reports[node] = summary
        reports = {
            peer: item
            for peer, item in self._reports.items()
            if self._membership.is_conclusive(peer, item)
        }
        first_frame = self._membership.epochs.items[-1].first_frame
        bound = max(
            self.highest_frame,
            first_frame - 1,
            *(report.highest_frame for report in (summary, *reports.values())),
        )
        if {self._membership.node, *reports} >= {*self._membership.epochs.get_members(MAX_FRAME)}:
            self._is_exact = True
            frames = [item.highest_frame for item in (summary, *reports.values())]
            self.reported_frame = max(self._inherited.highest_frame, *frames)
        else:
            bound = max(bound, self._compute_clock_bound(summary))
        # If the disk has lost an epoch, the fence must also outlast the grants of that epoch.
        if self._membership.epochs.includes_epochs(self._inherited.epoch_checksum):
            bound = min(bound, max(self._inherited.frame, first_frame - 1))
        self._restart_frame = min(self._restart_frame, bound)
        self._update_frame()

    def _update_frame(self) -> None:
        self.frame = max(self._restart_frame, self._lost_frame, self.witness_frame - 1)

    def _compute_clock_bound(self, summary: Summary) -> int:
        clock, wall_times_ns = self._timeline.clock, (self._timeline.now.wall_ns, summary.wall_ns)
        group_ns = self._timeline.now.monotonic_ns + clock.offset_ns
        # The maximum is right if either wall clock is.
        wall_ns = max(wall_times_ns)
        if clock.is_confirmed:
            # The other members may have followed a step, but none that large on one clock's word.
            wall_ns = sorted([*wall_times_ns, group_ns + MAX_STEP_NS])[1]
        latest_ns = max(group_ns, wall_ns)
        return self._timeline.get_frame_at(latest_ns + CLOCK_ERROR_BOUND_NS) + PLAN_LEAD_FRAMES
