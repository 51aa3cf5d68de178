"""Labels one sensor's detections with true objects, and fits its calibration to the labels.

The two steps alternate: a better calibration gives a narrower gate, and so better labels.
"""

import functools
import math
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment, minimize

from polefuse.codec.detection_tokens import Detections, compute_default_variances
from polefuse.codec.sensor_calibration import (
    BIAS_FEATURE_COUNT,
    BIAS_GRID_SIZE,
    BIAS_POSE_FEATURE_COUNT,
    QUALITY_FEATURE_COUNT,
    VISITED_CELL_SHARE,
    SensorCalibration,
    calibrate_detections,
    compute_bias_features,
    compute_grid_offsets,
    compute_quality_features,
)
from polefuse.constants import CLASS_COUNT
from polefuse.training.regression import FloatArray, fit_logistic

Complexes = NDArray[np.complex128]
Integers = NDArray[np.int64]

UNMATCHED: Final = -1
MIN_MATCH_COUNT: Final = 30
# Added to each detection's standard deviation in successive rounds, for the bias not yet fitted.
_GATE_MARGINS_M: Final = (2.0, 1.0, 0.6, 0.3, 0.2, 0.2)
_GATE: Final = 12.0  # squared Mahalanobis distance
_DEGREES_OF_FREEDOM: Final = 6.0  # of the Student's t distribution that models the errors
_MIXTURE_STEP_COUNT: Final = 30
_MAX_LATENCY_S: Final = 0.5
# Errors persist from image to image, so the labels of one object in this time count as one.
_ERROR_DURATION_S: Final = 1.0
# Standard deviations of the priors: pose and latency terms, class terms, and the grid's choices.
_POSE_SIGMA_M: Final = 3.0
_LATENCY_SIGMA_S: Final = 0.2
_CLASS_SIGMA_M: Final = 0.3
_GRID_SIGMAS_M: Final = (0.1, 0.2, 0.4, 1.0)
_POSE_ONLY_GRID_SIGMAS_M: Final = (0.001,)
_FOLD_COUNT: Final = 4
_NOISE_FOLD_COUNT: Final = 2
_QUALITY_PENALTY: Final = 1.0
_CLASS_PRIOR_COUNT: Final = 20.0
# A smaller gap between the bearings of all detections does not show a limited field of view.
_MIN_BLIND_ANGLE_RAD: Final = math.radians(120)


class SensorSamples(NamedTuple):
    """One sensor's detections and the true objects at its image times, in pole-local axes."""

    image_times_s: FloatArray  # [image], ascending
    detections: Detections
    detection_images: Integers  # [detection], ascending
    is_inside: NDArray[np.bool_]  # [detection], within the area where the truth is complete
    truth: Detections  # with the true values in the detector's fields
    truth_images: Integers  # [truth], ascending
    truth_velocities_m_s: Complexes  # [truth]


def compute_residuals(
    samples: SensorSamples, positions_m: Complexes, truth_rows: Integers, latency_s: float
) -> Complexes:
    """Return measured minus true positions: real along the line of sight, imaginary across it."""
    velocities_m_s = samples.truth_velocities_m_s[truth_rows]
    true_m = samples.truth["position_m"][truth_rows] - latency_s * velocities_m_s
    return np.asarray((positions_m - true_m) * np.exp(-1j * np.angle(positions_m)))


def match_detections(
    calibration: SensorCalibration, samples: SensorSamples, margin_m: float = _GATE_MARGINS_M[-1]
) -> Integers:
    """Return each detection's row in samples.truth, or UNMATCHED, by likeliest assignment."""
    detections = calibrate_detections(calibration, samples.detections)
    positions_m, variances_m2 = detections["position_m"], detections["variances_m2"] + margin_m**2
    class_costs = detections["class_log_likelihood"].clip(min=-2)
    # Of two detections near one object, the more confident one is its measurement.
    own_costs = -2 * np.log(detections["score"].clip(min=0.05))
    # The density's normalization, relative to the sensor's precise detections. Without it, wrong
    # labels in one part of the image widen the gate that admitted them.
    variance_ratios = variances_m2 / (compute_default_variances(positions_m) + margin_m**2)
    log_ratios = np.log(variance_ratios.prod(axis=1)).clip(min=0)
    own_costs += (log_ratios - np.quantile(np.append(log_ratios, 0), 0.25)).clip(min=0)
    images = np.arange(len(samples.image_times_s) + 1)
    offsets = np.searchsorted(samples.detection_images, images)
    truth_offsets = np.searchsorted(samples.truth_images, images)
    matches = np.full(len(detections), UNMATCHED)
    for image in images[:-1]:
        rows = slice(offsets[image], offsets[image + 1])
        truth_rows = np.arange(truth_offsets[image], truth_offsets[image + 1])
        latency_s = calibration.latency_s
        errors_m = compute_residuals(samples, positions_m[rows, None], truth_rows, latency_s)
        costs = (
            errors_m.real**2 / variances_m2[rows, :1] + errors_m.imag**2 / variances_m2[rows, 1:]
        )
        costs += own_costs[rows, None] - class_costs[rows, samples.truth["class_index"][truth_rows]]
        indices, columns = linear_sum_assignment(np.minimum(costs, _GATE))
        is_matched = costs[indices, columns] < _GATE
        matches[rows][indices[is_matched]] = truth_rows[columns[is_matched]]
    return matches


def _mark_inliers(
    calibration: SensorCalibration,
    samples: SensorSamples,
    rows: Integers,
    truth_rows: Integers,
    margin_m: float,
) -> NDArray[np.bool_]:
    """Return the matches that are not clutter near an object, which would widen the gate further.

    Expectation maximization fits a mixture of Student's t errors and a uniform density in the gate.
    """
    detections = calibrate_detections(calibration, samples.detections[rows])
    errors_m = compute_residuals(
        samples, detections["position_m"], truth_rows, calibration.latency_s
    )
    variances_m2, degrees = detections["variances_m2"], _DEGREES_OF_FREEDOM
    squares = np.column_stack([errors_m.real, errors_m.imag]) ** 2 / variances_m2
    clutter_densities = 2 / _GATE * np.sqrt(np.prod(variances_m2 / (variances_m2 + margin_m**2), 1))
    scales, posteriors = np.ones(2), np.full(len(rows), 0.5)
    for _ in range(_MIXTURE_STEP_COUNT):
        spreads, share = 1 + squares @ (1 / scales) / degrees, posteriors.mean()
        densities = share * spreads ** (-degrees / 2 - 1) / np.sqrt(scales.prod())
        posteriors = densities / (densities + (1 - share) * clutter_densities)
        scales = (1 + 2 / degrees) * (posteriors / spreads) @ squares / posteriors.sum() + 1e-3
    return posteriors > 0.5


def _fit_extent(
    calibration: SensorCalibration, samples: SensorSamples, rows: Integers
) -> SensorCalibration:
    """Set the field of view from all detections, and the ranges and grid from the matched ones."""
    bearings_rad = np.sort(np.angle(samples.detections["position_m"]))
    gaps_rad = np.diff(bearings_rad, append=bearings_rad[0] + math.tau)
    gap_rad, gap_start_rad = float(gaps_rad.max()), float(bearings_rad[gaps_rad.argmax()])
    positions_m = samples.detections["position_m"][rows]
    values_m = [positions_m.real, positions_m.imag, np.abs(positions_m).clip(min=0.1)]
    (left, lower, nearest), (right, upper, furthest) = np.quantile(
        values_m, [0.005, 0.995], axis=1
    ).tolist()
    return replace(
        calibration,
        field_centre_rad=math.remainder(gap_start_rad + gap_rad / 2 + math.pi, math.tau),
        field_width_rad=max(math.tau - gap_rad * (gap_rad >= _MIN_BLIND_ANGLE_RAD), 0.01),
        range_limits_m=(nearest, 1.5 * furthest),
        grid_centre_xy_m=((left + right) / 2, (lower + upper) / 2),
        grid_spacing_m=max(right - left, upper - lower, 10) / (BIAS_GRID_SIZE - 1),
    )


def _compute_label_weight(samples: SensorSamples) -> float:
    return min(float(np.median(np.diff(samples.image_times_s))) / _ERROR_DURATION_S, 1)


def _fit_bias(
    calibration: SensorCalibration,
    samples: SensorSamples,
    rows: Integers,
    truth_rows: Integers,
    grid_sigmas_m: tuple[float, ...],
) -> SensorCalibration:
    """Fit the bias field and the latency by robust ridge regression.

    Cross-validation over blocks of time chooses how much the grid may vary. The narrowest choice of
    any block applies, because a field that only some blocks support extrapolates badly.
    """
    detections = samples.detections[rows]
    features, positions_m = compute_bias_features(calibration, detections), detections["position_m"]
    drifts_m_s = -samples.truth_velocities_m_s[truth_rows] * np.exp(-1j * np.angle(positions_m))
    zeros = np.zeros_like(features)
    design = np.block(
        [[features, zeros, drifts_m_s.real[:, None]], [zeros, features, drifts_m_s.imag[:, None]]]
    )
    calibrated = calibrate_detections(calibration, detections)
    errors_m, remaining_m = (
        np.append(values.real, values.imag)
        for values in (
            compute_residuals(samples, positions_m, truth_rows, 0),
            compute_residuals(samples, calibrated["position_m"], truth_rows, calibration.latency_s),
        )
    )
    spreads_m2 = (_DEGREES_OF_FREEDOM - 2) * calibrated["variances_m2"].T.ravel() + remaining_m**2
    scales = np.sqrt(_compute_label_weight(samples) * (_DEGREES_OF_FREEDOM + 1) / spreads_m2)
    design, errors = design * scales[:, None], errors_m * scales
    folds = np.tile(np.arange(len(rows)) * _FOLD_COUNT // len(rows), 2)
    parts = [(design[folds == fold], errors[folds == fold]) for fold in range(_FOLD_COUNT)]
    grams = np.array([part.T @ part for part, _ in parts])
    moments = np.array([part.T @ values for part, values in parts])

    def solve_weights(grid_sigma_m: float, is_used: NDArray[np.bool_]) -> FloatArray:
        sigmas = np.full(BIAS_FEATURE_COUNT, grid_sigma_m)
        sigmas[: BIAS_POSE_FEATURE_COUNT + CLASS_COUNT] = _CLASS_SIGMA_M
        sigmas[:BIAS_POSE_FEATURE_COUNT] = _POSE_SIGMA_M
        prior = np.diag(np.r_[sigmas, sigmas, _LATENCY_SIGMA_S] ** -2.0)
        return np.linalg.solve(grams[is_used].sum(axis=0) + prior, moments[is_used].sum(axis=0))

    def compute_validation_loss(grid_sigma_m: float, fold: int) -> float:
        part, values = parts[fold]
        weights = solve_weights(grid_sigma_m, np.arange(_FOLD_COUNT) != fold)
        return float(np.square(part @ weights - values).sum())

    grid_sigma_m = min(
        min(grid_sigmas_m, key=functools.partial(compute_validation_loss, fold=fold))
        for fold in range(_FOLD_COUNT)
    )
    *weights, latency_s = solve_weights(grid_sigma_m, np.ones(_FOLD_COUNT, np.bool_)).tolist()
    return replace(
        calibration,
        bias_weights=(tuple(weights[:BIAS_FEATURE_COUNT]), tuple(weights[BIAS_FEATURE_COUNT:])),
        latency_s=min(max(latency_s, -_MAX_LATENCY_S), _MAX_LATENCY_S),
    )


def _fit_log_variance(
    features: FloatArray, squares: FloatArray, weight: float
) -> tuple[float, ...]:
    """Return w such that Student's t errors with variance exp(features @ w) are likeliest."""
    penalties = np.append(0.01, np.full(QUALITY_FEATURE_COUNT - 1, _QUALITY_PENALTY))

    def compute_loss_and_gradient(weights: FloatArray) -> tuple[float, FloatArray]:
        logs = (features @ weights).clip(-20, 20)
        ratios = squares * np.exp(-logs) / (_DEGREES_OF_FREEDOM - 2)
        losses = logs + (_DEGREES_OF_FREEDOM + 1) * np.log1p(ratios)
        slopes = 1 - (_DEGREES_OF_FREEDOM + 1) * ratios / (1 + ratios)
        loss = weight * losses.sum() + penalties @ weights**2
        return loss, weight * features.T @ slopes + 2 * penalties * weights

    start = np.zeros(QUALITY_FEATURE_COUNT)
    return tuple(minimize(compute_loss_and_gradient, start, jac=True, method="L-BFGS-B").x.tolist())


def _compute_errors(
    calibration: SensorCalibration, samples: SensorSamples, rows: Integers, truth_rows: Integers
) -> Complexes:
    positions_m = calibrate_detections(calibration, samples.detections[rows])["position_m"]
    return compute_residuals(samples, positions_m, truth_rows, calibration.latency_s)


def _compute_held_out_errors(
    calibration: SensorCalibration, samples: SensorSamples, rows: Integers, matches: Integers
) -> Complexes:
    """Return the errors of each block of time under the bias that the other blocks give.

    They include the error of the fit and any drift, so a stable sensor gets more weight.
    """
    errors_m = []
    for block in np.array_split(rows, _NOISE_FOLD_COUNT):
        others = np.setdiff1d(rows, block)
        fitted = _fit_bias(calibration, samples, others, matches[others], _GRID_SIGMAS_M)
        fitted = replace(fitted, latency_s=max(fitted.latency_s, 0))
        errors_m.append(_compute_errors(fitted, samples, block, matches[block]))
    return np.concatenate(errors_m)


def _fit_noise(
    calibration: SensorCalibration, samples: SensorSamples, rows: Integers, errors_m: Complexes
) -> SensorCalibration:
    detections = samples.detections[rows]
    radial_m2, tangential_m2 = compute_default_variances(detections["position_m"]).T
    features = compute_quality_features(calibration, detections)
    weight = _compute_label_weight(samples)
    noise_weights = (
        _fit_log_variance(features, errors_m.real**2 / radial_m2, weight),
        _fit_log_variance(features, errors_m.imag**2 / tangential_m2, weight),
    )
    return replace(calibration, noise_weights=noise_weights)


def _fit_evidence(
    calibration: SensorCalibration, samples: SensorSamples, matches: Integers
) -> SensorCalibration:
    """Fit the probability of a real object, and the confusion between classes."""
    features = compute_quality_features(calibration, samples.detections[samples.is_inside])
    penalty = np.eye(QUALITY_FEATURE_COUNT) * _QUALITY_PENALTY
    log_odds_weights = fit_logistic(features, matches[samples.is_inside] != UNMATCHED, penalty)
    counts = _CLASS_PRIOR_COUNT * np.exp(calibration.class_log_likelihoods)
    rows = np.flatnonzero(matches != UNMATCHED)
    classes = samples.detections["class_index"][rows], samples.truth["class_index"][matches[rows]]
    np.add.at(counts, classes, _compute_label_weight(samples))
    log_likelihoods = np.log(counts / counts.sum(axis=0))
    log_likelihoods -= log_likelihoods.max(axis=1, keepdims=True)
    return replace(
        calibration,
        log_odds_weights=tuple(log_odds_weights.tolist()),
        class_log_likelihoods=tuple(map(tuple, log_likelihoods.tolist())),
    )


def fit_sensor(calibration: SensorCalibration, samples: SensorSamples) -> SensorCalibration | None:
    """Return calibration fitted to samples, or None if under MIN_MATCH_COUNT detections match."""
    for margin_m in _GATE_MARGINS_M:
        matches = match_detections(calibration, samples, margin_m)
        rows = np.flatnonzero(matches != UNMATCHED)
        if len(rows) and margin_m < 1:
            rows = rows[_mark_inliers(calibration, samples, rows, matches[rows], margin_m)]
        if len(rows) < MIN_MATCH_COUNT or len(samples.image_times_s) < _FOLD_COUNT:
            return None
        # The labels of a wide gate are good enough for the pose only.
        grid_sigmas_m = _POSE_ONLY_GRID_SIGMAS_M if margin_m >= 1 else _GRID_SIGMAS_M
        calibration = _fit_extent(calibration, samples, rows) if margin_m > 0.5 else calibration
        calibration = _fit_bias(calibration, samples, rows, matches[rows], grid_sigmas_m)
        errors_m = _compute_errors(calibration, samples, rows, matches[rows])
        calibration = _fit_noise(calibration, samples, rows, errors_m)
    errors_m = _compute_held_out_errors(calibration, samples, rows, matches)
    calibration = _fit_noise(calibration, samples, rows, errors_m)
    offsets = compute_grid_offsets(calibration, samples.detections["position_m"][rows])
    cells, counts = np.unique(np.round(offsets / VISITED_CELL_SHARE), return_counts=True)
    cells = cells[counts * _compute_label_weight(samples) >= 1]
    visited_cells = tuple((int(cell.real), int(cell.imag)) for cell in cells)
    calibration = replace(calibration, visited_cells=visited_cells)
    return _fit_evidence(calibration, samples, match_detections(calibration, samples))
