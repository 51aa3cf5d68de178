"""A wrong survey is corrected although every pole of the intersection is often occluded."""

import numpy as np
import pytest

from tests.fusion.test_shared_road_users import (
    DURATION_S,
    OCCLUSION_PERIOD_S,
    StreetSite,
    generate_street,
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


def check_occluded_correction(seed, probability):
    users = generate_street(seed, 8, 1e-3)
    site = StreetSite(seed, users, build_visibility(seed, len(users), probability), (0,) * 4)
    site.move_pole(2, 4j, 0)
    site.run_until(site.convert_time(45))
    assert site.measure_disagreement(2) < 0.6
    assert site.get_fusion().pole_health.is_misaligned.tolist() == [False, False, True, False]


@pytest.mark.parametrize(("seed", "probability"), [(0, 0.65), (8, 0.5), (106, 0.5), (111, 0.65)])
def test_wrong_survey_of_one_of_four_occluded_poles_is_corrected(seed, probability):
    check_occluded_correction(seed, probability)
