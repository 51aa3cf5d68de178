"""The token of a plain detection: the head's scores themselves, so that no network is needed."""

import itertools
from typing import Any, Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.readout import (
    FIRST_CLASS_SCORE,
    FIRST_FLAG_SCORE,
    FLAG_COUNT,
    HEADING_COS_SCORE,
    HEADING_SIN_SCORE,
    LENGTH_SCORE,
    OBJECTNESS_SCORE,
    RADIAL_NOISE_SCORE,
    SCORE_COUNT,
    SPEED_SCORE,
    TANGENTIAL_NOISE_SCORE,
    WIDTH_SCORE,
    X_SCORE,
    Y_SCORE,
)
from polefuse.constants import CAMERA, CLASS_COUNT, RADAR

Detections: TypeAlias = NDArray[Any]  # of DETECTION_DTYPE

# A detector's optional outputs, which are NaN when absent, and the limits of each.
OPTIONAL_FIELD_LIMITS: Final = {
    "heading_rad": (-4 * np.pi, 4 * np.pi),
    "radial_speed_m_s": (-100.0, 100.0),
    "length_m": (0.01, 60.0),
    "width_m": (0.01, 60.0),
}
DETECTION_DTYPE: Final = np.dtype(
    [
        ("position_m", np.complex128),  # pole-local x + iy
        ("score", np.float64),
        ("class_index", np.int64),
        *((name, np.float64) for name in OPTIONAL_FIELD_LIMITS),
        # Calibration fills the rest.
        ("is_radar", np.bool_),
        ("log_odds", np.float64),  # of a real object
        ("class_log_likelihood", np.float64, CLASS_COUNT),
        ("variances_m2", np.float64, 2),  # along and across the line of sight
    ]
)

# float16 resolves only 6 cm at 100 m, so two more values hold the rounding errors of x and y.
POSITION_REMAINDERS: Final = [SCORE_COUNT, SCORE_COUNT + 1]
DETECTION_TOKEN_WIDTH: Final = SCORE_COUNT + 2
# [axis, 2]: sigma = c0 + c1 * range, along and across the line of sight, without a calibration.
DEFAULT_SIGMA_TERMS: Final = np.array([[0.1, 0.02], [0.1, 0.008]])
# [length or width, class]: the typical size.
CLASS_SIZES_M: Final = np.array([[4.5, 8.0, 12.0, 1.8, 0.6], [1.8, 2.5, 2.55, 0.6, 0.6]])
_UNUSUAL_WIDTH_LOG_RATIO: Final = 0.2
# Group i + 1 has the modality mask, the presence of a heading and the presence of a size of row i.
# Any sensor that measures no radial speed counts as a camera.
DETECTION_GROUPS: Final = tuple(
    itertools.product((1 << CAMERA, 1 << CAMERA | 1 << RADAR, 1 << RADAR), (0, 1), (0, 1))
)


def compute_default_variances(positions_m: NDArray[np.complex128]) -> NDArray[np.float64]:
    """Return [detection, axis]: the variances that a token states its own relative to."""
    offsets_m, slopes = DEFAULT_SIGMA_TERMS.T
    return np.asarray((offsets_m + np.abs(positions_m)[:, None] * slopes) ** 2)


def _complete_sizes(detections: Detections) -> NDArray[np.float64]:
    """Return [detection, length or width] in metres. A token has both dimensions or neither.

    A typical length dilutes the lengths that other sensors measure, so only an unusual width is
    worth one.
    """
    sizes_m = np.column_stack([detections["length_m"], detections["width_m"]])
    typical_m = CLASS_SIZES_M.T[detections["class_index"]]
    is_unusual = np.abs(np.log(sizes_m[:, 1] / typical_m[:, 1])) > _UNUSUAL_WIDTH_LOG_RATIO
    has_size = np.isfinite(sizes_m[:, 0]) | is_unusual
    return np.where(np.isnan(sizes_m) & has_size[:, None], typical_m, sizes_m)


def build_detection_tokens(detections: Detections, object_log_odds: float) -> NDArray[np.float16]:
    """Return [detection, DETECTION_TOKEN_WIDTH] for calibrated detections."""
    values = np.zeros((len(detections), DETECTION_TOKEN_WIDTH))
    positions_m, headings_rad = detections["position_m"], detections["heading_rad"]
    xy_m = values[:, [X_SCORE, Y_SCORE]] = np.column_stack([positions_m.real, positions_m.imag])
    values[:, POSITION_REMAINDERS] = xy_m - xy_m.astype(np.float16)
    values[:, HEADING_COS_SCORE] = np.cos(headings_rad)
    values[:, HEADING_SIN_SCORE] = np.sin(headings_rad)
    values[:, SPEED_SCORE] = detections["radial_speed_m_s"]
    noise_factors = detections["variances_m2"] / compute_default_variances(positions_m)
    values[:, [RADIAL_NOISE_SCORE, TANGENTIAL_NOISE_SCORE]] = np.log(noise_factors)
    values[:, OBJECTNESS_SCORE] = detections["log_odds"] - object_log_odds
    values[:, FIRST_CLASS_SCORE:LENGTH_SCORE] = detections["class_log_likelihood"]
    values[:, [LENGTH_SCORE, WIDTH_SCORE]] = np.log(_complete_sizes(detections))
    is_present = np.isfinite(values)
    modality_indices = is_present[:, SPEED_SCORE] * (1 + detections["is_radar"])
    has_size = is_present[:, LENGTH_SCORE] & is_present[:, WIDTH_SCORE]
    groups = 1 + 4 * modality_indices + 2 * is_present[:, HEADING_COS_SCORE] + has_size
    values[:, FIRST_FLAG_SCORE:SCORE_COUNT] = groups[:, None] >> np.arange(FLAG_COUNT) & 1
    return np.where(is_present, values, 0).astype(np.float16)
