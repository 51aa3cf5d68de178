"""Shared helpers for the tests of occluded poles."""

import numpy as np

from tests.support.fusion.shared_road_users import (
    DURATION_S,
    OCCLUSION_PERIOD_S,
)


def build_visibility(seed, user_count, probability):
    """Return is_visible for four poles, which detect a road user in a period with probability."""
    random = np.random.default_rng(seed)
    random.choice(2, 2)  # advances the generator to the scenes that first showed the bug
    phases_s = random.uniform(0, OCCLUSION_PERIOD_S, user_count)
    is_detected = random.random((4, user_count, DURATION_S)) < probability

    def is_visible(pole, index, time_s):
        period_index = int((time_s + phases_s[index]) // OCCLUSION_PERIOD_S)
        return time_s > 0 and is_detected[pole, index, period_index]

    return is_visible
