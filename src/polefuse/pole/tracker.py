"""Gives a pole's candidates stable token indices, whatever the order of the encoder's rows.

Grants and summaries name a candidate by its index. Each index holds one track: two independent
constant-velocity Kalman filters, along and across the line of sight, where sensor errors are
nearly uncorrelated. Tokens and tracks of one sensor are paired greedily by likelihood. The sensors
share the indices, and each has its own time.
"""

import math
from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import measure_tokens
from polefuse.codec.measurements import XX, XY, YY, Measurements
from polefuse.codec.tables import TablesReference
from polefuse.constants import CAMERA, CLASS_COUNT, RADAR, SECOND_NS, TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records
from polefuse.pole.encoder import MAX_SENSORS_PER_POLE, EncodedFrame

NO_ROW: Final = -1
_TRACK_TIMEOUT_S: Final = 0.65
_ACCELERATION_DENSITY_M2_S3: Final = 2.0
_INITIAL_SPEED_VARIANCE_M2_S2: Final = 64.0
_MIN_VARIANCE_M2: Final = 0.01
# A token without a measured position is tracked by its coarse location, with this error.
_LOCATION_SIGMA_PER_M: Final = 0.15
_MATCH_GATE: Final = 30.0  # squared Mahalanobis distance
# Costs are twice the negative log-likelihood.
_MAX_SPEED_COST: Final = 12.0
_MISS_COST: Final = 4.0  # of a track that the previous view lacked, since misses come in runs
_CLASS_CONFUSION: Final = 0.02
_CLASS_SMOOTHING: Final = 0.4
_OBJECTNESS_SMOOTHING: Final = 0.1
_SATURATION_RANGE_M: Final = 50.0
_SATURATION_CONFIDENCE: Final = 0.6
LIKELY_SALIENCE: Final = 0.5
_TOLERATED_UNREADABLE_SALIENCE: Final = 1.0  # in total, of candidates below LIKELY_SALIENCE
# An object that stands exactly still after an image has moved at most this far before it: by
# braking, or by the rounding of a detector's output.
_MAX_DECELERATION_M_S2: Final = 8.0
_MAX_ROUNDING_STEP_M: Final = 0.11
# One slower object may exceed that step, since some detectors hold an object once it is slow.
_FAST_SPEED_M_S: Final = 3.0
_MIN_CHANGING_VIEW_COUNT: Final = 3
# A detection's stated variance is only assumed, so its sensor's measured scatter is a floor on it.
_SCATTER_RETENTION: Final = 0.995  # per sample
_MAX_SCATTER_M2: Final = 1.0
_MIN_SCATTER_VIEW_COUNT: Final = 2
_NO_IMAGE: Final = -1.0  # replaces the elapsed time of a sensor that a view lacks

# The covariance of position and speed along one axis.
_AXIS: Final = np.dtype([("position_m2", "f8"), ("cross_m2_s", "f8"), ("speed_m2_s2", "f8")])
_TRACK: Final = np.dtype(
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
_DETECTION: Final = np.dtype(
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


# What the ranking needs to know about the token at one index.
TOKEN: Final = np.dtype(
    [
        ("source_row", "i4"),  # in the encoder's output; NO_ROW leaves the other fields at 0
        ("track_id", "i4"),  # it changes with the index's candidate
        ("salience", "f4"),
        ("confidence", "f4"),  # that the candidate is real, from its whole track
        ("view_count", "f4"),  # of its track
        ("variance_m2", "f4"),  # summed over both axes; infinite without a position
        ("scatter_m2", "f4"),  # of its sensor, summed over both axes; 0 for feature tokens
        ("range_m", "f4"),
        ("radial_speed_m_s", "f4"),
        ("surprise", "f4"),  # its squared distance from its track, in variances
        ("position_m", "c8"),  # of its track, like the next two
        ("velocity_m_s", "c8"),
        ("class_probabilities", "f4", CLASS_COUNT),
        ("has_camera", "?"),
        ("has_radar", "?"),
    ],
    align=True,
)


# The image that one index belongs to.
TOKEN_SOURCE: Final = np.dtype(
    [
        ("sensor", "u1"),
        ("is_held", "?"),  # its candidate is in its sensor's newest image, which the view lacks
        ("is_duplicate", "?"),  # it is held because another sensor has a better token
        ("lag_steps", "u1"),  # its age minus that of the view's newest image, in AGE_STEP_NS
    ]
)


class TrackedView(NamedTuple):
    """Images of some sensors, whose rows are token indices. A mask has one bit per sensor."""

    token_bits: NDArray[np.uint16]  # [TOKENS_PER_POLE, token_width]; undefined in unused rows
    tokens: Records  # [TOKENS_PER_POLE], TOKEN
    sources: Records  # [TOKENS_PER_POLE], TOKEN_SOURCE
    unreadable_mask: int = 0  # the token head cannot read the tokens with most of the salience
    truncated_mask: int = 0  # a likely object has no readable token
    changing_mask: int = 0  # the next image of a working sensor cannot be identical
    # Like tokens, but an index with is_held has the token of its sensor's newest image.
    newest_tokens: Records | None = None


@internal_kernel
def is_finite(value: float) -> bool:
    """Replace math.isfinite, whose test of value - value does not survive reassociation."""
    return abs(value) < math.inf


@internal_kernel
def _read_detection(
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
def _predict_axis(axis: Record, elapsed_s: float) -> None:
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
def _update_track(track: Record, detection: Record) -> None:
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
def _start_track(track: Record, detection: Record) -> None:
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
    if not quadratic < _MATCH_GATE * determinant or track.has_position != detection.has_position:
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
def _match_detections(tracks: Records, detections: Records) -> NDArray[np.int64]:
    """Return the index of each detection's track, or NO_ROW."""
    costs = np.empty(len(tracks) * len(detections))
    pairs, pair_count = np.empty((len(costs), 2), np.int8), 0
    # A circular gate on plain arrays vectorizes, and leaves few pairs to evaluate.
    circles, is_near = np.empty((3, len(detections))), np.empty(len(detections), np.bool_)
    for row, detection in enumerate(detections):
        circles[0, row], circles[1, row] = detection.position_m.real, detection.position_m.imag
        circles[2, row] = max(detection.radial_m2, detection.tangential_m2)
    for index, track in enumerate(tracks):
        if track.unseen_s > _TRACK_TIMEOUT_S:
            continue
        x_m, y_m = track.position_m.real, track.position_m.imag
        variance_m2 = max(track.radial.position_m2, track.tangential.position_m2)
        for row in range(len(detections)):
            distance_m2 = (circles[0, row] - x_m) ** 2 + (circles[1, row] - y_m) ** 2
            is_near[row] = distance_m2 < _MATCH_GATE * (circles[2, row] + variance_m2)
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
def _find_free_index(tracks: Records, tokens: Records) -> int:
    """Return the index without a token that has had none for the longest time."""
    oldest, oldest_s = NO_ROW, -1.0
    for index, track in enumerate(tracks):
        if tokens[index].source_row == NO_ROW and track.unseen_s > oldest_s:
            oldest, oldest_s = index, track.unseen_s
    return oldest


@internal_kernel
def _describe_token(
    token: Record, track: Record, measurements: Measurements, row: int, object_log_odds: float
) -> None:
    track.view_count += 1
    smoothing = max(1 / track.view_count, _OBJECTNESS_SMOOTHING)
    track.objectness_log_ratio *= 1 - smoothing
    track.objectness_log_ratio += smoothing * measurements.objectness_log_ratio[row]
    token.confidence = 1 / (1 + math.exp(-object_log_odds - track.objectness_log_ratio))
    token.track_id, token.view_count = track.track_id, track.view_count
    token.position_m, token.velocity_m_s = track.position_m, track.velocity_m_s
    for index, probability in enumerate(track.class_probabilities):
        token.class_probabilities[index] = probability
    covariance = measurements.position_covariance_m2[row]
    token.variance_m2 = covariance[XX] + covariance[YY]
    token.has_camera = measurements.modalities[row, CAMERA]
    token.has_radar = measurements.modalities[row, RADAR]
    token.radial_speed_m_s = measurements.radial_speed_m_s[row] if token.has_radar else 0.0


@kernel
def _find_unreadable_sensors(
    measurements: Measurements,
    detections: Records,
    salience: NDArray[np.float32],
    rows: NDArray[np.int64],
) -> tuple[int, int]:
    """Return the masks of the sensors whose image is unreadable, and whose likely object is."""
    margins, unreadable_mask, likely_mask = np.zeros(MAX_SENSORS_PER_POLE), 0, 0
    for position, row in enumerate(rows):
        sensor, is_readable = detections[position].sensor, measurements.modalities[position].any()
        margins[sensor] += salience[row] if is_readable else -salience[row]
        if not is_readable and salience[row] >= LIKELY_SALIENCE:
            likely_mask |= 1 << sensor
    for sensor in range(MAX_SENSORS_PER_POLE):
        tolerance = 0.0 if likely_mask >> sensor & 1 else _TOLERATED_UNREADABLE_SALIENCE
        if margins[sensor] < -tolerance:
            unreadable_mask |= 1 << sensor
    return unreadable_mask, likely_mask


@internal_kernel
def _describe_sources(
    sources: Records, tracks: Records, tokens: Records, elapsed_s: NDArray[np.float64]
) -> int:
    """Fill the zeroed sources, and return TrackedView.changing_mask."""
    changing_mask = single_mask = 0
    for index, track in enumerate(tracks):
        sources[index].sensor = track.sensor
        sources[index].is_held = elapsed_s[track.sensor] == _NO_IMAGE and track.unseen_s == 0
        if track.cannot_stop and tokens[index].view_count >= _MIN_CHANGING_VIEW_COUNT:
            bit = 1 << track.sensor
            changing_mask |= bit if abs(track.velocity_m_s) > _FAST_SPEED_M_S else bit & single_mask
            single_mask |= bit
    return changing_mask


@internal_kernel
def _is_saturated(tokens: Records) -> bool:
    """Return whether likely objects nearby fill every token, so that others were left out."""
    object_count = 0.0
    for token in tokens:
        if token.source_row == NO_ROW or token.range_m > _SATURATION_RANGE_M:
            return False
        object_count += token.confidence
    return object_count > _SATURATION_CONFIDENCE * len(tokens)


@internal_kernel
def _get_scatter(scatters: NDArray[np.float64], sensor: int) -> float:
    """Return the sensor's variance per axis. scatters [sensor, 2] has a sum and its weight."""
    if not len(scatters):
        return 0.0
    return float(min(max(scatters[sensor, 0] / (scatters[sensor, 1] + 1), 0.0), _MAX_SCATTER_M2))


@internal_kernel
def _measure_scatter(scatters: NDArray[np.float64], track: Record, detection: Record) -> None:
    """Add the innovation, less the track's variance. Near and settled tracks weigh the most."""
    if len(scatters) and track.view_count >= _MIN_SCATTER_VIEW_COUNT:
        track_m2 = (track.radial.position_m2 + track.tangential.position_m2) / 2
        weight = 1 / (track_m2 + (detection.radial_m2 + detection.tangential_m2) / 2) ** 2
        sample_m2 = abs(detection.position_m - track.position_m) ** 2 / 2 - track_m2
        sums = scatters[detection.sensor]
        sums[0] = _SCATTER_RETENTION * sums[0] + weight * sample_m2
        sums[1] = _SCATTER_RETENTION * sums[1] + weight


@kernel
def _update_tracks(
    tracks: Records,
    scatters: NDArray[np.float64],
    detections: Records,
    rows: NDArray[np.int64],
    tokens: Records,
) -> NDArray[np.int64]:
    """Return each detection's token index, and store its entry of rows as that token's source."""
    indices = _match_detections(tracks, detections)
    for position, index in enumerate(indices):
        if index != NO_ROW:
            _measure_scatter(scatters, tracks[index], detections[position])
            _update_track(tracks[index], detections[position])
            tokens[index].source_row = rows[position]
    for position, row in enumerate(rows):
        if indices[position] == NO_ROW:
            indices[position] = index = _find_free_index(tracks, tokens)
            _start_track(tracks[index], detections[position])
            tokens[index].source_row = row
    return indices


@kernel
def _track_tokens(
    tracks: Records,
    scatters: NDArray[np.float64],
    tables: TablesReference,
    encoded: tuple[NDArray[np.uint16], NDArray[np.float32], NDArray[np.float32]],
    rows: NDArray[np.int64],
    row_sensors: NDArray[np.int64],
    elapsed_s: NDArray[np.float64],
    object_log_odds: float,
) -> tuple[NDArray[np.uint16], Records, Records, int, int, int]:
    """Update tracks with rows of a view, and return the fields of its TrackedView.

    elapsed_s [sensor] is the time between the sensor's previous image and the one in the view.
    """
    token_bits, salience, location_xy_m = encoded
    measurements = measure_tokens(tables, token_bits, rows)
    detections, tokens = np.empty(len(rows), _DETECTION), np.zeros(len(tracks), TOKEN)
    for position, row in enumerate(rows):
        location_m = complex(location_xy_m[row, 0], location_xy_m[row, 1])
        floor_m2 = max(_get_scatter(scatters, row_sensors[row]), _MIN_VARIANCE_M2)
        _read_detection(detections[position], measurements, position, location_m, floor_m2)
        detections[position].sensor = row_sensors[row]
    for index, track in enumerate(tracks):
        tokens[index].source_row, track.is_missed = NO_ROW, track.unseen_s > 0
        period_s = max(elapsed_s[track.sensor], 0.0)
        track.unseen_s += period_s
        track.position_m += period_s * track.velocity_m_s
        _predict_axis(track.radial, period_s)
        _predict_axis(track.tangential, period_s)
    ordered_bits = np.empty_like(token_bits)
    for position, index in enumerate(_update_tracks(tracks, scatters, detections, rows, tokens)):
        token, row = tokens[index], rows[position]
        _describe_token(token, tracks[index], measurements, position, object_log_odds)
        detection = detections[position]
        token.salience, token.range_m = salience[row], detection.range_m
        token.scatter_m2 = 2 * _get_scatter(scatters, detection.sensor)
        residual_m = (detection.position_m - token.position_m) * detection.direction.conjugate()
        surprise = residual_m.real**2 / detection.radial_m2
        token.surprise = min(surprise + residual_m.imag**2 / detection.tangential_m2, _MATCH_GATE)
        for column in range(token_bits.shape[1]):
            ordered_bits[index, column] = token_bits[row, column]
    sources = np.zeros(len(tracks), TOKEN_SOURCE)
    changing_mask = _describe_sources(sources, tracks, tokens, elapsed_s)
    unreadable_mask, lost_mask = _find_unreadable_sensors(measurements, detections, salience, rows)
    truncated_mask = -1 if _is_saturated(tokens) else lost_mask
    return ordered_bits, tokens, sources, unreadable_mask, truncated_mask, changing_mask


class TokenTracker:
    """The tracks of one pole."""

    def __init__(self, bundle: ModelBundle) -> None:
        self.bundle = bundle
        self._tracks = np.zeros(TOKENS_PER_POLE, _TRACK)
        self._tracks["unseen_s"] = 2 * _TRACK_TIMEOUT_S
        self._scatters = np.zeros((MAX_SENSORS_PER_POLE * bool(bundle.sensor_parameters), 2))
        self._newest_tokens = np.zeros(TOKENS_PER_POLE, TOKEN)
        self._capture_times_ns = [0] * MAX_SENSORS_PER_POLE

    def track_view(
        self,
        capture_times_ns: Mapping[int, int],
        encoded: EncodedFrame,
        rows: NDArray[np.int64],
        row_sensors: NDArray[np.int64],
    ) -> TrackedView:
        """Return the used rows of encoded under their indices.

        capture_times_ns has the time of each sensor in the view, and row_sensors each row's sensor.
        """
        elapsed_s, bundle = np.full(MAX_SENSORS_PER_POLE, _NO_IMAGE), self.bundle
        for sensor, capture_ns in capture_times_ns.items():
            elapsed_ns = abs(capture_ns - self._capture_times_ns[sensor])
            elapsed_s[sensor] = min(elapsed_ns / SECOND_NS, 2 * _TRACK_TIMEOUT_S)
            self._capture_times_ns[sensor] = capture_ns
        arrays = bundle.get_token_bits(encoded.tokens), encoded.salience, encoded.location_xy_m
        inputs = arrays, rows, row_sensors, elapsed_s, bundle.object_log_odds
        view = TrackedView(*_track_tokens(self._tracks, self._scatters, bundle.reference, *inputs))
        tokens, is_held = view.tokens, view.sources["is_held"]
        if is_held.any():
            tokens = tokens.copy()
            tokens[is_held] = self._newest_tokens[is_held]
        self._newest_tokens = tokens
        return view._replace(newest_tokens=tokens)
