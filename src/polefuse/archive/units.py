"""Reads and writes the files of one unit.

A write owns the frames of which it has outcomes, for its own intersections, and keeps all other
rows. So in whatever order archivers write, a file never loses a frame, nor the rows of a sector
whose ID a restore has freed. The coverage file is written last and read first, so it never claims a
frame that another file of its unit lacks.
"""

import contextlib
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polefuse.archive.layout import (
    COUNT_KEYS,
    DAY_FRAMES,
    FRAME_MS,
    MINUTE_FRAMES,
    OBSERVED_COUNT_COLUMNS,
    QUARTER_FRAMES,
    SCHEMAS,
    UNIT_TABLES,
    Unit,
)
from polefuse.archive.leg_history import build_leg_table
from polefuse.archive.store import DamagedFileError, MissingFileError, Store, encode_table

FrameMask = NDArray[np.bool_]  # by frame of a unit
INTERSECTION_STRIDE: Final = 2**38  # exceeds every frame; times any ID, it is below 2**63
GAP_STATES: Final = ("expired", "lost")
# Delta coding suits tracks, and leaves little for a compressor to find.
_TRACK_FILE_OPTIONS: Final = {
    "compression": "none",
    "use_dictionary": ["class"],
    "column_encoding": {
        name: "DELTA_BINARY_PACKED" for name in SCHEMAS["tracks"].names if name != "class"
    },
    "write_statistics": ["intersection"],
    "write_batch_size": 1 << 14,
}
_HEADING_COLUMNS: Final = ("entry_heading_deg", "exit_heading_deg")


def get_array(table: Any, name: str) -> NDArray[Any]:
    """Return a column of table without nulls. Times become frames."""
    column = table[name]
    if pa.types.is_timestamp(column.type):
        return np.asarray(np.asarray(column.cast(pa.int64())) // FRAME_MS)
    return np.asarray(column)


def sum_volumes(table: Any, aggregation: tuple[Any, str], unit: Unit) -> Any:
    """Return the rows of counts for unit, whose volumes are aggregation of table."""
    keys = ["intersection", *COUNT_KEYS]
    sums = table.group_by(keys, use_threads=False).aggregate([aggregation])
    sums = sums.sort_by([(key, "ascending") for key in keys])
    starts = np.full(len(sums), unit.first_frame * FRAME_MS)
    return pa.table([starts, *sums.columns], SCHEMAS["counts"].names)


def mark_observed_rows(coverage: Any) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the rows of coverage that observe vehicles, and those that observe all road users."""
    has_vehicles = get_array(coverage, "observes_vehicles")
    return has_vehicles, has_vehicles & get_array(coverage, "observes_pedestrians")


def sum_episodes(episodes: Any, coverage: Any) -> Any:
    """Return the rows of episode_totals. max_severity is that of the listed conflicts, or 0."""

    def build_keys(table: Any, name: str) -> NDArray[np.int64]:
        """The intersections follow each other on one axis."""
        offsets = get_array(table, "intersection").astype(np.int64) * INTERSECTION_STRIDE
        return np.asarray(offsets + get_array(table, name))

    keys, is_conflict = build_keys(episodes, "frame"), episodes["is_conflict"]
    # Observed periods do not overlap. An empty one precedes them, so that each key follows one.
    coverage = coverage.filter(coverage["observes_vehicles"])
    order = np.argsort(starts := build_keys(coverage, "start_time"), kind="stable")
    rows = np.searchsorted(starts[order], keys, "right")
    severities = pc.if_else(is_conflict, episodes["severity"], pa.scalar(0, pa.float32()))
    episodes = episodes.append_column("listed_severity", severities)
    for name, is_observed in zip(OBSERVED_COUNT_COLUMNS, mark_observed_rows(coverage), strict=True):
        stops = np.append(0, (build_keys(coverage, "stop_time") * is_observed)[order])
        weights = get_array(episodes, "probability") * (keys < stops[rows])
        episodes = episodes.append_column(name, pa.array(weights))
    aggregations = [("is_conflict", "sum"), ("probability", "sum"), ("listed_severity", "max")]
    aggregations += ((name, "sum") for name in OBSERVED_COUNT_COLUMNS)
    sums = episodes.group_by(["intersection", "kind"], use_threads=False).aggregate(aggregations)
    return sums.rename_columns(SCHEMAS["episode_totals"].names).cast(SCHEMAS["episode_totals"])


def merge_periods(coverage: Any) -> Any:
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


def build_schema(name: str, columns: Sequence[str], encoded: Sequence[str] = ()) -> Any:
    """Return the schema of columns of table name. Those in encoded are dictionary arrays."""
    types = dict.fromkeys(encoded, pa.dictionary(pa.int32(), pa.string()))
    fields = (SCHEMAS[name].field(column) for column in columns)
    return pa.schema(field.with_type(types.get(field.name, field.type)) for field in fields)


def _derive_table(store: Store, unit: Unit, name: str) -> Any:
    """Return a table of a unit from before episodes and headings. Each conflict is certain."""
    if name == "passages":
        names = [item for item in SCHEMAS[name].names if item not in _HEADING_COLUMNS]
        table = store.read_table(unit.get_path(name), names)
        values = dict.fromkeys(_HEADING_COLUMNS, pa.scalar(None, pa.int32()))
    else:
        table = read_unit_table(store, unit, "conflicts")
        values = {"probability": pa.scalar(1, pa.float32()), "is_conflict": pa.scalar(True)}
    for column, value in values.items():
        table = table.append_column(column, pa.repeat(value, len(table)))
    if name == "episode_totals":
        return sum_episodes(table, read_unit_table(store, unit, "coverage"))
    return table


def read_unit_table(
    store: Store, unit: Unit, name: str, columns: Sequence[str] = (), encoded: Sequence[str] = ()
) -> Any:
    """Return columns, by default all, of table name. Those in encoded are dictionary arrays."""
    columns = columns or SCHEMAS[name].names
    path, has_episodes = unit.get_path(name), name in ("episodes", "episode_totals")
    # Version 0.4.0 has written units again beside those with sector paths, perhaps only in part.
    is_duplicate = (
        has_episodes
        and store.has_shard_path(path)
        and not store.has_shard_path(unit.get_path("coverage"))
    )
    try:
        if not is_duplicate:
            return store.read_table(path, columns, encoded)
    except DamagedFileError as error:
        is_old = has_episodes if isinstance(error, MissingFileError) else name == "passages"
        if not (store.has_sector_paths and is_old):
            raise
    schema = build_schema(name, columns, encoded)
    return _derive_table(store, unit, name).select(columns).cast(schema)


def read_coverage(store: Store, unit: Unit) -> Any | None:
    """Return the coverage of unit, or None if its file is missing or damaged."""
    with contextlib.suppress(DamagedFileError):
        return read_unit_table(store, unit, "coverage")
    return None


def verify_unit(store: Store, unit: Unit) -> None:
    """Raise DamagedFileError unless each file that a query needs of unit is whole."""
    for name in reversed(UNIT_TABLES[unit.frame_count]):
        if name != "legs":
            read_unit_table(store, unit, name)


def is_whole(store: Store, unit: Unit) -> bool:
    with contextlib.suppress(DamagedFileError):
        verify_unit(store, unit)
        return True
    return False


def _mark_rows(coverage: Any, unit: Unit) -> FrameMask:
    steps = np.zeros(unit.frame_count + 1, np.int32)
    for name, step in (("start_time", 1), ("stop_time", -1)):
        np.add.at(
            steps, (get_array(coverage, name) - unit.first_frame).clip(0, len(steps) - 1), step
        )
    return steps.cumsum()[:-1] > 0


def mark_frames(coverage: Any, unit: Unit) -> tuple[FrameMask, FrameMask]:
    """Return the frames of unit of which coverage has outcomes, and those that it has as gaps."""
    is_gap = pc.is_in(coverage["state"], pa.array(GAP_STATES))
    has_outcome = _mark_rows(coverage.filter(pc.invert(is_gap)), unit)
    return has_outcome, _mark_rows(coverage.filter(is_gap), unit) & ~has_outcome


def list_ranges(mask: FrameMask, unit: Unit) -> list[range]:
    """Return the runs of frames of unit that mask selects."""
    edges = unit.first_frame + np.flatnonzero(np.diff(mask, prepend=False, append=False))
    return [range(*pair) for pair in edges.reshape(-1, 2).tolist()]


def clip_coverage(coverage: Any, frames: range) -> Any:
    """Return the parts of the rows of coverage that lie in frames."""
    starts = get_array(coverage, "start_time").clip(min=frames.start)
    stops = get_array(coverage, "stop_time").clip(max=frames.stop)
    for name, values in (("start_time", starts), ("stop_time", stops)):
        index, field = coverage.schema.get_field_index(name), coverage.schema.field(name)
        coverage = coverage.set_column(index, field, pa.array(values * FRAME_MS, field.type))
    return coverage.filter(starts < stops)


def _merge_rows(
    unit: Unit, name: str, stored: Any, table: Any, is_owned: FrameMask, coverage: Any
) -> Any:
    """Return the rows of table in the frames of is_owned, and those of stored in the others.

    The stored rows of the intersections that coverage lacks stay in all frames.
    """
    is_own = pc.is_in(stored["intersection"], pc.unique(coverage["intersection"]))
    own, foreign = stored.filter(is_own), stored.filter(pc.invert(is_own))
    if name == "coverage":
        is_owned = is_owned | ~_mark_rows(own, unit)
        parts = [
            clip_coverage(item, frames)
            for item, mask in ((own, ~is_owned), (table, is_owned))
            for frames in list_ranges(mask, unit)
        ]
        return merge_periods(pa.concat_tables([*parts, foreign])).cast(table.schema)
    column = "time" if name == "passages" else "frame"
    parts = [
        item.filter(mask[get_array(item, column) - unit.first_frame])
        for item, mask in ((own, ~is_owned), (table, is_owned))
    ]
    merged = pa.concat_tables([foreign, *parts])
    if name == "tracks":  # The objects of a frame are the same for every writer.
        return merged if len(merged) > len(stored) else stored
    return merged.take(np.argsort(get_array(merged, column) // MINUTE_FRAMES, kind="stable"))


def write_rows(
    store: Store, unit: Unit, name: str, table: Any, is_owned: FrameMask, coverage: Any
) -> None:
    """Store table as the rows of name in the frames of is_owned, for coverage's intersections."""
    options, encoded = (_TRACK_FILE_OPTIONS, ["class"]) if name == "tracks" else ({}, [])
    table = table.cast(SCHEMAS[name])
    content = encode_table(table, **options)

    def merge_content(previous: bytes) -> Any:
        if previous != memoryview(content).cast("B"):
            with contextlib.suppress(DamagedFileError):
                stored = read_unit_table(store, unit, name, encoded=encoded).cast(table.schema)
                merged = _merge_rows(unit, name, stored, table, is_owned, coverage)
                return previous if merged is stored else encode_table(merged, **options)
        return content

    store.update_file(unit.get_path(name), content, merge_content)


def delete_unit(store: Store, unit: Unit) -> None:
    for name in reversed(UNIT_TABLES[unit.frame_count]):
        store.delete_file(unit.get_path(name))


def _delete_outdated_day(store: Store, unit: Unit) -> None:
    """Delete the day of a quarter hour that changes. It is only a copy, and is merged again."""
    day = unit.get_parent(DAY_FRAMES)
    if unit.frame_count == QUARTER_FRAMES and store.has_file(day.get_path("coverage")):
        delete_unit(store, day)


def _write_sums(store: Store, quarter: Unit) -> None:
    """Write the tables that follow from passages, which are read after the file to replace."""

    def encode_sums(name: str, _: bytes = b"") -> Any:
        passages = read_unit_table(store, quarter, "passages")
        if name == "legs":
            return encode_table(build_leg_table(store, quarter, passages).cast(SCHEMAS[name]))
        return encode_table(sum_volumes(passages, ([], "count_all"), quarter).cast(SCHEMAS[name]))

    for name in ("legs", "counts"):
        store.update_file(quarter.get_path(name), encode_sums(name), partial(encode_sums, name))


def write_unit(
    store: Store,
    unit: Unit,
    tables: Mapping[str, Any],
    keeps_frames: bool = False,
    is_revision: bool = False,
) -> None:
    """Add tables, which are those that a minute has, to a minute or a quarter hour.

    With keeps_frames, the rows of the frames that a whole unit already has stay as they are. With
    is_revision, they are replaced even if tables add no frame.
    Raise DamagedFileError if a damaged file has frames that tables lack.
    """
    is_owned, is_gap = mark_frames(tables["coverage"], unit)
    if (coverage := read_coverage(store, unit)) is not None:
        has_outcome, has_gap = mark_frames(coverage, unit)
        is_new = ~has_outcome & (is_owned | (is_gap & ~has_gap))
        if is_whole(store, unit):
            if not (is_new.any() or is_revision):
                return
            is_owned &= ~(has_outcome & keeps_frames)
        if (has_outcome & ~is_owned).any():
            verify_unit(store, unit)
            episodes = read_unit_table(store, unit, "episodes")  # They may have been derived.
            store.create_table(unit.get_path("episodes"), episodes)
    _delete_outdated_day(store, unit)
    write_table = partial(write_rows, store, unit, is_owned=is_owned, coverage=tables["coverage"])
    write_table("passages", tables["passages"])
    if unit.frame_count == QUARTER_FRAMES:
        _write_sums(store, unit)
    for name in ("conflicts", "episodes"):
        write_table(name, tables[name])
    write_table("coverage", merge_periods(tables["coverage"]))
    _delete_outdated_day(store, unit)  # Another archiver may have merged it meanwhile.
