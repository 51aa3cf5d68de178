"""A detector without sizes calls a pickup a truck, and a minibus a bus."""

import numpy as np
import pytest

from polefuse.constants import BUS, CAR, TRUCK
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import DisagreeingSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

STOP_M = -15 - 2j


def create_stopping_user(class_index):
    remaining_s = np.maximum(6 - STEP_S * np.arange(1000), 0)
    return RoadUser(class_index, 1, 0, list(STOP_M - 0.7 * remaining_s**2))


def count_likely_objects(site):
    site.run_frames(70)
    return np.array([(item.objects.scores >= 0.5).sum() for item in site.run_frames(200)])


@pytest.mark.parametrize("pole_count", [1, 4])
@pytest.mark.parametrize(("class_index", "distance_m"), [(TRUCK, 4.2), (BUS, 6.75), (BUS, 5.6)])
def test_vehicle_just_ahead_of_a_short_one_stays_published(pole_count, class_index, distance_m):
    users = [create_stopping_user(class_index), RoadUser(CAR, 1, 0, [STOP_M + distance_m] * 1000)]
    case = Case(pole_count=pole_count, rates_hz=(5,), miss_probability=0.05)
    assert (count_likely_objects(DetectionSite(case, [users])) == 2).mean() > 0.98


def test_occasional_box_on_the_front_of_a_bus_is_no_vehicle():
    random = np.random.default_rng(1)
    users = [create_stopping_user(BUS), RoadUser(CAR, 1, 140, [STOP_M + 4.5] * 1000)]
    site = DisagreeingSite(
        Case(pole_count=1), users, lambda _, boxes: boxes[: 1 + (random.random() < 0.1)]
    )
    assert (count_likely_objects(site) == 1).mean() > 0.98
