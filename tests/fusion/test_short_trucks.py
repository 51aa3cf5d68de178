"""A detector without sizes calls a pickup a truck, and a minibus a bus."""

import numpy as np
import pytest

from polefuse.constants import BUS, CAR, TRUCK
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import DisagreeingSite
from tests.support.fusion.near_sides import DisplacedSite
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


@pytest.mark.parametrize("distance_m", [5.6, 6.4])
def test_car_behind_a_short_bus_stays_published_if_no_camera_sees_both(distance_m):
    def find_point(pole, _, user, time_s):
        return user.get_position(time_s) if (pole == 0) == (user.class_index == BUS) else None

    car = create_stopping_user(CAR)
    car = car._replace(first_step=20, positions_m=[item - distance_m for item in car.positions_m])
    site = DisplacedSite(Case(pole_count=2), find_point, [create_stopping_user(BUS), car])
    assert (count_likely_objects(site) == 2).mean() > 0.98
