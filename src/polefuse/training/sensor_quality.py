"""The errors of a calibrated sensor, and the checks that it agrees with the truth."""

import math
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.detection_tokens import CLASS_SIZES_M
from polefuse.codec.sensor_calibration import SensorCalibration, calibrate_detections
from polefuse.errors import InputError
from polefuse.training.detection_model import FieldVariances
from polefuse.training.noise_fit import compute_heading_errors
from polefuse.training.sensor_fit import (
    MIN_MATCH_COUNT,
    UNMATCHED,
    Integers,
    SensorSamples,
    compute_residuals,
    match_detections,
)

_MIN_MATCHED_FRACTION: Final = 0.15
_MAX_VARIANCE_RATIO: Final = 6.0
# Matches by chance are as far apart across the line of sight as along it, unlike any sensor's.
_MAX_TANGENTIAL_ERROR_M: Final = 0.7
_MAX_BEARING_ERROR_RAD: Final = 0.05
_MIN_FIELD_VARIANCE: Final = 1e-3
# A sensor works if this many of its raw detections lie on a true body, within a margin of a
# constant plus a share of the range. It may report any point of the body.
_MIN_ON_BODY_FRACTION: Final = 0.6
_BODY_MARGIN_M: Final = 0.5
_BODY_MARGIN_SHARE: Final = 0.03


class SensorQuality(NamedTuple):
    """Figures of the higher-scoring half of the detections in the scored area."""

    detection_count: int
    matched_fraction: float = math.nan
    range_m: float = math.nan  # this and the errors are root mean squares over the matches
    radial_error_m: float = math.nan
    tangential_error_m: float = math.nan
    variance_ratio: float = math.nan  # squared error over calibrated variance
    on_body_fraction: float = math.nan  # without any calibration


def _mark_on_body(samples: SensorSamples, rows: Integers) -> NDArray[np.bool_]:
    """Return whether each raw detection of rows is within the circle around a true object's box."""
    truth, images = samples.truth, samples.detection_images[rows]
    sizes_m = np.array([truth["length_m"], truth["width_m"]])
    sizes_m = np.where(np.isnan(sizes_m), CLASS_SIZES_M[:, truth["class_index"]], sizes_m)
    radii_m = np.hypot(*sizes_m) / 2 + _BODY_MARGIN_M
    radii_m += _BODY_MARGIN_SHARE * np.abs(truth["position_m"])
    starts, ends = np.searchsorted(samples.truth_images, [images, images + 1])
    items = zip(samples.detections["position_m"][rows], map(slice, starts, ends), strict=True)
    return np.array(
        [(abs(truth["position_m"][own] - xy) < radii_m[own]).any() for xy, own in items]
    )


def measure_sensor_quality(calibration: SensorCalibration, samples: SensorSamples) -> SensorQuality:
    """Compare the calibrated detections with the truth."""
    if not samples.is_inside.any():
        return SensorQuality(0)
    scores, matches = samples.detections["score"], match_detections(calibration, samples)
    is_confident = samples.is_inside & (scores >= np.median(scores[samples.is_inside]))
    rows, count = np.flatnonzero(is_confident & (matches != UNMATCHED)), int(is_confident.sum())
    on_body = float(_mark_on_body(samples, np.flatnonzero(is_confident)).mean())
    if not len(rows):
        return SensorQuality(count, 0, on_body_fraction=on_body)
    detections = calibrate_detections(calibration, samples.detections[rows])
    positions_m = detections["position_m"]
    errors_m = compute_residuals(samples, positions_m, matches[rows], calibration.latency_s)
    squares_m2 = np.column_stack([np.abs(positions_m), errors_m.real, errors_m.imag]) ** 2
    range_m, radial_m, tangential_m = np.sqrt(squares_m2.mean(axis=0)).tolist()
    ratio = float(np.mean(squares_m2[:, 1:] / detections["variances_m2"]))
    return SensorQuality(count, len(rows) / count, range_m, radial_m, tangential_m, ratio, on_body)


def describe_misfit(quality: SensorQuality) -> str | None:
    """Return how the calibrated sensor differs from the truth, if enough detections show it."""
    error_limit_m = _MAX_TANGENTIAL_ERROR_M + _MAX_BEARING_ERROR_RAD * quality.range_m
    if quality.detection_count < MIN_MATCH_COUNT:
        return None
    if quality.matched_fraction < _MIN_MATCHED_FRACTION:
        return f"only {quality.matched_fraction:.0%} of its confident detections match an object"
    if quality.tangential_error_m > error_limit_m:
        return f"its error across the line of sight is {quality.tangential_error_m:.1f} m"
    if quality.variance_ratio > _MAX_VARIANCE_RATIO:
        return f"its squared error is {quality.variance_ratio:.0f} times the calibrated variance"
    return None


def describe_disagreement(quality: SensorQuality) -> str | None:
    """Return describe_misfit, unless the sensor works and only its calibration fails."""
    return None if quality.on_body_fraction >= _MIN_ON_BODY_FRACTION else describe_misfit(quality)


def check_poles(qualities: Mapping[tuple[int, str], SensorQuality], period_name: str) -> None:
    """Raise if every sensor of a pole disagrees with the truth. Keys are pole and sensor."""
    problems: dict[int, list[str | None]] = {}
    for (pole, _), quality in qualities.items():
        if quality.detection_count >= MIN_MATCH_COUNT:
            problems.setdefault(pole, []).append(describe_disagreement(quality))
    for pole, own_problems in problems.items():
        if all(own_problems):
            raise InputError(
                f"the fit is refused: pole {pole} disagrees with truth.csv in the {period_name} "
                f"time: {own_problems[0]}. Check its pose in poles.csv, that it did not move, that "
                "its time_s is that of the truth, and that the truth is complete within area.csv"
            )


def measure_field_variances(
    sensors: Sequence[tuple[SensorCalibration, SensorSamples]],
) -> FieldVariances:
    """Return the errors of the optional fields over all sensors; defaults where truth lacks one."""
    pairs = []
    for calibration, samples in sensors:
        matches = match_detections(calibration, samples)
        is_matched = matches != UNMATCHED
        pairs.append((samples.detections[is_matched], samples.truth[matches[is_matched]]))
    measured, true = (np.concatenate(arrays) for arrays in zip(*pairs, strict=True))
    errors = (
        compute_heading_errors(measured["heading_rad"], true["heading_rad"]),
        measured["radial_speed_m_s"] - true["radial_speed_m_s"],
        *(np.log(measured[name] / true[name]) for name in ("length_m", "width_m")),
    )
    return FieldVariances._make(
        max(float(np.nanmean(values**2)), _MIN_FIELD_VARIANCE)
        if np.isfinite(values).sum() >= MIN_MATCH_COUNT
        else default
        for values, default in zip(errors, FieldVariances(), strict=True)
    )
