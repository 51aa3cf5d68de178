"""Keeps each pole's newest token of every object, in a form that no estimated error affects.

At a small budget two poles rarely send the same object in the same frame, so a sighting stays until
the pole sends its slot again or MAX_SIGHTING_AGE_FRAMES have passed.
"""

from typing import Final

from polefuse.constants import BUS, CYCLIST, PEDESTRIAN
from polefuse.fusion.calibration.field_of_view import add_detection, extend_view
from polefuse.fusion.calibration.state import (
    CYCLIST_CATEGORY,
    PEDESTRIAN_CATEGORY,
    VEHICLE_CATEGORY,
)
from polefuse.fusion.geometry import measure_surface_distance, project_covariance
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import CLASS_PRIOR, Record, RecordArray
from polefuse.fusion.tokens import CAMERA_MASK
from polefuse.jit import internal_kernel

# A token is skipped if its slot is this improbable and its own objectness is below average.
_CLUTTER_EXISTENCE: Final = 0.05
_UNKNOWN_VEHICLE_M2_S2: Final = 30.0
_UNKNOWN_PEDESTRIAN_M2_S2: Final = 2.0
_MIN_VELOCITY_M2_S2: Final = 0.1
_NOMINAL_VEHICLE_SURFACE_M: Final = 1.5
_NOMINAL_PEDESTRIAN_SURFACE_M: Final = 0.3


@internal_kernel
def _describe_token(sighting: Record, token: Record, pole: Record, rotation: complex) -> None:
    sighting.direction = complex(token.unit_x, token.unit_y) * rotation
    sighting.range_m = (token.range_m - pole.range_offset_m) / pole.range_scale
    covariance = token.xx_m2, token.xy_m2, token.yy_m2
    sighting.radial_m2 = project_covariance(*covariance, token.unit_x, token.unit_y)
    sighting.tangential_m2 = token.xx_m2 + token.yy_m2 - sighting.radial_m2
    sighting.sensor_share, sighting.slot_index = token.position_share, token.slot_index
    sighting.token_index = token.index
    sighting.reported_age_s = token.age_s - pole.latency_s
    share = 0.0
    for index in range(BUS + 1):
        share += CLASS_PRIOR[index] * token.class_ratios[index]
    sighting.vehicle_probability = share = share if 0 <= share <= 1 else 1.0
    cyclist_share = CLASS_PRIOR[CYCLIST] * token.class_ratios[CYCLIST]
    is_cyclist = cyclist_share > CLASS_PRIOR[PEDESTRIAN] * token.class_ratios[PEDESTRIAN]
    category = CYCLIST_CATEGORY if is_cyclist else PEDESTRIAN_CATEGORY
    sighting.category = VEHICLE_CATEGORY if share > 0.5 else category
    sighting.velocity_m_s = token.radial_speed_m_s * sighting.direction
    sighting.has_velocity, sighting.has_label = False, token.scatter_m2 > 0
    sighting.velocity_m2_s2 = _UNKNOWN_PEDESTRIAN_M2_S2 + share * _UNKNOWN_VEHICLE_M2_S2
    sighting.surface_m = _NOMINAL_PEDESTRIAN_SURFACE_M + share * _NOMINAL_VEHICLE_SURFACE_M


@internal_kernel
def _describe_slot(sighting: Record, token: Record, estimate: Record, rotation: complex) -> None:
    variance = estimate.along_sigma_m_s**2 + _MIN_VELOCITY_M2_S2
    if estimate.existence > 0.3 and variance < sighting.velocity_m2_s2:
        sighting.velocity_m_s = complex(estimate.vx_m_s, estimate.vy_m_s) * rotation
        sighting.velocity_m2_s2, sighting.has_velocity = variance, True
        sighting.surface_m = measure_surface_distance(estimate, token.unit_x, token.unit_y)


@internal_kernel
def remove_sightings(
    monitor: Record, sightings: RecordArray, tokens: RecordArray, first_frame: int, kept_mask: int
) -> None:
    """Remove the sightings from before first_frame, and those that the pole's tokens replace.

    Any token replaces a sighting without a slot, unless kept_mask has that sighting's token index.
    """
    count, slot_mask = 0, 0  # bit i is set if a token's slot_index is i modulo 64
    for token in tokens:
        slot_mask |= 1 << (token.slot_index & 63)
    for index in range(monitor.sighting_count * (monitor.upload_frame >= first_frame)):
        sighting = sightings[index]
        if sighting.frame < first_frame:
            continue
        is_replaced = False
        if sighting.slot_index == NO_SLOT:
            is_replaced = len(tokens) > 0 and not kept_mask >> sighting.token_index & 1
        elif slot_mask >> (sighting.slot_index & 63) & 1:
            for token in tokens:
                is_replaced |= token.slot_index == sighting.slot_index
        sightings[count] = sighting
        count += not is_replaced
    monitor.sighting_count = count


@internal_kernel
def add_sightings(
    monitor: Record,
    sightings: RecordArray,
    pole: Record,
    tokens: RecordArray,
    slots: RecordArray,
    frame: int,
    max_range_m: float,
) -> None:
    """Append the pole's tokens of frame, after fusion has assigned them to slots."""
    count = min(monitor.sighting_count, len(sightings) - len(tokens))
    rotation = monitor.survey_rotation
    for token in tokens:
        if token.modality_mask & CAMERA_MASK:
            add_detection(monitor, complex(token.unit_x, token.unit_y) * rotation)
        slot = slots[max(token.slot_index, 0)]
        has_slot = token.slot_index != NO_SLOT and slot.is_active
        is_clutter = has_slot and slot.estimate.existence < _CLUTTER_EXISTENCE
        if token.is_repeat or token.range_m > max_range_m or (is_clutter and token.objectness < 0):
            continue
        sighting = sightings[count]
        sighting.frame = frame
        _describe_token(sighting, token, pole, rotation)
        sighting.existence = slot.estimate.existence if has_slot else 0.0
        sighting.is_likely = token.objectness > 0 or sighting.existence > 0.5
        sighting.object_id = slot.object_id
        if has_slot:
            _describe_slot(sighting, token, slot.estimate, rotation)
        extend_view(monitor, sighting)
        count += 1
    monitor.sighting_count, monitor.upload_frame = count, frame
