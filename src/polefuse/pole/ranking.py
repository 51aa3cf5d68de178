"""Values a pole's tokens from the frame itself, with or without the server's predictions."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import Measurements
from polefuse.constants import BUS, CAMERA, RADAR, TRUCK
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.hints import decode_priority
from polefuse.planner.value import Record, Records

_UNMATCHED: Final = -1
_MATCHING_ROUND_COUNT: Final = 3
_MAX_SPEED_ERROR_M_S: Final = 3.0
_REFERENCE_VARIANCE_M2: Final = 0.5  # of a typical token, summed over both axes
# The staleness of a candidate that has never been sent.
_UNSENT_STALENESS_FRAMES: Final = 40.0
_MAX_STALENESS_SPEED_M_S: Final = 6.0


@kernel
def _compute_distances(
    positions_xy_m: NDArray[np.float32], covariances_m2: NDArray[np.float32], predictions: Records
) -> NDArray[np.float64]:
    """Return [token, prediction]: squared Mahalanobis distances; NaN without a position."""
    # Plain arrays let the inner loop vectorize.
    predicted = np.empty((3, len(predictions)))
    for column, prediction in enumerate(predictions):
        predicted[0, column] = prediction["x_m"]
        predicted[1, column] = prediction["y_m"]
        predicted[2, column] = prediction["variance_m2"]
    predicted_x_m, predicted_y_m, variances_m2 = predicted[0], predicted[1], predicted[2]
    distances = np.empty((len(positions_xy_m), len(predictions)))
    for row in range(len(positions_xy_m)):
        token_x_m, token_y_m = positions_xy_m[row, 0], positions_xy_m[row, 1]
        token_xx, xy, token_yy = (
            covariances_m2[row, 0],
            covariances_m2[row, 1],
            covariances_m2[row, 2],
        )
        for column in range(len(predictions)):
            x_m, y_m = token_x_m - predicted_x_m[column], token_y_m - predicted_y_m[column]
            xx, yy = token_xx + variances_m2[column], token_yy + variances_m2[column]
            quadratic = yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m
            distances[row, column] = quadratic / (xx * yy - xy * xy)
    return distances


@kernel
def _match_mutually_nearest(distances: NDArray[np.float64], gate: float) -> NDArray[np.int64]:
    """Return each token's prediction, or _UNMATCHED. No prediction is used twice."""
    token_count, prediction_count = distances.shape
    matches = np.full(token_count, _UNMATCHED)
    is_taken = np.zeros(prediction_count, np.bool_)
    for _ in range(_MATCHING_ROUND_COUNT):
        nearest_rows = np.full(prediction_count, _UNMATCHED)
        for row in range(token_count):
            nearest, nearest_distance = _UNMATCHED, gate
            for column in range(prediction_count if matches[row] == _UNMATCHED else 0):
                if distances[row, column] < nearest_distance and not is_taken[column]:
                    nearest, nearest_distance = column, distances[row, column]
            if nearest != _UNMATCHED:
                other_row = nearest_rows[nearest]
                if other_row == _UNMATCHED or nearest_distance < distances[other_row, nearest]:
                    nearest_rows[nearest] = row
        for column, row in enumerate(nearest_rows):
            if row != _UNMATCHED:
                matches[row], is_taken[column] = column, True
    return matches


@internal_kernel
def _find_nearest(distances: NDArray[np.float64], gate: float) -> int:
    nearest = _UNMATCHED
    for column, distance in enumerate(distances):
        if distance < gate:
            nearest, gate = column, distance
    return nearest


@internal_kernel
def _read_value(prediction: Record, has_camera: bool) -> float:
    return decode_priority(prediction["camera_priority"] if has_camera else prediction["priority"])


@internal_kernel
def _may_be_long(measurements: Measurements, row: int, weights: Record) -> bool:
    likelihoods = measurements.class_log_likelihood
    return bool(max(likelihoods[row, BUS], likelihoods[row, TRUCK]) > weights.long_log_likelihood)


@internal_kernel
def compute_staleness_value(
    measurements: Measurements, row: int, confidence: float, state: Record, weights: Record
) -> float:
    """Return the weighted frames since the token in row was last sent; 0 without a position."""
    if math.isinf(measurements.position_covariance_m2[row, 0]):
        return 0.0
    has_radar, value = measurements.modalities[row, RADAR], _UNSENT_STALENESS_FRAMES
    if state["is_reported"]:
        speed_m_s = min(abs(measurements.radial_speed_m_s[row]), _MAX_STALENESS_SPEED_M_S)
        value = 1 + weights.staleness_novelty_weight / state["sent_count"]
        value += weights.staleness_speed_weight * speed_m_s if has_radar else 0.0
        value *= state["seen_frame"] - state["sent_frame"]
    value *= 1.0 if has_radar else weights.staleness_camera_only_weight
    if measurements.modalities[row, CAMERA] and _may_be_long(measurements, row, weights):
        value *= weights.staleness_long_weight
    range_m = math.hypot(measurements.position_xy_m[row, 0], measurements.position_xy_m[row, 1])
    value /= 1 + (range_m / weights.staleness_range_m) ** 3
    return float(value * confidence**weights.staleness_confidence_exponent)


@kernel
def compute_token_values(
    measurements: Measurements,
    is_reported: NDArray[np.bool_],
    predictions: Records,
    header: Record,
    weights: Record,
) -> NDArray[np.float64]:
    """Return each token's value, 0 without a position. weights has RankingWeights' fields."""
    covariances_m2 = measurements.position_covariance_m2
    positions_m = measurements.position_xy_m
    distances = _compute_distances(positions_m, covariances_m2, predictions)
    matches = _match_mutually_nearest(distances, weights.match_gate)
    values = np.zeros(len(matches))
    novelty_value = decode_priority(header["novelty_priority"])
    radar_only_weight = weights.radar_only_weight * (1 - header["radar_penalty_percent"] / 100)
    for row, column in enumerate(matches):
        variance_m2 = covariances_m2[row, 0] + covariances_m2[row, 2]
        if math.isinf(variance_m2):
            continue
        has_camera = measurements.modalities[row, CAMERA]
        has_radar = measurements.modalities[row, RADAR]
        if column != _UNMATCHED:
            value = _read_value(predictions[column], has_camera)
            speed_error = measurements.radial_speed_m_s[row]
            speed_error -= predictions[column]["radial_speed_m_s"]
            speed_innovation = has_radar * min(speed_error**2, _MAX_SPEED_ERROR_M_S**2)
            innovation = weights.innovation_weight * distances[row, column]
            value *= 1 + innovation + weights.speed_innovation_weight * speed_innovation
        elif math.hypot(positions_m[row, 0], positions_m[row, 1]) > weights.novelty_range_m:
            continue
        else:
            log_odds = weights.novelty_log_odds + measurements.objectness_log_ratio[row]
            value = novelty_value / (1 + math.exp(-log_odds))
            value *= weights.reported_weight if is_reported[row] else 1.0
            nearest = _find_nearest(distances[row], weights.match_gate)
            if nearest != _UNMATCHED:
                # A long vehicle yields several tokens, whose count is evidence of its class.
                # Other objects may be side by side.
                value *= weights.duplicate_weight
                if _may_be_long(measurements, row, weights):
                    value = decode_priority(predictions[nearest]["camera_priority"])
                    value *= weights.long_duplicate_weight
        value *= 1.0 if has_radar else weights.camera_only_weight
        value *= 1.0 if has_camera else radar_only_weight
        exponent = weights.novelty_exponent if column == _UNMATCHED else weights.quality_exponent
        values[row] = value * (_REFERENCE_VARIANCE_M2 / variance_m2) ** exponent
    return values
