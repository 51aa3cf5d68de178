"""The token head and codec for detections. The head is constructed, and the codec is fitted."""

import math
from typing import Final, NamedTuple

import numpy as np

from polefuse.codec.detection_tokens import (
    DEFAULT_SIGMA_TERMS,
    DETECTION_DTYPE,
    DETECTION_GROUPS,
    DETECTION_TOKEN_WIDTH,
    POSITION_REMAINDERS,
    Detections,
    build_detection_tokens,
)
from polefuse.codec.head import (
    HEADING_FIELD,
    HEADING_NOISE,
    LENGTH_FIELD,
    LENGTH_NOISE,
    SPEED_FIELD,
    SPEED_NOISE,
    WIDTH_FIELD,
    WIDTH_NOISE,
    TokenHead,
    read_fields,
)
from polefuse.codec.readout import FLAG_COUNT, SCORE_COUNT, X_SCORE, Y_SCORE
from polefuse.codec.sensor_calibration import (
    MAX_DETECTION_RANGE_M,
    SensorCalibration,
    calibrate_detections,
)
from polefuse.constants import CLASS_COUNT, RADAR
from polefuse.training.compact_fit import FieldImportance, fit_compact_codec
from polefuse.training.fitting import FittedModel
from polefuse.training.head_fit import PRIOR_OBJECT_LOG_ODDS, allocate_head
from polefuse.training.quality import measure_rate_noise
from polefuse.training.readout_fit import build_empty_readout, build_layer

DETECTION_RATES: Final = (3, 4, 5, 6, 8, 12)

_SYNTHETIC_DETECTION_COUNT: Final = 3000
# By class: the typical length, width and speed of the synthetic detections.
_CLASS_SCALES: Final = np.array(
    [(4.5, 1.8, 10), (9, 2.5, 9), (12, 2.5, 8), (1.8, 0.6, 5), (0.6, 0.6, 1.5)]
)
# Real detectors can be several times more precise than the simulated ones.
_IMPORTANCE: Final = FieldImportance(position_floor_m=0.03, classes=0.02, objectness=0.1)


class FieldVariances(NamedTuple):
    """The errors of a detector's optional outputs. The defaults apply without a recording."""

    heading_rad: float = math.radians(20) ** 2
    radial_speed_m_s: float = 0.3**2
    length_m: float = 0.2**2  # of the logarithm
    width_m: float = 0.2**2


def _build_head(variances: FieldVariances) -> TokenHead:
    weights = np.eye(DETECTION_TOKEN_WIDTH, SCORE_COUNT)
    weights[POSITION_REMAINDERS, [X_SCORE, Y_SCORE]] = 1
    linear, tolerance = build_layer(weights, np.zeros(SCORE_COUNT)), np.zeros(FLAG_COUNT, "f4")
    head = allocate_head(
        build_empty_readout()._replace(linear=linear, modality_tolerance=tolerance)
    )
    for group, (modality_mask, has_heading, has_size) in enumerate(DETECTION_GROUPS, start=1):
        head.modality_masks[group], head.is_measured[group] = modality_mask, True
        head.is_measured[group, SPEED_FIELD] = modality_mask >> RADAR & 1
        head.is_measured[group, HEADING_FIELD] = has_heading
        head.is_measured[group, [LENGTH_FIELD, WIDTH_FIELD]] = has_size
        head.calibration[group] = np.eye(SCORE_COUNT + 1, SCORE_COUNT)
    head.range_noise[:] = [np.convolve(terms, terms) for terms in DEFAULT_SIGMA_TERMS]
    head.class_noise[:, :, [HEADING_NOISE, SPEED_NOISE, LENGTH_NOISE, WIDTH_NOISE]] = variances
    return head


def draw_detections(count: int) -> Detections:
    """Return calibrated detections of every group and class, at any bearing and range."""
    random = np.random.default_rng(0)
    detections: Detections = np.zeros(count, DETECTION_DTYPE)
    ranges_m = np.minimum(random.gamma(3, 10, count), MAX_DETECTION_RANGE_M)
    detections["position_m"] = ranges_m * np.exp(1j * random.uniform(-np.pi, np.pi, count))
    detections["score"] = random.beta(1.5, 0.5, count)
    classes = detections["class_index"] = random.integers(CLASS_COUNT, size=count)
    lengths_m, widths_m, speeds_m_s = _CLASS_SCALES[classes].T
    heading_masks, speed_masks, size_masks = random.choice([1, np.nan], (3, count))
    detections["heading_rad"] = heading_masks * random.uniform(-np.pi, np.pi, count)
    detections["radial_speed_m_s"] = speed_masks * random.normal(0, speeds_m_s)
    detections["length_m"], detections["width_m"] = size_masks * lengths_m, size_masks * widths_m
    detections = calibrate_detections(SensorCalibration(0, ""), detections)
    detections["is_radar"] = random.random(count) < 0.5
    return detections


def fit_detection_model(detections: Detections, variances: FieldVariances) -> FittedModel:
    """Fit the codec to calibrated detections. Synthetic ones cover what those lack."""
    head = _build_head(variances)
    samples = np.concatenate([detections, draw_detections(_SYNTHETIC_DETECTION_COUNT)])
    tokens = build_detection_tokens(samples, PRIOR_OBJECT_LOG_ODDS)
    fields = read_fields(head, head.readout, tokens.astype(np.float32))
    tables = fit_compact_codec(head, fields, PRIOR_OBJECT_LOG_ODDS, _IMPORTANCE, DETECTION_RATES)
    # A rate that suffices for the recorded lanes can misplace a road user anywhere else.
    recorded, synthetic = (
        measure_rate_noise(tables, part) for part in np.split(tokens, [len(detections)])
    )
    retained = np.minimum(recorded.fold_excess(), synthetic.fold_excess())
    rate_noise = recorded._replace(retained_information=retained)
    return FittedModel("compact", tables, rate_noise, PRIOR_OBJECT_LOG_ODDS)
