"""The coverage map beyond the square of grid.py, for an intersection with a longer range_m.

Its cells hold the same histories, are larger, and concern only vehicles and cyclists. They follow
the square's cells in an intersection's flat array, if any intersection of the sector needs them.
"""

import math
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.config.site import MAX_RANGE_M
from polefuse.fusion.distant_areas import build_distant_areas, is_near_approach
from polefuse.jit import internal_kernel, kernel
from polefuse.results.coverage import ALL_USERS_MASK, VEHICLE_BIT, WHOLE_AREA_M
from polefuse.sector.coverage.grid import (
    CELL_SIZE_M,
    MAP_SHAPE,
    NO_CELL,
    Cells,
    Masks,
    PoleMasks,
    count_observations,
)

NEAR_CELL_COUNT: Final = math.prod(MAP_SHAPE)
_CELL_SIZE_M: Final = 6
_NEAR_HALF_WIDTH_M: Final = CELL_SIZE_M * MAP_SHAPE[1] // 2
assert _NEAR_HALF_WIDTH_M % _CELL_SIZE_M == 0
_HALF_WIDTH_M: Final = _CELL_SIZE_M * math.ceil(MAX_RANGE_M / _CELL_SIZE_M)
_SIDE_COUNT: Final = 2 * _HALF_WIDTH_M // _CELL_SIZE_M
# The length of an intersection's flat array, without and with the distant cells.
CELL_COUNTS: Final = (NEAR_CELL_COUNT, NEAR_CELL_COUNT + _SIDE_COUNT**2)
_AXIS_M: Final = _CELL_SIZE_M * (np.arange(_SIDE_COUNT) + 0.5) - _HALF_WIDTH_M
DISTANT_CENTRES_M: Final = _AXIS_M + 1j * _AXIS_M[:, None]  # [row, column]
_HALF_DIAGONAL_M: Final = _CELL_SIZE_M / math.sqrt(2)
_MAX_MISSED_SHARE: Final = 0.2
# One observation can be clutter, or a vehicle that was coasting out of a sensor's range.
_MIN_OBSERVATION_COUNT: Final = 2
# A cell that the result never lists vehicles in may be part of a rectangle or not.
_OPTIONAL, _UNOBSERVED, _EXCLUDED = range(3)

DISTANT_MAP: Final = np.dtype(
    [
        ("is_extended", "?"),
        ("is_published", "u1", (_SIDE_COUNT, _SIDE_COUNT)),
        ("faced_masks", "u1", (_SIDE_COUNT, _SIDE_COUNT)),  # the poles that declare each cell
        ("unreached_masks", "u1", (_SIDE_COUNT, _SIDE_COUNT)),  # those that cannot code it
    ]
)


@kernel
def _mark_published_cells(maps: NDArray[Any], areas: NDArray[Any]) -> None:
    for area in areas:
        distant_map = maps[area.intersection_row]
        distant_map.is_extended = True
        for row, y_m in enumerate(_AXIS_M):
            for column, x_m in enumerate(_AXIS_M):
                is_in_range = math.hypot(x_m, y_m) <= area.range_m + _HALF_DIAGONAL_M
                distant_map.is_published[row, column] = is_in_range and is_near_approach(
                    area, x_m, y_m, _HALF_DIAGONAL_M
                )


def create_distant_maps(layout: SectorLayout) -> NDArray[Any]:
    """Return [intersection] of DISTANT_MAP, or no rows if layout has no longer range."""
    maps = np.zeros(layout.intersection_count * bool(layout.ranges), DISTANT_MAP)
    _mark_published_cells(maps, build_distant_areas(layout, np.zeros(2)))
    return maps


def find_unreached_cells(pole_m: complex, limit_m: float) -> NDArray[np.bool_]:
    """Return [row, column]: whether a cell may extend beyond limit_m from pole_m."""
    return np.asarray(abs(DISTANT_CENTRES_M - pole_m) + _HALF_DIAGONAL_M > limit_m)


@internal_kernel
def find_distant_cell(x_m: float, y_m: float) -> int:
    """Return the flat index of a position relative to the centre, or NO_CELL."""
    if not (abs(x_m) < _HALF_WIDTH_M and abs(y_m) < _HALF_WIDTH_M):
        return NO_CELL
    row = min(int((y_m + _HALF_WIDTH_M) / _CELL_SIZE_M), _SIDE_COUNT - 1)
    column = min(int((x_m + _HALF_WIDTH_M) / _CELL_SIZE_M), _SIDE_COUNT - 1)
    return NEAR_CELL_COUNT + row * _SIDE_COUNT + column


@internal_kernel
def _is_observed(
    cells: Cells, witness_masks: Masks, row: int, column: int, is_faced: bool, poles: PoleMasks
) -> bool:
    """A cell needs its own witness. Those beside it add to the counts, unless they are nearer."""
    has_witness = (
        poles.undeclared & witness_masks[NEAR_CELL_COUNT + row * _SIDE_COUNT + column] != 0
    )
    min_distance_m = math.hypot(_AXIS_M[row], _AXIS_M[column]) - _CELL_SIZE_M / 2
    total_count = working_count = undeclared_count = 0
    for near_row in range(max(row - 1, 0), min(row + 2, _SIDE_COUNT)):
        for near_column in range(max(column - 1, 0), min(column + 2, _SIDE_COUNT)):
            cell = NEAR_CELL_COUNT + near_row * _SIDE_COUNT + near_column
            history, witness_mask = cells[cell], poles.undeclared & witness_masks[cell]
            if history and math.hypot(_AXIS_M[near_row], _AXIS_M[near_column]) >= min_distance_m:
                total_count += count_observations(history, 0xFF)
                working_count += count_observations(history, poles.working)
                undeclared_count += count_observations(history, witness_mask)
    is_refuted = total_count - working_count > _MAX_MISSED_SHARE * total_count
    is_learned = has_witness and undeclared_count >= _MIN_OBSERVATION_COUNT
    return (is_faced or is_learned) and not is_refuted


@internal_kernel
def _take_rectangle(states: NDArray[np.uint8], west: int, south: int) -> tuple[int, int, int]:
    """Exclude a rectangle that holds an unobserved cell; return its west, east and north ends."""
    first, east, north = west, west, south
    while first > 0 and states[south, first - 1] == _OPTIONAL:
        first -= 1
    while east < _SIDE_COUNT and states[south, east] != _EXCLUDED:
        east += 1
    while north < _SIDE_COUNT:
        for column in range(first, east):
            if states[north, column] == _EXCLUDED:
                return first, east, north
        for column in range(first, east):
            states[north, column] = _EXCLUDED
        north += 1
    return first, east, north


@kernel
def add_distant_area(
    cells: Cells,
    witness_masks: Masks,
    distant_map: Any,
    poles: PoleMasks,
    rectangles: NDArray[np.int16],
    count: int,
) -> int:
    """Append to the count rows of find_unobserved_area, and return the new count."""
    if not distant_map.is_extended or (count and rectangles[0, 0] == WHOLE_AREA_M[0]):
        return count
    states = np.full((_SIDE_COUNT, _SIDE_COUNT), _OPTIONAL, np.uint8)
    for row, y_m in enumerate(_AXIS_M):
        for column, x_m in enumerate(_AXIS_M):
            if max(abs(x_m), abs(y_m)) < _NEAR_HALF_WIDTH_M:
                states[row, column] = _EXCLUDED
            elif distant_map.is_published[row, column]:
                working = poles.working & ~np.int64(distant_map.unreached_masks[row, column]).item()
                reaching = PoleMasks(working, poles.undeclared & working, poles.impaired)
                is_faced = distant_map.faced_masks[row, column] & working != 0
                is_observed = _is_observed(cells, witness_masks, row, column, is_faced, reaching)
                states[row, column] = _EXCLUDED if is_observed else _UNOBSERVED
    for south in range(_SIDE_COUNT):
        for column in range(_SIDE_COUNT):
            if states[south, column] != _UNOBSERVED:
                continue
            if count == len(rectangles):
                for index, edge_m in enumerate(WHOLE_AREA_M):
                    rectangles[0, index] = edge_m
                rectangles[0, 4] = ALL_USERS_MASK
                return 1
            west, east, north = _take_rectangle(states, column, south)
            for index, edge in enumerate((west, south, east, north)):
                rectangles[count, index] = edge * _CELL_SIZE_M - _HALF_WIDTH_M
            rectangles[count, 4] = VEHICLE_BIT
            count += 1
    return count
