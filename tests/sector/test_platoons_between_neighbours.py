"""Platoons cross the border between the fields of view of two exactly surveyed intersections."""

import numpy as np
import pytest

from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser


@pytest.mark.parametrize(("headway_m", "overlap_m"), [(12, 0), (17, 0), (19, 4)])
def test_headway_of_a_platoon_is_no_survey_offset(headway_m, overlap_m):
    starts_m = -headway_m * np.arange(40) + np.random.default_rng(0).uniform(-0.5, 0.5, 40)

    def list_users(time_s):
        cars = [RoadUser("car", x_m - 2j, 8 + 0j) for x_m in (starts_m + 8 * time_s).tolist()]
        return [*cars, RoadUser("pedestrian", 33 - 7j)]

    def create_detector(west_m, east_m):
        return Detector(
            lambda time_s: [
                user for user in list_users(time_s) if west_m < user.position_m.real < east_m
            ]
        )

    world = SectorWorld(parse_scenario({"site": {"intersections": 2, "block_length_m": 60}}), 0)
    detectors = [[create_detector(-45, 40)], [], [], [], [create_detector(40 - overlap_m, 105)]]
    cluster = DetectorCluster(detectors, world=world)
    cluster.run_frames(100)
    counts = cluster.count_errors(list_users, 150)
    assert counts["missed"] + counts["false"] < 0.01 * counts["road_users"], counts
