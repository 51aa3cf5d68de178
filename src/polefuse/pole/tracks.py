"""The tracks of a pole's candidates, and their pairing with detections.

A track is two independent constant-velocity Kalman filters, along and across the line of sight,
where sensor errors are nearly uncorrelated. Detections and tracks of one sensor are paired greedily
by likelihood.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import XX, XY, YY, Measurements
from polefuse.constants import CLASS_COUNT
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records

NO_ROW: Final = -1
TRACK_TIMEOUT_S: Final = 0.65
_ACCELERATION_DENSITY_M2_S3: Final = 2.0
_INITIAL_SPEED_VARIANCE_M2_S2: Final = 64.0
MIN_VARIANCE_M2: Final = 0.01
# A token without a measured position is tracked by its coarse location, with this error.
_LOCATION_SIGMA_PER_M: Final = 0.15
MATCH_GATE: Final = 30.0  # squared Mahalanobis distance
# Costs are twice the negative log-likelihood.
_MAX_SPEED_COST: Final = 12.0
_MISS_COST: Final = 4.0  # of a track that the previous view lacked, since misses come in runs
_CLASS_CONFUSION: Final = 0.02
_CLASS_SMOOTHING: Final = 0.4
# An object that stands exactly still after an image has moved at most this far before it: by
# braking, or by the rounding of a detector's output.
_MAX_DECELERATION_M_S2: Final = 8.0
_MAX_ROUNDING_STEP_M: Final = 0.11
# A detection's stated variance is only assumed, so its sensor's measured scatter is a floor on it.
_SCATTER_RETENTION: Final = 0.995  # per sample
_MAX_SCATTER_M2: Final = 1.0
_MIN_SCATTER_VIEW_COUNT: Final = 2

# The covariance of position and speed along one axis.
_AXIS: Final = np.dtype([("position_m2", "f8"), ("cross_m2_s", "f8"), ("speed_m2_s2", "f8")])
TRACK: Final = np.dtype(
    [
        ("track_id", "i4"),  # counts the tracks that the index has held
        ("sensor", "i4"),
        ("view_count", "f4"),
        ("objectness_log_ratio", "f8"),  # a moving average
        ("unseen_s", "f8"),
        ("is_missed", "?"),  # in the previous view
        ("cannot_stop", "?"),  # its newest step is too long for a stop
        ("measured_m", "c16"),  # the newest
        ("has_position", "?"),
        ("position_m", "c16"),  # x + iy
        ("velocity_m_s", "c16"),
        ("radial", _AXIS),
        ("tangential", _AXIS),
        ("class_probabilities", "f4", CLASS_COUNT),
    ],
    align=True,
)
DETECTION: Final = np.dtype(
    [
        ("sensor", "i4"),
        ("has_position", "?"),
        ("position_m", "c16"),
        ("range_m", "f8"),
        ("direction", "c16"),  # unit vector of the line of sight
        ("radial_m2", "f8"),
        ("tangential_m2", "f8"),
        ("radial_speed_m_s", "f8"),
        ("radial_speed_m2_s2", "f8"),
        ("class_probabilities", "f4", CLASS_COUNT),
    ],
    align=True,
)


@internal_kernel
def is_finite(value: float) -> bool:
    """Replace math.isfinite, whose test of value - value does not survive reassociation."""
    return abs(value) < math.inf


@internal_kernel
def read_detection(
    detection: Record, measurements: Measurements, row: int, location_m: complex, floor_m2: float
) -> None:
    covariance = measurements.position_covariance_m2[row]
    position_m = complex(measurements.position_xy_m[row, 0], measurements.position_xy_m[row, 1])
    detection.has_position = is_finite(covariance[XX] + position_m.real + position_m.imag)
    detection.position_m = position_m if detection.has_position else location_m
    range_m = math.sqrt(detection.position_m.real**2 + detection.position_m.imag**2)
    detection.range_m = range_m
    detection.direction = detection.position_m / range_m if range_m else 1.0
    radial_m2 = tangential_m2 = (1 + _LOCATION_SIGMA_PER_M * range_m) ** 2
    if detection.has_position:
        cosine, sine = detection.direction.real, detection.direction.imag
        radial_m2 = cosine**2 * covariance[XX] + sine**2 * covariance[YY]
        radial_m2 += 2 * cosine * sine * covariance[XY]
        tangential_m2 = covariance[XX] + covariance[YY] - radial_m2
    detection.radial_m2 = max(radial_m2, floor_m2)
    detection.tangential_m2 = max(tangential_m2, floor_m2)
    detection.radial_speed_m_s = measurements.radial_speed_m_s[row]
    detection.radial_speed_m2_s2 = measurements.radial_speed_variance_m2_s2[row]
    probabilities, total = detection.class_probabilities, 1e-30
    for index in range(CLASS_COUNT):
        probabilities[index] = math.exp(measurements.class_log_likelihood[row, index])
        total += probabilities[index]
    for index in range(CLASS_COUNT):
        probabilities[index] /= total


@internal_kernel
def predict_axis(axis: Record, elapsed_s: float) -> None:
    noise_m2_s2 = _ACCELERATION_DENSITY_M2_S3 * elapsed_s
    axis.position_m2 += 2 * elapsed_s * axis.cross_m2_s
    axis.position_m2 += elapsed_s**2 * (axis.speed_m2_s2 + noise_m2_s2 / 3)
    axis.cross_m2_s += elapsed_s * (axis.speed_m2_s2 + noise_m2_s2 / 2)
    axis.speed_m2_s2 += noise_m2_s2


@internal_kernel
def _correct_axis(
    track: Record,
    axis: Record,
    direction: complex,
    covariances: tuple[float, float],
    residual: float,
    residual_variance: float,
) -> None:
    """Apply a scalar measurement, whose covariances are those with position and with speed."""
    position_gain = covariances[0] / residual_variance
    speed_gain = covariances[1] / residual_variance
    track.position_m += direction * position_gain * residual
    track.velocity_m_s += direction * speed_gain * residual
    axis.position_m2 -= position_gain * covariances[0]
    axis.cross_m2_s -= position_gain * covariances[1]
    axis.speed_m2_s2 -= speed_gain * covariances[1]


@internal_kernel
def _correct_position(
    track: Record, axis: Record, direction: complex, position_m: complex, variance_m2: float
) -> None:
    residual_m = ((position_m - track.position_m) * direction.conjugate()).real
    covariances = axis.position_m2, axis.cross_m2_s
    _correct_axis(track, axis, direction, covariances, residual_m, axis.position_m2 + variance_m2)


@internal_kernel
def _compute_speed_residual(track: Record, detection: Record) -> tuple[float, float]:
    """Return the residual of the radial speed, and its variance."""
    predicted_m_s = (track.velocity_m_s * detection.direction.conjugate()).real
    variance_m2_s2 = track.radial.speed_m2_s2 + detection.radial_speed_m2_s2
    return detection.radial_speed_m_s - predicted_m_s, variance_m2_s2


@internal_kernel
def _correct_speed(track: Record, detection: Record) -> None:
    residual_m_s, variance_m2_s2 = _compute_speed_residual(track, detection)
    if is_finite(variance_m2_s2):
        axis = track.radial
        covariances = axis.cross_m2_s, axis.speed_m2_s2
        _correct_axis(track, axis, detection.direction, covariances, residual_m_s, variance_m2_s2)


@internal_kernel
def update_track(track: Record, detection: Record) -> None:
    direction, position_m = detection.direction, detection.position_m
    _correct_position(track, track.radial, direction, position_m, detection.radial_m2)
    _correct_position(track, track.tangential, 1j * direction, position_m, detection.tangential_m2)
    _correct_speed(track, detection)
    probabilities = track.class_probabilities
    for index, probability in enumerate(detection.class_probabilities):
        probabilities[index] += _CLASS_SMOOTHING * (probability - probabilities[index])
    max_step_m = max(_MAX_DECELERATION_M_S2 * track.unseen_s**2 / 2, _MAX_ROUNDING_STEP_M)
    track.cannot_stop = abs(position_m - track.measured_m) > max_step_m
    track.unseen_s, track.measured_m = 0.0, position_m


@internal_kernel
def _reset_axis(axis: Record, variance_m2: float) -> None:
    axis.position_m2, axis.cross_m2_s = variance_m2, 0.0
    axis.speed_m2_s2 = _INITIAL_SPEED_VARIANCE_M2_S2


@internal_kernel
def start_track(track: Record, detection: Record) -> None:
    track.track_id, track.view_count = track.track_id + 1, 0
    track.sensor, track.objectness_log_ratio = detection.sensor, 0.0
    track.unseen_s, track.has_position = 0.0, detection.has_position
    track.position_m, track.velocity_m_s = detection.position_m, 0j
    track.measured_m, track.cannot_stop = detection.position_m, False
    _reset_axis(track.radial, detection.radial_m2)
    _reset_axis(track.tangential, detection.tangential_m2)
    _correct_speed(track, detection)
    for index, probability in enumerate(detection.class_probabilities):
        track.class_probabilities[index] = probability


@internal_kernel
def _compute_cost(track: Record, detection: Record) -> float:
    """Return the cost of pairing track with detection; infinity outside the gate."""
    residual_m = (detection.position_m - track.position_m) * detection.direction.conjugate()
    radial_m2 = track.radial.position_m2 + detection.radial_m2
    tangential_m2 = track.tangential.position_m2 + detection.tangential_m2
    determinant = radial_m2 * tangential_m2
    quadratic = residual_m.real**2 * tangential_m2 + residual_m.imag**2 * radial_m2
    if not quadratic < MATCH_GATE * determinant or track.has_position != detection.has_position:
        return math.inf
    if track.sensor != detection.sensor:
        return math.inf
    cost = quadratic / determinant + _MISS_COST * track.is_missed
    residual_m_s, variance_m2_s2 = _compute_speed_residual(track, detection)
    if is_finite(variance_m2_s2):
        cost += min(residual_m_s**2 / variance_m2_s2, _MAX_SPEED_COST)
    agreement = _CLASS_CONFUSION
    for index, probability in enumerate(detection.class_probabilities):
        agreement += probability * track.class_probabilities[index]
    return float(cost + math.log(determinant / agreement**2))


@kernel
def match_detections(tracks: Records, detections: Records) -> NDArray[np.int64]:
    """Return the index of each detection's track, or NO_ROW."""
    costs = np.empty(len(tracks) * len(detections))
    pairs, pair_count = np.empty((len(costs), 2), np.int8), 0
    # A circular gate on plain arrays vectorizes, and leaves few pairs to evaluate.
    circles, is_near = np.empty((3, len(detections))), np.empty(len(detections), np.bool_)
    for row, detection in enumerate(detections):
        circles[0, row], circles[1, row] = detection.position_m.real, detection.position_m.imag
        circles[2, row] = max(detection.radial_m2, detection.tangential_m2)
    for index, track in enumerate(tracks):
        if track.unseen_s > TRACK_TIMEOUT_S:
            continue
        x_m, y_m = track.position_m.real, track.position_m.imag
        variance_m2 = max(track.radial.position_m2, track.tangential.position_m2)
        for row in range(len(detections)):
            distance_m2 = (circles[0, row] - x_m) ** 2 + (circles[1, row] - y_m) ** 2
            is_near[row] = distance_m2 < MATCH_GATE * (circles[2, row] + variance_m2)
        for row in range(len(detections)):
            cost = _compute_cost(track, detections[row]) if is_near[row] else math.inf
            if cost < math.inf:
                costs[pair_count], pairs[pair_count, 0], pairs[pair_count, 1] = cost, index, row
                pair_count += 1
    matches, is_matched = np.full(len(detections), NO_ROW), np.zeros(len(tracks), np.bool_)
    for pair in costs[:pair_count].argsort():
        index, row = pairs[pair, 0], pairs[pair, 1]
        if matches[row] == NO_ROW and not is_matched[index]:
            matches[row], is_matched[index] = index, True
    return matches


@internal_kernel
def get_scatter(scatters: NDArray[np.float64], sensor: int) -> float:
    """Return the sensor's variance per axis. scatters [sensor, 2] has a sum and its weight."""
    if not len(scatters):
        return 0.0
    return float(min(max(scatters[sensor, 0] / (scatters[sensor, 1] + 1), 0.0), _MAX_SCATTER_M2))


@internal_kernel
def measure_scatter(scatters: NDArray[np.float64], track: Record, detection: Record) -> None:
    """Add the innovation, less the track's variance. Near and settled tracks weigh the most."""
    if len(scatters) and track.view_count >= _MIN_SCATTER_VIEW_COUNT:
        track_m2 = (track.radial.position_m2 + track.tangential.position_m2) / 2
        weight = 1 / (track_m2 + (detection.radial_m2 + detection.tangential_m2) / 2) ** 2
        sample_m2 = abs(detection.position_m - track.position_m) ** 2 / 2 - track_m2
        sums = scatters[detection.sensor]
        sums[0] = _SCATTER_RETENTION * sums[0] + weight * sample_m2
        sums[1] = _SCATTER_RETENTION * sums[1] + weight
