"""Builds the rows of an archive's tables from a shard's outcomes."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any, Final

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from polefuse.archive.layout import CONFLICT_MEASURES, FRAME_MS, SCHEMAS, TRACK_MEASURES
from polefuse.archive.leg_history import LegHistory
from polefuse.client.connection import HistoryGap
from polefuse.constants import CLASS_NAMES, MILLISECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.results.batches import OutcomeBatch
from polefuse.results.coverage import ALL_USERS_MASK, PEDESTRIAN_BIT, PROVISIONAL_BIT, VEHICLE_BIT
from polefuse.results.row_types import Rows
from polefuse.results.tables import AbstainReason, HazardKind
from polefuse.studies.conflicts import LISTED_PROBABILITY, find_conflicts
from polefuse.studies.crossing_areas import (
    AREA_RADIUS_M,
    HiddenGround,
    tabulate_crossing_areas,
    tabulate_leg_sections,
)
from polefuse.studies.movements import NO_MAP, Maps, list_movements
from polefuse.studies.tracks import Tracks
from polefuse.studies.trajectories import Trajectories

_CLASS_NAMES: Final = np.array(CLASS_NAMES)
_KIND_NAMES: Final = np.array([kind.name.lower() for kind in HazardKind])
_STATE_NAMES: Final = np.array(
    ["result", *(reason.name.lower() for reason in list(AbstainReason)[1:])]
)
_MEASURE_DECIMALS: Final = 2
_SAME_CONFLICT_FRAMES: Final = 15


def _build_table(name: str, columns: Any) -> Any:
    return pa.table(columns).select(SCHEMAS[name].names).cast(SCHEMAS[name])


@kernel
def _split_columns(
    tracks: Tracks, first: int, stop: int
) -> tuple[NDArray[np.int64], NDArray[np.int32]]:
    """Return the 64-bit and the 32-bit columns of the tracks table, for frames first to stop."""
    count = 0
    for frame in tracks.frames:
        count += first <= frame < stop
    wide, narrow = (
        np.empty((2, count), np.int64),
        np.empty((2 + len(TRACK_MEASURES), count), np.int32),
    )
    index = 0
    for track, intersection in enumerate(tracks.intersections):
        for row in range(tracks.offsets[track], tracks.offsets[track + 1]):
            if first <= tracks.frames[row] < stop:
                item = tracks.objects[row]
                wide[0, index], wide[1, index] = item["id"], tracks.frames[row]
                narrow[0, index], narrow[1, index] = intersection, item["class_index"]
                narrow[2, index] = item["score_permille"]
                narrow[3, index], narrow[4, index] = item["x_cm"], item["y_cm"]
                narrow[5, index], narrow[6, index] = item["vx_cm_s"], item["vy_cm_s"]
                narrow[7, index] = item["heading_centirad"]
                narrow[8, index] = item["length_dm"] + item["extra_length_dm"]
                narrow[9, index] = item["width_dm"]
                index += 1
    return wide, narrow


def build_track_table(tracks: Tracks, frames: range) -> Any:
    """Return every object of frames."""
    (ids, object_frames), (intersections, classes, *measures) = _split_columns(
        tracks, frames.start, frames.stop
    )
    names = pa.DictionaryArray.from_arrays(classes, CLASS_NAMES)
    return pa.table([intersections, ids, object_frames, names, *measures], schema=SCHEMAS["tracks"])


def _get_ids(
    trajectories: Trajectories, users: Rows, frames: NDArray[np.int64]
) -> NDArray[np.uint32]:
    return np.asarray(trajectories.samples["id"][users["start"] + frames - users["first_frame"]])


def _build_passage_rows(
    trajectories: Trajectories, maps: Maps, history: LegHistory, frames: range
) -> Any:
    movements = list_movements(trajectories, maps, history, frames)
    users = trajectories.road_users[[item.road_user for item in movements]]
    movement_frames = np.array([item.frame for item in movements], np.int64)
    columns = {
        "time": movement_frames * FRAME_MS,
        "intersection": users["intersection"],
        "leg": [item.leg for item in movements],
        "movement": [item.name for item in movements],
        "class": _CLASS_NAMES[users["class_index"]],
        "id": _get_ids(trajectories, users, movement_frames),
        "entry_heading_deg": [item.entry_heading_deg for item in movements],
        "exit_heading_deg": [item.exit_heading_deg for item in movements],
    }
    return _build_table("passages", columns)


def build_passage_table(
    parts: Iterable[tuple[Trajectories, NDArray[np.int64]]],
    maps: Maps,
    history: LegHistory,
    frames: range,
) -> Any:
    """Return each vehicle's movement and each crossing of a crosswalk in frames.

    parts has trajectories, each with the intersections to count by them.
    """
    tables = []
    for trajectories, ids in parts:
        table = _build_passage_rows(trajectories, maps, history, frames)
        tables.append(table.filter(np.isin(table["intersection"], ids)))
    return pa.concat_tables(tables).sort_by([("time", "ascending"), ("intersection", "ascending")])


def _select_conflicts(rows: list[dict[str, Any]], maps: Maps) -> list[int]:
    """Return the indices of rows to keep. Of close intersections, the nearest has a conflict."""
    kept: dict[frozenset[int], list[int]] = defaultdict(list)
    ranks = [(not row["is_conflict"], math.hypot(row["x_m"], row["y_m"])) for row in rows]
    for index in sorted(range(len(rows)), key=ranks.__getitem__):
        row = rows[index]
        others = kept[frozenset((row["a_id"], row["b_id"]))]
        if not (
            any(
                abs(rows[other]["frame"] - row["frame"]) <= _SAME_CONFLICT_FRAMES
                for other in others
            )
            or maps.get(row["intersection"], NO_MAP).is_ignored([row["x_m"]], [row["y_m"]])[0]
        ):
            others.append(index)
    return sorted(itertools.chain(*kept.values()), key=lambda index: (rows[index]["frame"], index))


def build_conflict_tables(
    batch: OutcomeBatch, trajectories: Trajectories, maps: Maps, frames: range
) -> dict[str, Any]:
    """Return the near misses of frames, and the episodes that may be ones, by table name."""
    margin = _SAME_CONFLICT_FRAMES
    conflicts = find_conflicts(
        batch, trajectories, range(frames.start - margin, frames.stop + margin)
    )
    conflict_frames = conflicts["frame"]
    phases_ns = batch.phases_ns[np.searchsorted(batch.frames, conflict_frames)]
    columns = {
        "intersection": trajectories.road_users["intersection"][conflicts["a"]],
        "time": conflict_frames * FRAME_MS + phases_ns // MILLISECOND_NS,
        "frame": conflict_frames,
        "kind": _KIND_NAMES[conflicts["kind"]],
        "probability": conflicts["probability"],
        "is_conflict": conflicts["probability"] >= LISTED_PROBABILITY,
    }
    for member in "ab":
        users = trajectories.road_users[conflicts[member]]
        columns[f"{member}_class"] = _CLASS_NAMES[users["class_index"]]
        columns[f"{member}_id"] = _get_ids(trajectories, users, conflict_frames)
    for name in CONFLICT_MEASURES:
        columns[name] = pa.array(conflicts[name].round(_MEASURE_DECIMALS), from_pandas=True)
    table = pa.table(columns)
    names = ["intersection", "frame", "a_id", "b_id", "x_m", "y_m", "is_conflict"]
    rows = table.select(names).to_pylist()
    indices = [index for index in _select_conflicts(rows, maps) if rows[index]["frame"] in frames]
    table = table.take(np.array(indices, np.int64))
    return {
        "conflicts": _build_table("conflicts", table.filter(table["is_conflict"])),
        "episodes": _build_table("episodes", table),
    }


@internal_kernel
def _find_edge(coordinate_m: int) -> int:
    return min(max(coordinate_m + AREA_RADIUS_M, 0), 2 * AREA_RADIUS_M)


@internal_kernel
def _count_cells(sums: NDArray[np.int16], row: Any) -> int:
    """Return the cells of a summed-area table of tabulate_crossing_areas in a rectangle."""
    west, south = _find_edge(row["west_m"]), _find_edge(row["south_m"])
    east, north = _find_edge(row["east_m"]), _find_edge(row["north_m"])
    return int(sums[east, north] - sums[west, north] - sums[east, south] + sums[west, south])


@internal_kernel
def _is_unobserved(point_m: complex, rectangles: Rows) -> bool:
    for row in rectangles:
        if (
            row["user_mask"] & VEHICLE_BIT
            and row["west_m"] <= point_m.real < row["east_m"]
            and row["south_m"] <= point_m.imag < row["north_m"]
        ):
            return True
    return False


@internal_kernel
def _lacks_leg(sections_m: NDArray[np.complex128], rectangles: Rows) -> bool:
    for points_m in sections_m:
        index = 0
        while index < len(points_m) and _is_unobserved(points_m[index], rectangles):
            index += 1
        if index == len(points_m):
            return True
    return False


@kernel
def _find_observed_users(
    results: Rows,
    rectangles: Rows,
    areas: NDArray[np.int16],
    sections: tuple[NDArray[np.complex128], NDArray[np.int64]],
    area_indices: NDArray[np.int64],
) -> NDArray[np.int64]:
    """Return the user mask of what each result observes. area_indices is by result."""
    masks, start = np.full(len(results), ALL_USERS_MASK), 0
    for index, result in enumerate(results):
        is_incomplete = result["incomplete_flag"] == 1
        # A result of version 0.3 does not say where it is incomplete.
        if result["abstain_reason"] or (is_incomplete and not result["has_coverage"]):
            masks[index] = 0
        rows, key = rectangles[start : start + result["rectangle_count"]], area_indices[index]
        if len(rows) and rows[0]["user_mask"] & PROVISIONAL_BIT:
            points_m, offsets = sections
            masks[index] *= not _lacks_leg(points_m[offsets[key] : offsets[key + 1]], rows)
        for row in rows:
            if is_incomplete or not row["user_mask"] & PROVISIONAL_BIT:
                sums = areas[key, 1 if is_incomplete else 0]
                if _count_cells(sums[0], row):
                    masks[index] &= ~(row["user_mask"] & VEHICLE_BIT)
                if _count_cells(sums[1], row):
                    masks[index] &= ~(row["user_mask"] & PEDESTRIAN_BIT)
        start += result["rectangle_count"]
    return masks


def build_coverage_table(
    batch: OutcomeBatch,
    gaps: Sequence[HistoryGap],
    intersections: Sequence[int],
    maps: Maps,
    history: LegHistory,
    hidden: HiddenGround,
    frames: range,
) -> Any:
    """Return the periods into which frames divide. Each gap has a row for all of intersections."""
    start, stop = np.searchsorted(batch.frames, [frames.start, frames.stop])
    order = start + np.argsort(batch.results["intersection"][start:stop], kind="stable")
    ids, row_frames = batch.results["intersection"][order], batch.frames[order]
    keys, indices = np.unique(batch.results["intersection"], return_inverse=True)
    areas = tabulate_crossing_areas(keys.tolist(), maps, history, hidden.declared)
    sections = tabulate_leg_sections(keys.tolist(), history, hidden.unseen)
    reasons, masks = (
        batch.results["abstain_reason"][order],
        _find_observed_users(batch.results, batch.rectangles, areas, sections, indices)[order],
    )
    steps = np.diff([ids, row_frames - np.arange(len(order)), reasons, masks]).any(0)
    firsts = np.flatnonzero(np.append(True, steps)[: len(order)])
    lasts = np.flatnonzero(np.append(steps, True)[: len(order)])
    columns = (
        ids[firsts],
        row_frames[firsts],
        row_frames[lasts] + 1,
        _STATE_NAMES[reasons[firsts]],
        masks[firsts],
    )
    rows = list(zip(*(column.tolist() for column in columns), strict=True))
    for gap in gaps:
        first, stop = max(gap.first_frame, frames.start), min(gap.stop_frame, frames.stop)
        if first < stop and gap.reason != "before_start":
            rows += [(intersection, first, stop, gap.reason, 0) for intersection in intersections]
    records = [
        (
            key,
            first * FRAME_MS,
            stop * FRAME_MS,
            state,
            bool(mask & VEHICLE_BIT),
            bool(mask & PEDESTRIAN_BIT),
        )
        for key, first, stop, state, mask in sorted(rows)
    ]
    schema = SCHEMAS["coverage"]
    return pa.Table.from_struct_array(pa.array(records, pa.struct(schema)))
