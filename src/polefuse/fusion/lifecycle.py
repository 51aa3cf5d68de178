"""Birth, prediction and removal of slots."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.detection_tokens import CLASS_SIZES_M
from polefuse.constants import (
    CLASS_COUNT,
    FRAME_PERIOD_S,
    PEDESTRIAN,
    REPLICA_COUNT,
    SCORED_RADIUS_M,
)
from polefuse.fusion.deferral import CLUTTER_EXISTENCE, choose_period
from polefuse.fusion.distant_areas import reduce_distance
from polefuse.fusion.grid import (
    ENTRY_DTYPE,
    SlotGrid,
    clear_grid,
    fill_entry,
    insert_entry,
    insert_slot,
)
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.motion import UNKNOWN_HEADING_VARIANCE, initialize_modes
from polefuse.fusion.slots import (
    AX,
    CLASS_PRIOR,
    ENTRY,
    HEADING,
    NO_CLASS,
    VX,
    VY,
    YAW_RATE,
    Record,
    SlotTable,
    X,
    Y,
    count_frames,
    prefetch_flags,
    prefetch_moments,
)
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import gather_vector, get_block_rows
from polefuse.simd.blocks import Block, allocate_records, clear_record, load_fields, store_block
from polefuse.simd.reference import Reference
from polefuse.simd.vectors import (
    LANE_COUNT,
    Mask,
    Value,
    Vector,
    convert_to_int32,
    pack_mask,
    select_lanes,
)

# Objects are tracked for about 1 s before they enter a result, so that they enter it confirmed.
_LEAD_TIME_S: Final = 1.0
_TRACKED_RADIUS_RANGE_M: Final = (50.0, 75.0)
MAX_SILENT_FRAMES: Final = 60
# A slot without tokens is removed once its existence falls below this, times the silent frames.
_MIN_EXISTENCE_PER_SILENT_FRAME: Final = 0.002
# At tight budgets a pole reports only every few frames.
_MIN_SILENT_FRAMES: Final = 10
# About 2 s at the centre of an intersection with four poles.
_MAX_MISSED_DETECTIONS: Final = 70.0
# Until its first estimate, a slot counts as real with this probability.
_BIRTH_EXISTENCE: Final = 0.2
_BIRTH_POSITION_VARIANCE_M2: Final = 100.0
# The velocity variance of a new vehicle and pedestrian, and its multiple in each motion mode.
BIRTH_VELOCITY_VARIANCES: Final = (60.0, 2.0)
BIRTH_SPEED_SCALES: Final = np.array([1e-4, 0.7, 2.0, 0.5, 8.0])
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
def _get_tracked_radius(speed_m_s: Value) -> Value:
    lowest_m, highest_m = _TRACKED_RADIUS_RANGE_M
    return min(max(SCORED_RADIUS_M + _LEAD_TIME_S * speed_m_s, lowest_m), highest_m)


@internal_kernel
def create_slot(
    table: SlotTable, centres_xy_m: NDArray[np.float32], x_m: float, y_m: float, speed_m_s: float
) -> int:
    """Activate the lowest free slot. Return NO_SLOT if there is none or (x_m, y_m) is untracked."""
    slots, counters = table.slots, table.counters[0]
    row, distance_m = _find_nearest_intersection(centres_xy_m, x_m, y_m)
    distance_m = reduce_distance(table.distant_areas, x_m, y_m, distance_m)
    if distance_m > _get_tracked_radius(speed_m_s):
        return NO_SLOT
    index: int = counters.first_free_slot
    while index < len(slots) and slots[index].is_active:
        index += 1
    counters.first_free_slot = index
    if index == len(slots):
        table.refused_birth_counts[row] += 1
        counters.refused_birth_count += 1
        return NO_SLOT
    slot = slots[index]
    clear_record(slot)
    clear_record(table.sums[index])
    slot.is_active, slot.cosine, slot.heading_variance = True, 1.0, UNKNOWN_HEADING_VARIANCE
    slot.birth_frame = slot.update_frame = slot.alive_frame = counters.frame
    slot.estimate_frame = slot.heading_frame = counters.frame
    slot.state[X] = slot.birth_xy_m[0] = slot.estimate.x_m = x_m
    slot.state[Y] = slot.birth_xy_m[1] = slot.estimate.y_m = y_m
    slot.trailing_xy_m[0], slot.trailing_xy_m[1] = x_m, y_m
    slot.intersection_row, slot.centre_distance_m = row, distance_m
    slot.duplicate_index, slot.hidden_class_index = NO_SLOT, NO_CLASS
    slot.enclosing_index = NO_SLOT
    slot.object_id = counters.next_object_id  # modulo 2 ** 32
    counters.next_object_id += REPLICA_COUNT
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
    slot.mean_log_odds = token.objectness + table.parameters[0].object_log_odds
    estimate.cosine, estimate.sine = math.cos(token.heading_rad), math.sin(token.heading_rad)
    for class_index in range(CLASS_COUNT):
        probability = CLASS_PRIOR[class_index] * token.class_ratios[class_index]
        estimate.class_probabilities[class_index] = probability
        estimate.length_m += probability * CLASS_SIZES_M[0, class_index]
        estimate.width_m += probability * CLASS_SIZES_M[1, class_index]
    variance = BIRTH_VELOCITY_VARIANCES[1] + token.radial_speed_m_s**2
    share = 1 - estimate.class_probabilities[PEDESTRIAN]
    # A label leaves a tenth to the other classes, with which a slot would leap to a neighbour.
    share *= share if table.parameters[0].reads_detections else 1.0
    variance += BIRTH_VELOCITY_VARIANCES[0] * share
    for axis in range(2):
        covariance[ENTRY[X + axis, X + axis]] = _BIRTH_POSITION_VARIANCE_M2
        covariance[ENTRY[VX + axis, VX + axis]] = variance
    initialize_modes(table, index, BIRTH_SPEED_SCALES)
    # The modes take the token later. The next poles' tokens are compared with it now.
    covariance[ENTRY[X, X]], covariance[ENTRY[Y, Y]] = token.xx_m2, token.yy_m2
    covariance[ENTRY[X, Y]] = token.xy_m2
    insert_slot(grid, index, slot)
    return index


@internal_kernel
def _extrapolate_moments(slot: Block, period_s: Vector, parameters: Record) -> None:
    """Advance the moments by period_s, for association. The modes are predicted separately."""
    state, covariance = slot.state, slot.covariance
    noise = (period_s > 0) * parameters.association_velocity_noise
    state[YAW_RATE] *= _RATE_RETENTION * (1 - slot.estimate.class_probabilities[PEDESTRIAN])
    state[HEADING] += period_s * state[YAW_RATE]
    for axis in range(2):
        state[AX + axis] *= _RATE_RETENTION
        state[X + axis] += period_s * (state[VX + axis] + period_s / 2 * state[AX + axis])
        state[VX + axis] += period_s * state[AX + axis]
        covariance[ENTRY[VX + axis, VX + axis]] += noise
    for row, column in ((X, X), (X, Y), (Y, Y)):
        rate = covariance[ENTRY[row, VX + column]] + covariance[ENTRY[VX + row, column]]
        rate += period_s * covariance[ENTRY[VX + row, VX + column]]
        covariance[ENTRY[row, column]] += period_s * rate
    for row, column in ((X, VX), (X, VY), (Y, VX), (Y, VY)):
        covariance[ENTRY[row, column]] += period_s * covariance[ENTRY[VX + row, column]]


@internal_kernel
def _has_expired(slot: Block, frame: int) -> Mask:
    silent_frames = count_frames(slot.alive_frame, frame)
    probability = max(slot.estimate.existence, slot.estimate.score)
    is_improbable = probability < _MIN_EXISTENCE_PER_SILENT_FRAME * silent_frames
    is_improbable &= silent_frames >= _MIN_SILENT_FRAMES
    is_stale = count_frames(slot.update_frame, frame) > MAX_SILENT_FRAMES
    speed_m_s = math.sqrt(slot.state[VX] ** 2 + slot.state[VY] ** 2)
    is_outside = ~(slot.centre_distance_m <= _get_tracked_radius(speed_m_s))
    return is_improbable | is_stale | is_outside | (slot.missed_detections > _MAX_MISSED_DETECTIONS)


@internal_kernel
def _advance_moments(slot: Block, period_s: Vector, frame_count: int, parameters: Record) -> None:
    estimate, state = slot.estimate, slot.state
    x_m, y_m, vx_m_s, vy_m_s = state[X], state[Y], state[VX], state[VY]
    for _ in range(frame_count):
        _extrapolate_moments(slot, period_s, parameters)
    estimate.x_m += state[X] - x_m
    estimate.y_m += state[Y] - y_m
    estimate.vx_m_s += state[VX] - vx_m_s
    estimate.vy_m_s += state[VY] - vy_m_s


@internal_kernel
def _count_constant_frames(slot: Block, period: Vector, frame: int) -> Vector:
    """Return the frames from frame until static clutter is due, or may expire."""
    count = convert_to_int32(period) - count_frames(slot.estimate_frame, frame)
    count = min(count, _MIN_SILENT_FRAMES + 1 - count_frames(slot.alive_frame, frame))
    return min(count, MAX_SILENT_FRAMES + 1 - count_frames(slot.update_frame, frame))


@internal_kernel
def _advance_block(
    table: SlotTable, grid: SlotGrid, indices: NDArray[np.int32], frame_count: int
) -> None:
    """Advance at most LANE_COUNT slots by frame_count frames, and update their grid entries."""
    frame, parameters = table.counters[0].frame, table.parameters[0]
    rows = gather_vector(indices, get_block_rows(0, len(indices)))
    slot = load_fields(table.slots, rows, "intersection_row", "coasted_s")
    period, is_static = choose_period(slot, frame, parameters)
    is_deferred = count_frames(slot.estimate_frame, frame) + frame_count < period
    period_s = FRAME_PERIOD_S * ~(is_deferred & is_static)
    _advance_moments(slot, period_s, frame_count, parameters)
    slot.coasted_s += is_deferred * frame_count * period_s
    slot.hazard_proximity = slot.hazard_forecast = 0.0
    x_m, y_m, entry = slot.state[X], slot.state[Y], allocate_records(ENTRY_DTYPE)
    slot.intersection_row, distance_m = _find_nearest_intersection(grid.centres_xy_m, x_m, y_m)
    slot.centre_distance_m = reduce_distance(table.distant_areas, x_m, y_m, distance_m)
    store_block(table.slots, rows, slot)
    fill_entry(entry, slot, distance_m)
    is_clutter = max(slot.estimate.existence, slot.estimate.score) < CLUTTER_EXISTENCE
    # With detections, the existence of a deferred slot changes in every frame.
    is_constant = is_clutter & is_static & (parameters.reads_detections == 0)
    entry.advance_frame = frame + is_constant * _count_constant_frames(slot, period, frame)
    entry.is_active = ~(_has_expired(slot, frame) | (frame_count > MAX_SILENT_FRAMES))
    store_block(grid.entries, rows, entry)
    for lane in range(len(indices)):
        record = table.slots[np.uint64(indices[lane])]
        record.is_active = pack_mask(entry.is_active > 0) >> lane & 1
        record.is_deferred = pack_mask(is_deferred) >> lane & 1
        record.is_clutter = pack_mask(is_clutter) >> lane & 1


@internal_kernel
def _advance_table(workspace: Workspace, frame_count: int) -> int:
    """Return the new slot_limit."""
    table, grid, indices = workspace.table, workspace.grid, workspace.indices
    counters, slots, count, slot_limit = table.counters[0], table.slots, 0, 0
    for index in range(counters.slot_limit):
        prefetch_flags(slots, index + LANE_COUNT)
        is_constant = count_frames(counters.frame, grid.entries[index].advance_frame) > frame_count
        indices[np.uint64(count)], is_active = index, slots[index].is_active
        count += is_active & (not slots[index].is_deferred & is_constant)
        grid.entries[index].is_active = is_active
    for start in range(0, count, LANE_COUNT):
        for index in indices[start + LANE_COUNT : min(start + 2 * LANE_COUNT, count)]:
            prefetch_moments(slots, index)
        _advance_block(table, grid, indices[start : min(start + LANE_COUNT, count)], frame_count)
    clear_grid(grid, len(workspace.own_pole_rows))
    for index in range(counters.slot_limit):
        if grid.entries[index].is_active:
            insert_entry(grid, index)
            slot_limit = index + 1
    return slot_limit


@kernel
def advance_slots(reference: Reference, frame: int, frame_count: int) -> int:
    """Predict the slots over frame_count frames to frame, and put those that remain into the grid.

    Return the number of frames by which their motion modes must be predicted.
    """
    workspace = reference.value
    counters = workspace.table.counters[0]
    frame_count = min(frame_count, MAX_SILENT_FRAMES + 1)
    slot_limit = _advance_table(workspace, frame_count)
    counters.frame, counters.slot_limit, counters.first_free_slot = frame, slot_limit, 0
    workspace.table.refused_birth_counts[:] = 0
    return frame_count if slot_limit else 1
