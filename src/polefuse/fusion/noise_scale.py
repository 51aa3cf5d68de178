"""Learns how noisy each sensor's positions are, relative to the variance that its bundle assumes.

A detection states no variance. With too large an assumed one, the motion filter takes the first
metres of a start or a turn for noise, and with too small a one it takes noise for motion. The
scale applies only to the filter: association must also allow for a sensor's lasting offsets.
"""

import math
from typing import Final

from polefuse.fusion.slots import Record, count_frames
from polefuse.jit import internal_kernel

# Over a longer interval between two tokens, an innovation shows motion and not noise.
MAX_SAMPLE_INTERVAL_S: Final = 0.42
# The geometric mean of the squared Mahalanobis distances that a right scale gives. It is 1.12 for
# Gaussian noise; a higher value keeps the filter responsive. See journal/detection-alarms.md.
_EXPECTED_DISTANCE: Final = 1.4
_MIN_LOG_RATIO: Final = -3.0  # of one distance to _EXPECTED_DISTANCE
_LOG_SCALE_RANGE: Final = (-4.0, 1.5)
_PRIOR_SAMPLE_COUNT: Final = 3.0
_MAX_SAMPLE_COUNT: Final = 100.0
_MIN_AGE_FRAMES: Final = 5  # A younger slot's prediction is too uncertain to show the noise.


@internal_kernel
def apply_noise_scale(pole: Record, token: Record, parameters: Record) -> None:
    """Set the token's noise_scale. Its quantization noise and noise floor are not scaled."""
    scale = max(math.exp(pole.log_noise_scales[token.sensor_index]), parameters.min_noise_scale)
    # The assumed variance may grow faster with the range than the true one. The scale of distant
    # objects would then take a near one's variance below the sensor's scatter.
    variance_m2 = math.sqrt(abs(token.xx_m2 * token.yy_m2 - token.xy_m2**2))
    variance_m2 *= parameters.position_variance_scale
    floor = min(parameters.min_scatter_share * token.scatter_m2 / (2 * variance_m2), 1.0)
    token.noise_scale = max(1 + token.position_share * (scale - 1), floor)


@internal_kernel
def update_noise_scale(
    pole: Record, token: Record, slot: Record, distance: float, frame: int
) -> None:
    """Learn from the squared Mahalanobis distance of the token's position innovation."""
    if slot.estimate.existence < 0.5 or count_frames(slot.birth_frame, frame) < _MIN_AGE_FRAMES:
        return
    sensor, (lowest, highest) = token.sensor_index, _LOG_SCALE_RANGE
    count = min(pole.noise_sample_counts[sensor] + 1, _MAX_SAMPLE_COUNT)
    log_ratio = max(math.log(max(distance, 1e-6) / _EXPECTED_DISTANCE), _MIN_LOG_RATIO)
    log_scale = pole.log_noise_scales[sensor] + log_ratio / (count + _PRIOR_SAMPLE_COUNT)
    pole.noise_sample_counts[sensor] = count
    pole.log_noise_scales[sensor] = min(max(log_scale, lowest), highest)
