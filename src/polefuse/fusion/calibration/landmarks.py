"""Predicts where a pole will report the objects that it has reported before.

A landmark is a slot's state plus the pole's mean offset from that slot, in the pole's surveyed
axes. So it holds the pole's own errors, and other poles keep it current while this one does not
send it. At a small budget, a pole has several times more landmarks than recent tokens.
"""

from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import Record, RecordArray, prefetch_estimate
from polefuse.jit import internal_kernel
from polefuse.simd.vectors import LANE_COUNT, find_lowest_bit

_MAX_AGE_FRAMES: Final = 60  # since the pole has sent the object
_MIN_EXISTENCE: Final = 0.3
_OFFSET_GAIN: Final = 0.5


@internal_kernel
def _convert_state(estimate: Record, pole: Record, rotation: complex) -> tuple[complex, complex]:
    """Return the position and the velocity of a slot in the pole's surveyed axes."""
    position_m = complex(estimate.x_m - pole.x_m, estimate.y_m - pole.y_m) * rotation
    return position_m, complex(estimate.vx_m_s, estimate.vy_m_s) * rotation


@internal_kernel
def record_offset(
    monitor: Record, track: Record, sighting: Record, pole: Record, slots: RecordArray
) -> None:
    """Update the pole's track of the token index of a new sighting."""
    bit = 1 << sighting.token_index
    if sighting.slot_index == NO_SLOT:
        monitor.track_mask &= ~bit
        return
    slot = slots[sighting.slot_index]
    position_m, velocity_m_s = _convert_state(slot.estimate, pole, monitor.survey_rotation)
    offset_m = sighting.range_m * sighting.direction - position_m
    offset_m += velocity_m_s * sighting.reported_age_s
    is_continued = monitor.track_mask & bit != 0 and track.object_id == slot.object_id
    track.offset_m += (_OFFSET_GAIN if is_continued else 1.0) * (offset_m - track.offset_m)
    track.frame, track.slot_index = sighting.frame, sighting.slot_index
    track.object_id, track.vehicle_probability = slot.object_id, sighting.vehicle_probability
    track.variance_m2 = (sighting.radial_m2 + sighting.tangential_m2) / 2
    monitor.track_mask |= bit


@internal_kernel
def capture_landmarks(
    trial: Record, monitor: Record, tracks: RecordArray, pole: Record, slots: RecordArray
) -> None:
    """Restart trial with the pole's landmarks at its upload_frame."""
    rotation, frame, mask, count = (
        monitor.survey_rotation,
        monitor.upload_frame,
        monitor.track_mask,
        0,
    )
    while mask:
        prefetch_estimate(slots, tracks[find_lowest_bit(mask)].slot_index)
        mask &= mask - 1
    mask = monitor.track_mask
    while mask:
        index, mask = find_lowest_bit(mask), mask & mask - 1
        track = tracks[index]
        slot = slots[track.slot_index]
        is_current = frame - track.frame <= _MAX_AGE_FRAMES
        if not (is_current and slot.is_active and slot.object_id == track.object_id):
            monitor.track_mask &= ~(1 << index)
            continue
        estimate, block, lane = (
            slot.estimate,
            trial.landmarks[count // LANE_COUNT],
            count % LANE_COUNT,
        )
        position_m, velocity_m_s = _convert_state(estimate, pole, rotation)
        position_m += track.offset_m
        axis = complex(estimate.cosine, estimate.sine) * rotation
        block.x_m[lane], block.y_m[lane] = position_m.real, position_m.imag
        block.vx_m_s[lane], block.vy_m_s[lane] = velocity_m_s.real, velocity_m_s.imag
        block.cosine[lane], block.sine[lane] = axis.real, axis.imag
        share = min((frame - track.frame) * FRAME_PERIOD_S, 1.0)  # of the slot's own error
        block.along_m2[lane] = track.variance_m2 + share * estimate.along_sigma_m**2
        block.across_m2[lane] = track.variance_m2 + share * estimate.across_sigma_m**2
        block.along_m2_s2[lane] = estimate.along_sigma_m_s**2
        block.across_m2_s2[lane] = estimate.across_sigma_m_s**2
        block.vehicle_probability[lane], block.token_indices[lane] = (
            track.vehicle_probability,
            index,
        )
        count += estimate.existence > _MIN_EXISTENCE
    trial.frame, trial.landmark_count, trial.sighting_count = frame, count, 0
    trial.index_mask, trial.score = 0, 0.0
