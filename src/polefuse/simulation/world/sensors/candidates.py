"""Detection and measurement: from sources and noise to the candidates that a pole perceives."""

import math

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CLASS_COUNT, FRAMES_PER_SECOND, PEDESTRIAN
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import (
    CLASS_SHARES,
    Record,
    RecordArray,
    compute_norm,
    rotate_vector,
)
from polefuse.simulation.world.random_numbers import (
    NORMALS_PER_KEY,
    derive_key,
    derive_period_key,
    draw_uniform,
    fill_normal,
)
from polefuse.simulation.world.sensors.clutter import CLASS_DIAGONALS_M
from polefuse.simulation.world.sensors.model import SensorModel
from polefuse.simulation.world.sensors.noise import derive_frame_key
from polefuse.simulation.world.sensors.sources import (
    ADVANCE_CAMERA_ZOOM,
    MAX_CANDIDATES_PER_SOURCE,
    MICROPHONE_BAND_COUNT,
    get_camera_range,
)
from polefuse.simulation.world.sensors.state import FIRST_FALSE_PEDESTRIAN_KEY, NO_OBJECT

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
_ADVANCE_RADAR_BEARING_SIGMA_RAD = math.radians(0.5)

_MICROPHONE_DETECTION = 0.9
_MICROPHONE_BEARING_SIGMA_RAD = math.radians(8)
_MICROPHONE_CLASS_SEPARATION = 1.0
_BAND_STRENGTHS = 0.6 ** np.arange(MICROPHONE_BAND_COUNT)
# A sound has no range. Its location lies this far along the bearing, beyond every other sensor.
SOUND_LOCATION_RANGE_M = 120.0

_CENTRE_SIGMA = 0.04  # of length and width
_OUTLIER_PROBABILITY = 0.05
_OUTLIER_SCALE = 3.0
_HEADING_REVERSAL_PERIOD_STEPS = FRAMES_PER_SECOND

# Indices of the standard normal values that are fixed per pole and source.
_CAMERA_RANGE, _CAMERA_BEARING, _RADAR_RANGE, _RADAR_BEARING, _LENGTH, _WIDTH = range(6)
# Indices within the key of a pole and source. The steps take those from 0.
_FIXED_NOISE_INDEX, _HEADING_REVERSAL_INDEX = -2, -3

_FULL_SALIENCE_STRENGTH = 16.0
_HALF_SALIENCE_RANGE_M = 60.0
_SALIENCE_SIGMA = 0.1  # relative
_ASSUMED_HEIGHT_M = 1.7  # no sensor measures height

# Noisy values in pole-local coordinates. A field is valid only if its sensor's flag is set.
CANDIDATE_DTYPE = np.dtype(
    [
        ("key", np.int64),  # identifies the candidate at its pole across frames
        ("pole_row", np.int32),
        ("source_index", np.int32),
        ("x_m", np.float32),
        ("y_m", np.float32),
        ("heading_rad", np.float32),  # camera
        ("length_m", np.float32),  # valid if has_size
        ("width_m", np.float32),
        ("radial_speed_m_s", np.float32),  # radar
        ("objectness_evidence", np.float32),  # camera or radar; evidence has unit noise variance
        ("class_evidence", np.float32, CLASS_COUNT),
        ("confidence", np.float32),
        ("salience", np.float32),
        ("has_camera", np.bool_),
        ("has_radar", np.bool_),
        ("has_microphone", np.bool_),
        ("has_size", np.bool_),
    ],
    align=True,
)


@internal_kernel
def _is_detected(noise: float, probability: float) -> bool:
    """Threshold a correlated normal value, so that misses are correlated like errors."""
    return (1 + math.erf(noise / math.sqrt(2))) / 2 < probability


@internal_kernel
def _detect_source(candidate: Record, source: Record, noise: Record, model: SensorModel) -> None:
    candidate.has_camera, candidate.has_radar = source.in_camera_field, source.in_radar_field
    candidate.has_microphone = source.is_sound and _is_detected(
        noise.radar.detection, _MICROPHONE_DETECTION
    )
    if source.object_id == NO_OBJECT:
        return
    if source.in_camera_field:
        range_m = get_camera_range(source.object_class)
        range_m *= ADVANCE_CAMERA_ZOOM if source.in_advance_field and model.advance_camera else 1.0
        falloff = 1 - (source.x_m**2 + source.y_m**2) / range_m**2
        probability = _CAMERA_PEAK_DETECTION * source.visible_fraction * falloff
        probability *= model.camera_detection_factor
        candidate.has_camera = _is_detected(noise.camera.detection, probability)
    if source.in_radar_field:
        is_vehicle = source.object_class <= BUS
        probability = _RADAR_VEHICLE_DETECTION if is_vehicle else _RADAR_OTHER_DETECTION
        probability *= source.visible_fraction * model.radar_detection_factor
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
def _mix_noise(model: SensorModel, varying: float, fixed: float) -> float:
    """Return a unit-variance value, of whose variance fixed has model.fixed_variance_share."""
    share = model.fixed_variance_share
    return math.sqrt(1 - share) * varying + math.sqrt(share) * fixed


@internal_kernel
def _locate_apparent_centre(
    source: Record, noise: Record, pole: Record, model: SensorModel
) -> tuple[float, float]:
    """Return the point, relative to the sensors, that they take for the source's centre."""
    x_m, y_m = source.x_m + pole.error_x_m, source.y_m + pole.error_y_m
    if source.object_id == NO_OBJECT:
        return x_m, y_m
    along_m, across_m = rotate_vector(x_m, y_m, -source.heading_rad)
    # The ray from the centre to the pole leaves the box after 1 / ratio of its length.
    ratio = max(2 * abs(along_m) / source.length_m, 2 * abs(across_m) / source.width_m, 1.0)
    scale = 1 - model.surface_bias / ratio
    return rotate_vector(
        scale * along_m + _CENTRE_SIGMA * source.length_m * noise.centre_along,
        scale * across_m + _CENTRE_SIGMA * source.width_m * noise.centre_across,
        source.heading_rad,
    )


@internal_kernel
def _draw_error_scale(model: SensorModel, key: int, index: int) -> float:
    is_outlier = draw_uniform(key, index) < _OUTLIER_PROBABILITY
    return model.noise_scale * (_OUTLIER_SCALE if is_outlier else 1.0)


@internal_kernel
def _measure_position(
    candidate: Record,
    source: Record,
    noise: Record,
    fixed_noise: NDArray[np.float32],
    pole: Record,
    model: SensorModel,
    step: int,
) -> None:
    x_m, y_m = _locate_apparent_centre(source, noise, pole, model)
    range_m = compute_norm(x_m, y_m)
    key = derive_frame_key(pole, source, step)
    camera_scale, radar_scale = _draw_error_scale(model, key, -2), _draw_error_scale(model, key, -3)
    range_m += _merge_errors(
        candidate,
        _CAMERA_RANGE_SIGMA_M + _CAMERA_RANGE_SIGMA_PER_M * range_m,
        camera_scale * _mix_noise(model, noise.camera.range, fixed_noise[_CAMERA_RANGE]),
        _RADAR_RANGE_SIGMA_M,
        radar_scale * _mix_noise(model, noise.radar.range, fixed_noise[_RADAR_RANGE]),
    )
    bearing_rad = math.atan2(y_m, x_m) + pole.error_rad
    bearing_rad += _merge_errors(
        candidate,
        _CAMERA_BEARING_SIGMA_RAD,
        camera_scale * _mix_noise(model, noise.camera.bearing, fixed_noise[_CAMERA_BEARING]),
        _ADVANCE_RADAR_BEARING_SIGMA_RAD if source.in_advance_field else _RADAR_BEARING_SIGMA_RAD,
        radar_scale * _mix_noise(model, noise.radar.bearing, fixed_noise[_RADAR_BEARING]),
    )
    candidate.x_m, candidate.y_m = rotate_vector(range_m, 0.0, bearing_rad)


@internal_kernel
def _measure_motion(
    candidate: Record, source: Record, noise: Record, pole: Record, model: SensorModel, step: int
) -> None:
    is_pedestrian = source.object_class == PEDESTRIAN
    sigma_rad = _PEDESTRIAN_HEADING_SIGMA_RAD if is_pedestrian else _HEADING_SIGMA_RAD
    error_rad = pole.error_rad + model.motion_noise_scale * sigma_rad * noise.heading
    if model.heading_reversal_probability > 0 and source.object_class <= BUS:
        key = derive_frame_key(pole, source, _HEADING_REVERSAL_INDEX)
        key = derive_period_key(key, step, _HEADING_REVERSAL_PERIOD_STEPS)
        error_rad += math.pi * (draw_uniform(key, 0) < model.heading_reversal_probability)
    candidate.heading_rad = source.heading_rad + error_rad
    speed_error_m_s = model.motion_noise_scale * _RADIAL_SPEED_SIGMA_M_S * noise.radial_speed
    candidate.radial_speed_m_s = source.radial_speed_m_s + speed_error_m_s


@internal_kernel
def _measure_size(
    candidate: Record,
    source: Record,
    noise: Record,
    fixed_noise: NDArray[np.float32],
    model: SensorModel,
) -> None:
    length_error = model.size_sigma * _mix_noise(model, noise.length, fixed_noise[_LENGTH])
    width_error = model.size_sigma * _mix_noise(model, noise.width, fixed_noise[_WIDTH])
    candidate.length_m = source.length_m * math.exp(length_error)
    candidate.width_m = source.width_m * math.exp(width_error)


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
    model: SensorModel,
) -> None:
    camera_quality = model.camera_separation_factor * math.sqrt(source.visible_fraction)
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
def _measure_sound(
    candidate: Record,
    source: Record,
    noise: Record,
    fixed_noise: NDArray[np.float32],
    pole: Record,
    model: SensorModel,
) -> None:
    bearing_rad = math.atan2(source.y_m + pole.error_y_m, source.x_m + pole.error_x_m)
    error = model.noise_scale * _mix_noise(model, noise.bearing, fixed_noise[_RADAR_BEARING])
    bearing_rad += pole.error_rad + _MICROPHONE_BEARING_SIGMA_RAD * error
    candidate.x_m, candidate.y_m = rotate_vector(SOUND_LOCATION_RANGE_M, 0.0, bearing_rad)
    candidate.objectness_evidence = 0.0
    for index in range(CLASS_COUNT):
        separation = _MICROPHONE_CLASS_SEPARATION * (index == source.object_class)
        candidate.class_evidence[index] = separation + noise.classes[index]


@internal_kernel
def _estimate_diagonal(candidate: Record) -> float:
    """Return the box diagonal from the measured size, or else its mean given the class evidence."""
    if candidate.has_size:
        return math.sqrt(candidate.length_m**2 + candidate.width_m**2 + _ASSUMED_HEIGHT_M**2)
    separation = compute_norm(
        candidate.has_camera * _CAMERA_CLASS_SEPARATION,
        candidate.has_radar * _RADAR_CLASS_SEPARATION,
    )
    weighted_sum_m, total_weight = 0.0, 0.0
    for index in range(CLASS_COUNT):
        weight = CLASS_SHARES[index] * math.exp(separation * candidate.class_evidence[index])
        weighted_sum_m += weight * CLASS_DIAGONALS_M[index]
        total_weight += weight
    return weighted_sum_m / total_weight


@internal_kernel
def _rank_candidate(
    candidate: Record, source: Record, noise: Record, model: SensorModel, part: int
) -> None:
    strength, range_m = source.strength, compute_norm(source.x_m, source.y_m)
    # A microphone measures the received loudness itself, with the error _SALIENCE_SIGMA.
    if model.has_measured_salience and not source.is_sound:
        strength = _estimate_diagonal(candidate)
        range_m = compute_norm(candidate.x_m, candidate.y_m)
    strength *= (1 + _SALIENCE_SIGMA * noise.salience) / (1 + range_m / _HALF_SALIENCE_RANGE_M)
    if source.is_sound:
        strength *= _BAND_STRENGTHS[part]
    candidate.salience = min(1.0, strength / _FULL_SALIENCE_STRENGTH)
    is_confirmed = candidate.has_camera and candidate.has_radar
    candidate.confidence = candidate.objectness_evidence + is_confirmed


@internal_kernel
def _separate_modalities(candidates: RecordArray, index: int) -> int:
    """Split candidates[index] into one candidate per sensor; return how many that adds."""
    candidate = candidates[index]
    candidate.key = 2 * candidate.key + (not candidate.has_camera)
    if not (candidate.has_camera and candidate.has_radar):
        return 0
    candidates[index + 1] = candidate
    candidates[index + 1].key += 1
    candidate.has_radar = candidates[index + 1].has_camera = False
    return 1


@kernel
def measure_candidates(
    sources: RecordArray,
    noises: RecordArray,
    poles: RecordArray,
    model: SensorModel,
    class_noise_key: int,
    step: int,
) -> RecordArray:
    """Return the detected candidates, sorted by pole_row and key."""
    candidates = np.empty(len(noises) * (1 if model.merge_modalities else 2), CANDIDATE_DTYPE)
    fixed_class_noise = np.empty(2 * NORMALS_PER_KEY, np.float32)
    fixed_noise = np.zeros(2 * NORMALS_PER_KEY, np.float32)
    count, noise_row = 0, 0
    for source_index in range(len(sources)):
        source = sources[source_index]
        pole = poles[source.pole_row]
        is_private = source.key < FIRST_FALSE_PEDESTRIAN_KEY  # no other pole perceives it
        class_key = derive_key(class_noise_key ^ (pole.key * is_private), source.key)
        if model.fixed_variance_share > 0:
            fill_normal(derive_frame_key(pole, source, _FIXED_NOISE_INDEX), fixed_noise)
        for part in range(source.candidate_count):
            candidate, noise = candidates[count], noises[noise_row + part]
            candidate.key = source.key * MAX_CANDIDATES_PER_SOURCE + part
            candidate.pole_row, candidate.source_index = source.pole_row, source_index
            _detect_source(candidate, source, noise, model)
            end = count + (candidate.has_camera | candidate.has_radar | candidate.has_microphone)
            if not model.merge_modalities:
                end += _separate_modalities(candidates, count)
            for index in range(count, end):
                candidate = candidates[index]
                candidate.has_size = candidate.has_camera & model.measures_size
                if candidate.has_size:
                    _measure_size(candidate, source, noise, fixed_noise, model)
                if candidate.has_microphone:
                    _measure_sound(candidate, source, noise.radar, fixed_noise, pole, model)
                else:
                    fill_normal(class_key, fixed_class_noise)
                    _measure_position(candidate, source, noise, fixed_noise, pole, model, step)
                    _measure_motion(candidate, source, noise, pole, model, step)
                    _measure_evidence(candidate, source, noise, fixed_class_noise, model)
                _rank_candidate(candidate, source, noise, model, part)
            count = end
        noise_row += source.candidate_count
    return candidates[:count]
