"""Defers the confirmation of a new vehicle whose first step contradicts the traffic around it.

If the detector misses a queued car in one image and its neighbour in the previous one, their two
sightings look like one fast vehicle. Only the next image tells these apart, so such a slot keeps
its velocity, but its votes start again from its second sighting.
"""

from typing import Final

from polefuse.constants import FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.first_steps import MIN_STEP_M, lacks_velocity
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import VX, VY, Record, RecordArray, SlotTable, count_frames
from polefuse.jit import internal_kernel

_NEIGHBOUR_RADIUS_M: Final = 10.0
# Noise can add this multiple of the sensor's scatter to a step's squared length.
_STEP_SCATTER_FACTOR: Final = 8.0
# Two velocities agree within this difference, plus this share of the step's speed.
_MAX_DIFFERENCE_M_S: Final = 4.0
_MAX_DIFFERENCE_SHARE: Final = 0.25


@internal_kernel
def _get_vehicle_age(table: SlotTable, token: Record) -> int:
    """Return the frames since the birth of token's slot, or 0 unless that slot is a vehicle."""
    slot = table.slots[max(token.slot_index, 0)]
    is_vehicle = token.slot_index != NO_SLOT and slot.estimate.class_probabilities[PEDESTRIAN] < 0.5
    return int(is_vehicle * count_frames(slot.birth_frame, table.counters[0].frame))


@internal_kernel
def _compute_first_step(slot: Record, token: Record) -> complex:
    """Return token's offset from the slot's birth, or 0 if it is short or the velocity is known."""
    step_m = complex(token.x_m - slot.birth_xy_m[0], token.y_m - slot.birth_xy_m[1])
    is_long = abs(step_m) ** 2 >= MIN_STEP_M**2 + _STEP_SCATTER_FACTOR * token.scatter_m2
    return step_m if lacks_velocity(slot) and is_long else 0j


@internal_kernel
def _contradicts_traffic(
    table: SlotTable, tokens: RecordArray, token: Record, velocity_m_s: complex
) -> bool:
    """Return whether vehicles are near token, and none has velocity_m_s or its opposite."""
    has_neighbour = False
    limit_m_s = _MAX_DIFFERENCE_M_S + _MAX_DIFFERENCE_SHARE * abs(velocity_m_s)
    for other in tokens:
        distance_m = abs(complex(other.x_m - token.x_m, other.y_m - token.y_m))
        if distance_m > _NEIGHBOUR_RADIUS_M or _get_vehicle_age(table, other) == 0:
            continue
        slot = table.slots[other.slot_index]
        if other.slot_index != token.slot_index and _compute_first_step(slot, other) == 0:
            other_m_s = complex(slot.state[VX], slot.state[VY])
            if min(abs(velocity_m_s - other_m_s), abs(velocity_m_s + other_m_s)) < limit_m_s:
                return False
            has_neighbour = True
    return has_neighbour


@internal_kernel
def defer_confirmations(table: SlotTable, tokens: RecordArray) -> None:
    """Reset existence_votes of the slots whose first step, to one of tokens, is implausible."""
    for token in tokens:
        slot, age_frames = table.slots[max(token.slot_index, 0)], _get_vehicle_age(table, token)
        step_m = _compute_first_step(slot, token)
        # With several poles, the step may be the difference between their views.
        if age_frames > 0 and step_m != 0 and slot.link_count == 1:
            velocity_m_s = step_m / (age_frames * FRAME_PERIOD_S)
            if _contradicts_traffic(table, tokens, token, velocity_m_s):
                slot.existence_votes = 0.0
