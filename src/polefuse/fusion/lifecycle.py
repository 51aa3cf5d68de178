"""Birth, prediction and removal of slots."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import XX, YY
from polefuse.fusion.grid import TRACKED_RADIUS_M, SlotGrid, clear_grid, insert_slot
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.motion import UNKNOWN_HEADING_VARIANCE, constrain_sideslip, predict_motion
from polefuse.fusion.slots import (
    ENTRY,
    STATE_SIZE,
    Record,
    RecordArray,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import gather_vector, get_block_rows, prefetch_rows
from polefuse.simd.blocks import Block, clear_record, load_records, store_block
from polefuse.simd.vectors import LANE_COUNT, Value, select_lanes

MAX_SILENT_FRAMES: Final = 60
# A slot without tokens is removed once its existence falls below this, times the silent frames.
_MIN_EXISTENCE_PER_SILENT_FRAME: Final = 0.002
# At tight budgets a pole reports only every few frames.
_MIN_SILENT_FRAMES: Final = 10
# About 2 s at the centre of an intersection with four poles.
_MAX_MISSED_DETECTIONS: Final = 70.0
# Half of all slots follow static clutter. Below this existence a slot is evaluated only once per
# period, or when a new pole or sensor sees it.
CLUTTER_EXISTENCE: Final = 0.012
_CLUTTER_PERIOD_FRAMES: Final = 8
# Position, velocity, acceleration, heading and yaw rate.
_BIRTH_VARIANCES: Final = np.array([100, 100, 25, 25, 1, 1, UNKNOWN_HEADING_VARIANCE, 0.01])


@internal_kernel
def _find_nearest_intersection(
    centres_xy_m: NDArray[np.float32], x_m: Value, y_m: Value
) -> tuple[Value, Value]:
    """Return the row of the nearest intersection and the distance to its centre."""
    nearest_row, nearest_m2 = 0, math.inf
    for row in range(centres_xy_m.shape[1]):
        distance_m2 = (centres_xy_m[0, row] - x_m) ** 2 + (centres_xy_m[1, row] - y_m) ** 2
        nearest_row = select_lanes(distance_m2 < nearest_m2, row, nearest_row)
        nearest_m2 = min(nearest_m2, distance_m2)
    return nearest_row, math.sqrt(nearest_m2)


@internal_kernel
def start_frame(slot: Record | Block) -> None:
    """Prepare a slot that is not dormant to take this frame's tokens."""
    for index in range(STATE_SIZE):
        slot.predicted_state[index] = slot.state[index]
    slot.hazard_proximity = slot.hazard_forecast = 0.0


@internal_kernel
def _initialize_slot(slot: Record, frame: int, x_m: float, y_m: float) -> None:
    clear_record(slot)
    slot.is_active, slot.cosine = True, 1.0
    slot.birth_frame = slot.update_frame = slot.alive_frame = slot.rest_frame = frame
    slot.estimate_frame = frame
    for row in range(STATE_SIZE):
        slot.covariance[ENTRY[row, row]] = _BIRTH_VARIANCES[row]
    slot.state[X] = slot.rest_xy_m[0] = slot.estimate.x_m = x_m
    slot.state[Y] = slot.rest_xy_m[1] = slot.estimate.y_m = y_m
    slot.rest_covariance_m2[XX] = slot.rest_covariance_m2[YY] = _BIRTH_VARIANCES[X]
    start_frame(slot)


@internal_kernel
def create_slot(
    slots: RecordArray, counters: Record, centres_xy_m: NDArray[np.float32], x_m: float, y_m: float
) -> int:
    """Activate the lowest free slot. Return NO_SLOT if there is none or (x_m, y_m) is untracked."""
    row, distance_m = _find_nearest_intersection(centres_xy_m, x_m, y_m)
    if distance_m > TRACKED_RADIUS_M:
        return NO_SLOT
    index: int = counters.first_free_slot
    while index < len(slots) and slots[index].is_active:
        index += 1
    counters.first_free_slot = index
    if index == len(slots):
        counters.refused_birth_count += 1
        return NO_SLOT
    slot = slots[index]
    _initialize_slot(slot, counters.frame, x_m, y_m)
    slot.intersection_row, slot.centre_distance_m = row, distance_m
    slot.object_id = counters.next_object_id  # modulo 2 ** 32
    counters.next_object_id += 1
    counters.slot_limit = max(counters.slot_limit, index + 1)
    return index


@internal_kernel
def _has_expired(slot: Record, frame: int) -> bool:
    silent_frames = count_frames(slot.alive_frame, frame)
    min_existence = _MIN_EXISTENCE_PER_SILENT_FRAME * silent_frames
    is_improbable = (silent_frames >= _MIN_SILENT_FRAMES) & (
        slot.estimate.existence < min_existence
    )
    is_stale = count_frames(slot.update_frame, frame) > MAX_SILENT_FRAMES
    return bool(is_improbable | is_stale | (slot.missed_detections > _MAX_MISSED_DETECTIONS))


@internal_kernel
def _expire_slots(
    slots: RecordArray, counters: Record, frame_count: int, awake_indices: NDArray[np.int32]
) -> int:
    """Remove expired slots. List those that are not dormant, and return their count."""
    count = 0
    for index in range(counters.slot_limit):
        prefetch_rows(slots, index + LANE_COUNT, 1)
        slot = slots[index]
        slot.is_active &= frame_count <= MAX_SILENT_FRAMES
        slot.is_active &= not _has_expired(slot, counters.frame)
        idle_frames = count_frames(slot.estimate_frame, counters.frame) + frame_count
        is_clutter = slot.estimate.existence < CLUTTER_EXISTENCE
        slot.is_dormant = is_clutter & (idle_frames < _CLUTTER_PERIOD_FRAMES)
        clear_record(slot.sums)
        awake_indices[count] = index
        count += slot.is_active & (not slot.is_dormant)
    return count


@kernel
def advance_slots(
    table: SlotTable, grid: SlotGrid, frame: int, frame_count: int, scratch: NDArray[np.int32]
) -> None:
    """Predict the slots over frame_count frames to frame, and put those that remain into grid."""
    counters, slots, parameters = table.counters[0], table.slots, table.parameters[0]
    awake_count = _expire_slots(slots, counters, frame_count, scratch)
    for start in range(0, awake_count, LANE_COUNT):
        indices = gather_vector(scratch, get_block_rows(start, awake_count))
        block = load_records(slots, indices)
        for _ in range(frame_count):
            predict_motion(block, parameters)
            constrain_sideslip(block, indices != NO_SLOT, parameters)
        start_frame(block)
        block.intersection_row, block.centre_distance_m = _find_nearest_intersection(
            grid.centres_xy_m, block.state[X], block.state[Y]
        )
        store_block(slots, indices, block)
    clear_grid(grid)
    slot_limit = 0
    for index in range(counters.slot_limit):
        slot = slots[index]
        slot.is_active &= slot.centre_distance_m <= TRACKED_RADIUS_M
        if slot.is_active:
            insert_slot(grid.chunks, index, slot)
            slot_limit = index + 1
    counters.frame, counters.slot_limit, counters.first_free_slot = frame, slot_limit, 0
    counters.next_object_id = max(counters.next_object_id, frame * counters.ids_per_frame)
