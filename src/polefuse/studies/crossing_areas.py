"""The ground that must be observed for an intersection's road users to count as observed."""

import cmath
import math
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray

from polefuse.maps.geometry import IntersectionMap
from polefuse.studies.legs import LegWeights, find_legs
from polefuse.studies.movements import NO_MAP, Maps

# An area has cells of 1 m up to this far from the centre, the range of pedestrians in results.
AREA_RADIUS_M: Final = 40
_MIN_LEG_COUNT: Final = 3
# An unobserved rectangle has cells of 2 m, so that of a building can reach into a crosswalk's end.
_CROSSWALK_INSET_M: Final = 0.75
_AXIS_M: Final = np.arange(-AREA_RADIUS_M, AREA_RADIUS_M) + 0.5
_CELL_CENTRES_M: Final = (_AXIS_M[:, None] + 1j * _AXIS_M).astype(np.complex64)  # [x, y]
_SQUARE_RADII_M: Final = np.maximum(abs(_CELL_CENTRES_M.real), abs(_CELL_CENTRES_M.imag))


class HiddenGround(NamedTuple):
    """Cells by intersection ID, where they are known."""

    declared: Mapping[int, NDArray[np.bool_]]  # [is_pedestrian, x, y]: outside the declared fields
    unseen: Mapping[int, NDArray[np.bool_]]  # [x, y]: never observed for vehicles


class _Extent(NamedTuple):
    """A square around the centre, and a strip along each leg."""

    centre_half_width_m: float
    leg_length_m: float
    leg_half_width_m: float


# [is_incomplete][vehicles, pedestrians]. Without a fault, the unobserved area is mostly buildings,
# so only the middle of a narrow street counts. A fault counts wherever it can hide a conflict.
_EXTENTS: Final = (
    (_Extent(4, 15, 2.5), _Extent(4, 15, 4)),
    (_Extent(8, AREA_RADIUS_M, 15), _Extent(8, 15, 6)),
)


# Learned coverage has a leg if it has any point of a line across it. The line allows for a median.
# It lies in the first block of 6 m that no sensor with a range below 15 m can vouch for.
_SECTION_M: Final = 18.5 + 1j * np.array(sorted(np.arange(-13.5, 14, 3), key=abs))


def _list_leg_directions(weights: LegWeights | None) -> tuple[list[complex], list[complex]]:
    """Return the unit vectors of the legs that traffic has shown, and of at least three legs."""
    legs = [] if weights is None else find_legs(weights)
    shown = [cmath.rect(1, math.radians(90 - leg.bearing_deg)) for leg in legs]
    if len(legs) >= _MIN_LEG_COUNT:
        return shown, shown
    return shown, [(shown[0] if legs else 1) * 1j**index for index in range(4)]


def _is_stem(direction: complex, directions: Sequence[complex]) -> bool:
    """Return whether none of directions is within 45° of the opposite of direction."""
    return all((item * direction.conjugate()).real > -math.sqrt(0.5) for item in directions)


def _list_seen_sections(
    weights: LegWeights | None, is_unseen: NDArray[np.bool_] | None
) -> NDArray[np.complex128]:
    """Omit the directions of trips that end before their section, as in a garage."""
    if is_unseen is None:
        return np.zeros((0, len(_SECTION_M)), np.complex128)
    points_m = np.outer(np.array(_list_leg_directions(weights)[0], np.complex128), _SECTION_M)
    x, y = ((item + AREA_RADIUS_M).astype(np.int64) for item in (points_m.real, points_m.imag))
    return np.asarray(points_m[~is_unseen[x, y].all(axis=1)], np.complex128)


def tabulate_leg_sections(
    intersections: Sequence[int],
    history: Mapping[int, LegWeights],
    unseen_cells: Mapping[int, NDArray[np.bool_]],
) -> tuple[NDArray[np.complex128], NDArray[np.int64]]:
    """Return points [leg, point] across the legs once observed, and each intersection's offset."""
    parts = [_list_seen_sections(None, None)]  # It is empty, and gives the first offset.
    parts += (_list_seen_sections(history.get(key), unseen_cells.get(key)) for key in intersections)
    return np.concatenate(parts), np.cumsum(list(map(len, parts)))


def _mark_streets(extent: _Extent, directions: Sequence[complex]) -> NDArray[np.bool_]:
    is_marked: NDArray[np.bool_] = extent.centre_half_width_m > _SQUARE_RADII_M
    half_length_m = extent.leg_length_m / 2
    for direction in directions:
        offsets_m = _CELL_CENTRES_M * direction.conjugate() - half_length_m
        is_along = abs(offsets_m.real) < half_length_m
        is_marked |= is_along & (abs(offsets_m.imag) < extent.leg_half_width_m)
    return is_marked


def _mark_crosswalks(plan: IntersectionMap) -> NDArray[np.bool_]:
    is_marked = np.zeros(_CELL_CENTRES_M.shape, np.bool_)
    for crosswalk in plan.crosswalks:
        inner = crosswalk.polygon.buffer(-_CROSSWALK_INSET_M)
        polygon = crosswalk.polygon if inner.is_empty else inner
        west, south, east, north = polygon.bounds
        cells = np.ix_(
            (west <= _AXIS_M) & (east >= _AXIS_M), (south <= _AXIS_M) & (north >= _AXIS_M)
        )
        points_m = _CELL_CENTRES_M[cells]
        is_marked[cells] |= shapely.intersects_xy(polygon, points_m.real, points_m.imag)
    return is_marked


def tabulate_crossing_areas(
    intersections: Sequence[int],
    maps: Maps,
    history: Mapping[int, LegWeights],
    hidden_cells: Mapping[int, NDArray[np.bool_]],
) -> NDArray[np.int16]:
    """Return summed-area tables: [intersection, is_incomplete, is_pedestrian, x, y].

    An element counts the area's cells below x - AREA_RADIUS_M and y - AREA_RADIUS_M.
    hidden_cells are unobserved without a fault too, so a fault does not add them to an area.
    """
    size = len(_AXIS_M) + 1
    sums = np.zeros((len(intersections), len(_EXTENTS), 2, size, size), np.int16)
    for index, key in enumerate(intersections):
        plan, (shown, assumed) = maps.get(key, NO_MAP), _list_leg_directions(history.get(key))
        is_crosswalk = _mark_crosswalks(plan)
        # A fault can also hide the far side of a T, where a leg has too little traffic to show.
        possible = [*assumed, *(-item for item in assumed if _is_stem(item, assumed))]
        for is_incomplete, (vehicles, pedestrians) in enumerate(_EXTENTS):
            sums[index, is_incomplete, :, 1:, 1:] = (
                _mark_streets(vehicles, possible if is_incomplete else shown),
                _mark_streets(pedestrians, () if plan.crosswalks else assumed) | is_crosswalk,
            )
        if key in hidden_cells:
            usual, faulty = sums[index, :, :, 1:, 1:]
            faulty[:] = np.where(hidden_cells[key], usual, faulty)
    return sums.cumsum(-1, np.int16).cumsum(-2, np.int16)
