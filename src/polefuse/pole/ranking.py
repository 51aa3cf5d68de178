"""Describes a pole's tokens to the network that values them."""

import math
from typing import Final

import numpy as np

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S
from polefuse.jit import internal_kernel
from polefuse.planner.hints import (
    CENTRE_STEP_M,
    PRICE_LEVEL,
    PRIORITIES_PER_LEVEL,
    compute_log_value,
    get_range_m,
)
from polefuse.planner.value import Record

NO_LEVEL: Final = -1
MAX_AGE_FRAMES: Final = 30
# The logarithms of values are centred on this, and divided by LOG_VALUE_SCALE.
TYPICAL_LOG_VALUE: Final = -4.0
LOG_VALUE_SCALE: Final = 2.0
_MAX_RANGE_M: Final = 120.0
# The network was fitted at the default range_m. It values a token in a longer one like a token at
# this range, which is near the default's edge.
_DISTANT_RANGE_M: Final = 45.0
_TRACKING_MARGIN_M: Final = 10.0

# The inputs of the token network, each roughly within -2 to 2.
TOKEN_FEATURES: Final = np.dtype(
    [
        # The grant.
        *((name, "f4") for name in ("bias", "price", "is_window", "has_levels")),
        *((name, "f4") for name in ("has_gain", "gain", "is_improbable")),
        # The token and its track.
        *((name, "f4") for name in ("confidence", "inverse_age", "variance", "range", "surprise")),
        *((name, "f4") for name in ("has_camera", "has_radar", "radial_speed", "speed")),
        ("classes", "f4", CLASS_COUNT),
        # The change since the pole last sent a token of the track.
        *((name, "f4") for name in ("is_reported", "novelty", "age", "variance_change")),
        *((name, "f4") for name in ("camera_change", "radar_change", "speed_change", "deviation")),
    ],
    align=True,
)
TOKEN_FEATURE_COUNT: Final = TOKEN_FEATURES.itemsize // 4


@internal_kernel
def _compress_length(vector: complex) -> float:
    return min(math.sqrt(math.sqrt(vector.real**2 + vector.imag**2)), 4.0)


@internal_kernel
def _scale_level(header: Record, level: int) -> float:
    log_value = compute_log_value(header.base_priority + level * PRIORITIES_PER_LEVEL)
    return (log_value - TYPICAL_LOG_VALUE) / LOG_VALUE_SCALE


@internal_kernel
def _describe_change(features: Record, state: Record) -> None:
    token, sent = state.current, state.sent
    age_frames = min(abs(state.seen_frame - state.sent_frame), MAX_AGE_FRAMES)
    features.is_reported, features.novelty = 1, 1 / state.sent_count
    features.age = 3 * age_frames / (age_frames + 4) - 1.5
    change_m2 = token.variance_m2 - sent.variance_m2
    features.variance_change = 2 * change_m2 / (token.variance_m2 + sent.variance_m2)
    features.camera_change = 1.0 * token.has_camera - sent.has_camera
    features.radar_change = 1.0 * token.has_radar - sent.has_radar
    if token.has_radar and sent.has_radar:
        features.speed_change = min(abs(token.radial_speed_m_s - sent.radial_speed_m_s), 3.0)
    predicted_m = sent.position_m + age_frames * FRAME_PERIOD_S * sent.velocity_m_s
    features.deviation = _compress_length(token.position_m - predicted_m)


@internal_kernel
def describe_token(features: Record, state: Record, level: int, header: Record) -> None:
    """Fill the zeroed features of state.current, which has a position.

    level is the server's for the token's index. It assumes a token like the last one sent.
    """
    token = state.current
    features.bias, features.is_window = 1, header.min_priority > 0
    features.price = _scale_level(header, PRICE_LEVEL)
    if state.is_reported:
        _describe_change(features, state)
        features.has_gain, features.is_improbable = level > 0, level == 0
        features.gain = features.has_gain * _scale_level(header, level)
    features.confidence, features.inverse_age = 4 * token.confidence - 3, 6 / (2 + token.view_count)
    features.variance = min(max(math.log(token.variance_m2), -3.0), 3.0)
    max_range_m, published_m = _MAX_RANGE_M, get_range_m(header)
    if published_m:
        centre_m = CENTRE_STEP_M * complex(header.centre_x, header.centre_y)
        if abs(token.position_m - centre_m) <= published_m + _TRACKING_MARGIN_M:
            max_range_m = _DISTANT_RANGE_M
    features.range = min(token.range_m, max_range_m) / 25 - 1.5
    features.surprise = math.sqrt(token.surprise)
    features.has_camera, features.has_radar = token.has_camera, token.has_radar
    features.radial_speed = math.sqrt(min(abs(token.radial_speed_m_s), 16.0)) / 2
    features.speed = _compress_length(token.velocity_m_s) / 2
    for index in range(CLASS_COUNT):
        features.classes[index] = 2 * token.class_probabilities[index]
