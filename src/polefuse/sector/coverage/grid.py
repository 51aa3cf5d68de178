"""The coverage map of an intersection: which of its poles saw the recent road users in each cell.

A cell is a 64-bit history of up to eight observations, the newest in the lowest byte. Each is the
mask of the poles that reported that road user. Masks keep the correlation between poles, which a
detection rate per pole would lose: two poles that each see the same half do not cover a cell.
A cell also has a witness mask: the poles whose current sensors have reported a road user there
that travelled, and so was no clutter.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_POLES_PER_INTERSECTION, SCORED_RADIUS_M
from polefuse.jit import internal_kernel, kernel
from polefuse.results.coverage import (
    ALL_USERS_MASK,
    PEDESTRIAN_BIT,
    VEHICLE_BIT,
    WHOLE_AREA_M,
)

CELL_SIZE_M: Final = 2
_HALF_WIDTH_M: Final = CELL_SIZE_M * (int(SCORED_RADIUS_M) // CELL_SIZE_M + 1)
_SIDE_COUNT: Final = 2 * _HALF_WIDTH_M // CELL_SIZE_M
VEHICLE_LAYER, PEDESTRIAN_LAYER = range(2)
MAP_SHAPE: Final = (2, _SIDE_COUNT, _SIDE_COUNT)  # layer, row from the south, column from the west
_AXIS_M: Final = CELL_SIZE_M * (np.arange(_SIDE_COUNT) + 0.5) - _HALF_WIDTH_M
CELL_CENTRES_M: Final = _AXIS_M + 1j * _AXIS_M[:, None]  # [row, column]
# While all poles work, traffic vouches for blocks of this many cells a side, to keep results short.
_BLOCK_CELL_COUNT: Final = 3
_SIDE_BLOCK_COUNT: Final = _SIDE_COUNT // _BLOCK_CELL_COUNT
assert _SIDE_COUNT % _BLOCK_CELL_COUNT == 0
NO_CELL: Final = -1
_HISTORY_LENGTH: Final = 8
assert MAX_POLES_PER_INTERSECTION <= 8, "a mask has one byte"
_EACH_BYTE: Final = np.uint64(0x0101_0101_0101_0101)
# Poles cover a cell if they missed at most this share of the observations in it and around it.
_MAX_MISSED_SHARE: Final = 0.2
# With this many observations of its own, a cell is not covered if they missed most of those.
_MIN_OWN_COUNT: Final = 2
MAX_RECTANGLE_COUNT: Final = 512

Cells = NDArray[np.uint64]
Masks = NDArray[np.uint8]  # of poles, by cell


class PoleMasks(NamedTuple):
    """Sets of an intersection's poles."""

    working: int
    undeclared: int  # the working ones with a sensor that has declared no field of view
    impaired: int


@internal_kernel
def find_cell(layer: int, x_m: float, y_m: float) -> int:
    """Return the flat index in a map of a position relative to the centre, or NO_CELL."""
    if not (abs(x_m) < _HALF_WIDTH_M and abs(y_m) < _HALF_WIDTH_M):
        return NO_CELL
    row = min(int((y_m + _HALF_WIDTH_M) / CELL_SIZE_M), _SIDE_COUNT - 1)
    column = min(int((x_m + _HALF_WIDTH_M) / CELL_SIZE_M), _SIDE_COUNT - 1)
    return (layer * _SIDE_COUNT + row) * _SIDE_COUNT + column


@internal_kernel
def merge_masks(history: np.uint64) -> np.uint64:
    """Return the union of the eight masks in history."""
    for shift in (32, 16, 8):
        history |= history >> np.uint64(shift)
    return history & np.uint64(0xFF)


@internal_kernel
def count_observations(history: np.uint64, pole_mask: int) -> int:
    """Return how many observations in history name a pole of pole_mask."""
    history &= _EACH_BYTE * np.uint64(pole_mask)
    for shift in (4, 2, 1):
        history |= history >> np.uint64(shift)
    return int(np.int64((history & _EACH_BYTE) * _EACH_BYTE >> np.uint64(56)))


@internal_kernel
def add_observation(history: np.uint64, pole_mask: np.uint64, impaired_mask: int) -> np.uint64:
    """Return history with pole_mask in place of its oldest entry that names no impaired pole.

    What only an impaired pole would see is not observed at all. If new entries displaced its
    entries, the other poles would soon appear to miss nothing.
    """
    for index in range(_HISTORY_LENGTH - 1, -1, -1):
        shift = np.uint64(8 * index)
        if not history >> shift & np.uint64(impaired_mask):
            newer = history & (np.uint64(1) << shift) - np.uint64(1)
            older = history >> shift >> np.uint64(8) << np.uint64(8) << shift
            return older | newer << np.uint64(8) | pole_mask
    return history


@internal_kernel
def _count_cells(
    cells: Cells, witness_masks: Masks, poles: PoleMasks, counts: NDArray[np.int16]
) -> None:
    """Set counts [3, row + 2, column + 2]: all observations, the missed and the undeclared ones."""
    for row in range(_SIDE_COUNT):
        for column in range(_SIDE_COUNT):
            history = cells[row, column]
            count = count_observations(history, 0xFF)
            counts[0, row + 1, column + 1] = count
            counts[1, row + 1, column + 1] = count - count_observations(history, poles.working)
            witness_mask = poles.undeclared & witness_masks[row, column]
            counts[2, row + 1, column + 1] = count_observations(history, witness_mask)


@internal_kernel
def _assess_cell(
    counts: NDArray[np.int16], row: int, column: int, is_faced: bool
) -> tuple[bool, bool]:
    """Return whether there are observations in or around a cell, and whether it is covered."""
    total_count = missed_count = undeclared_count = 0
    for near_row in range(row, row + 3):
        for near_column in range(column, column + 3):
            total_count += counts[0, near_row, near_column]
            missed_count += counts[1, near_row, near_column]
            undeclared_count += counts[2, near_row, near_column]
    own_count, own_missed_count = counts[0, row + 1, column + 1], counts[1, row + 1, column + 1]
    is_hole = own_count >= _MIN_OWN_COUNT and 2 * own_missed_count > own_count
    is_refuted = is_hole or missed_count > _MAX_MISSED_SHARE * total_count
    return total_count > 0, (is_faced or undeclared_count > 0) and not is_refuted


@kernel
def _mark_cells_with_fault(
    cells: Cells,
    witness_masks: Masks,
    faced_masks: Masks,
    poles: PoleMasks,
    user_masks: NDArray[np.uint8],
) -> None:
    counts = np.zeros((2, 3, _SIDE_COUNT + 2, _SIDE_COUNT + 2), np.int16)
    vehicles, pedestrians = counts[VEHICLE_LAYER], counts[PEDESTRIAN_LAYER]
    _count_cells(cells[VEHICLE_LAYER], witness_masks[VEHICLE_LAYER], poles, vehicles)
    _count_cells(cells[PEDESTRIAN_LAYER], witness_masks[PEDESTRIAN_LAYER], poles, pedestrians)
    for row in range(_SIDE_COUNT):
        for column in range(_SIDE_COUNT):
            is_faced = faced_masks[VEHICLE_LAYER, row, column] & poles.working != 0
            has_vehicles, sees_vehicles = _assess_cell(vehicles, row, column, is_faced)
            _, sees_pedestrians = _assess_cell(pedestrians, row, column, False)
            # A sensor that detects a pedestrian also detects a car there, but not the reverse.
            sees_vehicles |= sees_pedestrians and not has_vehicles
            if faced_masks[PEDESTRIAN_LAYER, row, column] & poles.working:
                _, sees_pedestrians = _assess_cell(pedestrians, row, column, True)
            seen_mask = sees_vehicles * VEHICLE_BIT | sees_pedestrians * PEDESTRIAN_BIT
            user_masks[row, column] = ALL_USERS_MASK - seen_mask


@kernel
def _find_visited_blocks(cells: Cells, witness_masks: Masks, pole_mask: int) -> NDArray[np.uint8]:
    """Return [block row, block column]: the users whom the poles of pole_mask are seen to detect.

    A road between two pavements has few pedestrians, so those of adjacent blocks count there.
    """
    visited = np.zeros((2, _SIDE_BLOCK_COUNT + 2, _SIDE_BLOCK_COUNT + 2), np.bool_)
    for layer in range(2 if pole_mask else 0):
        for row in range(_SIDE_COUNT):
            blocks = visited[layer, 1 + row // _BLOCK_CELL_COUNT]
            for column in range(_SIDE_COUNT):
                pole_bits = _EACH_BYTE * np.uint64(pole_mask & witness_masks[layer, row, column])
                blocks[1 + column // _BLOCK_CELL_COUNT] |= cells[layer, row, column] & pole_bits > 0
    seen_masks = np.empty((_SIDE_BLOCK_COUNT, _SIDE_BLOCK_COUNT), np.uint8)
    for row in range(_SIDE_BLOCK_COUNT):
        for column in range(_SIDE_BLOCK_COUNT):
            is_faced = visited[VEHICLE_LAYER, row + 1, column + 1]
            is_faced |= visited[PEDESTRIAN_LAYER, row + 1, column + 1]
            has_pedestrians = False
            for near_row in range(row, row + 3):
                for near_column in range(column, column + 3):
                    has_pedestrians |= visited[PEDESTRIAN_LAYER, near_row, near_column]
            seen_masks[row, column] = is_faced * (VEHICLE_BIT | has_pedestrians * PEDESTRIAN_BIT)
    return seen_masks


@kernel
def _mark_cells_without_fault(
    cells: Cells,
    witness_masks: Masks,
    faced_masks: Masks,
    poles: PoleMasks,
    user_masks: NDArray[np.uint8],
) -> None:
    """Nothing that was recorded is missed now, so one observation vouches for its block."""
    seen_masks = _find_visited_blocks(cells, witness_masks, poles.undeclared)
    for row in range(_SIDE_COUNT):
        for column in range(_SIDE_COUNT):
            seen_mask = seen_masks[row // _BLOCK_CELL_COUNT, column // _BLOCK_CELL_COUNT]
            seen_mask |= (faced_masks[VEHICLE_LAYER, row, column] & poles.working > 0) * VEHICLE_BIT
            seen_mask |= (
                faced_masks[PEDESTRIAN_LAYER, row, column] & poles.working > 0
            ) * PEDESTRIAN_BIT
            user_masks[row, column] = ALL_USERS_MASK - seen_mask


@kernel
def find_unobserved_area(
    cells: Cells,
    witness_masks: Masks,
    faced_masks: Masks,
    is_withdrawn: NDArray[np.bool_],
    poles: PoleMasks,
    rectangles: NDArray[np.int16],
) -> int:
    """Fill rectangles [MAX_RECTANGLE_COUNT, 5] with what no working pole is known to see.

    faced_masks [MAP_SHAPE] holds the poles that declare each cell. While a pole is impaired, none
    covers a cell that is_withdrawn. A row of rectangles holds west, south, east and north in
    metres, and the user mask. They do not overlap. Return their count.
    """
    user_masks, count = np.empty((_SIDE_COUNT, _SIDE_COUNT), np.uint8), 0
    if poles.impaired:
        _mark_cells_with_fault(cells, witness_masks, faced_masks, poles, user_masks)
        for row, column in np.ndindex(user_masks.shape):
            user_masks[row, column] |= is_withdrawn[VEHICLE_LAYER, row, column] * VEHICLE_BIT
            user_masks[row, column] |= is_withdrawn[PEDESTRIAN_LAYER, row, column] * PEDESTRIAN_BIT
    else:
        _mark_cells_without_fault(cells, witness_masks, faced_masks, poles, user_masks)
    for south in range(_SIDE_COUNT):
        for west in range(_SIDE_COUNT):
            user_mask = user_masks[south, west]
            if not user_mask:
                continue
            if count == MAX_RECTANGLE_COUNT:
                for index, edge_m in enumerate(WHOLE_AREA_M):
                    rectangles[0, index] = edge_m
                rectangles[0, 4] = ALL_USERS_MASK
                return 1
            east, north = _take_rectangle(user_masks, west, south)
            for index, edge in enumerate((west, south, east, north)):
                rectangles[count, index] = edge * CELL_SIZE_M - _HALF_WIDTH_M
            rectangles[count, 4] = user_mask
            count += 1
    return count


@internal_kernel
def _take_rectangle(user_masks: NDArray[np.uint8], west: int, south: int) -> tuple[int, int]:
    """Clear a rectangle of cells with its corner's mask, and return its east and north ends."""
    east, north, user_mask = west, south, user_masks[south, west]
    while east < _SIDE_COUNT and user_masks[south, east] == user_mask:
        east += 1
    while north < _SIDE_COUNT:
        for column in range(west, east):
            if user_masks[north, column] != user_mask:
                return east, north
        for column in range(west, east):
            user_masks[north, column] = 0
        north += 1
    return east, north
