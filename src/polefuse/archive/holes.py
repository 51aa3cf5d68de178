"""Finds the frames of which an archive has no outcomes."""

from collections.abc import Iterable

import numpy as np

from polefuse.archive.layout import (
    DAY_FRAMES,
    MINUTE_FRAMES,
    QUARTER_FRAMES,
    Unit,
    list_minutes,
    list_quarters,
)
from polefuse.archive.store import Store
from polefuse.archive.units import is_whole, list_ranges, mark_frames, read_coverage


def _join_ranges(ranges: Iterable[range]) -> list[range]:
    """Return the non-empty ones of ranges, which are in order, with adjacent ones joined."""
    joined: list[range] = []
    for item in filter(None, ranges):
        is_adjacent = joined and joined[-1].stop == item.start
        joined.append(range(joined.pop().start, item.stop) if is_adjacent else item)
    return joined


def _intersect_ranges(first: range, second: range) -> range:
    return range(max(first.start, second.start), min(first.stop, second.stop))


def list_unit_holes(store: Store, unit: Unit) -> list[range]:
    """Return the frames of unit without outcomes: all, if it is incomplete or a damaged minute."""
    coverage = read_coverage(store, unit)
    if coverage is None or (unit.frame_count == MINUTE_FRAMES and not is_whole(store, unit)):
        return [range(unit.first_frame, unit.stop_frame)]
    # The outcomes of a shard without intersections have no rows.
    return list_ranges(~mark_frames(coverage, unit)[0], unit) if len(coverage) else []


class HoleFinder:
    """Remembers the quarter hours without holes, so that a repeated search mostly lists files."""

    def __init__(self, store: Store, shard: int) -> None:
        self._store, self._shard = store, shard
        self._full_quarters: set[Unit] = set()

    def _list_day_holes(self, day: Unit, frames: range, minutes: set[Unit]) -> list[range]:
        quarters, holes = set(list_quarters(self._store, day)), list[range]()
        starts = range(frames.start - frames.start % QUARTER_FRAMES, frames.stop, QUARTER_FRAMES)
        candidates = [Unit(frame, QUARTER_FRAMES, self._shard) for frame in starts]
        if not self._full_quarters.issuperset(candidates) and (
            (coverage := read_coverage(self._store, day)) is not None
        ):
            is_full = mark_frames(coverage, day)[0].reshape(-1, QUARTER_FRAMES).all(1)
            self._full_quarters.update(
                Unit(day.first_frame + index * QUARTER_FRAMES, QUARTER_FRAMES, self._shard)
                for index in np.flatnonzero(is_full).tolist()
            )
        for quarter in candidates:
            if quarter not in quarters:
                self._full_quarters.discard(quarter)
                for frame in range(quarter.first_frame, quarter.stop_frame, MINUTE_FRAMES):
                    if (minute := Unit(frame, MINUTE_FRAMES, self._shard)) in minutes:
                        holes += list_unit_holes(self._store, minute)
                    else:
                        holes.append(range(frame, minute.stop_frame))
            elif quarter not in self._full_quarters:
                holes += (quarter_holes := list_unit_holes(self._store, quarter))
                if not quarter_holes:
                    self._full_quarters.add(quarter)
        return holes

    def list_holes(self, frames: range) -> list[range]:
        """Return the parts of frames that are missing or are recorded as gaps, in order."""
        minutes, holes = set(list_minutes(self._store, self._shard)), list[range]()
        for first_frame in range(frames.start - frames.start % DAY_FRAMES, frames.stop, DAY_FRAMES):
            day = Unit(first_frame, DAY_FRAMES, self._shard)
            part = _intersect_ranges(frames, range(first_frame, day.stop_frame))
            holes += self._list_day_holes(day, part, minutes)
        self._full_quarters = {
            item for item in self._full_quarters if item.stop_frame > frames.start
        }
        return _join_ranges(_intersect_ranges(hole, frames) for hole in holes)
