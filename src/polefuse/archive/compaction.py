"""Merges minutes into quarter hours, and those into days. Each step can be repeated safely."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from polefuse.archive.layout import (
    COUNT_KEYS,
    DAY_FRAMES,
    FRAME_MS,
    MINUTE_FRAMES,
    QUARTER_FRAMES,
    SCHEMAS,
    UNIT_TABLES,
    Unit,
    format_date,
    list_dates,
    list_minutes,
    list_quarters,
)
from polefuse.archive.leg_history import build_leg_table
from polefuse.archive.store import DamagedFileError, Store
from polefuse.logs import log_error


def is_complete(store: Store, unit: Unit) -> bool:
    """Return whether all files of unit have been written."""
    return store.has_file(unit.get_path("coverage"))


def write_unit(store: Store, unit: Unit, tables: Mapping[str, Any]) -> None:
    """Create the files of unit that do not exist yet."""
    for name in UNIT_TABLES[unit.frame_count]:
        store.create_table(unit.get_path(name), tables[name].cast(SCHEMAS[name]))


def _read_tables(store: Store, name: str, units: Sequence[Unit]) -> Any:
    schema = SCHEMAS[name]
    return pa.concat_tables([store.read_table(unit.get_path(name), schema.names) for unit in units])


def _sum_volumes(table: Any, aggregation: tuple[Any, str], unit: Unit) -> Any:
    keys = ["intersection", *COUNT_KEYS]
    sums = table.group_by(keys, use_threads=False).aggregate([aggregation])
    sums = sums.sort_by([(key, "ascending") for key in keys])
    starts = np.full(len(sums), unit.first_frame * FRAME_MS)
    return pa.table([starts, *sums.columns], SCHEMAS["counts"].names)


def sum_episodes(episodes: Any) -> Any:
    """Return the rows of episode_totals. max_severity is that of the listed conflicts, or 0."""
    keys, is_conflict = ["intersection", "kind"], episodes["is_conflict"]
    severities = pc.if_else(is_conflict, episodes["severity"], pa.scalar(0, pa.float32()))
    sums = (
        episodes.append_column("listed_severity", severities)
        .group_by(keys, use_threads=False)
        .aggregate([("is_conflict", "sum"), ("probability", "sum"), ("listed_severity", "max")])
    )
    return sums.rename_columns(SCHEMAS["episode_totals"].names).cast(SCHEMAS["episode_totals"])


def _merge_periods(coverage: Any) -> Any:
    """Join each intersection's consecutive rows that differ only in their times."""
    if not len(coverage):
        return coverage
    coverage = coverage.sort_by([("intersection", "ascending"), ("start_time", "ascending")])
    starts, stops = coverage["start_time"].to_numpy(), coverage["stop_time"].to_numpy()
    is_new = starts[1:] != stops[:-1]
    for column in coverage.drop_columns(["start_time", "stop_time"]).columns:
        values = column.to_numpy()
        is_new |= values[1:] != values[:-1]
    merged = coverage.filter(np.append(True, is_new))
    index = coverage.schema.get_field_index("stop_time")
    return merged.set_column(
        index, "stop_time", coverage["stop_time"].filter(np.append(is_new, True))
    )


def write_quarter(store: Store, quarter: Unit, tables: Mapping[str, Any]) -> None:
    """Write quarter, given its rows of the tables that a minute has."""
    counts = _sum_volumes(tables["passages"], ([], "count_all"), quarter)
    coverage = _merge_periods(tables["coverage"])
    legs = build_leg_table(store, quarter, tables["passages"])
    write_unit(store, quarter, {**tables, "legs": legs, "counts": counts, "coverage": coverage})


def _write_day(store: Store, day: Unit) -> None:
    if quarters := list_quarters(store, day):
        tables = {
            name: _read_tables(store, name, quarters)
            for name in ("counts", "conflicts", "episodes", "coverage")
        }
        tables["totals"] = _sum_volumes(tables["counts"], ("volume", "sum"), day)
        tables["episode_totals"] = sum_episodes(tables["episodes"])
        tables["coverage"] = _merge_periods(tables["coverage"])
        write_unit(store, day, tables)


def compact_shard(store: Store, shard: int, stop_frame: int) -> int:
    """Merge the units that end by stop_frame. Return how many a damaged file prevents.

    Those keep their shorter units, so that nothing is lost and the archiver can continue.
    """
    minutes = list_minutes(store, shard)
    quarters = sorted({minute.get_parent(QUARTER_FRAMES) for minute in minutes})
    quarters = [quarter for quarter in quarters if quarter.stop_frame <= stop_frame]
    days = {quarter.get_parent(DAY_FRAMES) for quarter in quarters}
    days.add(Unit(stop_frame - DAY_FRAMES, 0, shard).get_parent(DAY_FRAMES))
    failed_units: list[Unit] = []
    for unit in [*quarters, *sorted(day for day in days if day.stop_frame <= stop_frame)]:
        if is_complete(store, unit) or unit in (
            item.get_parent(DAY_FRAMES) for item in failed_units
        ):
            continue
        try:
            if unit.frame_count == DAY_FRAMES:
                _write_day(store, unit)
                continue
            parts = [minute for minute in minutes if minute.get_parent(QUARTER_FRAMES) == unit]
            tables = {name: _read_tables(store, name, parts) for name in UNIT_TABLES[MINUTE_FRAMES]}
            write_quarter(store, unit, tables)
        except DamagedFileError as error:
            if not is_complete(store, unit):  # Another archiver may have merged the minutes.
                log_error("compaction_failed", shard=shard, cause=str(error))
                failed_units.append(unit)
    _delete_merged_minutes(store, shard)
    return len(failed_units)


def _delete_merged_minutes(store: Store, shard: int) -> None:
    for name in reversed(UNIT_TABLES[MINUTE_FRAMES]):
        minutes = list_minutes(store, shard, name)
        quarters = {minute.get_parent(QUARTER_FRAMES) for minute in minutes}
        quarters = {quarter for quarter in quarters if is_complete(store, quarter)}
        for minute in minutes:
            if minute.get_parent(QUARTER_FRAMES) in quarters:
                store.delete_file(minute.get_path(name))


def delete_old_tracks(store: Store, shard: int, first_kept_frame: int) -> None:
    """Delete the tracks of the days that end by first_kept_frame."""
    for first_frame in list_dates(store, "tracks"):
        if first_frame + DAY_FRAMES <= first_kept_frame:
            directory = f"tracks/{format_date(first_frame)}"
            store.delete_directory(f"{directory}/shard={shard}")
            if not store.list_names(directory):
                store.delete_directory(directory)
