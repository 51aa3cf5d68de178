"""Rebuilds slots from published objects, when a sector changes its owner."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import XY
from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.lifecycle import BIRTH_SPEED_SCALES, BIRTH_VELOCITY_VARIANCES, create_slot
from polefuse.fusion.motion import (
    MAX_HEADING_AGE_FRAMES,
    MIN_HEADING_SPEED_M_S,
    MIN_MODE_PROBABILITY,
    TRAILING_DISTANCE_M,
    UNKNOWN_HEADING_VARIANCE,
    initialize_modes,
    project_variance,
)
from polefuse.fusion.sizes import seed_size
from polefuse.fusion.slots import (
    ENTRY,
    GAUSSIAN_WIDTH,
    HEADING,
    MODE_COUNT,
    PROBABILITY_COLUMN,
    STATE_SIZE,
    VX,
    VY,
    Record,
    SlotTable,
    X,
    Y,
)
from polefuse.jit import internal_kernel, kernel
from polefuse.results.tables import ObjectTable

# A result does not store these, so typical values of a confirmed slot are used.
_VELOCITY_VARIANCE: Final = 0.02
_DETECTED_VELOCITY_VARIANCE: Final = 0.25
_SPEED_SCALES: Final = np.ones(MODE_COUNT)
_NEW_VARIANCE_SHARE: Final = 0.1  # of a birth's velocity variance, once tokens have shown a speed
_VEHICLE_HEADING_VARIANCE: Final = 0.0008
_PEDESTRIAN_HEADING_VARIANCE: Final = 0.1
# A result does not say whether a heading was measured. If it may have been, it counts as derived
# once tokens have come for this long without one, which exceeds the image period at 2 Hz.
_HEADING_TIMEOUT_FRAMES: Final = 7
_PLACEHOLDER_TOLERANCE_RAD: Final = 0.005  # half the resolution of a stored heading
_CLASS_EVIDENCE: Final = 16.0
_CAMERA_WEIGHT: Final = 3.0
# The typical history of a detected object that has moved, as inputs of the slot network.
_MOVED_FRAMES: Final = 50.0
_MOVED_CAMERA_WEIGHT: Final = 10.0
# The mode probabilities of a settled filter, at rest and at a constant velocity.
_STEADY_PROBABILITIES: Final = np.array(
    [[0.94, 0.04, 0.012, 0.005, 0.001], [MIN_MODE_PROBABILITY, 0.92, 0.06, 0.018, 0.002]]
)
_MAX_REST_SPEED_M_S: Final = 0.5
# Of a published position variance. The rest is the sensors' lasting offset, which the modes omit.
_FILTER_VARIANCE_SHARE: Final = 0.25
_MAX_CORRELATION: Final = 0.95  # a stored one may be rounded to 1


@internal_kernel
def _seed_evidence(slot: Record, class_index: int, score: float, heading_rad: float) -> None:
    slot.seed_score = slot.estimate.existence = score
    slot.mean_log_odds = math.log((score + 1e-3) / (1.001 - score))
    slot.evidence.classes[class_index] = _CLASS_EVIDENCE * score
    slot.estimate.class_index = class_index
    slot.evidence.camera_weight = _CAMERA_WEIGHT * score
    for index in range(CLASS_COUNT):
        slot.estimate.class_probabilities[index] = index == class_index
    is_pedestrian = class_index == PEDESTRIAN
    variance = _PEDESTRIAN_HEADING_VARIANCE if is_pedestrian else _VEHICLE_HEADING_VARIANCE
    slot.heading_variance = variance + (1 - score) ** 2
    slot.state[HEADING], slot.direction_evidence = heading_rad, score
    slot.cosine, slot.sine = math.cos(heading_rad), math.sin(heading_rad)
    slot.trailing_xy_m[0] -= TRAILING_DISTANCE_M * slot.cosine
    slot.trailing_xy_m[1] -= TRAILING_DISTANCE_M * slot.sine


@internal_kernel
def _seed_derived_heading(slot: Record, is_slow: bool) -> None:
    """Seed a slot whose sensors measure no headings, so that only motion can have shown its axis.

    The slot network would otherwise take a waiting vehicle for one that has never moved.
    """
    slot.heading_variance = UNKNOWN_HEADING_VARIANCE
    if (slot.has_axis or not is_slow) and not slot.is_new_seed:
        slot.moving_frames = _MOVED_FRAMES
        slot.evidence.camera_weight = _MOVED_CAMERA_WEIGHT * slot.seed_score


@internal_kernel
def _seed_modes(table: SlotTable, slot_index: int) -> None:
    """Start the motion modes. A new object's velocity is uncertain, and unknown if it is low."""
    slot, variance, is_unknown = table.slots[slot_index], _VELOCITY_VARIANCE, False
    if table.parameters[0].reads_detections:
        variance = _DETECTED_VELOCITY_VARIANCE
    if slot.is_new_seed:
        variance = BIRTH_VELOCITY_VARIANCES[int(slot.estimate.class_index == PEDESTRIAN)]
        is_unknown = slot.state[VX] ** 2 + slot.state[VY] ** 2 < variance
        variance *= 1.0 if is_unknown else _NEW_VARIANCE_SHARE
    slot.covariance[ENTRY[VX, VX]] = slot.covariance[ENTRY[VY, VY]] = variance
    initialize_modes(table, slot_index, BIRTH_SPEED_SCALES if is_unknown else _SPEED_SCALES)


@internal_kernel
def _seed_steady_modes(table: SlotTable, slot_index: int) -> None:
    """Replace the modes' prior, which expects a manoeuvre, by a settled filter's state."""
    state, row = table.slots[slot_index].state, table.modes[slot_index]
    is_moving = math.hypot(state[VX], state[VY]) > _MAX_REST_SPEED_M_S
    for mode in range(MODE_COUNT):
        row[PROBABILITY_COLUMN + mode] = _STEADY_PROBABILITIES[int(is_moving), mode]
        for entry in range(ENTRY[Y, Y] + 1):
            row[mode * GAUSSIAN_WIDTH + STATE_SIZE + entry] *= _FILTER_VARIANCE_SHARE


@internal_kernel
def _seed_estimate(slot: Record) -> None:
    """Set the part of the estimate that the planner reads before the next frame is fused."""
    estimate = slot.estimate
    estimate.vx_m_s, estimate.vy_m_s = slot.state[VX], slot.state[VY]
    estimate.cosine, estimate.sine = slot.cosine, slot.sine
    estimate.along_sigma_m = math.sqrt(project_variance(slot, X, slot.cosine, slot.sine))
    estimate.across_sigma_m = math.sqrt(project_variance(slot, X, -slot.sine, slot.cosine))
    estimate.along_sigma_m_s = estimate.across_sigma_m_s = math.sqrt(slot.covariance[ENTRY[VX, VX]])


@kernel
def seed_objects(
    table: SlotTable,
    centres_xy_m: NDArray[np.float32],
    objects: ObjectTable,
    is_selected: NDArray[np.bool_],
    is_new: NDArray[np.bool_],
    is_steady: NDArray[np.bool_],
    lacks_headings: NDArray[np.bool_],
) -> None:
    """Create a slot with the ID and state of each selected row of objects.

    is_new marks the rows whose objects have only just appeared, and is_steady those with a
    constant velocity. lacks_headings marks the intersections whose sensors measure no headings.
    """
    for intersection_row in range(len(objects.offsets) - 1):
        for row in range(objects.offsets[intersection_row], objects.offsets[intersection_row + 1]):
            if not is_selected[row]:
                continue
            x_m = centres_xy_m[0, intersection_row] + objects.position_xy_m[row, 0]
            y_m = centres_xy_m[1, intersection_row] + objects.position_xy_m[row, 1]
            slot_index = create_slot(table, centres_xy_m, x_m, y_m, 0.0)
            if slot_index == NO_SLOT:
                continue
            slot = table.slots[slot_index]
            slot.object_id = objects.object_ids[row]
            slot.is_new_seed = is_new[row]
            covariance_m2 = objects.position_covariance_m2[row]
            slot.covariance[ENTRY[X, Y]] = _MAX_CORRELATION * covariance_m2[XY]
            for axis in range(2):
                slot.covariance[ENTRY[X + axis, X + axis]] = covariance_m2[2 * axis]
                slot.state[VX + axis] = objects.velocity_xy_m_s[row, axis]
            score = np.float64(objects.scores[row]).item()
            heading_rad = np.float64(objects.heading_rad[row]).item()
            _seed_evidence(slot, objects.class_indices[row], score, heading_rad)
            is_slow = math.hypot(slot.state[VX], slot.state[VY]) < MIN_HEADING_SPEED_M_S
            slot.has_axis = abs(heading_rad) > _PLACEHOLDER_TOLERANCE_RAD
            # A detection need not have a heading, so the filter waits for a token to measure it.
            if is_slow and table.parameters[0].reads_detections:
                slot.heading_variance = UNKNOWN_HEADING_VARIANCE
            if lacks_headings[intersection_row]:
                _seed_derived_heading(slot, is_slow)
            slot.heading_frame -= MAX_HEADING_AGE_FRAMES - _HEADING_TIMEOUT_FRAMES
            seed_size(slot, objects.size_m[row, 0], objects.size_m[row, 1])
            _seed_modes(table, slot_index)
            if lacks_headings[intersection_row] and is_steady[row] and not slot.is_new_seed:
                _seed_steady_modes(table, slot_index)
            _seed_estimate(slot)
