"""Small grants, with objects that other poles cover or that are too far away to be published."""

import pytest

from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, build_cars
from tests.support.pole.sensors import assert_correct

CARS = build_cars()
NEAR_CARS = [
    RoadUser("car", complex(x_m, y_m)) for x_m in range(-24, 25, 8) for y_m in (-16, -9, 9, 16)
]
DISTANT_CARS = [
    RoadUser("car", complex(x_m, y_m)) for x_m in range(-20, 21, 8) for y_m in (-58, -52, 52, 58)
]


@pytest.mark.parametrize(("pole_count", "budget_mbit_s"), [(4, 0.012), (4, 0.014), (1, 0.012)])
def test_results_with_every_road_user_are_complete(pole_count, budget_mbit_s):
    def list_cars(time_s):
        return NEAR_CARS + DISTANT_CARS + CARS(time_s)

    cluster = DetectorCluster(pole_count * [[Detector(list_cars)]], budget_mbit_s=budget_mbit_s)
    cluster.run_frames(50)
    assert_correct(cluster.count_errors(list_cars, 200))
