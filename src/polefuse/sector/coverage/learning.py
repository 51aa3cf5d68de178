"""Adds the published road users to the coverage maps, with the poles that reported them.

A slow camera, a lost upload or a small grant leaves frames without a report. A position is
therefore added 0.8 s later, with the poles that reported the road user both before and after it.
No pole is credited with a position that the road user reached after leaving its view.
Those poles become witnesses of the cells once the road user has travelled, which clutter does not.
"""

import math
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import PEDESTRIAN, TOKENS_PER_POLE
from polefuse.fusion.interface import NO_SLOT
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records
from polefuse.results.coverage import ImpairmentReason
from polefuse.results.tables import ObjectTable
from polefuse.sector.coverage.distant import NEAR_CELL_COUNT, find_distant_cell
from polefuse.sector.coverage.grid import (
    NO_CELL,
    PEDESTRIAN_LAYER,
    VEHICLE_LAYER,
    Cells,
    Masks,
    add_observation,
    find_cell,
    merge_masks,
)
from polefuse.simd.arrays import load_vector, prefetch_rows
from polefuse.simd.vectors import LANE_COUNT, pack_mask

_HISTORY_LENGTH: Final = 8  # masks in 64 bits
_DELAY_FRAMES: Final = _HISTORY_LENGTH - 1
_MIN_SCORE: Final = 0.5
_STANDING_PERIOD_FRAMES: Final = 20  # between two observations of one road user in one cell
_MAX_GAP_FRAMES: Final = 4  # A trail survives the frames that an overloaded worker skips.
# The size of an intersection's hash table is prime, since object IDs share powers of two.
_TRAIL_COUNT: Final = 509
_PROBE_COUNT, _PROBE_STRIDE = 4, 127
_NO_TRAIL: Final = -1
# An object has travelled once it is reported this far from its first position, and has been
# reported in motion in this many frames. A slot that passes from one false source to another has
# only one of the two.
_MIN_TRAVEL_M: Final = 4.0
_MIN_MOVING_FRAMES: Final = 4
_MIN_SPEED_M_S: Final = 0.3
_PENDING_COUNT: Final = 4  # the newest observations before that, whose poles then become witnesses
_EXCLUDED, _DOUBTFUL = int(ImpairmentReason.EXCLUDED), int(ImpairmentReason.DOUBTFUL)

_TRAIL: Final = np.dtype(
    [
        ("object_id", "i8"),
        ("frame", "i8"),  # the newest in which the object was listed
        ("added_frame", "i8"),
        # The masks of the reporting poles in consecutive frames, the newest in the lowest byte.
        ("newer_masks", "u8"),
        ("older_masks", "u8"),  # its lowest byte is the highest of newer_masks
        ("step_count", "i8"),
        ("added_cell", "i4"),
        ("cells", "i4", _HISTORY_LENGTH),  # by step_count, NO_CELL while the score was low
        ("start_xy_m", "f4", 2),
        ("moving_count", "i4"),
        ("pending_count", "i4"),
        ("pending_cells", "i4", _PENDING_COUNT),  # a ring buffer
        ("pending_masks", "u1", _PENDING_COUNT),
        ("has_travelled", "?"),
    ],
    align=True,
)


class Trails(NamedTuple):
    """The recent path of each listed object."""

    records: Records  # [intersection, _TRAIL_COUNT]
    token_objects: NDArray[np.int32]  # [pole, TOKENS_PER_POLE], the bits of the ID that it last fed
    has_object: NDArray[np.bool_]  # like token_objects
    intersection_rows: NDArray[np.int64]  # [pole]
    pole_bits: NDArray[np.int64]  # [pole], within its intersection's masks


def create_trails(
    intersection_count: int, intersection_rows: NDArray[np.int64], pole_bits: NDArray[np.int64]
) -> Trails:
    """Return the state before the first frame."""
    token_objects = np.zeros((len(pole_bits), TOKENS_PER_POLE), np.int32)
    records = np.zeros((intersection_count, _TRAIL_COUNT), _TRAIL)
    return Trails(records, token_objects, token_objects != 0, intersection_rows, pole_bits)


@internal_kernel
def _find_trail(records: Records, object_id: int, frame: int) -> int:
    """Return the index of the object's trail, or else of an expired one, or else _NO_TRAIL."""
    expired_index = _NO_TRAIL
    for probe in range(_PROBE_COUNT):
        index = (object_id + probe * _PROBE_STRIDE) % _TRAIL_COUNT
        if frame - records[index]["frame"] <= _MAX_GAP_FRAMES:
            if records[index]["object_id"] == object_id:
                return index
        elif expired_index == _NO_TRAIL:
            expired_index = index
    return expired_index


@internal_kernel
def _find_tokens(token_objects: NDArray[np.int32], object_id: np.uint32) -> int:
    """Return a bit for each of one pole's token_objects that equals object_id.

    Comparing them all is faster than a hash table, whose branches are mispredicted.
    """
    token_mask = 0
    for start in range(0, TOKENS_PER_POLE, LANE_COUNT):
        token_mask |= pack_mask(load_vector(token_objects, start) == np.int32(object_id)) << start
    return token_mask


@internal_kernel
def _add_delayed_position(trail: Record, cells: Cells, frame: int, impaired_mask: int) -> None:
    cell = trail["cells"][(trail["step_count"] - _DELAY_FRAMES) % _HISTORY_LENGTH]
    is_due = cell != trail["added_cell"] or frame - trail["added_frame"] >= _STANDING_PERIOD_FRAMES
    if cell != NO_CELL and is_due:
        pole_mask = merge_masks(trail["older_masks"]) & merge_masks(trail["newer_masks"])
        if pole_mask:
            cells[cell] = add_observation(cells[cell], pole_mask, impaired_mask)
            index = trail["pending_count"] % _PENDING_COUNT
            trail["pending_cells"][index], trail["pending_masks"][index] = cell, pole_mask
            trail["pending_count"] += 1
            trail["added_cell"], trail["added_frame"] = cell, frame


@internal_kernel
def _check_travel(trail: Record, objects: ObjectTable, index: int) -> None:
    """Update has_travelled from the object at index, which a pole has just reported."""
    speed_m_s = math.hypot(objects.velocity_xy_m_s[index, 0], objects.velocity_xy_m_s[index, 1])
    trail["moving_count"] += speed_m_s >= _MIN_SPEED_M_S
    x_m = objects.position_xy_m[index, 0] - trail["start_xy_m"][0]
    y_m = objects.position_xy_m[index, 1] - trail["start_xy_m"][1]
    is_far = x_m**2 + y_m**2 >= _MIN_TRAVEL_M**2
    trail["has_travelled"] = is_far and trail["moving_count"] >= _MIN_MOVING_FRAMES


@internal_kernel
def _add_witnesses(trail: Record, witness_masks: Masks) -> None:
    for index in range(min(trail["pending_count"], _PENDING_COUNT)):
        witness_masks[trail["pending_cells"][index]] |= trail["pending_masks"][index]
    trail["pending_count"] = 0


@internal_kernel
def _advance_trails(
    records: Records,
    cells: Cells,
    witness_masks: Masks,
    objects: ObjectTable,
    pole_masks: NDArray[np.uint8],
    row: int,
    frame: int,
    impaired_mask: int,
) -> None:
    """Add the delayed positions of the objects of intersection row, and their entries of frame."""
    for index in range(objects.offsets[row], objects.offsets[row + 1]):
        object_id = np.int64(objects.object_ids[index])
        trail_index = _find_trail(records, int(object_id), frame)
        if trail_index == _NO_TRAIL:
            continue
        trail = records[trail_index]
        x_m, y_m = objects.position_xy_m[index, 0], objects.position_xy_m[index, 1]
        if frame - trail["frame"] > _MAX_GAP_FRAMES:
            trail["object_id"], trail["newer_masks"], trail["older_masks"] = object_id, 0, 0
            trail["added_cell"], trail["has_travelled"] = NO_CELL, False
            trail["start_xy_m"][0], trail["start_xy_m"][1] = x_m, y_m
            trail["moving_count"] = trail["pending_count"] = 0
            for position in range(_HISTORY_LENGTH):
                trail["cells"][position] = NO_CELL
        _add_delayed_position(trail, cells, frame, impaired_mask)
        if pole_masks[index] and not trail["has_travelled"]:
            _check_travel(trail, objects, index)
        if trail["has_travelled"]:
            _add_witnesses(trail, witness_masks)
        trail["newer_masks"] = trail["newer_masks"] << np.uint64(8) | np.uint64(pole_masks[index])
        oldest_mask = trail["newer_masks"] >> np.uint64(8 * _DELAY_FRAMES)
        trail["older_masks"] = trail["older_masks"] << np.uint64(8) | oldest_mask
        trail["frame"], trail["step_count"] = frame, trail["step_count"] + 1
        layer = PEDESTRIAN_LAYER if objects.class_indices[index] == PEDESTRIAN else VEHICLE_LAYER
        cell = find_cell(layer, x_m, y_m)
        if len(cells) > NEAR_CELL_COUNT and cell == NO_CELL and layer == VEHICLE_LAYER:
            cell = find_distant_cell(x_m, y_m)
        is_listed = objects.scores[index] >= _MIN_SCORE
        trail["cells"][trail["step_count"] % _HISTORY_LENGTH] = cell if is_listed else NO_CELL


@kernel
def observe_frame(
    trails: tuple[NDArray[Any], ...],
    cells: Cells,
    witness_masks: Masks,
    frame: int,
    object_columns: tuple[NDArray[Any], ...],
    tokens: tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]],
    slot_object_ids: NDArray[np.uint32],
    is_token_alive: NDArray[np.bool_],
    impaired_masks: NDArray[np.int64],
    reasons: NDArray[np.uint8],
) -> None:
    """Learn from one frame. cells and witness_masks are [intersection, cell].

    trails and object_columns are the fields of Trails and of an ObjectTable, as plain tuples, whose
    types Numba finds faster. tokens holds the pole rows, token indices and slots of the batch.
    impaired_masks is [intersection]. An excluded or doubtful pole's positions do not count.
    """
    objects, is_trusted = ObjectTable(*object_columns), np.empty(len(reasons), np.bool_)
    for pole, reason in enumerate(reasons):
        is_trusted[pole] = reason not in (_EXCLUDED, _DOUBTFUL)
    pole_rows, token_indices, token_slots = tokens
    records, token_objects, has_object, rows, pole_bits = trails
    reported_masks = np.zeros(len(rows), np.int64)  # with a bit per token
    for token in range(len(pole_rows)):
        sender, index = np.uint64(pole_rows[token]), np.uint64(token_indices[token])
        slot = token_slots[token]
        token_objects[sender, index] = slot_object_ids[np.uint64(slot * (slot != NO_SLOT))]
        has_object[sender, index] = (slot != NO_SLOT) & is_trusted[sender]
        reported_masks[sender] |= np.int64(has_object[sender, index]) << np.int64(index)
    pole_masks = np.zeros(objects.offsets[-1], np.uint8)
    for pole, row in enumerate(rows):
        reported_mask = reported_masks[pole]
        for bit in range(TOKENS_PER_POLE):
            is_alive = is_token_alive[pole, bit] & has_object[pole, bit]
            reported_mask |= np.int64(is_alive) << bit
        for number in range(objects.offsets[row], objects.offsets[row + 1] * is_trusted[pole]):
            token_mask = _find_tokens(token_objects[pole], objects.object_ids[number])
            pole_masks[number] |= pole_bits[pole] * (token_mask & reported_mask != 0)
    for row in range(len(cells)):
        if row + 1 < len(cells):
            for object_id in objects.object_ids[
                objects.offsets[row + 1] : objects.offsets[row + 2]
            ]:
                prefetch_rows(records[row + 1], object_id % _TRAIL_COUNT, 2)
        impaired_mask = impaired_masks[row]
        _advance_trails(
            records[row],
            cells[row],
            witness_masks[row],
            objects,
            pole_masks,
            row,
            frame,
            impaired_mask,
        )
