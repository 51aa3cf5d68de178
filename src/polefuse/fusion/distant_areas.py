"""Where intersections publish vehicles and cyclists beyond SCORED_RADIUS_M.

Slots are tracked in the whole circle of range_m, so that an ID survives a position error across an
approach's edge. Only publication is limited to the approaches. See journal/range.md.
"""

import math
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.config.site import MAX_APPROACH_VERTEX_COUNT
from polefuse.constants import PEDESTRIAN, SCORED_RADIUS_M
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.vectors import Value

DistantAreas = NDArray[Any]  # of AREA_DTYPE; empty if every range_m is SCORED_RADIUS_M

AREA_DTYPE: Final = np.dtype(
    [
        ("intersection_row", np.int32),
        ("edge_count", np.int32),  # 0 without approaches
        *((name, np.float32) for name in ("x_m", "y_m", "range_m")),
        # The start and the span of each edge of the approaches, relative to the centre.
        ("edges_m", np.float32, (MAX_APPROACH_VERTEX_COUNT, 4)),
    ]
)
# An object counts as in an approach within this distance, which grows like a bearing error.
_EDGE_MARGIN_M: Final = 1.0
_EDGE_MARGIN_PER_M: Final = 0.025
_RANGE_MARGIN_M: Final = 1.0


def build_distant_areas(layout: SectorLayout, origin_xy_m: NDArray[np.float64]) -> DistantAreas:
    """Return the areas of layout, with centres relative to origin_xy_m."""
    areas = np.zeros(len(layout.ranges), AREA_DTYPE)
    for area, (row, range_m, rings_m) in zip(areas, layout.ranges, strict=True):
        area["intersection_row"], area["range_m"] = row, range_m
        area["x_m"], area["y_m"] = layout.intersection_xy_m[row] - origin_xy_m
        if rings_m:
            starts_m = np.concatenate(rings_m)
            ends_m = np.concatenate([ring[1:] + ring[:1] for ring in rings_m])
            area["edge_count"] = len(starts_m)
            area["edges_m"][: len(starts_m)] = np.hstack([starts_m, ends_m - starts_m])
    return areas


@internal_kernel
def reduce_distance(areas: DistantAreas, x_m: Value, y_m: Value, distance_m: Value) -> Value:
    """Return distance_m from the nearest centre, or SCORED_RADIUS_M plus the gap to a range."""
    for area in areas:
        gap_m = math.sqrt((x_m - area.x_m) ** 2 + (y_m - area.y_m) ** 2) - area.range_m
        distance_m = min(distance_m, SCORED_RADIUS_M + max(gap_m, 0.0))
    return distance_m


@internal_kernel
def is_near_approach(area: Any, x_m: float, y_m: float, margin_m: float) -> bool:
    """Return whether a point is within margin_m of an approach, or area has no approaches."""
    winding_number = 0
    for edge in area.edges_m[: area.edge_count]:
        offset_x, offset_y, span_x, span_y = x_m - edge[0], y_m - edge[1], edge[2], edge[3]
        share = (offset_x * span_x + offset_y * span_y) / (span_x**2 + span_y**2 + 1e-6)
        share = min(max(share, 0.0), 1.0)
        if (offset_x - share * span_x) ** 2 + (offset_y - share * span_y) ** 2 <= margin_m**2:
            return True
        side = span_x * offset_y - span_y * offset_x
        winding_number += (0 <= offset_y < span_y and side > 0) - (
            span_y <= offset_y < 0 and side < 0
        )
    return winding_number != 0 or area.edge_count == 0


@internal_kernel
def is_in_area(area: Any, x_m: float, y_m: float, range_gap_m: float, edge_gap_m: float) -> bool:
    """Return whether a point is within range_gap_m of the range and edge_gap_m of an approach.

    The point has the origin of area.
    """
    x_m, y_m = x_m - area.x_m, y_m - area.y_m
    distance_m = math.sqrt(x_m * x_m + y_m * y_m)
    if not distance_m <= area.range_m + max(_RANGE_MARGIN_M, range_gap_m):
        return False
    margin_m = edge_gap_m + _EDGE_MARGIN_M + _EDGE_MARGIN_PER_M * distance_m
    return is_near_approach(area, x_m, y_m, margin_m)


@internal_kernel
def _overlaps_area(area: Any, box: Any) -> bool:
    """Return whether the centre, the front or the rear of box, of ESTIMATE_DTYPE, is in area."""
    for share in (0.0, 0.5, -0.5):
        offset_m = share * box.length_m
        x_m, y_m = box.x_m + offset_m * box.cosine, box.y_m + offset_m * box.sine
        if is_in_area(area, x_m, y_m, box.length_m / 2 - abs(offset_m), 0.0):
            return True
    return False


@kernel
def add_distant_objects(
    areas: DistantAreas,
    slots: NDArray[Any],
    min_score: float,
    offsets: NDArray[np.int64],
    members: NDArray[np.int32],
) -> tuple[NDArray[np.int64], NDArray[np.int32]]:
    """Return the offsets and slot indices of select_objects, with the objects of areas."""
    if not len(areas):
        return offsets, members
    candidates, candidate_count = np.empty(len(slots), np.int32), 0
    for index, slot in enumerate(slots):
        candidates[candidate_count] = index
        is_vehicle = slot.is_active and slot.estimate.class_index != PEDESTRIAN
        candidate_count += is_vehicle and slot.estimate.score >= min_score
    merged = np.empty(len(members) + candidate_count * len(areas), np.int32)
    merged_offsets, listing_rows = np.zeros(len(offsets), np.int64), np.full(len(slots), -1)
    count = area_index = 0
    for row in range(len(offsets) - 1):
        for index in members[offsets[row] : offsets[row + 1]]:
            merged[count], listing_rows[index] = index, row
            count += 1
        if area_index < len(areas) and areas[area_index].intersection_row == row:
            for index in candidates[:candidate_count]:
                box, merged[count] = slots[index].estimate, index
                count += listing_rows[index] != row and _overlaps_area(areas[area_index], box)
            area_index += 1
        merged_offsets[row + 1] = count
    return merged_offsets, merged[:count]
