"""Road users whose only poles lose uploads on the radio."""

import numpy as np
import pytest

from polefuse.constants import BUS, CAR
from tests.support.fusion import signal_traffic
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, list_nothing
from tests.support.sector_cluster import RADIO_DELAY_NS

POSITIONS_M = (8 + 6j, -8 - 6j, -8 + 6j, 8 - 6j)


def has_all_pedestrians(outcome):
    return (outcome.objects.scores >= 0.5).sum() >= len(POSITIONS_M)


def test_lost_images_of_a_slow_camera_keep_a_waiting_pedestrian_in_complete_results():
    users = []
    detectors = [
        [Detector(lambda _, pole=pole: users[pole : pole + 1], rate_hz=2, score=0.6)]
        for pole in range(len(POSITIONS_M))
    ]
    cluster = DetectorCluster(detectors, budget_mbit_s=0.04)
    users += [RoadUser("pedestrian", position_m) for position_m in POSITIONS_M]
    assert has_all_pedestrians(cluster.run_frames(30)[-1])
    outcomes = []
    for lost_frame_count in (15, 10, 20):
        # Pole 0 keeps uploading, so that the intersection does not abstain.
        cluster.filter_uplink = lambda item: None if item.pole else RADIO_DELAY_NS
        outcomes += cluster.run_frames(lost_frame_count)
        cluster.filter_uplink = lambda _: RADIO_DELAY_NS
        outcomes += cluster.run_frames(11)
    outcomes += cluster.run_frames(40)
    results = [item for item in outcomes if not (item.abstain_reasons[0] or item.is_incomplete[0])]
    assert results and has_all_pedestrians(results[-1])
    wrong_count = sum(not has_all_pedestrians(result) for result in results)
    assert wrong_count == 0


@pytest.mark.parametrize("speed_m_s", [0, 1.4])
def test_random_loss_neither_drops_pedestrians_nor_flags_results(speed_m_s):
    def list_users(time_s):
        distances_m = speed_m_s * time_s + np.array([20, 45, 70])
        return [RoadUser("pedestrian", complex(x_m, 8)) for x_m in distances_m % 96 - 48]

    def get_delay_ns(item):
        return None if item.pole and random.random() < 0.35 else RADIO_DELAY_NS

    random, slow = np.random.default_rng(1), Detector(list_users, rate_hz=2, score=0.6)
    cluster = DetectorCluster([[Detector(list_nothing)], [slow]])
    cluster.filter_uplink = get_delay_ns
    assert (+cluster.count_errors(list_users, 400)).keys() == {"road_users"}


@pytest.mark.parametrize("class_index", [CAR, BUS])
@pytest.mark.parametrize(("pole_count", "rate_hz"), [(4, 10), (1, 5)])
def test_vehicle_that_stops_during_a_radio_gap_keeps_its_heading(class_index, pole_count, rate_hz):
    braking_s = np.maximum(7.5 - signal_traffic.STEP_S * np.arange(400), 0)
    user = signal_traffic.RoadUser(class_index, 1, 0, list(-20 - 1.5 * braking_s**2 - 2j))
    site = DetectionSite(Case(pole_count=pole_count, rates_hz=(rate_hz,)), [[user]])
    site.run_frames(50)
    site.filter_uplink = lambda _: None
    site.run_frames(25)
    site.filter_uplink = lambda _: RADIO_DELAY_NS
    objects = site.run_frames(60)[-1].objects
    assert objects.heading_rad[objects.scores >= 0.5] == pytest.approx([0], abs=0.5)
