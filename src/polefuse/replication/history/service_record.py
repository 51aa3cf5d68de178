"""Measures the age of history in served frames, which no step of a clock can add."""

import itertools
from collections.abc import Iterable
from typing import Final

from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME

# Beyond this many interruptions or steps in the retention period, the shortest counts as served.
_MAX_GAP_COUNT: Final = 64


class ServiceRecord:
    """frames holds the unexpired frames for which some replica proposed an outcome in time.

    A restart with clocks that are a week ahead looks like an outage of a week, so the time between
    those frames does not count towards retention. Neither do those of skipped, which a forward step
    of the group clock has passed all at once.
    """

    def __init__(self, bounds: Iterable[int] = (), skipped_bounds: Iterable[int] = ()) -> None:
        self.frames = FrameSet(bounds)
        self.skipped = FrameSet(skipped_bounds)

    def merge_bounds(self, bounds: list[int], skipped_bounds: Iterable[int] = ()) -> None:
        """Add the frames of another replica's record."""
        for start, stop in FrameSet(bounds).list_ranges():
            self.frames.add_range(start, stop)
        for start, stop in FrameSet(skipped_bounds).list_ranges():
            self.skipped.add_range(start, stop)

    @property
    def stop_frame(self) -> int:
        """The frame after the newest served one."""
        return max(self.frames.bounds, default=0)

    def advance_expiry(
        self, expiry_frame: int, retention_frames: int, current_frame: int = MAX_FRAME
    ) -> int:
        """Return expiry_frame, raised until at most retention_frames served frames follow it.

        Frames after current_frame do not count yet, since the peers may have followed a step first.
        """
        counted = self.frames.subtract(self.skipped)
        counted.remove_range(current_frame + 1, MAX_FRAME)
        expiry_frame = max(expiry_frame, _find_first_retained(counted, retention_frames))
        self.frames.remove_range(0, expiry_frame)
        self.skipped.remove_range(0, expiry_frame)
        while len(self.skipped.bounds) > 2 * _MAX_GAP_COUNT:
            ranges = self.skipped.list_ranges()
            self.skipped.remove_range(*min(ranges, key=lambda item: item[1] - item[0]))
        while len(self.frames.bounds) > 2 * (_MAX_GAP_COUNT + 1):
            pairs = itertools.pairwise(self.frames.list_ranges())
            gaps = [(start - stop, stop, start) for (_, stop), (start, _) in pairs]
            self.frames.add_range(*min(gaps)[1:])
        return expiry_frame


def _find_first_retained(frames: FrameSet, retention_frames: int) -> int:
    """Return the one of frames that retention_frames others follow; 0 if there is none."""
    for start, stop in reversed(frames.list_ranges()):
        if stop - start > retention_frames:
            return stop - 1 - retention_frames
        retention_frames -= stop - start
    return 0
