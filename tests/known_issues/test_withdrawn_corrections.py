"""A correction that a pole's own view has shown must stay."""

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.shared_road_users import StreetSite, generate_lane
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.known_issues import check_precondition, mark_known_issue

PARKED_M = (-20 + 6j, -13 + 6j, -3 + 6j, 4 + 6j, 20 + 22j, 23 + 22j, -5 + 25j)


def create_knocked_site(seed):
    """Poles 0 and 1 each see one lane. Pole 0 also sees parked cars, and turns at 20 s."""
    random = np.random.default_rng(seed)
    near, far = (generate_lane(random, CAR, 1, y_m, 16) for y_m in (-2, -5.5))
    near += [RoadUser(CAR, 1, -200, [position_m] * 3000) for position_m in PARKED_M]
    site = StreetSite(seed, near + far, lambda pole, index, _: pole == (index >= len(near)), (0, 0))
    site.run_until(site.convert_time(20))
    site.move_pole(0, 0, 15)
    return site


@mark_known_issue("calibration replaces a turn that the pole's own view has shown")
@pytest.mark.parametrize("seed", [3, 4])  # 3 is turned by 85 degrees, 4 returns to its survey
def test_correction_of_a_turned_pole_is_not_withdrawn_beside_an_adjacent_lane(seed):
    site = create_knocked_site(seed)
    site.run_until(site.convert_time(21))
    check_precondition(site.measure_disagreement(1) < 1, "the turn is corrected")
    site.run_until(site.convert_time(45))
    assert site.measure_disagreement(1) < 1
