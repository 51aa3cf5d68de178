"""A vehicle that starts from rest must be followed promptly enough for an alarm."""

import numpy as np
import pytest

from polefuse.constants import CAR, PEDESTRIAN
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.fusion.starting_vehicles import check_starts

CONTACT_S = 5


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("rate_hz", [3, 5, 10])
def test_car_that_starts_towards_a_pedestrian_raises_an_alarm(rate_hz, seed):
    check_starts(seed, rate_hz)


@pytest.mark.parametrize("seed", range(8))
def test_hard_start_at_2_hz_raises_an_alarm_before_the_contact(seed):
    check_starts(seed, rate_hz=2)


@pytest.mark.parametrize("seed", range(8))
def test_starting_car_that_one_pole_sees_has_an_alarm_before_it_hits_a_pedestrian(seed):
    # It starts at 2 m/s2, 4 m from the pedestrian, and is a hazard for the last second.
    elapsed_s = np.maximum(np.arange(0, CONTACT_S + 2, STEP_S) - CONTACT_S + 2, 0)
    users = [
        RoadUser(PEDESTRIAN, 1j, 0, [0j] * len(elapsed_s)),
        RoadUser(CAR, 1, 0, list(elapsed_s**2 - 6.55 + 0j)),
    ]
    site = DetectionSite(Case(seed, pole_count=1, delays_s=(0.05,)), [users])
    site.run_until(site.convert_time(CONTACT_S - 2))
    assert any(item.hazards.is_alarm.any() for item in site.run_frames(18))
