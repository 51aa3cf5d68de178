"""Gives a pole's candidates stable token indices, whatever the order of the encoder's rows.

Grants and summaries name a candidate by its index. Each index holds one track: two independent
constant-velocity Kalman filters, along and across the line of sight, where sensor errors are
nearly uncorrelated. Tokens and tracks are paired greedily by likelihood.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import measure_tokens
from polefuse.codec.measurements import XX, XY, YY, Measurements
from polefuse.codec.tables import TablesReference
from polefuse.constants import CLASS_COUNT, SECOND_NS, TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records
from polefuse.pole.encoder import EncodedFrame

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
_TOLERATED_UNREADABLE_SALIENCE: Final = 1.0

# The covariance of position and speed along one axis.
_AXIS: Final = np.dtype([("position_m2", "f8"), ("cross_m2_s", "f8"), ("speed_m2_s2", "f8")])
_TRACK: Final = np.dtype(
    [
        ("track_id", "i8"),  # counts the tracks that the index has held
        ("unseen_s", "f8"),
        ("is_missed", "?"),  # in the previous view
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
        ("has_position", "?"),
        ("position_m", "c16"),
        ("direction", "c16"),  # unit vector of the line of sight
        ("radial_m2", "f8"),
        ("tangential_m2", "f8"),
        ("radial_speed_m_s", "f8"),
        ("radial_speed_m2_s2", "f8"),
        ("class_probabilities", "f4", CLASS_COUNT),
    ],
    align=True,
)


class TrackedView(NamedTuple):
    """A view whose rows are token indices."""

    encoded: EncodedFrame
    track_ids: NDArray[np.int64]  # [TOKENS_PER_POLE]; it changes with the index's candidate
    source_rows: NDArray[np.int64]  # [TOKENS_PER_POLE], in the encoder's output, or NO_ROW
    is_readable: bool = True  # the token head recognizes the tokens with most of the salience


@internal_kernel
def is_finite(value: float) -> bool:
    """Replace math.isfinite, whose test of value - value does not survive reassociation."""
    return abs(value) < math.inf


@internal_kernel
def _read_detection(
    detection: Record, measurements: Measurements, row: int, location_m: complex
) -> None:
    covariance = measurements.position_covariance_m2[row]
    position_m = complex(measurements.position_xy_m[row, 0], measurements.position_xy_m[row, 1])
    detection.has_position = is_finite(covariance[XX] + position_m.real + position_m.imag)
    detection.position_m = position_m if detection.has_position else location_m
    range_m = math.sqrt(detection.position_m.real**2 + detection.position_m.imag**2)
    detection.direction = detection.position_m / range_m if range_m else 1.0
    radial_m2 = tangential_m2 = (1 + _LOCATION_SIGMA_PER_M * range_m) ** 2
    if detection.has_position:
        cosine, sine = detection.direction.real, detection.direction.imag
        radial_m2 = cosine**2 * covariance[XX] + sine**2 * covariance[YY]
        radial_m2 += 2 * cosine * sine * covariance[XY]
        tangential_m2 = covariance[XX] + covariance[YY] - radial_m2
    detection.radial_m2 = max(radial_m2, _MIN_VARIANCE_M2)
    detection.tangential_m2 = max(tangential_m2, _MIN_VARIANCE_M2)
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
    track.unseen_s = 0.0


@internal_kernel
def _reset_axis(axis: Record, variance_m2: float) -> None:
    axis.position_m2, axis.cross_m2_s = variance_m2, 0.0
    axis.speed_m2_s2 = _INITIAL_SPEED_VARIANCE_M2_S2


@internal_kernel
def _start_track(track: Record, detection: Record) -> None:
    track.track_id += 1
    track.unseen_s, track.has_position = 0.0, detection.has_position
    track.position_m, track.velocity_m_s = detection.position_m, 0j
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
    for index, track in enumerate(tracks):
        if track.unseen_s <= _TRACK_TIMEOUT_S:
            for row, detection in enumerate(detections):
                cost = _compute_cost(track, detection)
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
def _find_free_index(tracks: Records, source_rows: NDArray[np.int64]) -> int:
    """Return the index without a token that has had none for the longest time."""
    oldest, oldest_s = NO_ROW, -1.0
    for index, track in enumerate(tracks):
        if source_rows[index] == NO_ROW and track.unseen_s > oldest_s:
            oldest, oldest_s = index, track.unseen_s
    return oldest


@kernel
def hash_tokens(token_bits: NDArray[np.uint16], rows: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return a hash of each of token_bits[rows]: an integer that a float64 holds exactly."""
    hashes = np.empty(len(rows))
    for position, row in enumerate(rows):
        total = np.int64(0)
        for column in range(token_bits.shape[1]):
            total += np.int64(token_bits[row, column]) * ((column + 1) * 0x9E3779 & 0xFFFFFF)
        hashes[position] = total
    return hashes


@kernel
def _assign_indices(
    tracks: Records,
    tables: TablesReference,
    encoded: tuple[NDArray[np.uint16], NDArray[np.float32], NDArray[np.float32]],
    elapsed_s: float,
) -> tuple[NDArray[np.int64], bool]:
    """Update tracks with a view. Return the encoder's row for each index, and is_readable."""
    token_bits, salience, location_xy_m = encoded
    rows = np.flatnonzero(salience > 0)
    rows = rows[hash_tokens(token_bits, rows).argsort()]  # no result depends on the encoder's order
    measurements = measure_tokens(tables, token_bits, rows)
    detections = np.empty(len(rows), _DETECTION)
    readable_margin = _TOLERATED_UNREADABLE_SALIENCE
    for position, row in enumerate(rows):
        readable_margin += salience[row] * (1 if measurements.modalities[position].any() else -1)
        location_m = complex(location_xy_m[row, 0], location_xy_m[row, 1])
        _read_detection(detections[position], measurements, position, location_m)
    for track in tracks:
        track.is_missed = track.unseen_s > 0
        track.unseen_s += elapsed_s
        track.position_m += elapsed_s * track.velocity_m_s
        _predict_axis(track.radial, elapsed_s)
        _predict_axis(track.tangential, elapsed_s)
    matches, source_rows = _match_detections(tracks, detections), np.full(len(tracks), NO_ROW)
    for position, index in enumerate(matches):
        if index != NO_ROW:
            _update_track(tracks[index], detections[position])
            source_rows[index] = rows[position]
    for position, row in enumerate(rows):
        if matches[position] == NO_ROW:
            index = _find_free_index(tracks, source_rows)
            _start_track(tracks[index], detections[position])
            source_rows[index] = row
    return source_rows, readable_margin >= 0


class TokenTracker:
    """The tracks of one pole."""

    def __init__(self, bundle: ModelBundle) -> None:
        self._bundle = bundle
        self._tracks = np.zeros(TOKENS_PER_POLE, _TRACK)
        self._tracks["unseen_s"] = 2 * _TRACK_TIMEOUT_S
        self._capture_ns = 0

    def track_view(self, capture_ns: int, encoded: EncodedFrame) -> TrackedView:
        """Return a copy of encoded, which was captured at capture_ns, in the order of indices."""
        elapsed_s = min(abs(capture_ns - self._capture_ns) / SECOND_NS, 2 * _TRACK_TIMEOUT_S)
        self._capture_ns, bundle = capture_ns, self._bundle
        arrays = bundle.get_token_bits(encoded.tokens), encoded.salience, encoded.location_xy_m
        rows, is_readable = _assign_indices(self._tracks, bundle.reference, arrays, elapsed_s)
        salience = encoded.salience.take(rows)
        salience[rows == NO_ROW] = 0
        tokens, location_xy_m = encoded.tokens.take(rows, 0), encoded.location_xy_m.take(rows, 0)
        ordered = EncodedFrame(tokens, salience, location_xy_m, capture_ns, encoded.is_truncated)
        return TrackedView(ordered, self._tracks["track_id"].copy(), rows, is_readable)
