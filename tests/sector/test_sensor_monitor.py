"""`status` names the poles whose sensors miss the requirements."""

import pytest

from tests.support.pole.detectors import Detector, DetectorCluster, build_cars, list_pedestrians

CARS = build_cars()


def list_users(time_s):
    return CARS(time_s) + list_pedestrians(time_s)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"rate_hz": 3}, "3 images/s"),
        ({"delay_s": 0.4}, "0.40 s latency"),
        ({"noise_m": 0.5}, "m scatter"),
    ],
)
def test_only_the_pole_below_a_requirement_is_named(options, expected):
    sufficient = Detector(list_users, rate_hz=5, delay_s=0.25, noise_m=0.3)
    cluster = DetectorCluster([[sufficient], [Detector(list_users, **options)]])
    cluster.run_frames(80)
    [(pole, text)] = cluster.get_status().weak_sensors.items()
    assert pole == 1 and expected in text and "," not in text


def test_small_budget_is_not_taken_for_a_slow_sensor():
    cluster = DetectorCluster([[Detector(list_users)]] * 4, budget_mbit_s=0.03)
    cluster.run_frames(150)
    assert not cluster.get_status().weak_sensors
