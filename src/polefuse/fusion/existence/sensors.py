"""Learns, while running, what each sensor's scores mean, what it invents, and where it can see.

Every estimate is a posterior mean: the sums of SENSOR_DTYPE plus the pseudo-counts of a prior.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.existence.state import RANGE_BIN_COUNT
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.poles import find_bearing_bin
from polefuse.fusion.slots import Record, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.lanes import prefetch_record

_MAX_PERIOD_FRAMES: Final = 7  # a longer interval between two tokens is a gap
_MAX_PERIOD_COUNT: Final = 20.0
_RATE_MEMORY_S: Final = 120.0
_PRIOR_OBSERVED_S: Final = 10.0
_PRIOR_IMAGE_COUNT: Final = 10.0
_START_TIME_S: Final = 1.0  # the objects that are present at a start appear within about this
_MAX_START_TIME_S: Final = 20 * _START_TIME_S  # their rate is then below rounding errors
_MAX_GAP_S: Final = 3.0  # after a longer time without images, the sensor starts again
_PRIOR_REAL_WEIGHT: Final = 3.0
_PRIOR_VARIANCE: Final = 0.6
_MAX_SCORE_WEIGHT: Final = 500.0
_TAIL_DENSITY: Final = 0.2  # of the log-odds of a road user that looks unlike the others
_PRIOR_REPEAT_COUNTS: Final = (17.0, 20.0)
_MAX_REPEAT_COUNT: Final = 1000.0
_MAX_BOX_COUNT: Final = 2000.0
_MAX_DETECTION_PROBABILITY: Final = 0.95
_PRIOR_BIAS_WEIGHT: Final = 2.0
_MAX_BIAS_WEIGHT: Final = 100.0
_MAX_BIAS_M2: Final = 1.0
_RANGE_BIN_M: Final = 8.0
_PRIOR_VISIBILITY: Final = 0.4
# Each level of the map is the prior of the next, with the weight of this many opportunities.
_PRIOR_VISIBILITY_COUNT: Final = 1.0
_MAX_VISIBILITY_COUNT: Final = 30.0


@internal_kernel
def record_token(sensor: Record, frame: int) -> None:
    """Record that the sensor has a token in frame."""
    frame_count = count_frames(sensor.token_frame, frame)
    if not sensor.has_tokens:
        sensor.has_tokens = True
    elif 0 < frame_count <= _MAX_PERIOD_FRAMES:
        sensor.period_count = min(sensor.period_count + 1, _MAX_PERIOD_COUNT)
        sensor.period_s += (frame_count * FRAME_PERIOD_S - sensor.period_s) / sensor.period_count
    sensor.token_frame = frame


@internal_kernel
def record_image(sensor: Record, has_summary: bool, is_alone: bool, frame: int) -> None:
    """Set has_image. A summary does not say which sensors of its pole have a new image."""
    elapsed_s = count_frames(sensor.image_frame, frame) * FRAME_PERIOD_S
    is_due = is_alone or abs(elapsed_s) > sensor.period_s - FRAME_PERIOD_S / 2
    has_token = sensor.has_tokens and sensor.token_frame == frame
    sensor.has_image = sensor.is_present and (has_token or (has_summary and is_due))
    if sensor.has_image:
        sensor.running_s *= abs(elapsed_s) < _MAX_GAP_S
        retention = 1 - sensor.period_s / _RATE_MEMORY_S
        sensor.image_frame, sensor.running_s = frame, sensor.running_s + sensor.period_s
        sensor.observed_s = retention * sensor.observed_s + sensor.period_s
        sensor.image_count = retention * sensor.image_count + 1
        sensor.clutter_count *= retention
        sensor.transient_count *= retention


@internal_kernel
def get_initial_birth_rate(sensor: Record, parameters: Record) -> float:
    """Return the first detections per second of road users that were there before the start."""
    if sensor.running_s > _MAX_START_TIME_S:
        return 0.0
    decay = math.exp(-sensor.running_s / _START_TIME_S)
    return float(parameters.initial_object_count * decay / _START_TIME_S)


@internal_kernel
def get_clutter_count(sensor: Record, parameters: Record) -> float:
    """Return the mean number of false detections per image that do not recur."""
    count = sensor.clutter_count + _PRIOR_IMAGE_COUNT * parameters.prior_clutter_count
    return float(count / (sensor.image_count + _PRIOR_IMAGE_COUNT))


@internal_kernel
def get_transient_rate(sensor: Record, parameters: Record) -> float:
    """Return how many transient false sources appear per second."""
    count = sensor.transient_count + _PRIOR_OBSERVED_S * parameters.prior_transient_rate
    return float(count / (sensor.observed_s + _PRIOR_OBSERVED_S))


@internal_kernel
def add_sample(
    moments: NDArray[np.float32], value: float, weight: float, max_weight: float
) -> None:
    """Add weight times each power of value to moments, whose total weight is limited."""
    retention, term = min(1.0, max_weight / (moments[0] + weight + 1e-9)), 1.0 * weight
    for power in range(len(moments)):
        moments[power] = retention * (moments[power] + term)
        term *= value


@internal_kernel
def record_score(moments: NDArray[np.float32], log_odds: float, weight: float) -> None:
    """Add a detection to real_moments or false_moments."""
    add_sample(moments, log_odds, weight, _MAX_SCORE_WEIGHT)


@internal_kernel
def get_real_mean(sensor: Record, category: int, parameters: Record) -> float:
    """Return the mean log-odds of the sensor's real detections."""
    total = sensor.real_moments[category, 1] + _PRIOR_REAL_WEIGHT * parameters.prior_real_log_odds
    return float(total / (sensor.real_moments[category, 0] + _PRIOR_REAL_WEIGHT))


@internal_kernel
def get_false_mean(sensor: Record, parameters: Record) -> float:
    """Return the mean log-odds of the sensor's false detections."""
    weight = parameters.prior_false_weight
    total = sensor.false_moments[1] + weight * parameters.prior_false_log_odds
    return float(total / (sensor.false_moments[0] + weight))


@internal_kernel
def record_bias(sensor: Record, square_m2: float, weight: float) -> None:
    """Add a squared error per axis that has persisted for one road user."""
    add_sample(sensor.bias_moments, min(square_m2, _MAX_BIAS_M2), weight, _MAX_BIAS_WEIGHT)


@internal_kernel
def get_bias_variance(sensor: Record, parameters: Record) -> float:
    """Return the variance per axis of the errors that persist for one road user."""
    total_m2 = max(sensor.bias_moments[1], 0.0) + _PRIOR_BIAS_WEIGHT * parameters.prior_bias_m**2
    return float(total_m2 / (sensor.bias_moments[0] + _PRIOR_BIAS_WEIGHT))


@internal_kernel
def compare_scores(sensor: Record, category: int, view: Record, parameters: Record) -> float:
    """Return the log-likelihood ratio of the view's mean_log_odds, for false against real."""
    moments = sensor.real_moments[category]
    weight, total, square = moments[0], moments[1], moments[2]
    variance = square - total * total / (weight + 1e-6) + _PRIOR_REAL_WEIGHT * _PRIOR_VARIANCE
    share = parameters.object_variance_share
    variance *= (share + (1 - share) / max(view.score_weight, 1.0)) / (weight + _PRIOR_REAL_WEIGHT)
    variance += parameters.object_variance
    real_mean, false_mean = (
        get_real_mean(sensor, category, parameters),
        get_false_mean(sensor, parameters),
    )
    # A higher score is never evidence against a road user, nor a lower one for it.
    real = math.exp(-(min(view.mean_log_odds - real_mean, 0.0) ** 2) / (2 * variance))
    real += parameters.real_tail_share * _TAIL_DENSITY * math.sqrt(2 * math.pi * variance)
    return float(
        -(max(view.mean_log_odds - false_mean, 0.0) ** 2) / (2 * variance) - math.log(real)
    )


@internal_kernel
def record_repeat(sensor: Record, hit: float, weight: float) -> None:
    """Record whether the sensor has a road user again that its previous image had."""
    add_sample(sensor.repeat_counts, hit, weight, _MAX_REPEAT_COUNT)


@internal_kernel
def get_detection_probability(sensor: Record) -> float:
    """Return the probability that an image has a road user that is visible."""
    hit_count = sensor.repeat_counts[1] + _PRIOR_REPEAT_COUNTS[0]
    probability = hit_count / (sensor.repeat_counts[0] + _PRIOR_REPEAT_COUNTS[1])
    return float(min(probability, _MAX_DETECTION_PROBABILITY))


@internal_kernel
def record_boxes(sensor: Record, category: int, first_count: float, second_count: float) -> None:
    """Record boxes that were a road user's first in their image, and boxes that were its second."""
    counts = sensor.second_box_counts[category]
    retention = 1 - first_count / _MAX_BOX_COUNT
    counts[0], counts[1] = retention * counts[0] + first_count, retention * counts[1] + second_count


@internal_kernel
def get_second_box_probability(sensor: Record, category: int, parameters: Record) -> float:
    """Return the probability that an image with a road user has another box of it."""
    counts, weight = sensor.second_box_counts[category], parameters.prior_box_count
    return float((counts[1] + weight * parameters.prior_second_box_share) / (counts[0] + weight))


@internal_kernel
def _find_cell(offset_m: complex) -> tuple[int, int]:
    range_bin = min(int(measure_length(offset_m) / _RANGE_BIN_M), RANGE_BIN_COUNT - 1)
    return find_bearing_bin(offset_m.real, offset_m.imag), max(range_bin, 0)


@internal_kernel
def prefetch_cells(sensor: Record, category: int, offset_m: complex, has_token: bool) -> None:
    """Start loading the counts at offset_m. Without has_token, both categories may be read."""
    bearing_bin = find_bearing_bin(offset_m.real, offset_m.imag)
    prefetch_record(sensor.bearing_counts[category, bearing_bin], 0, 1)
    prefetch_record(sensor.cell_counts[category, bearing_bin], 0, 1)
    prefetch_record(sensor.cell_counts[category ^ (not has_token), bearing_bin], 0, 1)


@internal_kernel
def record_visibility(
    sensor: Record, category: int, offset_m: complex, hit: float, weight: float
) -> None:
    """Record whether the sensor has a road user that is at offset_m from its pole."""
    bearing_bin, range_bin = _find_cell(offset_m)
    limit = _MAX_VISIBILITY_COUNT
    add_sample(sensor.total_counts[category], hit, weight, RANGE_BIN_COUNT * limit)
    add_sample(sensor.bearing_counts[category, bearing_bin], hit, weight, limit)
    add_sample(sensor.cell_counts[category, bearing_bin, range_bin], hit, weight, limit)


@internal_kernel
def _shrink_share(counts: NDArray[np.float32], prior: float) -> float:
    weight = _PRIOR_VISIBILITY_COUNT
    return float((counts[1] + weight * prior) / (counts[0] + weight))


@internal_kernel
def get_visibility(sensor: Record, category: int, offset_m: complex) -> float:
    """Return the share of the sensor's images that have a road user at offset_m from its pole."""
    bearing_bin, range_bin = _find_cell(offset_m)
    share = _shrink_share(sensor.total_counts[category], _PRIOR_VISIBILITY)
    share = _shrink_share(sensor.bearing_counts[category, bearing_bin], share)
    return _shrink_share(sensor.cell_counts[category, bearing_bin, range_bin], share)


@internal_kernel
def count_seen_users(sensor: Record, category: int, offset_m: complex) -> float:
    """Return how many road users the sensor has had at offset_m, or just beyond on that bearing."""
    (bearing_bin, range_bin), count = _find_cell(offset_m), 0.0
    for index in range(range_bin, min(range_bin + 2, RANGE_BIN_COUNT)):
        count += sensor.cell_counts[category, bearing_bin, index, 1]
    return count
