"""Measures the age of history in served frames, which no step of a clock can add."""

import itertools
from collections.abc import Iterable
from typing import Final

from polefuse.replication.frame_set import FrameSet

# Beyond this many interruptions within the retention period, the shortest counts as served.
_MAX_GAP_COUNT: Final = 64


class ServiceRecord:
    """frames holds the unexpired frames for which some replica proposed an outcome in time.

    A restart with clocks that are a week ahead looks like an outage of a week, so the time between
    those frames does not count towards retention.
    """

    def __init__(self, bounds: Iterable[int] = ()) -> None:
        self.frames = FrameSet(bounds)

    def merge_bounds(self, bounds: list[int]) -> None:
        """Add the frames of another replica's record."""
        for start, stop in FrameSet(bounds).list_ranges():
            self.frames.add_range(start, stop)

    @property
    def stop_frame(self) -> int:
        """The frame after the newest served one."""
        return max(self.frames.bounds, default=0)

    def compute_expiry(self, retention_frames: int, *assumed_ranges: tuple[int, int]) -> int:
        """Return the first retained frame, had each (start, stop) of assumed_ranges been served."""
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
        expiry_frame = max(expiry_frame, self.compute_expiry(retention_frames))
        self.frames.remove_range(0, expiry_frame)
        while len(self.frames.bounds) > 2 * (_MAX_GAP_COUNT + 1):
            pairs = itertools.pairwise(self.frames.list_ranges())
            gaps = [(start - stop, stop, start) for (_, stop), (start, _) in pairs]
            if not (gaps := [gap for gap in gaps if known.covers(*gap[1:])]):
                break
            self.frames.add_range(*min(gaps)[1:])
        return expiry_frame
