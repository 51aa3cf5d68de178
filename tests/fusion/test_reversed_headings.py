"""A detector can report a vehicle's heading reversed for its whole track, or across it."""

import math

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import DisagreeingSite
from tests.support.fusion.mirrored_headings import run_mirrored_turn
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

TIMES_S = STEP_S * np.arange(round(20 / STEP_S))


def create_site(path_m, turn_rad):
    """Return a site with one pole, whose car faces east and is reported turned by turn_rad."""

    def turn_headings(_, detections):
        return [item | {"heading_rad": item["heading_rad"] + turn_rad} for item in detections]

    users = [RoadUser(CAR, 1, 0, list(path_m + 0j))]
    return DisagreeingSite(Case(pole_count=1, fields=("heading",)), users, turn_headings)


def assert_facing_east(outcomes):
    headings_rad = np.concatenate([item.objects.heading_rad for item in outcomes])
    assert len(headings_rad) == len(outcomes) and np.cos(headings_rad).min() > 0.9


def test_car_that_drove_forwards_keeps_its_direction_at_rest_and_after_a_failover():
    site = create_site(-10 - np.maximum(5 - TIMES_S, 0) ** 2, math.pi)
    assert_facing_east(site.run_frames(100)[10:])
    del site.replicas[site.owner_node]
    assert_facing_east(site.run_frames(90)[5:])


def test_creeping_car_faces_forwards_after_ten_metres():
    assert_facing_east(create_site(2 * TIMES_S - 20, math.pi).run_frames(100)[60:])


def test_turning_car_whose_reported_heading_does_not_turn_faces_along_its_course():
    courses_rad = np.interp(TIMES_S, [5, 9], [0, math.pi / 2])
    path_m = 4 * STEP_S * np.exp(1j * courses_rad).cumsum() - 25 - 10j
    outcomes = create_site(path_m, 0).run_frames(120)[20:]
    headings_rad = np.concatenate([item.objects.heading_rad for item in outcomes])
    velocities_m_s = np.concatenate([item.objects.velocity_xy_m_s for item in outcomes]) @ [1, 1j]
    assert len(headings_rad) == len(outcomes) and np.angle(velocities_m_s[-1]) > 1.3
    assert np.cos(headings_rad - np.angle(velocities_m_s)).min() > 0.6


@pytest.mark.parametrize("forward_m_s", [0, 5])
def test_car_that_reverses_slowly_keeps_its_reported_heading(forward_m_s):
    speeds_m_s = np.interp(TIMES_S, [2, 4, 5, 6], [forward_m_s, 0, 0, -1.5])
    assert_facing_east(create_site(STEP_S * speeds_m_s.cumsum(), 0).run_frames(110)[10:])


def test_car_with_mirrored_headings_faces_forwards_8_s_after_a_slow_turn():
    objects = run_mirrored_turn()[-1].objects
    velocities_m_s = objects.velocity_xy_m_s @ [1, 1j]
    assert len(velocities_m_s) == 1 and abs(velocities_m_s[0] - 2.5j) < 0.5
    assert math.sin(objects.heading_rad[0]) > 0.9


def test_car_with_mirrored_headings_never_faces_backwards_after_a_slow_turn():
    objects = [outcome.objects for outcome in run_mirrored_turn()[110:]]
    headings_rad = np.concatenate([item.heading_rad for item in objects])
    assert len(headings_rad) == len(objects) and np.sin(headings_rad).min() > 0


def test_slow_car_faces_forwards_at_once_if_its_sensor_has_reversed_earlier_cars():
    site = create_site(12 * TIMES_S - 40, math.pi)
    site.users[0].append(RoadUser(CAR, 1, round(10 / STEP_S), list(2 * TIMES_S - 20 + 0j)))
    assert_facing_east(site.run_frames(150)[115:])
