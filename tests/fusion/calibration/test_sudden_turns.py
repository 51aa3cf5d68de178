"""A pole's own view shows its turn, at any phase of the comparison period."""

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.proposals import (
    assert_no_faults,
    measure_applied_disagreement,
    watch_site,
)
from tests.support.fusion.shared_road_users import StreetSite, generate_lane
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.fusion.sudden_turns import measure_residual_turn


@pytest.mark.parametrize("turn_deg", [0, 4, 8, 20, -45, 120])
def test_sudden_turn_of_a_lone_pole_is_corrected(turn_deg):
    for seed in range(6):
        assert measure_residual_turn(seed, turn_deg, 6 + 0.1 * seed) < 1.5, f"seed {seed}"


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


@pytest.mark.parametrize("seed", [3, 4])
def test_correction_of_a_turned_pole_is_not_withdrawn_beside_an_adjacent_lane(seed):
    site = create_knocked_site(seed)
    site.run_until(site.convert_time(21))
    for health in watch_site(site, 60):
        assert measure_applied_disagreement(site, 1) < 1
        assert health.is_knocked.tolist() == [True, False] and health.weights.all()


def test_pole_that_is_turned_back_returns_to_its_survey():
    site = create_knocked_site(0)
    site.run_until(site.convert_time(28))
    assert "corrected provisionally" in site.get_status().list_pole_faults()["misaligned"][0]
    site.move_pole(0, 0, -15)
    site.run_until(site.convert_time(30))
    assert_no_faults(site, 33)
