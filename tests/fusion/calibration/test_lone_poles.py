"""One sensor of a pole without partners turns, which only the paths of its road users show."""

import cmath
import math

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.proposals import assert_no_faults, watch_site
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.fusion.turned_sensors import (
    CAMERA_AND_RADAR,
    HALVES,
    TwoSensorSite,
    restart_all_replicas,
)


def test_knocked_lone_pole_is_doubtful_until_its_turned_sensor_is_repaired():
    site = TwoSensorSite(204, HALVES, 1)
    assert_no_faults(site, 40)
    site.turns_deg["left"] = -10
    site.run_until(site.convert_time(62))
    assert site.get_fusion().pole_health.is_knocked[0]
    restart_all_replicas(site)
    assert all(health.is_doubtful[0] for health in watch_site(site, 80))
    del site.replicas[site.owner_node]
    site.run_frames(10)
    assert all(health.is_doubtful[0] for health in watch_site(site, 100))
    site.turns_deg.clear()
    site.run_until(site.convert_time(135))
    assert_no_faults(site, 140)


@pytest.mark.parametrize("seed", [203, 207])
def test_parallel_lanes_of_a_noisy_lone_pole_raise_no_doubt(seed):
    assert_no_faults(TwoSensorSite(seed, CAMERA_AND_RADAR, 1, noise_m=0.3), 120)


def test_fork_that_resembles_a_turned_road_raises_no_doubt():
    """The second road is the first one, turned by 12° about the pole. Each has 30 s of green."""
    pole_m, path_m = 11 + 11j, np.arange(0, 70, 10 * STEP_S) + 2j
    users = []
    for start_s in range(0, 90, 4):
        turn = cmath.rect(1, math.radians(-12) * (start_s // 30 % 2))
        positions_m = pole_m + (path_m - pole_m) * turn
        users.append(RoadUser(CAR, turn, round(start_s / STEP_S), positions_m.tolist()))
    assert_no_faults(DetectionSite(Case(pole_count=1), [users]), 90)
