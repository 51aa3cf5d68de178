"""Volumes by bin, with an explicit zero wherever the road was observed and empty."""

import functools
import itertools
from collections.abc import Collection, Iterator, Sequence
from datetime import tzinfo
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polefuse.archive.catalog import Catalog, find_intersection_indices, map_in_threads
from polefuse.archive.csv_text import format_text, join_lines
from polefuse.archive.layout import (
    COUNT_KEYS,
    CROSSWALK_MOVEMENT,
    DAY_FRAMES,
    MINUTE_FRAMES,
    MOVEMENT_NAMES,
    QUARTER_FRAMES,
    Unit,
    list_quarters,
)
from polefuse.archive.periods import BinSize, convert_frame, divide_period
from polefuse.archive.units import get_array
from polefuse.constants import CLASS_NAMES, PEDESTRIAN

COUNT_COLUMNS: Final = (
    "bin_start",
    "intersection",
    *COUNT_KEYS,
    "volume",
    "observed_share",
    "intersection_name",
)
Labels = tuple[str, str, str]  # the value of each of COUNT_KEYS
ALL_VALUES: Final = "all"
_SHARE_STEPS: Final = 10_000
_FIXED_LABELS: Final = {
    "leg": ("north", "east", "south", "west"),
    "movement": MOVEMENT_NAMES,
    "class": CLASS_NAMES,
}
_TIME_COLUMNS: Final = {"totals": "bin_start", "counts": "bin_start", "passages": "time"}
# Intersections are queried in groups with at most this many bins in all, which bounds the memory.
_MAX_GROUP_BIN_COUNT: Final = 300_000
_MAX_PART_ROW_COUNT: Final = 200_000


class CountQuery(NamedTuple):
    """keys are the COUNT_KEYS that rows are split by. An empty filter selects everything."""

    intersections: Sequence[int]
    period: range
    zone: tzinfo
    bin_size: BinSize = BinSize.QUARTER
    keys: Collection[str] = COUNT_KEYS
    movements: Collection[str] = ()
    classes: Collection[str] = ()


class Volumes(NamedTuple):
    """One intersection's series. A volume is -1 if nothing was counted and nothing observed."""

    intersection: int
    labels: list[Labels]  # [series]
    volumes: NDArray[np.int32]  # [series, bin]
    share_steps: NDArray[np.int16]  # [series, bin], in units of 1 / _SHARE_STEPS


def _plan_reads(
    catalog: Catalog, units: list[Unit], period: range, edges: NDArray[np.int64]
) -> dict[str, list[Unit]]:
    """Return the units to read of each table: the most condensed that no edge divides."""
    reads: dict[str, list[Unit]] = {name: [] for name in _TIME_COLUMNS}
    ends = [frame for frame in (period.start, period.stop) if frame % QUARTER_FRAMES]
    for unit in units:
        inner_ends = [frame for frame in ends if unit.first_frame < frame < unit.stop_frame]
        if unit.frame_count != DAY_FRAMES:
            reads[
                "passages" if inner_ends or unit.frame_count == MINUTE_FRAMES else "counts"
            ].append(unit)
            continue
        is_divided = np.searchsorted(edges, unit.first_frame, "right") < np.searchsorted(
            edges, unit.stop_frame
        )
        reads["counts" if is_divided else "totals"].append(unit)
        if inner_ends:
            quarters = list_quarters(catalog.store, unit)
            reads["passages"] += [
                item
                for item in quarters
                if any(item.first_frame < frame < item.stop_frame for frame in ends)
            ]
    return reads


def _find_readable_period(catalog: Catalog, units: list[Unit], period: range) -> range:
    """Return period without the ends whose quarter hour is deleted, although its day remains."""
    start, stop = period.start, period.stop
    for unit, frame in itertools.product(units[:1] + units[-1:], (start, stop)):
        quarter = Unit(frame, 1, unit.shard).get_parent(QUARTER_FRAMES)
        is_divided = frame > quarter.first_frame and quarter.get_parent(DAY_FRAMES) == unit
        if is_divided and not catalog.store.has_file(quarter.get_path("coverage")):
            start = quarter.stop_frame if frame == period.start else start
            stop = quarter.first_frame if frame == period.stop else stop
    return range(start, max(start, stop))


def _encode_labels(column: Any, labels: list[str]) -> NDArray[np.int16]:
    """Return the index in labels of each value of a dictionary column. New values are appended."""
    array = column.combine_chunks()
    values = array.dictionary.to_pylist()
    labels += sorted(set(values).difference(labels))
    return np.array(list(map(labels.index, values)), np.int16).take(np.asarray(array.indices))


def _find_bins(edges: NDArray[np.int64], frames: NDArray[np.int64]) -> NDArray[np.int32]:
    """Return the bin of each of frames. It searches once for each run of equal ones."""
    firsts = np.flatnonzero(np.append(True, frames[1:] != frames[:-1])[: len(frames)])
    bins = np.searchsorted(edges, frames[firsts], "right") - 1
    return bins.astype(np.int32).repeat(np.diff(firsts, append=len(frames)))


def _combine_codes(codes: Sequence[NDArray[Any]], shape: Sequence[int]) -> NDArray[np.int32]:
    """Like np.ravel_multi_index, which takes four times as long."""
    cells = codes[0].astype(np.int32)
    for item, size in zip(codes[1:], shape[1:], strict=True):
        cells *= size
        cells += item
    return cells


def _read_volumes(
    catalog: Catalog, query: CountQuery, ids: list[int], units: list[Unit], edges: NDArray[np.int64]
) -> tuple[list[list[str]], NDArray[np.int64], NDArray[np.int32]]:
    """Return each key's labels, each series' intersection index and labels, and its volumes."""
    labels = [list(_FIXED_LABELS[key]) for key in COUNT_KEYS]
    period, bin_count, parts = query.period, len(edges) - 1, list[tuple[Any, Any, Any]]()
    reads = _plan_reads(catalog, units, period, edges)
    # A day's counts are processed alone, while they are in the CPU's cache.
    batches = [("counts", [unit]) for unit in reads["counts"] if unit.frame_count == DAY_FRAMES]
    reads["counts"] = [unit for unit in reads["counts"] if unit.frame_count != DAY_FRAMES]
    for name, items in [*batches, *(item for item in reads.items() if item[1])]:
        columns = [_TIME_COLUMNS[name], "intersection", *COUNT_KEYS]
        columns += [] if name == "passages" else ["volume"]
        table = catalog.read_units(name, items, columns, COUNT_KEYS)
        frames, rows = get_array(table, columns[0]), find_intersection_indices(table, ids)
        last_start = period.stop - (1 if name == "passages" else QUARTER_FRAMES)
        is_kept = (frames >= period.start) & (frames <= last_start) & (rows >= 0)
        if not is_kept.all():
            table, frames, rows = table.filter(is_kept), frames[is_kept], rows[is_kept]
        codes = [
            _encode_labels(table[key], item) for key, item in zip(COUNT_KEYS, labels, strict=True)
        ]
        weights = np.ones(len(rows), np.int32) if name == "passages" else get_array(table, "volume")
        parts.append(((rows, *codes), _find_bins(edges, frames), weights))
    shape = (len(ids), *map(len, labels))
    cells = [_combine_codes(codes, shape) for codes, _, _ in parts]
    is_used = np.zeros(np.prod(shape), np.bool_)
    for item in cells:
        is_used[item] = True
    first_cells, size = (np.cumsum(is_used) - 1) * bin_count, int(is_used.sum()) * bin_count
    volumes = np.zeros(size, np.int32)
    for item, (_, bins, weights) in zip(cells, parts, strict=True):
        np.add.at(volumes, first_cells[item] + bins, weights)
    return labels, np.argwhere(is_used.reshape(shape)), volumes.reshape(-1, bin_count)


def _get_series_key(query: CountQuery, leg: str, movement: str, class_name: str) -> Labels | None:
    """Return the labels of the output rows to which these add, or None if query omits them."""
    for value, values in ((movement, query.movements), (class_name, query.classes)):
        if values and value not in values:
            return None
    is_crossing = movement == CROSSWALK_MOVEMENT  # Pedestrians are never added to vehicles.
    return (
        leg if "leg" in query.keys else ALL_VALUES,
        movement if "movement" in query.keys or is_crossing else ALL_VALUES,
        class_name if "class" in query.keys or is_crossing else ALL_VALUES,
    )


def _list_default_keys(query: CountQuery) -> list[Labels]:
    """Return the series of an intersection at which nothing that query selects was counted."""
    keys, pedestrian = [], CLASS_NAMES[PEDESTRIAN]
    for movement, name in itertools.product(
        query.movements or [ALL_VALUES], query.classes or [ALL_VALUES]
    ):
        if movement == CROSSWALK_MOVEMENT or name == pedestrian:
            movement, name = CROSSWALK_MOVEMENT, pedestrian
        keys.append(_get_series_key(query, ALL_VALUES, movement, name))
    return list(filter(None, keys))


def _count_group(
    catalog: Catalog, query: CountQuery, edges: NDArray[np.int64], ids: list[int], units: list[Unit]
) -> list[Volumes]:
    inner_edges = edges.clip(query.period.start, query.period.stop)
    labels, series, volumes = _read_volumes(catalog, query, ids, units, inner_edges)
    readable = _find_readable_period(catalog, units, query.period)
    readable_edges = edges.clip(readable.start, readable.stop)
    observed_counts = catalog.count_observed_frames(ids, units, readable_edges)
    # A share is 0 or 1 only if it is exactly that.
    share_steps = np.maximum(observed_counts * _SHARE_STEPS // np.diff(edges), observed_counts > 0)
    get_key = functools.cache(functools.partial(_get_series_key, query))

    @functools.cache
    def get_order(key: Labels) -> list[int]:
        return [[ALL_VALUES, *names].index(name) for name, names in zip(key, labels, strict=True)]

    groups: list[dict[Labels, NDArray[np.int32]]] = [{} for _ in ids]
    for (index, leg, movement, class_index), values in zip(series.tolist(), volumes, strict=True):
        if key := get_key(labels[0][leg], labels[1][movement], labels[2][class_index]):
            groups[index][key] = groups[index][key] + values if key in groups[index] else values
    results, zeros = [], np.zeros(len(edges) - 1, np.int32)
    crossing_key = get_key(ALL_VALUES, CROSSWALK_MOVEMENT, CLASS_NAMES[PEDESTRIAN])
    for intersection, sums, steps in zip(ids, groups, share_steps.astype(np.int16), strict=True):
        if sums := sums or dict.fromkeys(_list_default_keys(query), zeros):
            # Without a row of their own, pedestrians would seem as well observed as vehicles.
            has_crossings = any(key[1] == CROSSWALK_MOVEMENT for key in sums)
            if crossing_key and not has_crossings and (steps[1] < steps[0]).any():
                sums[crossing_key] = zeros
            sums = {key: sums[key] for key in sorted(sums, key=get_order)}
            steps = steps[[int(key[1] == CROSSWALK_MOVEMENT) for key in sums]]
            matrix = np.array(list(sums.values()), np.int32)
            results.append(
                Volumes(intersection, list(sums), np.where(matrix + steps > 0, matrix, -1), steps)
            )
    return results


@functools.lru_cache(1024)
def _format_labels(labels: Labels) -> str:
    return ",".join(map(format_text, labels))


def _encode_values(values: NDArray[Any]) -> tuple[list[int], NDArray[Any]]:
    """Return the distinct ones of the non-negative values, and the index of each in those."""
    if values.max() >= values.size:
        distinct, indices = np.unique(values, return_inverse=True)
        return distinct.tolist(), indices.reshape(values.shape)
    is_used = np.bincount(values.ravel("K")) > 0
    return np.flatnonzero(is_used).tolist(), (np.cumsum(is_used, dtype=np.int32) - 1)[values]


def _format_rows(item: Volumes, name: str, bin_texts: Any) -> memoryview:
    """Return the CSV lines of item, by bin and then by series."""
    # Each line is three pieces from small tables, so one take writes the whole text.
    step_values, step_codes = _encode_values(item.share_steps.T)
    values, end_indices = _encode_values(
        (item.volumes.T + 1) * np.int64(len(step_values)) + step_codes
    )
    shares = [f",{step / _SHARE_STEPS:g},{format_text(name)}\n" for step in step_values]
    pairs = (divmod(value, len(step_values)) for value in values)
    ends = [f"{number - 1 if number else ''}{shares[index]}" for number, index in pairs]
    labels = [f",{item.intersection},{_format_labels(key)}," for key in item.labels]
    indices = np.empty((*end_indices.shape, 3), np.int32)
    indices[..., 0] = np.arange(len(bin_texts))[:, None]
    indices[..., 1] = len(bin_texts) + np.arange(len(labels))
    indices[..., 2] = len(bin_texts) + len(labels) + end_indices
    table = pa.concat_arrays([bin_texts, pa.array(labels + ends, pa.string())])
    return join_lines(pc.take(table, indices.ravel(), boundscheck=False))


def iterate_count_csv(catalog: Catalog, query: CountQuery) -> Iterator[Any]:
    """Yield the parts of a CSV file with COUNT_COLUMNS, as bytes-like objects."""
    edges = divide_period(query.period, query.bin_size, query.zone)
    times = (convert_frame(frame, query.zone) for frame in edges[:-1].tolist())
    bin_texts = pa.array([time.isoformat(timespec="seconds") for time in times])
    groups = catalog.map_shards(
        functools.partial(_count_group, catalog, query, edges),
        query.intersections,
        query.period,
        max(_MAX_GROUP_BIN_COUNT // len(edges), 1),
    )

    def iterate_parts() -> Iterator[tuple[Volumes, slice]]:
        for item in itertools.chain.from_iterable(groups):
            size = max(_MAX_PART_ROW_COUNT // len(item.labels), 1)
            yield from (
                (item, slice(start, start + size)) for start in range(0, len(bin_texts), size)
            )

    def format_part(part: tuple[Volumes, slice]) -> memoryview:
        item, bins = part
        item = item._replace(volumes=item.volumes[:, bins], share_steps=item.share_steps[:, bins])
        return _format_rows(item, catalog.intersections[item.intersection].name, bin_texts[bins])

    yield ",".join(COUNT_COLUMNS).encode() + b"\n"
    yield from map_in_threads(format_part, iterate_parts())
