"""Finds the slots near a point, from one list of positions per intersection."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.first_steps import lacks_velocity
from polefuse.fusion.slots import ENTRY, VX, VY, Record, RecordArray, X, Y
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import allocate_aligned, load_vector
from polefuse.simd.vectors import LANE_COUNT, find_lowest_bit, pack_mask

MAX_NEIGHBOURS: Final = 48
_RADIUS_REDUCTION: Final = 0.75
_MIN_RADIUS_M: Final = 0.1
# A slot with an uncertain position is found from further away.
_REACH_SIGMAS: Final = 3.0
_MAX_REACH_M: Final = 20.0
_FIRST_STEP_FACTOR: Final = 2.0
# An old view of a vehicle lies behind it. A search allows for this speed, and a faster slot reaches
# further.
SEARCH_SPEED_M_S: Final = 15.0
_MAX_VIEW_AGE_S: Final = 0.7
_EXTENT_MARGIN_M: Final = 3.0
_CHUNK_SIZE: Final = 3 * LANE_COUNT  # one bit per entry fits an int64
_NO_CHUNK: Final = -1
_CHUNK_DTYPE: Final = np.dtype(
    [
        *((name, np.int32) for name in ("count", "next")),
        ("last", np.int32),  # the chunk that takes the list's next entry
        ("padding", np.int32, LANE_COUNT - 3),
        *((name, np.float32, _CHUNK_SIZE) for name in ("x_m", "y_m", "existence")),
        ("reach_m2", np.float32, _CHUNK_SIZE),
        ("slot_indices", np.int32, _CHUNK_SIZE),
    ]
)


class SlotGrid(NamedTuple):
    """Each slot is in the list of its nearest intersection."""

    centres_xy_m: NDArray[np.float32]  # [2, intersection], padded to whole vectors with infinity
    extents_m: NDArray[np.float32]  # [intersection], the largest distance that a slot reaches
    # List i starts at chunk i. The `last` field of the final chunk is the newest chunk in use.
    chunks: RecordArray
    neighbours: NDArray[np.int64]  # [MAX_NEIGHBOURS], written by find_neighbours


def allocate_grid(centres_xy_m: NDArray[np.float32], slot_count: int) -> SlotGrid:
    """Return a grid for centres_xy_m [intersection, 2]. It must be cleared before use."""
    padding = (0, 0), (0, -len(centres_xy_m) % LANE_COUNT)
    padded_xy_m = np.ascontiguousarray(np.pad(centres_xy_m.T, padding, constant_values=np.inf))
    chunks = allocate_aligned(padded_xy_m.shape[1] + slot_count // _CHUNK_SIZE + 1, _CHUNK_DTYPE)
    extents_m = np.zeros_like(padded_xy_m[0])
    return SlotGrid(padded_xy_m, extents_m, chunks, np.zeros(MAX_NEIGHBOURS, np.int64))


@internal_kernel
def clear_grid(grid: SlotGrid) -> None:
    """Remove all slots."""
    for row in range(grid.centres_xy_m.shape[1]):
        chunk = grid.chunks[row]
        chunk.count, chunk.next, chunk.last = 0, _NO_CHUNK, row
        grid.chunks[-1].last, grid.extents_m[row] = row, 0.0


@internal_kernel
def insert_slot(grid: SlotGrid, slot_index: int, slot: Record) -> None:
    """Add a slot that is not in the grid."""
    chunks, row = grid.chunks, slot.intersection_row
    head = chunks[row]
    chunk = chunks[head.last]
    if chunk.count == _CHUNK_SIZE:
        chunks[-1].last = head.last = chunk.next = chunks[-1].last + 1
        chunk = chunks[head.last]
        chunk.count, chunk.next = 0, _NO_CHUNK
    entry = np.uint64(chunk.count)
    chunk.x_m[entry], chunk.y_m[entry] = slot.state[X], slot.state[Y]
    chunk.existence[entry], chunk.slot_indices[entry] = slot.estimate.existence, slot_index
    variance_m2 = slot.covariance[ENTRY[X, X]] + slot.covariance[ENTRY[Y, Y]]
    # A slot without a velocity may be a vehicle far above the usual speed. See first_steps.py.
    variance_m2 *= _FIRST_STEP_FACTOR if lacks_velocity(slot) else 1.0
    excess_m2_s2 = max(0.0, slot.state[VX] ** 2 + slot.state[VY] ** 2 - SEARCH_SPEED_M_S**2)
    reach_m2 = _REACH_SIGMAS**2 * variance_m2 + excess_m2_s2 * _MAX_VIEW_AGE_S**2
    chunk.reach_m2[entry] = min(reach_m2, _MAX_REACH_M**2)
    extent_m = slot.centre_distance_m + math.sqrt(abs(chunk.reach_m2[entry]))
    grid.extents_m[row] = max(grid.extents_m[row], extent_m)
    chunk.count += 1


@internal_kernel
def move_slot(grid: SlotGrid, slot_index: int, slot: Record) -> None:
    """Update the position of a slot that is in the grid."""
    chunk_index, row = slot.intersection_row, slot.intersection_row
    while chunk_index != _NO_CHUNK:
        chunk = grid.chunks[chunk_index]
        for entry in range(chunk.count):
            if chunk.slot_indices[entry] == slot_index:
                chunk.x_m[entry], chunk.y_m[entry] = slot.state[X], slot.state[Y]
        chunk_index = chunk.next
    x_m, y_m = slot.state[X] - grid.centres_xy_m[0, row], slot.state[Y] - grid.centres_xy_m[1, row]
    grid.extents_m[row] = max(grid.extents_m[row], math.sqrt(x_m * x_m + y_m * y_m))


@internal_kernel
def list_slots(grid: SlotGrid, out: NDArray[np.int32]) -> int:
    """Write the indices of all slots to out, by intersection, and count them."""
    count = 0
    for row in range(grid.centres_xy_m.shape[1]):
        chunk_index = row
        while chunk_index != _NO_CHUNK:
            chunk = grid.chunks[chunk_index]
            for entry in range(chunk.count):
                out[np.uint64(count + entry)] = chunk.slot_indices[entry]
            count, chunk_index = count + chunk.count, chunk.next
    return count


@internal_kernel
def _match_entries(
    chunk: Record, x_m: float, y_m: float, radius_m: float, min_existence: float
) -> int:
    """Return one bit per entry of chunk."""
    matches = 0
    for start in range(0, _CHUNK_SIZE, LANE_COUNT):
        offset_x = load_vector(chunk.x_m, start) - x_m
        offset_y = load_vector(chunk.y_m, start) - y_m
        is_near = offset_x**2 + offset_y**2 <= radius_m**2 + load_vector(chunk.reach_m2, start)
        is_probable = load_vector(chunk.existence, start) >= min_existence
        matches |= pack_mask(is_near & is_probable) << start
    return int(matches & (1 << chunk.count) - 1)


@internal_kernel
def _list_matches(
    grid: SlotGrid, x_m: float, y_m: float, radius_m: float, min_existence: float
) -> int:
    """Write the first MAX_NEIGHBOURS matching slots to grid.neighbours, and count them."""
    count, list_count = 0, grid.centres_xy_m.shape[1]
    for start in range(0, list_count, LANE_COUNT):
        offset_x = load_vector(grid.centres_xy_m, start) - x_m
        offset_y = load_vector(grid.centres_xy_m, list_count + start) - y_m
        limits_m = load_vector(grid.extents_m, start) + radius_m + _EXTENT_MARGIN_M
        list_mask = pack_mask(offset_x**2 + offset_y**2 <= limits_m**2)
        while list_mask:
            chunk_index = start + find_lowest_bit(list_mask)
            list_mask &= list_mask - 1
            while chunk_index != _NO_CHUNK:
                chunk = grid.chunks[np.uint64(chunk_index)]
                matches = _match_entries(chunk, x_m, y_m, radius_m, min_existence)
                while matches and count < MAX_NEIGHBOURS:
                    grid.neighbours[count] = chunk.slot_indices[find_lowest_bit(matches)]
                    matches &= matches - 1
                    count += 1
                chunk_index = chunk.next
    return count


@internal_kernel
def find_neighbours(
    grid: SlotGrid, x_m: float, y_m: float, radius_m: float, min_existence: float
) -> int:
    """Write the slots within radius_m that reach min_existence to grid.neighbours; count them.

    If they do not fit, radius_m is reduced, so that the nearest slots are always listed.
    """
    while True:
        count = _list_matches(grid, x_m, y_m, radius_m, min_existence)
        radius_m *= _RADIUS_REDUCTION
        if count < MAX_NEIGHBOURS or radius_m < _MIN_RADIUS_M:
            return count
