"""Alarms for vehicles that approach a waiting vehicle, from detections without headings."""

import numpy as np
import pytest

from polefuse.constants import BUS, CAR, TRUCK
from polefuse.fusion.sizes import CLASS_SIZES_M
from tests.support.fusion.detection_site import Case, DetectionSite, draw_case
from tests.support.fusion.detection_sweep import check_site
from tests.support.fusion.signal_traffic import DIRECTIONS, STEP_S, RoadUser

ARRIVAL_S = 16
TIMES_S = np.arange(0, ARRIVAL_S + 3, STEP_S)


def create_approach_site(seed, class_index, path_m):
    """On each approach, a vehicle of class_index stops, and another follows path_m.

    The origin of path_m is the position at which a car would touch the rear of the first vehicle.
    """
    stop_m = -20 - 1.75j
    leader_m = stop_m - 0.75 * np.maximum(7 - TIMES_S, 0) ** 2
    follower_m = stop_m - CLASS_SIZES_M[0, [class_index, CAR]].sum() / 2 + path_m
    users = [
        RoadUser(index, direction, 0, list(direction * positions_m))
        for direction in DIRECTIONS
        for index, positions_m in ((class_index, leader_m), (CAR, follower_m))
    ]
    return DetectionSite(Case(seed, scores=(0.7, 0.95), delays_s=(0.05,)), [users])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("class_index", [TRUCK, BUS])
def test_car_that_stops_behind_a_long_vehicle_causes_no_alarm(class_index, seed):
    # Braking at 2 m/s² to a gap of 4 m keeps the time to collision at 2 s or more.
    site = create_approach_site(seed, class_index, -4 - np.maximum(ARRIVAL_S - TIMES_S, 0) ** 2)
    assert not site.count_errors(ARRIVAL_S + 1)["alarm"]


@pytest.mark.parametrize("speed_m_s", [5, 12])
@pytest.mark.parametrize("class_index", [CAR, TRUCK, BUS])
def test_car_that_does_not_brake_has_an_alarm_1_s_before_the_collision(class_index, speed_m_s):
    site = create_approach_site(0, class_index, speed_m_s * (TIMES_S - ARRIVAL_S))
    site.run_until(site.convert_time(ARRIVAL_S - 1.1))
    assert site.run_frames(1)[-1].hazards.is_alarm.sum() == len(DIRECTIONS)


@pytest.mark.parametrize(
    "case",
    [draw_case(400, noise_m=0.25, pole_count=4, outward_count=4, field_deg=90), draw_case(503)],
)
def test_queues_that_one_noisy_camera_sees_cause_no_alarm(case):
    check_site(DetectionSite(case))
