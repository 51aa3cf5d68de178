"""Finds the slots near a point, from one list of positions per intersection."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.first_steps import lacks_velocity
from polefuse.fusion.slots import ENTRY, VX, VY, Record, RecordArray, X, Y
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import allocate_aligned, load_vector, store_vector
from polefuse.simd.blocks import Block
from polefuse.simd.lanes import count_bits, find_largest_lane, get_lane
from polefuse.simd.vectors import (
    LANE_COUNT,
    Value,
    Vector,
    find_lowest_bit,
    pack_mask,
    select_lanes,
)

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
_CHUNK_SIZE: Final = 4 * LANE_COUNT  # one bit per entry fits an int64
# This many matches are copied without a branch, whether they exist or not.
_USUAL_MATCH_COUNT: Final = 3
_NO_CHUNK: Final = -1
_CHUNK_DTYPE: Final = np.dtype(
    [
        *((name, np.int32) for name in ("count", "next")),
        ("last", np.int32),  # the chunk that takes the list's next entry
        ("padding", np.int32, LANE_COUNT - 3),
        # x_m is infinite after the last entry.
        *((name, np.float32, _CHUNK_SIZE) for name in ("x_m", "y_m", "existence", "reach_m2")),
        ("slot_indices", np.int32, _CHUNK_SIZE),
    ]
)
# What the grid holds of a slot. It outlasts a frame in which the slot is not advanced.
ENTRY_DTYPE: Final = np.dtype(
    [
        *((name, np.float32) for name in ("x_m", "y_m", "existence", "reach_m2")),
        ("extent_m", np.float32),  # how far from its intersection's centre the slot reaches
        ("intersection_row", np.int32),
        ("advance_frame", np.int32),  # while the slot is deferred, it is constant before this
        ("is_active", np.int32),  # defined while the slots are advanced
    ]
)
MAX_BLOCK_PAIRS: Final = LANE_COUNT * MAX_NEIGHBOURS + _CHUNK_SIZE + _USUAL_MATCH_COUNT


class SlotGrid(NamedTuple):
    """Each slot is in the list of its nearest intersection."""

    centres_xy_m: NDArray[np.float32]  # [2, intersection], padded to whole vectors with infinity
    entries: RecordArray  # [slot] of ENTRY_DTYPE
    # List i starts at chunk i. The `last` field of the final chunk is the number of chunks in use.
    chunks: RecordArray
    # [chunk]: the centre of its intersection, and the largest extent_m of its entries or -infinity
    chunk_x_m: NDArray[np.float32]
    chunk_y_m: NDArray[np.float32]
    extents_m: NDArray[np.float32]
    queries: NDArray[np.float32]  # [x, y or squared radius, lane], scratch space of find_pairs
    neighbours: NDArray[np.int64]  # [MAX_NEIGHBOURS], written by find_neighbours


def allocate_grid(centres_xy_m: NDArray[np.float32], slot_count: int) -> SlotGrid:
    """Return a grid for centres_xy_m [intersection, 2]. It must be cleared before use."""
    padding = (0, 0), (0, -len(centres_xy_m) % LANE_COUNT)
    padded_xy_m = np.ascontiguousarray(np.pad(centres_xy_m.T, padding, constant_values=np.inf))
    chunk_count = padded_xy_m.shape[1] + slot_count // _CHUNK_SIZE + LANE_COUNT
    chunk_xy_m = np.zeros((2, chunk_count), np.float32)
    chunk_xy_m[:, : len(centres_xy_m)] = centres_xy_m.T
    return SlotGrid(
        padded_xy_m,
        allocate_aligned(slot_count, ENTRY_DTYPE),
        allocate_aligned(chunk_count, _CHUNK_DTYPE),
        chunk_xy_m[0],
        chunk_xy_m[1],
        np.full(chunk_count, -np.inf, np.float32),
        np.zeros((3, LANE_COUNT), np.float32),
        np.zeros(MAX_NEIGHBOURS, np.int64),
    )


@internal_kernel
def _clear_chunk(chunk: Record) -> None:
    chunk.count, chunk.next = 0, _NO_CHUNK
    for start in range(0, _CHUNK_SIZE, LANE_COUNT):
        store_vector(chunk.x_m, start, math.inf)


@internal_kernel
def clear_grid(grid: SlotGrid, intersection_count: int) -> None:
    """Remove all slots."""
    for index in range(grid.chunks[-1].last):
        grid.extents_m[index] = -math.inf
    for row in range(intersection_count):
        _clear_chunk(grid.chunks[row])
        grid.chunks[row].last = row
    grid.chunks[-1].last = intersection_count


@internal_kernel
def fill_entry(entry: Record | Block, slot: Record | Block, distance_m: Value) -> None:
    """Describe a slot that is distance_m from the centre of its intersection."""
    entry.x_m, entry.y_m = slot.state[X], slot.state[Y]
    entry.existence, entry.intersection_row = slot.estimate.existence, slot.intersection_row
    variance_m2 = slot.covariance[ENTRY[X, X]] + slot.covariance[ENTRY[Y, Y]]
    # A slot without a velocity may be a vehicle far above the usual speed. See first_steps.py.
    variance_m2 *= select_lanes(lacks_velocity(slot), _FIRST_STEP_FACTOR, 1.0)
    excess_m2_s2 = max(0.0, slot.state[VX] ** 2 + slot.state[VY] ** 2 - SEARCH_SPEED_M_S**2)
    reach_m2 = _REACH_SIGMAS**2 * variance_m2 + excess_m2_s2 * _MAX_VIEW_AGE_S**2
    entry.reach_m2 = min(reach_m2, _MAX_REACH_M**2)
    entry.extent_m = distance_m + math.sqrt(abs(entry.reach_m2))


@internal_kernel
def insert_entry(grid: SlotGrid, slot_index: int) -> None:
    """Add the entry of a slot that is not in the grid."""
    chunks, entry = grid.chunks, grid.entries[np.uint64(slot_index)]
    row = np.uint64(entry.intersection_row)
    index = np.uint64(chunks[row].last)
    if chunks[index].count == _CHUNK_SIZE:
        chunks[row].last = chunks[index].next = chunks[-1].last
        index = np.uint64(chunks[-1].last)
        chunks[-1].last += 1
        grid.chunk_x_m[index], grid.chunk_y_m[index] = grid.chunk_x_m[row], grid.chunk_y_m[row]
        _clear_chunk(chunks[index])
    chunk = chunks[index]
    end = np.uint64(chunk.count)
    chunk.x_m[end], chunk.y_m[end], chunk.reach_m2[end] = entry.x_m, entry.y_m, entry.reach_m2
    chunk.existence[end], chunk.slot_indices[end] = entry.existence, slot_index
    grid.extents_m[index] = max(grid.extents_m[index], entry.extent_m)
    chunk.count = end + np.uint64(1)


@internal_kernel
def _measure_centre_distance(grid: SlotGrid, slot: Record) -> float:
    row = slot.intersection_row
    x_m, y_m = slot.state[X] - grid.chunk_x_m[row], slot.state[Y] - grid.chunk_y_m[row]
    return math.sqrt(x_m * x_m + y_m * y_m)


@internal_kernel
def insert_slot(grid: SlotGrid, slot_index: int, slot: Record) -> None:
    """Add a slot that is not in the grid."""
    fill_entry(grid.entries[slot_index], slot, _measure_centre_distance(grid, slot))
    insert_entry(grid, slot_index)


@internal_kernel
def move_slot(grid: SlotGrid, slot_index: int, slot: Record) -> None:
    """Update the position of a slot that is in the grid."""
    index, distance_m = slot.intersection_row, _measure_centre_distance(grid, slot)
    while index != _NO_CHUNK:
        chunk = grid.chunks[index]
        for entry in range(chunk.count):
            if chunk.slot_indices[entry] == slot_index:
                chunk.x_m[entry], chunk.y_m[entry] = slot.state[X], slot.state[Y]
                grid.extents_m[index] = max(grid.extents_m[index], distance_m)
        index = chunk.next


@internal_kernel
def list_slots(grid: SlotGrid, intersection_count: int, out: NDArray[np.int32]) -> int:
    """Write the indices of all slots to out, by intersection, and count them.

    out has LANE_COUNT spare elements.
    """
    count = 0
    for row in range(intersection_count):
        index = row
        while index != _NO_CHUNK:
            chunk = grid.chunks[index]
            for start in range(0, chunk.count, LANE_COUNT):
                store_vector(out, count + start, load_vector(chunk.slot_indices, start))
            count, index = count + chunk.count, chunk.next
    return count


@internal_kernel
def _match_circles(x_m: Value, y_m: Value, extent_m: Value, radius_m: Value) -> int:
    """Return one bit per lane whose offset x_m, y_m from a chunk's centre may reach its slots."""
    limit_m = extent_m + radius_m + _EXTENT_MARGIN_M
    return int(pack_mask(x_m * x_m + y_m * y_m <= limit_m * abs(limit_m)))


@internal_kernel
def _match_chunks(grid: SlotGrid, start: int, x_m: float, y_m: float, radius_m: float) -> int:
    """Return one bit per chunk from start that may have a slot within radius_m of a point."""
    offset_x = load_vector(grid.chunk_x_m, start) - x_m
    offset_y = load_vector(grid.chunk_y_m, start) - y_m
    return _match_circles(offset_x, offset_y, load_vector(grid.extents_m, start), radius_m)


@internal_kernel
def _match_entries(
    chunk: Record, x_m: float, y_m: float, radius_m2: float, min_existence: float
) -> int:
    """Return one bit per entry of chunk."""
    matches = 0
    for start in range(0, _CHUNK_SIZE, LANE_COUNT):
        offset_x = load_vector(chunk.x_m, start) - x_m
        offset_y = load_vector(chunk.y_m, start) - y_m
        is_match = offset_x**2 + offset_y**2 <= radius_m2 + load_vector(chunk.reach_m2, start)
        if min_existence > 0:
            is_match &= load_vector(chunk.existence, start) >= min_existence
        matches |= pack_mask(is_match) << start
    return matches


@internal_kernel
def _list_matches(
    grid: SlotGrid, x_m: float, y_m: float, radius_m: float, min_existence: float
) -> int:
    """Write the first MAX_NEIGHBOURS matching slots to grid.neighbours, and count them."""
    count = 0
    for start in range(0, grid.chunks[-1].last, LANE_COUNT):
        chunk_mask = _match_chunks(grid, start, x_m, y_m, radius_m)
        while chunk_mask:
            chunk = grid.chunks[np.uint64(start + find_lowest_bit(chunk_mask))]
            chunk_mask &= chunk_mask - 1
            matches = _match_entries(chunk, x_m, y_m, radius_m * radius_m, min_existence)
            while matches and count < MAX_NEIGHBOURS:
                grid.neighbours[count] = chunk.slot_indices[find_lowest_bit(matches)]
                matches &= matches - 1
                count += 1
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


@internal_kernel
def _append_matches(
    chunk: Record, matches: int, lane: int, pairs: NDArray[np.int32], start: int
) -> int:
    end = start + count_bits(matches)
    while True:
        for offset in range(_USUAL_MATCH_COUNT):
            slot_index = chunk.slot_indices[find_lowest_bit(matches) & _CHUNK_SIZE - 1]
            pairs[np.uint64(start + offset)] = slot_index * LANE_COUNT + lane
            matches &= matches - 1
        if not matches:
            return int(end)
        start += _USUAL_MATCH_COUNT


@internal_kernel
def _list_pairs(
    grid: SlotGrid,
    circles: tuple[Vector, Vector, Vector],
    lane_count: int,
    min_existence: float,
    pairs: NDArray[np.int32],
) -> int:
    """Like find_pairs, but return -1 if there are over MAX_NEIGHBOURS per lane."""
    (x_m, y_m, radii_m), queries, count = circles, grid.queries, 0
    for row, values in enumerate((x_m, y_m, radii_m * radii_m)):
        store_vector(queries, row * LANE_COUNT, values)
    first_x_m, first_y_m = get_lane(x_m, 0), get_lane(y_m, 0)
    radius_m = find_largest_lane(
        math.sqrt((x_m - first_x_m) ** 2 + (y_m - first_y_m) ** 2) + radii_m
    )
    for start in range(0, grid.chunks[-1].last, LANE_COUNT):
        chunk_mask = _match_chunks(grid, start, first_x_m, first_y_m, radius_m)
        while chunk_mask:
            index = np.uint64(start + find_lowest_bit(chunk_mask))
            chunk_mask &= chunk_mask - 1
            offset_x, offset_y = x_m - grid.chunk_x_m[index], y_m - grid.chunk_y_m[index]
            lane_mask = _match_circles(offset_x, offset_y, grid.extents_m[index], radii_m)
            chunk, lane_mask = grid.chunks[index], lane_mask & (1 << lane_count) - 1
            while lane_mask:
                lane = find_lowest_bit(lane_mask)
                lane_mask &= lane_mask - 1
                circle = queries[0, lane], queries[1, lane], queries[2, lane]
                matches = _match_entries(chunk, *circle, min_existence)
                count = _append_matches(chunk, matches, lane, pairs, count)
                if count >= lane_count * MAX_NEIGHBOURS:
                    return -1
    return count


@internal_kernel
def find_pairs(
    grid: SlotGrid,
    circles: tuple[Vector, Vector, Vector],
    lane_count: int,
    min_existence: float,
    pairs: NDArray[np.int32],
) -> int:
    """Do what find_neighbours does for the first lane_count circles: x_m, y_m and radius_m.

    Write slot_index * LANE_COUNT + lane to pairs, which has MAX_BLOCK_PAIRS elements. Count them.
    """
    count = _list_pairs(grid, circles, lane_count, min_existence, pairs)
    if count >= 0:
        return count
    count, (x_m, y_m, radii_m) = 0, circles
    for lane in range(lane_count):
        circle = get_lane(x_m, lane), get_lane(y_m, lane), 1.0 * get_lane(radii_m, lane)
        for neighbour in range(find_neighbours(grid, *circle, min_existence)):
            pairs[count] = grid.neighbours[neighbour] * LANE_COUNT + lane
            count += 1
    return count
