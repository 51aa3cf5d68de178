"""A bundle's sensors.json: what turns each sensor's detections into calibrated measurements."""

import math
from typing import Annotated, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import DETECTION_BUNDLE_NAME, ModelBundle
from polefuse.codec.detection_tokens import Detections, compute_default_variances
from polefuse.codec.head import MAX_LOG_NOISE_FACTOR, MIN_LOG_NOISE_FACTOR
from polefuse.constants import CLASS_COUNT
from polefuse.errors import InputError

# A camera projects a box near the horizon to any distance. A fit ignores such a detection.
MAX_DETECTION_RANGE_M: Final = 200.0
BIAS_GRID_SIZE: Final = 6
BIAS_POSE_FEATURE_COUNT: Final = 4
BIAS_FEATURE_COUNT: Final = BIAS_POSE_FEATURE_COUNT + CLASS_COUNT + BIAS_GRID_SIZE**2
QUALITY_FEATURE_COUNT: Final = 5 + CLASS_COUNT
VISITED_CELL_SHARE: Final = 0.4
_RANGE_UNIT_M: Final = 30.0
_LOGIT_UNIT: Final = 4.0
_SCORE_MARGIN: Final = 1e-4
# The border of an image cuts the box of an object within about this share of the field.
_EDGE_SHARE: Final = 0.03
# The least log-odds of a detection with a score of 0.5 or more, and the least lead of its reported
# class, as a log-likelihood. Both leave a margin for quantization.
_MIN_REPORTED_LOG_ODDS: Final = 0.5
_MIN_REPORTED_CLASS_LEAD: Final = 2.0

BiasWeights = Annotated[
    tuple[float, ...], msgspec.Meta(min_length=BIAS_FEATURE_COUNT, max_length=BIAS_FEATURE_COUNT)
]
QualityWeights = Annotated[
    tuple[float, ...],
    msgspec.Meta(min_length=QUALITY_FEATURE_COUNT, max_length=QUALITY_FEATURE_COUNT),
]
ClassValues = tuple[float, float, float, float, float]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e6)]

# A detector misplaces the centre of a long vehicle more than that of a pedestrian.
_DEFAULT_NOISE_WEIGHTS: Final = (0.0, 0.0, 0.0, 0.0, 0.0, 0.5, 1.0, 1.0, 0.0, 0.0)


class SensorCalibration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One sensor of one pole. The defaults assume no bias, and read a score as a probability."""

    pole: int
    sensor: str
    # The surveyed x_m, y_m and heading_rad that it was fitted for, from the intersection's centre.
    pose: tuple[float, float, float] | None = None
    is_excluded: bool = False  # it disagreed with the truth, so its detections are ignored
    # A negative value shows that the sensor's clock is not synchronized. Such an offset cannot be
    # expected to last, so it is not applied, and the noise includes its effect.
    latency_s: Annotated[float, msgspec.Meta(ge=-0.5, le=0.5)] = 0.0
    field_centre_rad: float = 0.0
    field_width_rad: Positive = math.tau
    range_limits_m: tuple[Positive, Positive] = (1.0, MAX_DETECTION_RANGE_M)
    # The bias field's square grid of Gaussian basis functions, in pole-local coordinates.
    grid_centre_xy_m: tuple[float, float] = (0.0, 0.0)
    grid_spacing_m: Positive = 10.0
    # The cells, of VISITED_CELL_SHARE times the spacing, in which the bias field was measured.
    visited_cells: tuple[tuple[int, int], ...] = ()
    # Pairs are along and across the line of sight.
    bias_weights: tuple[BiasWeights, BiasWeights] = ((0.0,) * BIAS_FEATURE_COUNT,) * 2
    noise_weights: tuple[QualityWeights, QualityWeights] = (_DEFAULT_NOISE_WEIGHTS,) * 2
    log_odds_weights: QualityWeights = (0.0, _LOGIT_UNIT) + (0.0,) * (QUALITY_FEATURE_COUNT - 2)
    # [reported class, true class]
    class_log_likelihoods: Annotated[
        tuple[ClassValues, ...], msgspec.Meta(min_length=CLASS_COUNT, max_length=CLASS_COUNT)
    ] = tuple(map(tuple, (3.0 * (np.eye(CLASS_COUNT) - 1)).tolist()))


class SensorSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of sensors.json."""

    # A detection with a lower calibrated probability gets no token.
    min_probability: Annotated[float, msgspec.Meta(gt=0, lt=1)] = 0.2
    log_odds_scale: Positive = 1.0
    calibrations: tuple[SensorCalibration, ...] = ()
    # The tuned parameters of the trackers that a replay's report compares with, by baseline.
    baselines: dict[str, dict[str, float]] = {}

    def get_calibration(self, pole: int, sensor: str) -> SensorCalibration:
        matches = (item for item in self.calibrations if (item.pole, item.sensor) == (pole, sensor))
        return next(matches, SensorCalibration(pole, sensor))


def read_sensor_settings(bundle: ModelBundle) -> SensorSettings:
    """Return the sensors.json of a bundle for detections."""
    if not bundle.sensor_parameters:
        raise InputError(
            f"bundle {bundle.name!r} reads feature tokens, not detections; use "
            f"{DETECTION_BUNDLE_NAME!r} or a bundle from `polefuse fit RECORDING`"
        )
    try:
        return msgspec.convert(bundle.sensor_parameters, SensorSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"sensors.json of bundle {bundle.name!r}: {error}") from error


def compute_grid_offsets(
    calibration: SensorCalibration, positions_m: NDArray[np.complex128]
) -> NDArray[np.complex128]:
    """Return positions relative to the grid's centre, in units of its spacing."""
    return (positions_m - complex(*calibration.grid_centre_xy_m)) / calibration.grid_spacing_m


def _compute_extrapolation(
    calibration: SensorCalibration, positions_m: NDArray[np.complex128]
) -> NDArray[np.float64]:
    """Return how unknown the bias is at each position: 0 in a visited cell, 1 far from all."""
    if not calibration.visited_cells:
        return np.zeros(len(positions_m))
    cells = np.array(calibration.visited_cells) @ [1, 1j]
    offsets = compute_grid_offsets(calibration, positions_m) / VISITED_CELL_SHARE
    distances = np.maximum(np.abs(offsets[:, None] - cells).min(axis=1) - 0.7, 0)
    return np.asarray(1 - np.exp(-(distances**2) / 4))


def compute_bias_features(
    calibration: SensorCalibration, detections: Detections
) -> NDArray[np.float64]:
    """Return [detection, BIAS_FEATURE_COUNT]: terms of the pose, the class, then the grid."""
    positions_m = detections["position_m"]
    bearings_rad = np.angle(positions_m)
    steps = np.arange(BIAS_GRID_SIZE) - (BIAS_GRID_SIZE - 1) / 2
    offsets = compute_grid_offsets(calibration, positions_m)
    distances = np.abs(offsets[:, None] - (steps[:, None] + 1j * steps).ravel())
    pose_terms = np.abs(positions_m) / _RANGE_UNIT_M, np.cos(bearings_rad), np.sin(bearings_rad)
    classes = np.eye(CLASS_COUNT)[detections["class_index"]]
    grid_terms = np.exp(-(distances**2) / 2)
    return np.column_stack([np.ones(len(detections)), *pose_terms, classes, grid_terms])


def compute_quality_features(
    calibration: SensorCalibration, detections: Detections
) -> NDArray[np.float64]:
    """Return [detection, QUALITY_FEATURE_COUNT], on which noise and objectness depend."""
    positions_m = detections["position_m"]
    scores = detections["score"].clip(_SCORE_MARGIN, 1 - _SCORE_MARGIN)
    nearest_m, furthest_m = calibration.range_limits_m
    ranges = np.abs(positions_m).clip(nearest_m, furthest_m) / math.sqrt(nearest_m * furthest_m)
    bearings_rad = np.angle(positions_m * np.exp(-1j * calibration.field_centre_rad))
    margins = np.maximum(0.5 - np.abs(bearings_rad) / calibration.field_width_rad, 0)
    edge_terms = np.exp(-margins / _EDGE_SHARE) * (calibration.field_width_rad < math.tau)
    terms = np.log(scores / (1 - scores)) / _LOGIT_UNIT, 1 - scores, np.log(ranges), edge_terms
    classes = np.eye(CLASS_COUNT)[detections["class_index"]]
    return np.column_stack([np.ones(len(detections)), *terms, classes])


def calibrate_detections(calibration: SensorCalibration, detections: Detections) -> Detections:
    """Return a copy of one sensor's detections without their bias, and with every field filled."""
    calibrated, positions_m = detections.copy(), detections["position_m"]
    bias_weights = np.array([1, 1j]) @ np.array(calibration.bias_weights)
    biases_m = compute_bias_features(calibration, detections) @ bias_weights
    calibrated["position_m"] -= biases_m * np.exp(1j * np.angle(positions_m))
    features = compute_quality_features(calibration, detections)
    log_factors = features @ np.transpose(calibration.noise_weights)
    factors = np.exp(log_factors.clip(MIN_LOG_NOISE_FACTOR, MAX_LOG_NOISE_FACTOR))
    factors += _compute_extrapolation(calibration, positions_m)[:, None]
    calibrated["variances_m2"] = factors * compute_default_variances(positions_m)
    calibrated["log_odds"] = features @ calibration.log_odds_weights
    class_table = np.array(calibration.class_log_likelihoods)
    calibrated["class_log_likelihood"] = class_table[detections["class_index"]]
    calibrated["is_radar"] = "radar" in calibration.sensor
    return calibrated


def select_detections(settings: SensorSettings, detections: Detections) -> Detections:
    """Return the calibrated detections that get a token, the likeliest first.

    A fit may weaken what a detector reports, but cannot reverse it: a score of 0.5 or more stays
    evidence for the object, and the reported class stays its likeliest.
    """
    is_reported = detections["score"] >= 0.5
    min_log_odds = math.log(settings.min_probability / (1 - settings.min_probability))
    selected = detections[is_reported | (detections["log_odds"] >= min_log_odds)]
    floors = np.where(selected["score"] >= 0.5, _MIN_REPORTED_LOG_ODDS, -math.inf)
    selected["log_odds"] = np.maximum(settings.log_odds_scale * selected["log_odds"], floors)
    is_own = np.eye(CLASS_COUNT, dtype=np.bool_)[selected["class_index"]]
    log_likelihoods = selected["class_log_likelihood"]
    limits = log_likelihoods[is_own][:, None] - _MIN_REPORTED_CLASS_LEAD * ~is_own
    np.minimum(log_likelihoods, limits, out=log_likelihoods)
    return selected[np.argsort(-selected["log_odds"], kind="stable")]
