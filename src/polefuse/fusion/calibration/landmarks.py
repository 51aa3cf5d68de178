"""Predicts where a pole will report the objects that it has reported before.

A landmark is a slot's state plus the pole's mean offset from that slot, in the pole's surveyed
axes. So it holds the pole's own errors, and other poles keep it current while this one does not
send it. At a small budget, a pole has several times more landmarks than recent tokens.
"""

from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.sightings import get_survey_rotation
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel

_MAX_AGE_FRAMES: Final = 60  # since the pole has sent the object
_MIN_EXISTENCE: Final = 0.3
_OFFSET_GAIN: Final = 0.5


@internal_kernel
def _convert_state(estimate: Record, pole: Record, rotation: complex) -> tuple[complex, complex]:
    """Return the position and the velocity of a slot in the pole's surveyed axes."""
    position_m = complex(estimate.x_m - pole.x_m, estimate.y_m - pole.y_m) * rotation
    return position_m, complex(estimate.vx_m_s, estimate.vy_m_s) * rotation


@internal_kernel
def record_offset(tracks: RecordArray, sighting: Record, pole: Record, slots: RecordArray) -> None:
    """Update the pole's track of the token index of a new sighting."""
    track = tracks[sighting.token_index]
    if sighting.slot_index == NO_SLOT:
        track.frame = 0
        return
    slot = slots[sighting.slot_index]
    position_m, velocity_m_s = _convert_state(slot.estimate, pole, get_survey_rotation(pole))
    offset_m = sighting.range_m * sighting.direction - position_m
    offset_m += velocity_m_s * sighting.reported_age_s
    is_continued = track.frame > 0 and track.object_id == slot.object_id
    track.offset_m += (_OFFSET_GAIN if is_continued else 1.0) * (offset_m - track.offset_m)
    track.frame, track.slot_index = sighting.frame, sighting.slot_index
    track.object_id, track.vehicle_probability = slot.object_id, sighting.vehicle_probability
    track.variance_m2 = (sighting.radial_m2 + sighting.tangential_m2) / 2


@internal_kernel
def capture_landmarks(
    trial: Record, tracks: RecordArray, pole: Record, slots: RecordArray, frame: int
) -> None:
    """Restart trial with the pole's landmarks at frame."""
    rotation, count = get_survey_rotation(pole), 0
    for index, track in enumerate(tracks):
        if not track.frame or frame - track.frame > _MAX_AGE_FRAMES:
            continue
        slot = slots[track.slot_index]
        estimate, landmark = slot.estimate, trial.landmarks[count]
        if slot.is_active and slot.object_id == track.object_id:
            position_m, landmark.velocity_m_s = _convert_state(estimate, pole, rotation)
            landmark.position_m, landmark.token_index = position_m + track.offset_m, index
            landmark.axis = complex(estimate.cosine, estimate.sine) * rotation
            share = min((frame - track.frame) * FRAME_PERIOD_S, 1.0)  # of the slot's own error
            landmark.along_m2 = track.variance_m2 + share * estimate.along_sigma_m**2
            landmark.across_m2 = track.variance_m2 + share * estimate.across_sigma_m**2
            landmark.along_m2_s2 = estimate.along_sigma_m_s**2
            landmark.across_m2_s2 = estimate.across_sigma_m_s**2
            landmark.vehicle_probability = track.vehicle_probability
            count += estimate.existence > _MIN_EXISTENCE
    trial.frame, trial.landmark_count, trial.sighting_count = frame, count, 0
    trial.index_mask, trial.score = 0, 0.0
