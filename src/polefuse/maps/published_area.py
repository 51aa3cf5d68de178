"""The area in which an intersection's results list road users, given its range and approaches."""

from collections.abc import Sequence
from typing import Final

import numpy as np
import shapely

from polefuse.config.site import DEFAULT_RANGE_M, MAX_APPROACH_VERTEX_COUNT, Ring

# Results list the vehicles that are at least this close to an approach; see distant_areas.py.
_APPROACH_MARGIN_M: Final = 1.0
_MIN_TOLERANCE_M: Final = 0.5


def measure_reach_m(geometry: shapely.Geometry) -> float:
    """Return the distance from the centre to the furthest point of geometry."""
    return float(np.hypot(*shapely.get_coordinates(geometry).T).max())


def describe_unpublished_part(
    polygon: shapely.Geometry,
    has_pedestrians: bool,
    approaches: Sequence[shapely.Geometry],
    range_m: float,
) -> str:
    """Return why results would miss road users in polygon, or an empty string."""
    if (reach_m := measure_reach_m(polygon)) <= min(range_m, DEFAULT_RANGE_M):
        return ""
    prefix = f"it reaches {reach_m:.1f} m from the centre, but results"
    if has_pedestrians:
        return f"{prefix} list pedestrians only within {DEFAULT_RANGE_M:g} m"
    if reach_m > range_m:
        return f"{prefix} cover only {range_m:g} m; `polefuse site set-range` changes that"
    if approaches:
        circle = shapely.Point(0, 0).buffer(DEFAULT_RANGE_M)
        if not shapely.union_all([circle, *approaches]).buffer(_APPROACH_MARGIN_M).covers(polygon):
            return f"{prefix} cover only the approaches beyond {DEFAULT_RANGE_M:g} m"
    return ""


def outline_approaches(polygons: Sequence[shapely.Geometry]) -> tuple[Ring, ...]:
    """Return anticlockwise rings in whole metres, with at most MAX_APPROACH_VERTEX_COUNT points.

    They enclose polygons, up to the margin with which results are published.
    """
    union, tolerance_m = shapely.union_all(polygons), 0.0
    while True:
        # The buffer makes up for what the simplification may cut off.
        outline = union.buffer(tolerance_m, join_style="mitre")
        parts = shapely.get_parts(outline.simplify(max(tolerance_m, _MIN_TOLERANCE_M)))
        rings = [shapely.orient_polygons(part).exterior.coords[:-1] for part in parts if part.area]
        if sum(map(len, rings)) <= MAX_APPROACH_VERTEX_COUNT:
            return tuple(tuple((round(x), round(y)) for x, y in ring) for ring in rings)
        tolerance_m = max(2 * tolerance_m, 2 * _MIN_TOLERANCE_M)
