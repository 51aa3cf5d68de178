"""Queues resemble each other, but show no shared road user."""

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.masked_detectors import MaskedSite
from tests.support.fusion.proposals import (
    assert_no_faults,
    measure_applied_disagreement,
    watch_site,
)
from tests.support.fusion.shared_road_users import StreetSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser, _drive_lane

DURATION_S = 70
PHASE_STEP_COUNT = round(30 / STEP_S)


def generate_cars(random, direction, lane_offset_m, end_s):
    """Return cars that start until end_s, at the speed of a discharging queue."""
    positions_m = list(direction * (np.arange(-70, 0, 7.3 * STEP_S) - 1j * lane_offset_m))
    starts_s = [time_s + random.uniform(0, 0.9) for time_s in np.arange(0, end_s, 2.2)]
    return [RoadUser(CAR, direction, round(time_s / STEP_S), positions_m) for time_s in starts_s]


@pytest.mark.parametrize("seed", range(3))
def test_queue_is_not_matched_with_the_moving_traffic_of_another_approach(seed):
    random = np.random.default_rng(seed)
    users = generate_cars(random, -1j, 5, DURATION_S) + generate_cars(random, 1, 1.75, 15)
    for index in range(8):
        positions_m = [-14 - 6.5 * index - 1.75j] * round(DURATION_S / STEP_S)
        users.append(RoadUser(CAR, 1, round((22 + index) / STEP_S), positions_m))
    site = DetectionSite(Case(seed, DURATION_S, outward_count=4, field_deg=120), [users])
    assert_no_faults(site, DURATION_S)


def create_queue_site(seed):
    """Two poles each see one of two lanes with independent arrivals. A red phase ends at 0 s."""
    random, is_green = np.random.default_rng(seed), np.repeat([0, 1, 0, 1], PHASE_STEP_COUNT)
    near, far = (_drive_lane(random, 1, [CAR], is_green, headway_s=4) for _ in range(2))
    far = [user._replace(positions_m=[item - 3.3j for item in user.positions_m]) for user in far]
    users = [user._replace(first_step=user.first_step - PHASE_STEP_COUNT) for user in near + far]
    return StreetSite(seed, users, lambda pole, index, _: pole == (index >= len(near)), (0, 0))


@pytest.mark.parametrize("seed", [1, 2, 5])
def test_adjacent_queues_with_independent_arrivals_keep_their_survey(seed):
    site = create_queue_site(seed)
    assert_no_faults(site, 80)
    assert measure_applied_disagreement(site, 1) < 1


def test_opposite_approaches_of_masked_detectors_cause_no_proposal():
    """Two queues that start at one green match after a turn of 180 degrees."""
    assert_no_faults(MaskedSite(0), 20)


@pytest.mark.parametrize("seed", range(1, 9))
def test_correct_pole_with_masked_detectors_is_not_inconsistent(seed):
    """After about 40 s, the views of the other poles cover all lanes of pole 1."""
    assert not any(item.is_inconsistent.any() for item in watch_site(MaskedSite(seed), 60))
