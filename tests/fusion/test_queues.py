"""A turn that puts one pole's queue on another's moving traffic shows no shared road user."""

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

DURATION_S = 70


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
    assert not site.count_errors(DURATION_S)["faulty_pole"]
