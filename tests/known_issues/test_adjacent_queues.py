"""Queues that leave one signal together are not one lane."""

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.shared_road_users import StreetSite
from tests.support.fusion.signal_traffic import STEP_S, _drive_lane
from tests.support.known_issues import mark_known_issue

PHASE_STEP_COUNT = round(30 / STEP_S)


def create_queue_site(seed):
    """Two poles each see one of two lanes with independent arrivals. A red phase ends at 0 s."""
    random, is_green = np.random.default_rng(seed), np.repeat([0, 1, 0, 1], PHASE_STEP_COUNT)
    near, far = (_drive_lane(random, 1, [CAR], is_green, headway_s=4) for _ in range(2))
    far = [user._replace(positions_m=[item - 3.3j for item in user.positions_m]) for user in far]
    users = [user._replace(first_step=user.first_step - PHASE_STEP_COUNT) for user in near + far]
    return StreetSite(seed, users, lambda pole, index, _: pole == (index >= len(near)), (0, 0))


@mark_known_issue("queues that leave a signal together match as one lane with a wrong survey does")
@pytest.mark.parametrize("seed", [1, 2])
def test_adjacent_queues_with_independent_arrivals_keep_their_survey(seed):
    site = create_queue_site(seed)
    site.run_until(site.convert_time(25))
    assert site.measure_disagreement(1) < 1
