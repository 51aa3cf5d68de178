"""Measures the age of history in served or timed frames, which no step of a clock can add."""

import itertools
from collections.abc import Iterable
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication.frame_set import FrameSet
from polefuse.replication.limits import MAX_FRAME, NEVER_NS
from polefuse.replication.membership import Membership
from polefuse.replication.timeline import Timeline

# Beyond this many interruptions within the retention period, the shortest counts as served.
_MAX_GAP_COUNT: Final = 64
# A group clock that gains more than this on the monotonic clock has stepped.
_STEP_TOLERANCE_NS: Final = FRAME_PERIOD_NS // 2


class ServiceRecord:
    """frames holds the unexpired frames for which some replica proposed an outcome in time.

    A restart with clocks that are a week ahead looks like an outage of a week, so the time between
    those frames counts towards retention only if all members have timed it by their monotonic
    clocks. It then joins frames.
    """

    def __init__(self, bounds: Iterable[int] = ()) -> None:
        self.frames = FrameSet(bounds)
        # The start and the stop of the known frames that this replica lets its peers count.
        self.timed_range = 0, 0
        self.awaits_peers = False  # Their next heartbeats should add an outage to frames.
        self._earlier_range = 0, self.stop_frame  # covers that of the previous incarnation
        self._lowest_offset_ns = -NEVER_NS  # of the group clock, since its latest forward step

    def add_timed_frames(self, timeline: Timeline, membership: Membership, known: FrameSet) -> None:
        """Update timed_range, and add to frames those that lie in the ranges of all members."""
        if not timeline.clock.is_synchronized:
            return
        (start, stop), offset_ns = self.timed_range, timeline.clock.offset_ns
        if offset_ns > self._lowest_offset_ns + _STEP_TOLERANCE_NS:
            start, self._lowest_offset_ns = MAX_FRAME, offset_ns
        self._lowest_offset_ns = min(self._lowest_offset_ns, offset_ns)
        summaries = membership.get_current_summaries()
        if any(summary.losses.is_confirmed for summary in summaries.values()):
            self._earlier_range = 0, 0
        peers = {*membership.epochs.get_members(MAX_FRAME)} - {membership.node}
        ranges = [summaries[node].timed_range for node in peers if node in summaries]
        start = min(max([start, *(item[0] for item in ranges)]), timeline.get_current_frame() + 1)
        if is_complete := bool(peers) and len(ranges) == len(peers):
            stop = min(known.find_absent(start), self.stop_frame)
            self.frames.add_range(start, min(stop, *(item[1] for item in ranges)))
        self.timed_range = start, stop
        self.awaits_peers = is_complete and start < stop and not self.frames.covers(start, stop)

    def merge_bounds(self, bounds: list[int]) -> None:
        """Add the frames of another replica's record."""
        for start, stop in FrameSet(bounds).list_ranges():
            self.frames.add_range(start, stop)

    @property
    def stop_frame(self) -> int:
        """The frame after the newest served one."""
        return max(self.frames.bounds, default=0)

    def compute_expiry(self, retention_frames: int, *assumed_ranges: tuple[int, int]) -> int:
        """Return the first retained frame, had timed_range and assumed_ranges been served."""
        ranges = self._earlier_range, self.timed_range, *assumed_ranges
        return self._find_expiry(retention_frames, *ranges)

    def _find_expiry(self, retention_frames: int, *assumed_ranges: tuple[int, int]) -> int:
        frames = FrameSet(self.frames.bounds)
        for start, stop in assumed_ranges:
            frames.add_range(start, stop)
        for start, stop in reversed(frames.list_ranges()):
            if stop - start > retention_frames:
                return stop - 1 - retention_frames
            retention_frames -= stop - start
        return 0

    def advance_expiry(self, expiry_frame: int, retention_frames: int, known: FrameSet) -> int:
        """Return expiry_frame, raised until at most retention_frames served frames follow it.

        Only a gap of known frames may come to count as served, since others need a witness.
        """
        expiry_frame = max(expiry_frame, self._find_expiry(retention_frames))
        self.frames.remove_range(0, expiry_frame)
        while len(self.frames.bounds) > 2 * (_MAX_GAP_COUNT + 1):
            pairs = itertools.pairwise(self.frames.list_ranges())
            gaps = [(start - stop, stop, start) for (_, stop), (start, _) in pairs]
            if not (gaps := [gap for gap in gaps if known.covers(*gap[1:])]):
                break
            self.frames.add_range(*min(gaps)[1:])
        return expiry_frame
