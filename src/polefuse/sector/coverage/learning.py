"""Adds the published road users to the coverage maps, with the poles that reported them.

A slow camera, a lost upload or a small grant leaves frames without a report. A position is
therefore added 0.8 s later, with the poles that reported the road user both before and after it.
No pole is credited with a position that the road user reached after leaving its view.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import PEDESTRIAN, TOKENS_PER_POLE
from polefuse.fusion.interface import NO_SLOT, Coverage
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records
from polefuse.results.tables import ObjectTable
from polefuse.sector.coverage.grid import (
    NO_CELL,
    PEDESTRIAN_LAYER,
    VEHICLE_LAYER,
    Cells,
    add_observation,
    find_cell,
    merge_masks,
)
from polefuse.simd.arrays import prefetch_rows

_HISTORY_LENGTH: Final = 8  # masks in 64 bits
_DELAY_FRAMES: Final = _HISTORY_LENGTH - 1
_MIN_SCORE: Final = 0.5
_STANDING_PERIOD_FRAMES: Final = 20  # between two observations of one road user in one cell
_MAX_GAP_FRAMES: Final = 4  # A trail survives the frames that an overloaded worker skips.
# The size of an intersection's hash table is prime, since object IDs share powers of two.
_TRAIL_COUNT: Final = 509
_PROBE_COUNT, _PROBE_STRIDE = 4, 127
_NO_TRAIL: Final = -1
_NO_OBJECT: Final = -1
_HASH_MULTIPLIER: Final = 0x61C8_8647  # from the golden ratio
_ENTRIES_PER_OBJECT: Final = 4

# A hash table of one frame's listed objects. Unlike the trails, it fits in the first-level cache,
# and most reports are of clutter, which is not listed.
_LISTING: Final = np.dtype(
    [("object_id", "u4"), ("intersection_row", "u2"), ("is_used", "?"), ("pole_mask", "u1")]
)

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
    ],
    align=True,
)


class Trails(NamedTuple):
    """The recent path of each listed object."""

    records: Records  # [intersection, _TRAIL_COUNT]
    token_objects: NDArray[np.int64]  # [pole, TOKENS_PER_POLE], the ID that it last fed
    intersection_rows: NDArray[np.int64]  # [pole]
    pole_bits: NDArray[np.int64]  # [pole], within its intersection's masks


def create_trails(
    intersection_count: int, intersection_rows: NDArray[np.int64], pole_bits: NDArray[np.int64]
) -> Trails:
    """Return the state before the first frame."""
    token_objects = np.full((len(pole_bits), TOKENS_PER_POLE), _NO_OBJECT)
    records = np.zeros((intersection_count, _TRAIL_COUNT), _TRAIL)
    return Trails(records, token_objects, intersection_rows, pole_bits)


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
def _find_listing(listings: Records, row: int, object_id: int) -> int:
    """Return the index of the object of intersection row in listings, or of an unused entry."""
    index = (object_id * _HASH_MULTIPLIER & 0xFFFF_FFFF) * len(listings) >> 32
    while listings[index]["is_used"] and (
        listings[index]["object_id"] != object_id or listings[index]["intersection_row"] != row
    ):
        index = index + 1 if index + 1 < len(listings) else 0
    return index


@internal_kernel
def _add_report(listings: Records, row: int, pole_bit: int, object_id: int) -> None:
    """Entries that are not is_used collect the reports of unlisted objects, and are never read."""
    listings[_find_listing(listings, row, object_id)]["pole_mask"] |= pole_bit


@internal_kernel
def _add_delayed_position(trail: Record, cells: Cells, frame: int, impaired_mask: int) -> None:
    cell = trail["cells"][(trail["step_count"] - _DELAY_FRAMES) % _HISTORY_LENGTH]
    is_due = cell != trail["added_cell"] or frame - trail["added_frame"] >= _STANDING_PERIOD_FRAMES
    if cell != NO_CELL and is_due:
        pole_mask = merge_masks(trail["older_masks"]) & merge_masks(trail["newer_masks"])
        if pole_mask:
            cells[cell] = add_observation(cells[cell], pole_mask, impaired_mask)
            trail["added_cell"], trail["added_frame"] = cell, frame


@internal_kernel
def _advance_trails(
    records: Records,
    cells: Cells,
    objects: ObjectTable,
    listings: Records,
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
        if frame - trail["frame"] > _MAX_GAP_FRAMES:
            trail["object_id"], trail["newer_masks"], trail["older_masks"] = object_id, 0, 0
            trail["added_cell"] = NO_CELL
            for position in range(_HISTORY_LENGTH):
                trail["cells"][position] = NO_CELL
        _add_delayed_position(trail, cells, frame, impaired_mask)
        pole_mask = listings[_find_listing(listings, row, int(object_id))]["pole_mask"]
        trail["newer_masks"] = trail["newer_masks"] << np.uint64(8) | np.uint64(pole_mask)
        oldest_mask = trail["newer_masks"] >> np.uint64(8 * _DELAY_FRAMES)
        trail["older_masks"] = trail["older_masks"] << np.uint64(8) | oldest_mask
        trail["frame"], trail["step_count"] = frame, trail["step_count"] + 1
        layer = PEDESTRIAN_LAYER if objects.class_indices[index] == PEDESTRIAN else VEHICLE_LAYER
        cell = find_cell(layer, objects.position_xy_m[index, 0], objects.position_xy_m[index, 1])
        is_listed = objects.scores[index] >= _MIN_SCORE
        trail["cells"][trail["step_count"] % _HISTORY_LENGTH] = cell if is_listed else NO_CELL


@kernel
def observe_frame(
    trails: Trails,
    cells: Cells,
    frame: int,
    objects: ObjectTable,
    tokens: tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]],
    slot_object_ids: NDArray[np.uint32],
    coverage: Coverage,
    impaired_masks: NDArray[np.int64],
    is_trusted: NDArray[np.bool_],
) -> None:
    """Learn from one frame. cells is [intersection, cell], and impaired_masks [intersection].

    tokens holds the pole rows, token indices and slots of the batch. The positions that a pole
    reports count only if is_trusted [pole].
    """
    listings = np.zeros(_ENTRIES_PER_OBJECT * objects.offsets[-1] + 1, _LISTING)
    for row in range(len(cells)):
        for index in range(objects.offsets[row], objects.offsets[row + 1]):
            object_id = int(np.int64(objects.object_ids[index]))
            listing = listings[_find_listing(listings, row, object_id)]
            listing["object_id"], listing["intersection_row"] = object_id, row
            listing["is_used"] = True
            prefetch_rows(trails.records[row], object_id % _TRAIL_COUNT, 1)
    pole_rows, token_indices, token_slots = tokens
    _, token_objects, rows, pole_bits = trails
    for token, pole in enumerate(pole_rows):
        object_id = _NO_OBJECT
        if token_slots[token] != NO_SLOT and is_trusted[pole]:
            object_id = int(np.int64(slot_object_ids[token_slots[token]]))
            _add_report(listings, rows[pole], pole_bits[pole], object_id)
        token_objects[pole, token_indices[token]] = object_id
    for pole in range(len(is_trusted)):
        for index in range(TOKENS_PER_POLE * is_trusted[pole]):
            if coverage.is_token_alive[pole, index]:
                _add_report(listings, rows[pole], pole_bits[pole], token_objects[pole, index])
    for row in range(len(cells)):
        records, impaired_mask = trails.records[row], impaired_masks[row]
        _advance_trails(records, cells[row], objects, listings, row, frame, impaired_mask)
