"""Finds the newest frame on which an earlier incarnation of this replica may have voted."""

from polefuse.constants import PLAN_LEAD_FRAMES, REPLICA_COUNT
from polefuse.replication.group import Group
from polefuse.replication.limits import CLOCK_ERROR_BOUND_NS, MAX_FRAME
from polefuse.replication.messages import Summary
from polefuse.replication.values import NO_FRAME


class Fence:
    """Safeguard "fence": every start may have lost votes, because a stale disk looks healthy.

    A lost vote matters only if another member proposed or voted on the same frame, so the
    highest frames of both peers and of the local disk bound it. With one peer, the clock
    bounds it, because acceptors do not vote on future frames.
    """

    def __init__(self, group: Group) -> None:
        self._group = group
        self.frame = self._restart_frame = MAX_FRAME  # frame is the newest fenced frame
        self._corrupt_frame = NO_FRAME
        self._is_exact = False
        self._reports: dict[int, Summary] = {}

    def cover_corrupt_frame(self, frame: int) -> None:
        """Raise the fence to frame, whose stored outcome has been lost."""
        self._corrupt_frame = max(self._corrupt_frame, frame)
        self.frame = max(self.frame, frame)

    def add_report(self, node: int, summary: Summary) -> None:
        """Lower the fence by a summary that node produced after this incarnation started."""
        group = self._group
        if self._is_exact or not group.is_conclusive(node, summary):
            return
        self._reports[node] = summary
        reports = {
            peer: item for peer, item in self._reports.items() if group.is_conclusive(peer, item)
        }
        bound = max(
            group.highest_frame,
            group.epochs.items[-1].first_frame - 1,
            *(report.highest_frame for report in reports.values()),
        )
        if len(reports) >= REPLICA_COUNT - 1:
            self._is_exact = True
        else:
            bound = max(bound, self._compute_clock_bound(summary))
        self._restart_frame = min(self._restart_frame, bound)
        self.frame = max(self._restart_frame, self._corrupt_frame)

    def _compute_clock_bound(self, summary: Summary) -> int:
        group = self._group
        # The maximum is right if either wall clock is.
        latest_ns = max(
            group.now.monotonic_ns + group.clock.offset_ns, group.now.wall_ns, summary.wall_ns
        )
        return group.get_frame_at(latest_ns + CLOCK_ERROR_BOUND_NS) + PLAN_LEAD_FRAMES
