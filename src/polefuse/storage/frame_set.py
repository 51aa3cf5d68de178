"""A set of frames, stored as sorted half-open ranges."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable


class FrameSet:
    """bounds alternates the start and the stop of each range, in ascending order."""

    __slots__ = ("bounds",)

    def __init__(self, bounds: Iterable[int] = ()) -> None:
        self.bounds = list(bounds)

    def __contains__(self, frame: int) -> bool:
        return bisect_right(self.bounds, frame) % 2 == 1

    def add_range(self, start: int, stop: int) -> None:
        """Add the frames in [start, stop)."""
        bounds = self.bounds
        if bounds and bounds[-1] == start < stop:
            bounds[-1] = stop
        else:
            self._assign_range(start, stop, outside_parity=0)

    def remove_range(self, start: int, stop: int) -> None:
        """Remove the frames in [start, stop)."""
        self._assign_range(start, stop, outside_parity=1)

    def covers(self, start: int, stop: int) -> bool:
        """Return whether every frame of the non-empty range [start, stop) is in the set."""
        index = bisect_right(self.bounds, start)
        return index % 2 == 1 and stop <= self.bounds[index]

    def overlaps(self, start: int, stop: int) -> bool:
        """Return whether any frame of the non-empty range [start, stop) is in the set."""
        index = bisect_right(self.bounds, start)
        return index % 2 == 1 or (index < len(self.bounds) and self.bounds[index] < stop)

    def find_absent(self, frame: int) -> int:
        """Return the first frame from frame on that is not in the set."""
        index = bisect_right(self.bounds, frame)
        return self.bounds[index] if index % 2 else frame

    def list_ranges(self) -> list[tuple[int, int]]:
        """Return the (start, stop) ranges in ascending order."""
        bounds = iter(self.bounds)
        return [(start, next(bounds)) for start in bounds]

    def subtract(self, other: "FrameSet") -> "FrameSet":
        """Return the frames that are in this set and not in other."""
        difference = FrameSet(self.bounds)
        for start, stop in other.list_ranges():
            difference.remove_range(start, stop)
        return difference

    def count_frames(self) -> int:
        """Return the number of frames."""
        return sum(self.bounds[1::2]) - sum(self.bounds[::2])

    def _assign_range(self, start: int, stop: int, outside_parity: int) -> None:
        if start < stop:
            low, high = bisect_left(self.bounds, start), bisect_right(self.bounds, stop)
            edges = [start] if low % 2 == outside_parity else []
            if high % 2 == outside_parity:
                edges.append(stop)
            self.bounds[low:high] = edges
