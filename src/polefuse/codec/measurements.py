"""What the token head reads from a batch of tokens."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# Columns of position_covariance_m2, and of quantization_variances.
XX, XY, YY = range(3)
POSITION_COLUMN, HEADING_COLUMN, SPEED_COLUMN = range(3)


class Measurements(NamedTuple):
    """One row per token, in pole-local coordinates.

    Variances include the quantization noise of the token's rate. A field that the token does not
    measure has infinite variance.
    """

    objectness_log_ratio: NDArray[np.float32]  # [token], posterior minus prior log-odds of real
    modalities: NDArray[np.bool_]  # [token, modality]; all false for an unused token
    class_log_likelihood: NDArray[np.float32]  # [token, class], without the class prior
    position_xy_m: NDArray[np.float32]  # [token, 2]
    position_covariance_m2: NDArray[np.float32]  # [token, 3]: xx, xy, yy
    heading_rad: NDArray[np.float32]  # [token]
    heading_variance_rad2: NDArray[np.float32]  # [token], without front-to-back reversals
    radial_speed_m_s: NDArray[np.float32]  # [token], positive away from the pole
    radial_speed_variance_m2_s2: NDArray[np.float32]  # [token]
    bearing_rad: NDArray[np.float32]  # [token], for tokens without a position
    bearing_variance_rad2: NDArray[np.float32]  # [token]
    # [token, 3]: the part of the variances that is quantization noise, 0 for float16. Position
    # (m2 per axis, the mean of radial and tangential), heading (rad2), radial speed (m2/s2).
    quantization_variances: NDArray[np.float32]
    size_m: NDArray[np.float32]  # [token, 2]: length, width; always finite and positive
    size_variance_m2: NDArray[np.float32]  # [token, 2]
    # [token]: objectness_log_ratio without the term for the token's modalities and range, which
    # repeats in every frame.
    objectness_evidence: NDArray[np.float32]
