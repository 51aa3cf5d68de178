"""A waiting pedestrian's call, from the detectors to the adapter."""

import pytest

from polefuse.adapters.controller_file import ControllerSettings, Zone
from polefuse.adapters.detectors import DetectorBank
from polefuse.constants import SECOND_NS
from polefuse.results.rendering import render_result
from polefuse.results.schema import parse_result
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser
from tests.support.sector_cluster import RADIO_DELAY_NS, START_NS

WAITING_POSITION_M = 21 + 7j
KERB_ZONE = Zone("pedestrian", 1, [(20, 6), (22, 6), (22, 8), (20, 8)])


def list_calls(cluster, frame_count):
    """Run frame_count frames, and return for each result whether KERB_ZONE calls."""
    bank = DetectorBank(ControllerSettings(0, "controller", "private", [KERB_ZONE]))
    known_count, calls = len(cluster.outcomes), []
    cluster.run_frames(frame_count)
    for frame, packed in list(cluster.outcomes.items())[known_count:]:
        result = parse_result(render_result(packed, frame, 0))
        bank.add_result(result, result.capture_time_ms / 1000, frame / 10)
        calls.append(any(bank.get_group_bits(frame / 10).values()))
    return calls


@pytest.mark.parametrize("names", [("person", "bicycle"), ("pedestrian", "cyclist")])
def test_pedestrian_who_waits_beside_a_bicycle_places_a_call(names):
    users = [RoadUser(names[0], WAITING_POSITION_M)]
    cluster = DetectorCluster(4 * [[Detector(lambda _: users)]])
    assert all(list_calls(cluster, 10))
    users.append(RoadUser(names[1], WAITING_POSITION_M + 0.45))
    assert all(list_calls(cluster, 100))


def test_call_continues_when_the_only_pole_that_sees_a_waiting_pedestrian_is_cut_off():
    def list_passing_users(time_s):
        walker = RoadUser("pedestrian", WAITING_POSITION_M + 1.4 * time_s % 12 - 6)
        parked_cars = [RoadUser("car", complex(-30 + 7 * index, -7)) for index in range(8)]
        return [walker] if time_s < 25 else parked_cars

    def list_all_users(time_s):
        return list_passing_users(time_s) + [RoadUser("pedestrian", WAITING_POSITION_M)] * (
            time_s > 35
        )

    scenes = list_all_users, *3 * [list_passing_users]
    cluster = DetectorCluster([[Detector(scene)] for scene in scenes])
    cluster.run_until(START_NS + 55 * SECOND_NS)
    assert all(list_calls(cluster, 10))
    cluster.filter_uplink = lambda item: None if item.pole == 0 else RADIO_DELAY_NS
    assert all(list_calls(cluster, 100))
