"""The ground on which pedestrians cross, which must be observed for them to count as observed."""

from collections.abc import Mapping, Sequence
from typing import Any, Final

import numpy as np
import shapely
from numpy.typing import NDArray

from polefuse.maps.geometry import IntersectionMap
from polefuse.studies.legs import LegWeights, find_legs
from polefuse.studies.movements import NO_MAP, Maps

# An area has cells of 1 m up to this far from the centre, the range of pedestrians in results.
AREA_RADIUS_M: Final = 40
CENTRE_HALF_WIDTH_M: Final = 8
# Without mapped crosswalks, the area has this much of each leg.
_LEG_LENGTH_M, _LEG_HALF_WIDTH_M = 15, 6
_MIN_LEG_COUNT: Final = 3
# An unobserved rectangle has cells of 2 m, so that of a building can reach into a crosswalk's end.
_CROSSWALK_INSET_M: Final = 0.75
_AXIS_M: Final = np.arange(-AREA_RADIUS_M, AREA_RADIUS_M) + 0.5
_CELL_CENTRES_M: Final = _AXIS_M[:, None] + 1j * _AXIS_M  # [x, y]
_IS_CENTRE: Final = (
    np.maximum(abs(_CELL_CENTRES_M.real), abs(_CELL_CENTRES_M.imag)) < CENTRE_HALF_WIDTH_M
)


def _list_leg_directions(weights: LegWeights | None) -> Any:
    """Return complex unit vectors. While the traffic shows too few legs, assume four."""
    legs = [] if weights is None else find_legs(weights)
    directions = np.exp(1j * np.radians([90 - leg.bearing_deg for leg in legs]))
    if len(legs) >= _MIN_LEG_COUNT:
        return directions
    return (directions[0] if legs else 1) * 1j ** np.arange(4)


def _mark_cells(plan: IntersectionMap, weights: LegWeights | None) -> NDArray[np.bool_]:
    is_marked: NDArray[np.bool_] = _IS_CENTRE.copy()
    for crosswalk in plan.crosswalks:
        inner = crosswalk.polygon.buffer(-_CROSSWALK_INSET_M)
        polygon = crosswalk.polygon if inner.is_empty else inner
        west, south, east, north = polygon.bounds
        cells = np.ix_(
            (west <= _AXIS_M) & (east >= _AXIS_M), (south <= _AXIS_M) & (north >= _AXIS_M)
        )
        points_m = _CELL_CENTRES_M[cells]
        is_marked[cells] |= shapely.intersects_xy(polygon, points_m.real, points_m.imag)
    for direction in () if plan.crosswalks else _list_leg_directions(weights):
        offsets_m = _CELL_CENTRES_M * direction.conjugate() - _LEG_LENGTH_M / 2
        is_marked |= (abs(offsets_m.real) < _LEG_LENGTH_M / 2) & (
            abs(offsets_m.imag) < _LEG_HALF_WIDTH_M
        )
    return is_marked


def tabulate_crossing_areas(
    intersections: Sequence[int], maps: Maps, history: Mapping[int, LegWeights]
) -> NDArray[np.int32]:
    """Return a summed-area table for each of intersections.

    Element [index, x, y] counts the area's cells below x - AREA_RADIUS_M and y - AREA_RADIUS_M.
    """
    sums = np.zeros((len(intersections), len(_AXIS_M) + 1, len(_AXIS_M) + 1), np.int32)
    for index, key in enumerate(intersections):
        is_marked = _mark_cells(maps.get(key, NO_MAP), history.get(key))
        sums[index, 1:, 1:] = is_marked.cumsum(0).cumsum(1)
    return sums
