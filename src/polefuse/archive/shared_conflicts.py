"""Finds the near misses that close intersections of two shards have both archived.

Shards have their own object IDs and are archived separately, so a query matches their rows. As
within a shard, a listed conflict precedes an unlisted episode, and then the nearest centre has it.
A row without a match always stays.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polefuse.archive.catalog import Catalog
from polefuse.archive.layout import Unit
from polefuse.archive.units import INTERSECTION_STRIDE, get_array
from polefuse.config.geography import LocalProjection
from polefuse.constants import FRAMES_PER_SECOND, SCORED_RADIUS_M

# The occurrences of each intersection, frame, severity, and then a_id and b_id, or is_conflict.
RowCounts = Counter[tuple[Any, ...]]
KEY_COLUMNS: Final = {
    "conflicts": ("intersection", "frame", "severity", "a_id", "b_id"),
    "episodes": ("intersection", "frame", "severity", "is_conflict"),
}
_CONFLICT_COLUMNS: Final = (
    *KEY_COLUMNS["conflicts"],
    *("kind", "x_m", "y_m", "max_speed_m_s", "relative_speed_m_s", "min_time_to_collision_s"),
)
_POSITION_ERROR_M: Final = 3.0
_VEHICLE_LENGTH_M: Final = 5.0
_MAX_PEDESTRIAN_SPEED_M_S: Final = 3.0
# Between the rows of one near miss. See journal/bug-conflict-listed-by-two-shards.md.
_MAX_FRAME_GAP, _MAX_SEVERITY_RATIO = 8, 2.0
_SEVERITY_STEP: Final = 0.01  # to which a severity is rounded
_MIN_DEGREE_M: Final = 110_000.0  # of latitude


def _iterate_neighbours(catalog: Catalog, ids: Sequence[int]) -> Iterator[tuple[int, int, complex]]:
    """Yield one of ids, an intersection that shares ground with it, and the offset of that one."""
    keys, latitudes, longitudes = catalog.centres
    radius_deg = 2 * SCORED_RADIUS_M / _MIN_DEGREE_M
    for item in (catalog.intersections[key] for key in ids):
        if math.isnan(item.latitude):
            continue
        start, stop = latitudes.searchsorted(item.latitude + np.array([-radius_deg, radius_deg]))
        east_deg = (longitudes[start:stop] - item.longitude + 180) % 360 - 180
        is_near = abs(east_deg) * math.cos(math.radians(item.latitude)) < radius_deg
        for other in (catalog.intersections[key] for key in keys[start:stop][is_near].tolist()):
            if other is not item and len({*item.shards, *other.shards}) > 1:
                project = LocalProjection(item.latitude, item.longitude).project_position
                offset_m = complex(*project(other.latitude, other.longitude))
                if abs(offset_m) < 2 * SCORED_RADIUS_M:
                    yield item.id, other.id, offset_m


def _read_rows(catalog: Catalog, units: Sequence[Unit], ids: set[int], has_unlisted: bool) -> Any:
    """Return the conflicts of ids, and with has_unlisted their other episodes, by frame."""
    is_selected, tables = pc.field("intersection").isin(list(ids)), []
    for unit in units:
        table = catalog.read_unit("conflicts", unit, _CONFLICT_COLUMNS).filter(is_selected)
        tables.append(table.append_column("is_conflict", pa.repeat(True, len(table))))
        if has_unlisted:
            table = catalog.read_unit("episodes", unit, [*KEY_COLUMNS["episodes"], "kind"])
            tables.append(table.filter(is_selected & ~pc.field("is_conflict")))
    return pa.concat_tables(tables, promote_options="default").sort_by("frame")


def _get_positions_m(table: Any) -> NDArray[np.complex128]:
    return np.asarray(get_array(table, "x_m") + 1j * get_array(table, "y_m"), np.complex128)


def _measure_mismatches(first: Any, second: Any, offset_m: complex) -> NDArray[np.float64]:
    """Return how much the rows of two tables differ, or infinity for different near misses."""

    def get_pairs(name: str) -> NDArray[Any]:
        return np.array([get_array(first, name), get_array(second, name)])

    kinds, frame_gaps = get_pairs("kind"), np.ptp(get_pairs("frame"), axis=0)
    log_ratios = np.ptp(np.log(get_pairs("severity") + _SEVERITY_STEP), axis=0)
    is_match = (kinds[0] == kinds[1]) & (log_ratios <= math.log(_MAX_SEVERITY_RATIO))
    speeds_m_s = get_pairs("max_speed_m_s").max(0)
    speeds_m_s[kinds[0] == "pedestrian"] = _MAX_PEDESTRIAN_SPEED_M_S
    limits_m = _POSITION_ERROR_M + speeds_m_s * frame_gaps / FRAMES_PER_SECOND
    # A position is that of the smaller road user, which may be either of two vehicles.
    gaps_m = (get_pairs("relative_speed_m_s") * get_pairs("min_time_to_collision_s")).max(0)
    limits_m += (_VEHICLE_LENGTH_M + gaps_m) * ~np.isin(kinds[0], ["pedestrian", "cyclist"])
    # An unlisted episode has no position, so each comparison of its NaN is false.
    positions_m, other_positions_m = _get_positions_m(first), _get_positions_m(second) + offset_m
    distances_m = abs(positions_m - other_positions_m)
    radii_m = np.fmax(abs(positions_m - offset_m), abs(other_positions_m))
    is_match &= ~((distances_m > limits_m) | (radii_m > SCORED_RADIUS_M + _POSITION_ERROR_M))
    mismatches = frame_gaps / _MAX_FRAME_GAP + log_ratios
    # Two listed conflicts are matched first, so that a query without episodes agrees.
    listed_mismatches = -1 / (1 + mismatches + distances_m / _POSITION_ERROR_M)
    mismatches = np.where(get_pairs("is_conflict").all(0), listed_mismatches, mismatches)
    return np.where(is_match, mismatches, np.inf)


def match_rows(own: Any, other: Any, offset_m: complex) -> list[tuple[int, int]]:
    """Return the indices of the same near misses in two intersections' rows, each at most once."""
    frames, other_frames = get_array(own, "frame"), get_array(other, "frame")
    starts = other_frames.searchsorted(frames - _MAX_FRAME_GAP)
    counts = other_frames.searchsorted(frames + _MAX_FRAME_GAP, "right") - starts
    rows = np.arange(len(own)).repeat(counts)
    other_rows = np.arange(len(rows)) + (starts + counts - counts.cumsum())[rows]
    mismatches = _measure_mismatches(own.take(rows), other.take(other_rows), offset_m)
    order = np.argsort(mismatches, kind="stable")[: np.isfinite(mismatches).sum()]
    matches, used_rows = dict[int, int](), set[int]()
    for row, other_row in zip(rows[order].tolist(), other_rows[order].tolist(), strict=True):
        if row not in matches and other_row not in used_rows:
            matches[row] = other_row
            used_rows.add(other_row)
    return list(matches.items())


def _list_ranks(table: Any) -> list[tuple[bool, float, int]]:
    """Return a key for each row. Of the rows of one near miss, that with the least key stays."""
    is_unlisted = ~get_array(table, "is_conflict")
    distances = np.where(is_unlisted, 0, abs(_get_positions_m(table)))
    ids = table["intersection"].to_pylist()
    return list(zip(is_unlisted.tolist(), distances.tolist(), ids, strict=True))


def _list_keys(table: Any, name: str) -> list[tuple[Any, ...]]:
    return list(zip(*table.select(KEY_COLUMNS[name]).to_pydict().values(), strict=True))


def find_repeated_rows(
    catalog: Catalog, name: str, ids: Sequence[int], units: Sequence[Unit]
) -> RowCounts:
    """Return the rows of ids in table name of units that belong to another shard's intersection."""
    counts, neighbours = RowCounts(), list(_iterate_neighbours(catalog, ids)) if units else []
    for shard in {unit.shard for unit in units}:
        pairs = defaultdict(list)  # by the other shard
        for pair in neighbours:
            for other_shard in set(catalog.intersections[pair[1]].shards) - {shard}:
                pairs[other_shard].append(pair)
        if not pairs:
            continue
        own_units, repeated = [unit for unit in units if unit.shard == shard], set[int]()
        own = _read_rows(catalog, own_units, {pair[0] for pair in neighbours}, name == "episodes")
        frames, ranks = get_array(own, "frame"), _list_ranks(own)
        for other_shard, items in pairs.items() if len(own) else ():
            margin = _MAX_FRAME_GAP
            period = range(frames[0] - margin, frames[-1] + margin + 1)
            other_units = [
                unit
                for unit in catalog.list_units(other_shard, period)
                if np.ptp(
                    frames.searchsorted([unit.first_frame - margin, unit.stop_frame + margin])
                )
            ]
            if not other_units:
                continue
            table = _read_rows(
                catalog, other_units, {pair[1] for pair in items}, name == "episodes"
            )
            for key, other_key, offset_m in items:
                rows = np.flatnonzero(get_array(own, "intersection") == key)
                other = table.filter(pc.field("intersection") == other_key)
                other_ranks = _list_ranks(other)
                repeated.update(
                    rows[row]
                    for row, other_row in match_rows(own.take(rows), other, offset_m)
                    if other_ranks[other_row] < ranks[rows[row]]
                )
        counts.update(_list_keys(own.take(np.array(list(repeated), np.int64)), name))
    return counts


def omit_rows(table: Any, name: str, counts: RowCounts) -> Any:
    """Return table without counts, which find_repeated_rows has returned for name."""
    keys = get_array(table, "intersection").astype(np.int64) * INTERSECTION_STRIDE
    keys += get_array(table, "frame")
    is_omitted = np.isin(keys, [key * INTERSECTION_STRIDE + frame for key, frame, *_ in counts])
    rows, remaining = np.flatnonzero(is_omitted), counts.copy()
    for row, key in zip(rows.tolist(), _list_keys(table.take(rows), name), strict=True):
        is_omitted[row] = remaining[key] > 0
        remaining[key] -= 1
    return table.filter(~is_omitted)
