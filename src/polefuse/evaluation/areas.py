"""The area around each intersection in which objects and hazards are scored."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import SCORED_RADIUS_M
from polefuse.evaluation.columns import Columns, Mask

# By intersection ID: the vertices of a polygon as x + iy. Any other intersection has the circle.
Areas = Mapping[int, NDArray[np.complex128]]


def group_areas(vertices: Columns) -> Areas:
    """Return the polygons of a table with the columns intersection, x_m and y_m."""
    points_m, ids = vertices["x_m"] + 1j * vertices["y_m"], vertices["intersection"]
    return {intersection: points_m[ids == intersection] for intersection in set(ids.tolist())}


def mark_inside_area(
    points_m: NDArray[np.complex128], polygon_m: NDArray[np.complex128] | None
) -> Mask:
    """Return whether each point is in the polygon, by the even-odd rule, or else in the circle."""
    if polygon_m is None:
        return np.asarray(points_m.real**2 + points_m.imag**2 <= SCORED_RADIUS_M**2)
    is_inside = np.zeros(len(points_m), np.bool_)
    for start, end in zip(polygon_m, np.roll(polygon_m, -1), strict=True):
        is_level = (start.imag > points_m.imag) != (end.imag > points_m.imag)
        is_left = ((points_m - start) * np.conj(end - start)).imag > 0
        is_inside ^= is_level & (is_left == (end.imag > start.imag))
    return is_inside


def mark_scored_rows(table: Columns, areas: Areas) -> Mask:
    """Return whether each object, or both members of each hazard, lie in the scored area."""
    is_scored = np.ones(len(table["intersection"]), np.bool_)
    for prefix in ("",) if "class" in table else ("a_", "b_"):
        points_m = np.asarray(table[f"{prefix}x_m"], np.float64) + 1j * table[f"{prefix}y_m"]
        is_inside = mark_inside_area(points_m, None)
        for intersection, polygon_m in areas.items():
            rows = table["intersection"] == intersection
            is_inside[rows] = mark_inside_area(points_m[rows], polygon_m)
        is_scored &= is_inside
    return is_scored
