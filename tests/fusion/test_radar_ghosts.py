"""A radar repeats moving cars beside the lanes, where no camera has seen traffic."""

import cmath
import math

import numpy as np
import pytest

from polefuse.constants import CAR, CYCLIST
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.radar_users import (
    RadarUserSite,
    count_second_reflection_errors,
    create_car,
)
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

SQUARE_M = ((-90, -90), (90, -90), (90, 90), (-90, 90))


class SideLobeSite(DetectionSite):
    """The radar also reports each car 17 degrees to its side, with a score of 0.6."""

    def _detect_users(self, sensor, name, *arguments):
        detections = super()._detect_users(sensor, name, *arguments)
        for item in detections[: len(detections) * (name == "radar")]:
            ghost_m = complex(item["x_m"], item["y_m"]) * cmath.rect(1, math.radians(17))
            detections.append(item | {"x_m": ghost_m.real, "y_m": ghost_m.imag, "score": 0.6})
        return detections


def test_weak_radar_ghost_in_the_declared_fields_of_four_cameras_is_not_published():
    sensor_names = (("camera", "radar"), *[("camera",)] * 3)
    users = [RoadUser(CAR, 1, step, create_path(-60 - 2j, 10)[:240]) for step in (140, 340)]
    site = SideLobeSite(Case(sensor_names=sensor_names), [users])
    for encoder in site._encoders:
        encoder.set_field_of_view(SQUARE_M)
    site._encoders[0].set_field_of_view(SQUARE_M, "radar")
    counts = site.count_errors(29)
    assert counts["road_user"] > 100
    assert counts["false"] <= 0.05 * counts["road_user"]


def test_mirror_image_behind_a_wall_along_the_road_is_not_published():
    cars, ghosts = (
        [create_car(start_m, 10, step) for step in (20, 220, 420)]
        for start_m in (-60 - 2j, -60 - 14j)
    )
    counts = RadarUserSite(cars, ghosts).count_errors(31)
    assert counts["road_user"] > 100 and counts["false"] <= 0.05 * counts["road_user"]


@pytest.mark.parametrize("lead_m", [-8, 8])
def test_weak_car_that_draws_level_with_another_stays_published(lead_m):
    cars = [create_car(-60 - 2j, 10, step) for step in (20, 220, 420)]
    speeds_m_s = 10 - lead_m / 5 * (np.arange(300) < 5 / STEP_S)
    path_m = -60 + lead_m - 8j + STEP_S * np.cumsum(speeds_m_s)
    weak_cars = [RoadUser(CAR, 1, 420, path_m.tolist())]
    site = RadarUserSite(cars + weak_cars, weak_cars)
    site.run_until(site.convert_time(24))
    counts = site.count_errors(31)
    assert counts["road_user"] > 100 and not counts["missed"]


@pytest.mark.parametrize(
    ("source_class", "label", "offset_m", "speed_m_s"),
    [(CAR, CYCLIST, -7j, 9), (CAR, CAR, -4.5j, 6), (CYCLIST, CYCLIST, -5, 6)],
)
def test_weak_cyclist_who_keeps_pace_with_another_road_user_is_published(
    source_class, label, offset_m, speed_m_s
):
    earlier = [
        RoadUser(label, 1, step, create_path(-60 - 2j + offset_m, 10)[:240])
        for step in (0, 60, 120)
    ]
    source = RoadUser(source_class, 1, 420, create_path(-40 - 2j, speed_m_s))
    cyclist = RoadUser(label, 1, 420, create_path(-40 - 2j + offset_m, speed_m_s))
    site = RadarUserSite([*earlier, source, cyclist], [cyclist])
    site.run_until(site.convert_time(22))
    counts = site.count_errors(28)
    assert counts["road_user"] > 100 and not counts["missed"]


def test_weak_cyclist_who_follows_a_car_towards_the_radar_is_published():
    earlier = [create_car(-60 + 11j, 10, step) for step in (0, 60, 120)]
    cyclist = create_car(-53 + 11j, 5.5, 300)
    site = RadarUserSite([*earlier, create_car(-45 + 11j, 5.5, 300), cyclist], [cyclist])
    site.run_until(site.convert_time(16))
    counts = site.count_errors(24)
    assert counts["road_user"] > 100 and not counts["missed"]


def test_second_reflection_of_a_slow_car_is_withheld_once_its_velocity_shows_it():
    counts = count_second_reflection_errors(5, -2j)
    print(counts)
    assert counts["false"] <= 0.5 * counts["road_user"]
