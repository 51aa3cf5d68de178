"""Corrects the velocity of a new vehicle once a slow sensor has three sightings of it.

Two images do not show which vehicle went where: in two lanes, a vehicle often arrives beside the
previous position of another. The slot then moves sideways and loses its tokens, and the next slot
repeats the mistake. Only the true pairing continues in a straight line into a third image.
"""

from typing import Final

import numpy as np

from polefuse.constants import FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.first_steps import (
    MAX_INTERVAL_FRAMES,
    MAX_SPEED_M_S,
    MIN_STEP_M,
    is_speed_plausible,
)
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.grid import SlotGrid, move_slot
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.motion import initialize_modes
from polefuse.fusion.slots import (
    AX,
    ENTRY,
    KINEMATIC_ENTRY_COUNT,
    MODE_COUNT,
    VX,
    VY,
    Record,
    RecordArray,
    SlotTable,
    X,
    count_frames,
)
from polefuse.jit import internal_kernel

_RING_SIZE: Final = 64
# One pole's newest tokens of new vehicles' slots.
STEP_HISTORY_DTYPE: Final = np.dtype(
    [
        ("count", np.int64),  # of all entries so far
        ("image_frame", np.int32),  # the newest frame in which the pole had any token
        ("positions_m", np.complex64, _RING_SIZE),
        *((name, np.int32, _RING_SIZE) for name in ("frames", "slot_indices")),
        ("object_ids", np.uint32, _RING_SIZE),
        *((name, np.float32, _RING_SIZE) for name in ("ages_s", "variances_m2")),
    ],
    align=True,
)

_NEW_SLOT_FRAMES: Final = 2 * MAX_INTERVAL_FRAMES
_MIN_INTERVAL_FRAMES: Final = 3
_MAX_INTERVAL_DIFFERENCE_S: Final = 0.15
# The squared distance of the third sighting from the line is limited to this, plus a multiple of
# the sensor's scatter.
_MAX_RESIDUAL_M2: Final = 3.0
_RESIDUAL_SCATTER_FACTOR: Final = 18.0
_MIN_CORRECTION_M_S: Final = 3.0
_VELOCITY_VARIANCE: Final = 3.0
_SPEED_SCALES: Final = np.ones(MODE_COUNT)


@internal_kernel
def record_steps(history: Record, table: SlotTable, tokens: RecordArray) -> None:
    """Add those of a pole's assigned tokens to its history whose slots are new vehicles."""
    frame = table.counters[0].frame
    for token in tokens:
        history.image_frame = frame
        slot = table.slots[max(token.slot_index, 0)]
        is_new = count_frames(slot.birth_frame, frame) <= _NEW_SLOT_FRAMES
        is_vehicle = slot.estimate.class_probabilities[PEDESTRIAN] < 0.5
        if token.slot_index != NO_SLOT and is_new and is_vehicle:
            entry = history.count % _RING_SIZE
            history.positions_m[entry] = complex(token.x_m, token.y_m)
            history.frames[entry], history.ages_s[entry] = frame, token.age_s
            history.slot_indices[entry], history.object_ids[entry] = (
                token.slot_index,
                slot.object_id,
            )
            history.variances_m2[entry] = (token.xx_m2 + token.yy_m2) / 2
            history.count += 1


@internal_kernel
def _get_entry_age(history: Record, entry: int, frame: int) -> float:
    return float(
        count_frames(history.frames[entry], frame) * FRAME_PERIOD_S + history.ages_s[entry]
    )


@internal_kernel
def _has_sighting(history: Record, position_m: complex, frame: int, min_age_frames: int) -> bool:
    """Return whether an entry of frame or of the image before it lies at position_m."""
    has_sighting = False
    for entry in range(min(history.count, _RING_SIZE)):
        age = count_frames(history.frames[entry], frame)
        is_near = measure_length(history.positions_m[entry] - position_m) < MIN_STEP_M
        has_sighting |= is_near and min_age_frames <= age <= MAX_INTERVAL_FRAMES
    return has_sighting


@internal_kernel
def _find_velocity(history: Record, entry: int, tokens: RecordArray, frame: int) -> complex:
    """Return the velocity of the best line from an older entry through entry to a token, or 0."""
    middle_m, age_s = history.positions_m[entry], _get_entry_age(history, entry, frame)
    best_cost, best_m_s, middle_frame = np.inf, 0j, history.frames[entry]
    if _has_sighting(history, middle_m, middle_frame, 1):
        return 0j
    for token in tokens:
        step_m, interval_s = complex(token.x_m, token.y_m) - middle_m, age_s - token.age_s
        if (
            measure_length(step_m) > MAX_SPEED_M_S * interval_s
            or interval_s < _MAX_INTERVAL_DIFFERENCE_S
        ):
            continue
        if measure_length(step_m) < MIN_STEP_M:
            return 0j
        if _has_sighting(history, middle_m + step_m, middle_frame, 0):
            continue  # the token is a standing neighbour's
        limit_m2 = _MAX_RESIDUAL_M2 + _RESIDUAL_SCATTER_FACTOR * token.scatter_m2
        for older in range(min(history.count, _RING_SIZE)):
            older_interval_s = _get_entry_age(history, older, frame) - age_s
            if abs(older_interval_s - interval_s) >= _MAX_INTERVAL_DIFFERENCE_S:
                continue
            older_step_m = middle_m - history.positions_m[older]
            velocity_m_s = older_step_m / older_interval_s
            residual = abs(step_m - interval_s * velocity_m_s) ** 2 / limit_m2
            cost = residual + abs(velocity_m_s) / MAX_SPEED_M_S
            is_plausible = is_speed_plausible(token, velocity_m_s.real, velocity_m_s.imag)
            if residual < 1 and cost < best_cost and is_plausible:
                best_cost, best_m_s = cost, velocity_m_s
    return complex(best_m_s)


@internal_kernel
def _restart_motion(table: SlotTable, history: Record, entry: int, velocity_m_s: complex) -> None:
    """Restart the filter of entry's slot from that sighting and velocity_m_s."""
    slot_index = np.int64(history.slot_indices[entry]).item()
    slot, age_s = table.slots[slot_index], _get_entry_age(history, entry, table.counters[0].frame)
    # The modes describe the previous frame, and the moments this one.
    position_m = history.positions_m[entry] + (age_s - FRAME_PERIOD_S) * velocity_m_s
    slot.state[X], slot.state[X + 1] = position_m.real, position_m.imag
    slot.state[VX], slot.state[VY] = velocity_m_s.real, velocity_m_s.imag
    for index in range(KINEMATIC_ENTRY_COUNT):
        slot.covariance[index] = 0.0
    for axis in range(2):
        variance_m2 = history.variances_m2[entry] + age_s**2 * _VELOCITY_VARIANCE
        slot.covariance[ENTRY[X + axis, X + axis]], slot.state[AX + axis] = variance_m2, 0.0
        slot.covariance[ENTRY[X + axis, VX + axis]] = age_s * _VELOCITY_VARIANCE
        slot.covariance[ENTRY[VX + axis, VX + axis]] = _VELOCITY_VARIANCE
    initialize_modes(table, slot_index, _SPEED_SCALES)
    for axis in range(2):
        slot.state[X + axis] += FRAME_PERIOD_S * slot.state[VX + axis]
    slot.is_deferred, slot.coasted_s, slot.has_heading = False, 0.0, 0


@internal_kernel
def correct_steps(history: Record, table: SlotTable, grid: SlotGrid, tokens: RecordArray) -> None:
    """Correct the slots whose newest token is in history, before a pole's tokens are assigned."""
    frame = table.counters[0].frame
    is_slow = (
        _MIN_INTERVAL_FRAMES <= count_frames(history.image_frame, frame) <= MAX_INTERVAL_FRAMES
    )
    for entry in range(min(history.count, _RING_SIZE) * (is_slow and len(tokens) > 0)):
        slot = table.slots[history.slot_indices[entry]]
        is_newest = history.image_frame == history.frames[entry] == slot.update_frame
        if not (is_newest and slot.is_active and slot.object_id == history.object_ids[entry]):
            continue
        velocity_m_s = _find_velocity(history, entry, tokens, frame)
        correction_m_s = abs(velocity_m_s - complex(slot.state[VX], slot.state[VY]))
        if velocity_m_s != 0 and correction_m_s > _MIN_CORRECTION_M_S:
            _restart_motion(table, history, entry, velocity_m_s)
            move_slot(grid, history.slot_indices[entry], slot)
