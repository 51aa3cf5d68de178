"""Ground-truth objects and hazards around each intersection."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import SCORED_RADIUS_M
from polefuse.jit import kernel
from polefuse.simulation.world.hazards import compute_time_to_collision, is_fast_motor_vehicle
from polefuse.simulation.world.objects import RECORDED_RADIUS_M, RecordArray

Columns = dict[str, NDArray[Any]]

_COPIED_FIELDS = ("heading_rad", "velocity_x_m_s", "velocity_y_m_s", "length_m", "width_m")


@kernel
def _find_hazards(
    objects: RecordArray, intersection_rows: NDArray[np.int64], max_pair_count: int
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.float64]]:
    """Return both object indices and the time to collision of each hazard."""
    first_indices = np.empty(max_pair_count, np.int64)
    second_indices = np.empty(max_pair_count, np.int64)
    times_s = np.empty(max_pair_count, np.float64)
    count = 0
    for first in range(len(objects)):
        for second in range(first + 1, len(objects)):
            if intersection_rows[second] != intersection_rows[first]:
                break
            if is_fast_motor_vehicle(objects[first]) or is_fast_motor_vehicle(objects[second]):
                times_s[count] = compute_time_to_collision(objects[first], objects[second])
                if times_s[count] < math.inf:
                    first_indices[count], second_indices[count] = first, second
                    count += 1
    return first_indices[:count], second_indices[:count], times_s[:count]


def build_truth(
    layout: SectorLayout, objects: RecordArray, range_m: float = SCORED_RADIUS_M
) -> tuple[Columns, Columns]:
    """Return the object and hazard columns, ordered by intersection and then by object id.

    A longer range_m adds objects, but no hazards.
    """
    truth = _build_columns(layout, objects, RECORDED_RADIUS_M)
    if range_m == SCORED_RADIUS_M:
        return truth
    radius_m = range_m + RECORDED_RADIUS_M - SCORED_RADIUS_M
    return _build_columns(layout, objects, radius_m)[0], truth[1]


def _build_columns(
    layout: SectorLayout, objects: RecordArray, radius_m: float
) -> tuple[Columns, Columns]:
    offset_x = objects["x_m"] - layout.intersection_xy_m[:, :1]  # [intersection, object]
    offset_y = objects["y_m"] - layout.intersection_xy_m[:, 1:]
    rows, indices = np.nonzero(offset_x**2 + offset_y**2 <= radius_m**2)
    recorded = objects.take(indices)
    truth_objects: Columns = {
        "intersection": layout.intersection_ids[rows],
        "id": recorded["id"].copy(),
        "class": recorded["object_class"].astype(np.uint8),
        "x_m": offset_x[rows, indices].astype(np.float32),
        "y_m": offset_y[rows, indices].astype(np.float32),
        **{name: recorded[name].astype(np.float32) for name in _COPIED_FIELDS},
    }
    max_pair_count = int((np.bincount(rows) ** 2).sum()) // 2
    first, second, times_s = _find_hazards(recorded, np.ascontiguousarray(rows), max_pair_count)
    truth_hazards: Columns = {"intersection": truth_objects["intersection"][first]}
    for prefix, members in (("a", first), ("b", second)):
        for name in ("id", "x_m", "y_m"):
            truth_hazards[f"{prefix}_{name}"] = truth_objects[name][members]
    truth_hazards["time_to_collision_s"] = times_s.astype(np.float32)
    return truth_objects, truth_hazards
