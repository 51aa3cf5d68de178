"""Birth, prediction and removal of slots."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.grid import SlotGrid, clear_grid, insert_slot
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.motion import UNKNOWN_HEADING_VARIANCE, initialize_modes
from polefuse.fusion.sizes import CLASS_SIZES_M
from polefuse.fusion.slots import (
    AX,
    CLASS_PRIOR,
    ENTRY,
    HEADING,
    VX,
    VY,
    YAW_RATE,
    Record,
    RecordArray,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import gather_vector, get_block_rows, prefetch_rows
from polefuse.simd.blocks import Block, clear_record, load_fields, store_block
from polefuse.simd.vectors import LANE_COUNT, Value, select_lanes

# Objects are tracked for about 1 s before they enter a result, so that they enter it confirmed.
_SCORED_RADIUS_M: Final = 40.0
_LEAD_TIME_S: Final = 1.0
_TRACKED_RADIUS_RANGE_M: Final = (50.0, 75.0)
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
# So is an object that is visibly at rest, unless a moving vehicle passes it: closely if it is a
# vehicle itself, and otherwise within the reach of hazard scoring.
_RESTING_PROBABILITY: Final = 0.93
_RESTING_PERIOD_FRAMES: Final = 3
_MAX_RESTING_PROXIMITY: Final = 0.5
MAX_DEFERRED_SPEED_M_S: Final = 0.7
# Until its first estimate, a slot counts as real with this probability.
_BIRTH_EXISTENCE: Final = 0.2
_BIRTH_POSITION_VARIANCE_M2: Final = 100.0
# The velocity variance of a new vehicle and pedestrian, and its multiple in each motion mode.
_BIRTH_VELOCITY_VARIANCES: Final = (60.0, 2.0)
_BIRTH_SPEED_SCALES: Final = np.array([1e-4, 0.7, 2.0, 0.5, 8.0])
# Per frame, in the prediction that tokens are compared with.
_RATE_RETENTION: Final = 0.7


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
def _get_tracked_radius(speed_m_s: float) -> float:
    lowest_m, highest_m = _TRACKED_RADIUS_RANGE_M
    return min(max(_SCORED_RADIUS_M + _LEAD_TIME_S * speed_m_s, lowest_m), highest_m)


@internal_kernel
def create_slot(
    table: SlotTable, centres_xy_m: NDArray[np.float32], x_m: float, y_m: float, speed_m_s: float
) -> int:
    """Activate the lowest free slot. Return NO_SLOT if there is none or (x_m, y_m) is untracked."""
    slots, counters = table.slots, table.counters[0]
    row, distance_m = _find_nearest_intersection(centres_xy_m, x_m, y_m)
    if distance_m > _get_tracked_radius(speed_m_s):
        return NO_SLOT
    index: int = counters.first_free_slot
    while index < len(slots) and slots[index].is_active:
        index += 1
    counters.first_free_slot = index
    if index == len(slots):
        table.refused_birth_counts[row] += 1
        return NO_SLOT
    slot = slots[index]
    clear_record(slot)
    clear_record(table.sums[index])
    slot.is_active, slot.cosine, slot.heading_variance = True, 1.0, UNKNOWN_HEADING_VARIANCE
    slot.birth_frame = slot.update_frame = slot.alive_frame = counters.frame
    slot.estimate_frame = slot.heading_frame = counters.frame
    slot.state[X] = slot.birth_xy_m[0] = slot.estimate.x_m = x_m
    slot.state[Y] = slot.birth_xy_m[1] = slot.estimate.y_m = y_m
    slot.intersection_row, slot.centre_distance_m = row, distance_m
    slot.object_id = counters.next_object_id  # modulo 2 ** 32
    counters.next_object_id += 1
    counters.slot_limit = max(counters.slot_limit, index + 1)
    return index


@internal_kernel
def create_token_slot(table: SlotTable, grid: SlotGrid, token: Record) -> int:
    """Start a slot for an unexplained token. Return its index or NO_SLOT."""
    index = create_slot(table, grid.centres_xy_m, token.x_m, token.y_m, abs(token.radial_speed_m_s))
    if index == NO_SLOT:
        return index
    slot = table.slots[index]
    estimate, covariance = slot.estimate, slot.covariance
    estimate.existence = _BIRTH_EXISTENCE
    estimate.cosine, estimate.sine = math.cos(token.heading_rad), math.sin(token.heading_rad)
    for class_index in range(CLASS_COUNT):
        probability = CLASS_PRIOR[class_index] * token.class_ratios[class_index]
        estimate.class_probabilities[class_index] = probability
        estimate.length_m += probability * CLASS_SIZES_M[0, class_index]
        estimate.width_m += probability * CLASS_SIZES_M[1, class_index]
    variance = _BIRTH_VELOCITY_VARIANCES[1] + token.radial_speed_m_s**2
    variance += _BIRTH_VELOCITY_VARIANCES[0] * (1 - estimate.class_probabilities[PEDESTRIAN])
    for axis in range(2):
        covariance[ENTRY[X + axis, X + axis]] = _BIRTH_POSITION_VARIANCE_M2
        covariance[ENTRY[VX + axis, VX + axis]] = variance
    initialize_modes(table, index, _BIRTH_SPEED_SCALES)
    # The modes take the token later. The next poles' tokens are compared with it now.
    covariance[ENTRY[X, X]], covariance[ENTRY[Y, Y]] = token.xx_m2, token.yy_m2
    covariance[ENTRY[X, Y]] = token.xy_m2
    insert_slot(grid, index, slot)
    return index


@internal_kernel
def _extrapolate_moments(slot: Block, parameters: Record) -> None:
    """Advance the moments by one frame, for association. The modes are predicted separately."""
    state, covariance, period_s = slot.state, slot.covariance, FRAME_PERIOD_S
    state[YAW_RATE] *= _RATE_RETENTION * (1 - slot.estimate.class_probabilities[PEDESTRIAN])
    state[HEADING] += period_s * state[YAW_RATE]
    for axis in range(2):
        state[AX + axis] *= _RATE_RETENTION
        state[X + axis] += period_s * (state[VX + axis] + period_s / 2 * state[AX + axis])
        state[VX + axis] += period_s * state[AX + axis]
        covariance[ENTRY[VX + axis, VX + axis]] += parameters.association_velocity_noise
    for row, column in ((X, X), (X, Y), (Y, Y)):
        rate = covariance[ENTRY[row, VX + column]] + covariance[ENTRY[VX + row, column]]
        rate += period_s * covariance[ENTRY[VX + row, VX + column]]
        covariance[ENTRY[row, column]] += period_s * rate
    for row, column in ((X, VX), (X, VY), (Y, VX), (Y, VY)):
        covariance[ENTRY[row, column]] += period_s * covariance[ENTRY[VX + row, column]]


@internal_kernel
def _has_expired(slot: Record, frame: int) -> bool:
    silent_frames = count_frames(slot.alive_frame, frame)
    min_existence = _MIN_EXISTENCE_PER_SILENT_FRAME * silent_frames
    is_improbable = (silent_frames >= _MIN_SILENT_FRAMES) & (
        max(slot.estimate.existence, slot.estimate.score) < min_existence
    )
    is_stale = count_frames(slot.update_frame, frame) > MAX_SILENT_FRAMES
    return bool(is_improbable | is_stale | (slot.missed_detections > _MAX_MISSED_DETECTIONS))


@internal_kernel
def _get_estimate_period(slot: Record, frame: int) -> int:
    """Return the number of frames from the slot's last estimate to its next one."""
    estimate = slot.estimate
    is_clutter = estimate.existence < CLUTTER_EXISTENCE
    is_clutter &= abs(slot.state[VX]) + abs(slot.state[VY]) < MAX_DEFERRED_SPEED_M_S
    is_resting = min(estimate.rest_probability, estimate.existence) > _RESTING_PROBABILITY
    is_resting &= slot.update_frame == frame
    is_resting &= slot.hazard_proximity <= _MAX_RESTING_PROXIMITY * (estimate.class_index <= BUS)
    period: int = select_lanes(is_resting, _RESTING_PERIOD_FRAMES, 0)
    return period + _CLUTTER_PERIOD_FRAMES * int(is_clutter)


@internal_kernel
def _expire_slots(
    slots: RecordArray, counters: Record, frame_count: int, due_indices: NDArray[np.int32]
) -> int:
    """Remove expired slots. List those that are not deferred, and return their count."""
    count = 0
    for index in range(counters.slot_limit):
        prefetch_rows(slots, index + LANE_COUNT, 1)
        slot = slots[index]
        slot.is_active &= frame_count <= MAX_SILENT_FRAMES
        slot.is_active &= not _has_expired(slot, counters.frame)
        idle_frames = count_frames(slot.estimate_frame, counters.frame) + frame_count
        slot.is_deferred = idle_frames < _get_estimate_period(slot, counters.frame)
        slot.hazard_proximity = slot.hazard_forecast = 0.0
        due_indices[count] = index
        count += slot.is_active & (not slot.is_deferred)
    return count


@kernel
def advance_slots(
    table: SlotTable, grid: SlotGrid, frame: int, frame_count: int, scratch: NDArray[np.int32]
) -> None:
    """Predict the slots over frame_count frames to frame, and put those that remain into grid."""
    counters, slots, parameters = table.counters[0], table.slots, table.parameters[0]
    due_count = _expire_slots(slots, counters, frame_count, scratch)
    for start in range(0, due_count, LANE_COUNT):
        indices = gather_vector(scratch, get_block_rows(start, due_count))
        block = load_fields(slots, indices, "intersection_row", "covariance")
        for _ in range(frame_count):
            _extrapolate_moments(block, parameters)
        block.intersection_row, block.centre_distance_m = _find_nearest_intersection(
            grid.centres_xy_m, block.state[X], block.state[Y]
        )
        store_block(slots, indices, block)
    clear_grid(grid)
    slot_limit = 0
    for index in range(counters.slot_limit):
        slot = slots[index]
        speed_m_s = math.sqrt(slot.state[VX] ** 2 + slot.state[VY] ** 2)
        slot.is_active &= slot.centre_distance_m <= _get_tracked_radius(speed_m_s)
        if slot.is_active:
            insert_slot(grid, index, slot)
            slot_limit = index + 1
    counters.frame, counters.slot_limit, counters.first_free_slot = frame, slot_limit, 0
    counters.next_object_id = max(counters.next_object_id, frame * counters.ids_per_frame)
