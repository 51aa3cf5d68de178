"""Merges minutes into quarter hours, and those into days. Each step can be repeated safely."""

import contextlib
from collections.abc import Sequence
from typing import Any, Final

import pyarrow as pa

from polefuse.archive.layout import (
    DAY_FRAMES,
    MINUTE_FRAMES,
    QUARTER_FRAMES,
    SCHEMAS,
    UNIT_TABLES,
    Unit,
    list_dates,
    list_minutes,
    list_quarters,
)
from polefuse.archive.store import (
    DamagedFileError,
    MissingColumnError,
    MissingFileError,
    Store,
    encode_table,
)
from polefuse.archive.units import (
    is_whole,
    mark_frames,
    merge_periods,
    read_coverage,
    read_unit_table,
    sum_episodes,
    sum_volumes,
    verify_unit,
    write_unit,
)
from polefuse.logs import log_error

_DAY_ATTEMPT_COUNT: Final = 3


def _read_tables(store: Store, names: Sequence[str], units: Sequence[Unit]) -> dict[str, Any]:
    """Return the rows of units by table name. names ends with coverage, which is read first."""
    return {
        name: pa.concat_tables([read_unit_table(store, unit, name) for unit in units])
        for name in reversed(names)
    }


def _read_file(store: Store, path: str) -> bytes | None:
    with contextlib.suppress(MissingFileError):
        return store.read_bytes(path)
    return None


def _is_day_current(store: Store, day: Unit) -> bool:
    """Return whether day has all its files, and every frame that its quarter hours have."""
    if (coverage := read_coverage(store, day)) is None:
        return False
    names = ("counts", "totals", "conflicts") if store.has_sector_paths else UNIT_TABLES[DAY_FRAMES]
    if not all(store.has_file(day.get_path(name)) for name in names):
        return False
    is_missing = ~mark_frames(coverage, day)[0].reshape(-1, QUARTER_FRAMES)
    for quarter in list_quarters(store, day) if is_missing.any() else ():
        mask = is_missing[(quarter.first_frame - day.first_frame) // QUARTER_FRAMES]
        coverage = read_coverage(store, quarter) if mask.any() else None
        if coverage is not None and (mark_frames(coverage, quarter)[0] & mask).any():
            return False
    return True


def _write_day(store: Store, day: Unit) -> None:
    """Merge day. Its files are read before their sources, so that older rows replace no newer."""
    for _ in range(_DAY_ATTEMPT_COUNT):
        if _is_day_current(store, day) or not list_quarters(store, day):
            return
        paths = {name: day.get_path(name) for name in UNIT_TABLES[DAY_FRAMES]}
        previous = {name: _read_file(store, path) for name, path in paths.items()}
        names = ("counts", "conflicts", "episodes", "coverage")
        tables = _read_tables(store, names, list_quarters(store, day))
        tables["totals"] = sum_volumes(tables["counts"], ("volume", "sum"), day)
        tables["episode_totals"] = sum_episodes(tables["episodes"], tables["coverage"])
        tables["coverage"] = merge_periods(tables["coverage"])
        for name, path in paths.items():
            content = bytes(encode_table(tables[name].cast(SCHEMAS[name])))
            if (old := previous[name]) is None:
                is_written = store.create_file(path, content)
            else:
                is_written = old != content and store.replace_file(path, content, old)
            if not is_written and _read_file(store, path) != content:
                break


def upgrade_day(store: Store, day: Unit) -> None:
    """Add the columns of format 3 to the episode_totals of day, which make a ranking faster."""
    name = "episode_totals"
    with contextlib.suppress(DamagedFileError):  # A query names the damaged file.
        try:
            read_unit_table(store, day, name)
        except MissingColumnError:
            previous = store.read_bytes(day.get_path(name))
            totals = sum_episodes(
                *(read_unit_table(store, day, key) for key in ("episodes", "coverage"))
            )
            store.replace_file(day.get_path(name), encode_table(totals), previous)


def _merge_minutes(store: Store, quarter: Unit, minutes: Sequence[Unit]) -> None:
    """Add minutes to quarter, and delete them once its files have been read back whole."""
    try:
        tables = _read_tables(store, UNIT_TABLES[MINUTE_FRAMES], minutes)
        write_unit(store, quarter, tables, keeps_frames=True)
    except MissingFileError:
        if not is_whole(store, quarter):
            raise
        # Another archiver has merged and deleted some of them. The others may be newer.
        whole_minutes = [minute for minute in minutes if is_whole(store, minute)]
        if 0 < len(whole_minutes) < len(minutes):
            _merge_minutes(store, quarter, whole_minutes)
    verify_unit(store, quarter)
    for minute in minutes:
        store.delete_file(minute.get_path("coverage"))


def _delete_minute_remains(store: Store, shard: int) -> None:
    """Delete the other files of the minutes whose coverage files _merge_minutes has deleted."""
    for name in UNIT_TABLES[MINUTE_FRAMES][-2::-1]:
        minutes = set(list_minutes(store, shard, name)).difference(list_minutes(store, shard))
        quarters = {minute.get_parent(QUARTER_FRAMES) for minute in minutes}
        quarters = {item for item in quarters if read_coverage(store, item) is not None}
        for minute in sorted(minutes):
            if minute.get_parent(QUARTER_FRAMES) in quarters:
                store.delete_file(minute.get_path(name))


def compact_shard(store: Store, shard: int, stop_frame: int, first_frame: int | None = None) -> int:
    """Merge the units that end by stop_frame. Return how many a damaged file prevents.

    Those keep their shorter units, so that nothing is lost and the archiver can continue. Days are
    merged from first_frame on, and by default from the previous one.
    """
    minutes = list_minutes(store, shard)
    quarters = [
        quarter
        for quarter in sorted({minute.get_parent(QUARTER_FRAMES) for minute in minutes})
        if quarter.stop_frame <= stop_frame or store.has_file(quarter.get_path("coverage"))
    ]
    first_frame = min(stop_frame - DAY_FRAMES, stop_frame if first_frame is None else first_frame)
    days = {quarter.get_parent(DAY_FRAMES) for quarter in quarters}
    days.update(
        Unit(item, DAY_FRAMES, shard)
        for item in list_dates(store)
        if item + DAY_FRAMES > first_frame
    )
    failed_units: list[Unit] = []
    for unit in [*quarters, *sorted(day for day in days if day.stop_frame <= stop_frame)]:
        try:
            if unit.frame_count == QUARTER_FRAMES:
                parts = [minute for minute in minutes if minute.get_parent(QUARTER_FRAMES) == unit]
                _merge_minutes(store, unit, parts)
            elif all(unit != item.get_parent(DAY_FRAMES) for item in failed_units):
                _write_day(store, unit)
        except DamagedFileError as error:
            log_error("compaction_failed", shard=shard, cause=str(error))
            failed_units.append(unit)
    _delete_minute_remains(store, shard)
    return len(failed_units)
