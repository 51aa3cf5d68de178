"""Shared helpers for the tests of small grants."""

from tests.support.pole.detectors import RoadUser, build_cars

CARS = build_cars()
WAITING_CARS = [
    RoadUser("car", complex(x_m, y_m))
    for x_m in range(-24, 25, 8)
    for y_m in (-20, -14, -8, 8, 14, 20)
]


def list_cars(time_s):
    return WAITING_CARS + CARS(time_s)
