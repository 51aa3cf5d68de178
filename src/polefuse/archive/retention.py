"""Takes files out of an archive's tables, by the archived frames and never by a clock."""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Final

from polefuse.archive.layout import (
    DAY_FRAMES,
    MINUTE_FRAMES,
    QUARTER_FRAMES,
    SUPERSEDED_DIRECTORY,
    UNIT_TABLES,
    Unit,
    format_date,
    list_dates,
    list_minutes,
    list_quarters,
)
from polefuse.archive.store import MissingFileError, Store
from polefuse.archive.units import delete_unit, mark_frames, read_coverage
from polefuse.constants import FRAMES_PER_SECOND

_CLOCK_MARGIN_FRAMES: Final = 10 * FRAMES_PER_SECOND


def _iterate_archived_counts(
    store: Store, shard: int, stop_frame: int
) -> Iterator[tuple[int, int]]:
    """Yield each day's first frame and archived frames before stop_frame, newest first."""
    minutes = list_minutes(store, shard)
    dates = {*list_dates(store), *(item.get_parent(DAY_FRAMES).first_frame for item in minutes)}
    for first_frame in sorted((item for item in dates if item < stop_frame), reverse=True):
        day, frame_count = Unit(first_frame, DAY_FRAMES, shard), 0
        quarters = list_quarters(store, day)
        units = [
            item
            for item in minutes
            if item.get_parent(DAY_FRAMES) == day
            and item.get_parent(QUARTER_FRAMES) not in quarters
        ]
        is_merged = store.has_file(day.get_path("coverage"))
        for unit in [day] if is_merged else [*quarters, *units]:
            if (coverage := read_coverage(store, unit)) is not None:
                has_outcome, _ = mark_frames(coverage, unit)
                # The outcomes of a shard without intersections have no rows.
                has_outcome |= not len(coverage)
                frame_count += int(has_outcome[: max(stop_frame - unit.first_frame, 0)].sum())
        yield first_frame, frame_count


def delete_old_tracks(store: Store, shard: int, stop_frame: int, retention_frames: int) -> None:
    """Delete the tracks of each day that retention_frames archived frames follow by stop_frame.

    Gaps do not count, so a site whose clock has jumped ahead deletes nothing.
    """
    dates = [
        item
        for item in list_dates(store, "tracks")
        if item + DAY_FRAMES + retention_frames <= stop_frame
        and f"shard={shard}" in store.list_names(f"tracks/{format_date(item)}")
    ]
    first_kept_frame, remaining_count = 0, retention_frames
    for first_frame, count in _iterate_archived_counts(store, shard, stop_frame) if dates else ():
        if (remaining_count := remaining_count - count) <= 0:
            first_kept_frame = first_frame
            break
    for first_frame in (item for item in dates if item < first_kept_frame):
        directory = f"tracks/{format_date(first_frame)}"
        store.delete_directory(f"{directory}/shard={shard}")
        if not store.list_names(directory):
            store.delete_directory(directory)


def list_units_after(store: Store, shard: int, frame: int) -> list[Unit]:
    """Return the minutes and the quarter hours that start after frame, or have later outcomes."""
    units = list_minutes(store, shard)
    for first_frame in list_dates(store):
        if first_frame + DAY_FRAMES > frame:
            units += list_quarters(store, Unit(first_frame, DAY_FRAMES, shard))
    return sorted(unit for unit in units if is_unit_after(store, unit, frame))


def is_unit_after(store: Store, unit: Unit, frame: int) -> bool:
    """Return whether unit starts after frame, or has outcomes that clock errors cannot explain."""
    if unit.first_frame > frame:
        return True
    first_frame = frame + _CLOCK_MARGIN_FRAMES
    coverage = read_coverage(store, unit) if unit.stop_frame > first_frame else None
    return coverage is not None and bool(
        mark_frames(coverage, unit)[0][first_frame - unit.first_frame :].any()
    )


def supersede_units(store: Store, units: Sequence[Unit], site_frame: int) -> None:
    """Move units, which a restore has put into the future of site_frame, out of the tables."""
    for day in sorted({unit.get_parent(DAY_FRAMES) for unit in units}):
        delete_unit(store, day)
    for unit in units:
        paths = [unit.get_path(name) for name in reversed(UNIT_TABLES[unit.frame_count])]
        coverage = read_coverage(store, unit)
        if coverage is None or mark_frames(coverage, unit)[0].any():
            paths[:0] = (
                Unit(frame, MINUTE_FRAMES, unit.shard).get_path("tracks")
                for frame in range(unit.first_frame, unit.stop_frame, MINUTE_FRAMES)
            )
            for path in paths:
                with contextlib.suppress(MissingFileError):
                    target = f"{SUPERSEDED_DIRECTORY}/{site_frame}/{path}"
                    store.create_file(target, store.read_bytes(path))
        for path in paths:
            store.delete_file(path)
