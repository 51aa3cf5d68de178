"""Detection and measurement: from sources and noise to the candidates that a pole perceives."""

import math

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CLASS_COUNT, PEDESTRIAN
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import Record, RecordArray, compute_norm, rotate_vector
from polefuse.simulation.world.random_numbers import (
    NORMALS_PER_KEY,
    derive_key,
    draw_uniform,
    fill_normal,
)
from polefuse.simulation.world.sensors.noise import derive_frame_key
from polefuse.simulation.world.sensors.sources import (
    MAX_CANDIDATES_PER_SOURCE,
    MICROPHONE_BAND_COUNT,
    NO_OBJECT,
    Condition,
    get_camera_range,
)

_CAMERA_PEAK_DETECTION = 0.95
_CAMERA_RANGE_SIGMA_M = 0.1
_CAMERA_RANGE_SIGMA_PER_M = 0.03
_CAMERA_BEARING_SIGMA_RAD = math.radians(0.5)
_HEADING_SIGMA_RAD = math.radians(10)
_PEDESTRIAN_HEADING_SIGMA_RAD = math.radians(30)
_CAMERA_OBJECTNESS_SEPARATION = 1.0
_CAMERA_CLASS_SEPARATION = 2.6
_FIXED_CLASS_VARIANCE = 0.5

_RADAR_VEHICLE_DETECTION = 0.9
_RADAR_OTHER_DETECTION = 0.6
_RADAR_MIN_RADIAL_SPEED_M_S = 0.5
_RADAR_RANGE_SIGMA_M = 0.25
_RADAR_BEARING_SIGMA_RAD = math.radians(1.5)
_RADIAL_SPEED_SIGMA_M_S = 0.2
_RADAR_OBJECTNESS_SEPARATION = 0.5
_RADAR_CLASS_SEPARATION = 0.7

_MICROPHONE_DETECTION = 0.9
_MICROPHONE_BEARING_SIGMA_RAD = math.radians(8)
_MICROPHONE_CLASS_SEPARATION = 1.0
_BAND_STRENGTHS = 0.6 ** np.arange(MICROPHONE_BAND_COUNT)
# A sound has no range. Its location lies this far along the bearing, beyond every other sensor.
SOUND_LOCATION_RANGE_M = 120.0

_CENTRE_SIGMA = 0.04  # of length and width
_OUTLIER_PROBABILITY = 0.05
_OUTLIER_SCALE = 3.0

_FULL_SALIENCE_STRENGTH = 16.0
_HALF_SALIENCE_RANGE_M = 60.0
_SALIENCE_SIGMA = 0.1  # relative

# Noisy values in pole-local coordinates. A field is valid only if its sensor's flag is set.
CANDIDATE_DTYPE = np.dtype(
    [
        ("key", np.int64),  # identifies the candidate at its pole across frames
        ("pole_row", np.int32),
        ("source_index", np.int32),
        ("x_m", np.float32),
        ("y_m", np.float32),
        ("heading_rad", np.float32),  # camera
        ("radial_speed_m_s", np.float32),  # radar
        ("objectness_evidence", np.float32),  # camera or radar; evidence has unit noise variance
        ("class_evidence", np.float32, CLASS_COUNT),
        ("confidence", np.float32),
        ("salience", np.float32),
        ("has_camera", np.bool_),
        ("has_radar", np.bool_),
        ("has_microphone", np.bool_),
    ],
    align=True,
)


@internal_kernel
def _is_detected(noise: float, probability: float) -> bool:
    """Threshold a correlated normal value, so that misses are correlated like errors."""
    return (1 + math.erf(noise / math.sqrt(2))) / 2 < probability


@internal_kernel
def _detect_source(candidate: Record, source: Record, noise: Record, condition: Condition) -> None:
    candidate.has_camera, candidate.has_radar = source.in_camera_field, source.in_radar_field
    candidate.has_microphone = source.is_sound and _is_detected(
        noise.radar.detection, _MICROPHONE_DETECTION
    )
    if source.object_id == NO_OBJECT:
        return
    if source.in_camera_field:
        falloff = 1 - (source.x_m**2 + source.y_m**2) / get_camera_range(source.object_class) ** 2
        probability = _CAMERA_PEAK_DETECTION * source.visible_fraction * falloff
        probability *= condition.camera_detection_factor
        candidate.has_camera = _is_detected(noise.camera.detection, probability)
    if source.in_radar_field:
        is_vehicle = source.object_class <= BUS
        probability = _RADAR_VEHICLE_DETECTION if is_vehicle else _RADAR_OTHER_DETECTION
        probability *= source.visible_fraction
        if abs(source.radial_speed_m_s) < _RADAR_MIN_RADIAL_SPEED_M_S:
            probability /= 2
        candidate.has_radar = _is_detected(noise.radar.detection, probability)


@internal_kernel
def _merge_errors(
    candidate: Record,
    camera_sigma: float,
    camera_noise: float,
    radar_sigma: float,
    radar_noise: float,
) -> float:
    """Return the inverse-variance mean of the errors of the sensors that detect candidate."""
    camera_weight = candidate.has_camera / camera_sigma
    radar_weight = candidate.has_radar / radar_sigma
    weighted_sum = camera_weight * camera_noise + radar_weight * radar_noise
    return float(weighted_sum / (camera_weight**2 + radar_weight**2))


@internal_kernel
def _measure_position(
    candidate: Record, source: Record, noise: Record, pole: Record, step: int
) -> None:
    offset_x, offset_y = rotate_vector(
        _CENTRE_SIGMA * source.length_m * noise.centre_along,
        _CENTRE_SIGMA * source.width_m * noise.centre_across,
        source.heading_rad,
    )
    x_m, y_m = source.x_m + offset_x + pole.error_x_m, source.y_m + offset_y + pole.error_y_m
    range_m = compute_norm(x_m, y_m)
    key = derive_frame_key(pole, source, step)
    camera_scale = _OUTLIER_SCALE if draw_uniform(key, -2) < _OUTLIER_PROBABILITY else 1.0
    radar_scale = _OUTLIER_SCALE if draw_uniform(key, -3) < _OUTLIER_PROBABILITY else 1.0
    range_m += _merge_errors(
        candidate,
        _CAMERA_RANGE_SIGMA_M + _CAMERA_RANGE_SIGMA_PER_M * range_m,
        camera_scale * noise.camera.range,
        _RADAR_RANGE_SIGMA_M,
        radar_scale * noise.radar.range,
    )
    bearing_rad = math.atan2(y_m, x_m) + pole.error_rad
    bearing_rad += _merge_errors(
        candidate,
        _CAMERA_BEARING_SIGMA_RAD,
        camera_scale * noise.camera.bearing,
        _RADAR_BEARING_SIGMA_RAD,
        radar_scale * noise.radar.bearing,
    )
    candidate.x_m, candidate.y_m = rotate_vector(range_m, 0.0, bearing_rad)


@internal_kernel
def _measure_motion(candidate: Record, source: Record, noise: Record, pole: Record) -> None:
    is_pedestrian = source.object_class == PEDESTRIAN
    sigma_rad = _PEDESTRIAN_HEADING_SIGMA_RAD if is_pedestrian else _HEADING_SIGMA_RAD
    candidate.heading_rad = source.heading_rad + pole.error_rad + sigma_rad * noise.heading
    speed_error_m_s = _RADIAL_SPEED_SIGMA_M_S * noise.radial_speed
    candidate.radial_speed_m_s = source.radial_speed_m_s + speed_error_m_s


@internal_kernel
def _compute_evidence_weights(
    candidate: Record, camera_separation: float, radar_separation: float
) -> tuple[float, float]:
    """Return the camera's and the radar's weight in a sum that has unit noise variance."""
    camera, radar = candidate.has_camera * camera_separation, candidate.has_radar * radar_separation
    norm = compute_norm(camera, radar)
    return camera / norm, radar / norm


@internal_kernel
def _measure_evidence(
    candidate: Record,
    source: Record,
    noise: Record,
    fixed_class_noise: NDArray[np.float32],
    condition: Condition,
) -> None:
    camera_quality = condition.camera_separation_factor * math.sqrt(source.visible_fraction)
    is_real = source.object_id != NO_OBJECT
    camera_weight, radar_weight = _compute_evidence_weights(
        candidate, _CAMERA_OBJECTNESS_SEPARATION, _RADAR_OBJECTNESS_SEPARATION
    )
    camera = is_real * camera_quality * _CAMERA_OBJECTNESS_SEPARATION + noise.camera.objectness
    radar = is_real * _RADAR_OBJECTNESS_SEPARATION + noise.radar.objectness
    candidate.objectness_evidence = camera_weight * camera + radar_weight * radar
    camera_weight, radar_weight = _compute_evidence_weights(
        candidate, _CAMERA_CLASS_SEPARATION, _RADAR_CLASS_SEPARATION
    )
    for index in range(CLASS_COUNT):
        is_true_class = index == source.object_class
        camera = is_true_class * camera_quality * _CAMERA_CLASS_SEPARATION
        camera += math.sqrt(_FIXED_CLASS_VARIANCE) * fixed_class_noise[index]
        camera += math.sqrt(1 - _FIXED_CLASS_VARIANCE) * noise.camera.classes[index]
        radar = is_true_class * _RADAR_CLASS_SEPARATION + noise.radar.classes[index]
        candidate.class_evidence[index] = camera_weight * camera + radar_weight * radar


@internal_kernel
def _measure_sound(candidate: Record, source: Record, noise: Record, pole: Record) -> None:
    bearing_rad = math.atan2(source.y_m + pole.error_y_m, source.x_m + pole.error_x_m)
    bearing_rad += pole.error_rad + _MICROPHONE_BEARING_SIGMA_RAD * noise.bearing
    candidate.x_m, candidate.y_m = rotate_vector(SOUND_LOCATION_RANGE_M, 0.0, bearing_rad)
    candidate.objectness_evidence = 0.0
    for index in range(CLASS_COUNT):
        separation = _MICROPHONE_CLASS_SEPARATION * (index == source.object_class)
        candidate.class_evidence[index] = separation + noise.classes[index]


@internal_kernel
def _rank_candidate(candidate: Record, source: Record, noise: Record, part: int) -> None:
    strength = source.strength * (1 + _SALIENCE_SIGMA * noise.salience)
    strength /= 1 + compute_norm(source.x_m, source.y_m) / _HALF_SALIENCE_RANGE_M
    if source.is_sound:
        strength *= _BAND_STRENGTHS[part]
    candidate.salience = min(1.0, strength / _FULL_SALIENCE_STRENGTH)
    is_confirmed = candidate.has_camera and candidate.has_radar
    candidate.confidence = candidate.objectness_evidence + is_confirmed


@kernel
def measure_candidates(
    sources: RecordArray,
    noises: RecordArray,
    poles: RecordArray,
    condition: Condition,
    class_noise_key: int,
    step: int,
) -> RecordArray:
    """Return the detected candidates, sorted by pole_row and key."""
    candidates = np.empty(len(noises), CANDIDATE_DTYPE)
    fixed_class_noise = np.empty(2 * NORMALS_PER_KEY, np.float32)
    count, noise_row = 0, 0
    for source_index in range(len(sources)):
        source = sources[source_index]
        pole = poles[source.pole_row]
        for part in range(source.candidate_count):
            candidate, noise = candidates[count], noises[noise_row + part]
            _detect_source(candidate, source, noise, condition)
            if candidate.has_microphone:
                _measure_sound(candidate, source, noise.radar, pole)
            elif candidate.has_camera or candidate.has_radar:
                key = class_noise_key ^ (pole.key if source.object_id == NO_OBJECT else 0)
                fill_normal(derive_key(key, source.key), fixed_class_noise)
                _measure_position(candidate, source, noise, pole, step)
                _measure_motion(candidate, source, noise, pole)
                _measure_evidence(candidate, source, noise, fixed_class_noise, condition)
            else:
                continue
            _rank_candidate(candidate, source, noise, part)
            candidate.key = source.key * MAX_CANDIDATES_PER_SOURCE + part
            candidate.pole_row, candidate.source_index = source.pole_row, source_index
            count += 1
        noise_row += source.candidate_count
    return candidates[:count]
