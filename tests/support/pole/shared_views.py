"""A scene of parked cars that every pole sees, some too far away to be published."""

from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, build_cars
from tests.support.pole.sensors import assert_correct

CARS = build_cars()
NEAR_CARS = [
    RoadUser("car", complex(x_m, y_m)) for x_m in range(-24, 25, 8) for y_m in (-16, -9, 9, 16)
]
DISTANT_CARS = [
    RoadUser("car", complex(x_m, y_m)) for x_m in range(-20, 21, 8) for y_m in (-58, -52, 52, 58)
]


def list_cars(time_s):
    return NEAR_CARS + DISTANT_CARS + CARS(time_s)


def check_complete_results(pole_count, budget_mbit_s):
    cluster = DetectorCluster(pole_count * [[Detector(list_cars)]], budget_mbit_s=budget_mbit_s)
    cluster.run_frames(50)
    assert_correct(cluster.count_errors(list_cars, 200))
