"""After a restart or a sensor's fault, results are incomplete until the objects are back."""

import itertools

import pytest

from polefuse.pole.agent import PoleAgent
from polefuse.wire.view_code import TRUNCATED_FLAG, ViewState
from tests.support.pole.detectors import Detector, DetectorCluster, list_nothing
from tests.support.sector.maintenance import list_waiting_users
from tests.support.sector_cluster import RADIO_DELAY_NS


@pytest.mark.parametrize("kills_owner", [False, True])
@pytest.mark.parametrize("hello_period", [45, 30, 5])
def test_results_are_incomplete_until_every_pole_has_sent_a_hello(hello_period, kills_owner):
    detectors = [[Detector(list_nothing)], [Detector(list_waiting_users)]]
    cluster = DetectorCluster(detectors, hello_period=hello_period)
    cluster.replicas.clear()
    cluster.run_frames(30)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    stop_frame = cluster.frame + hello_period + 5
    cluster.filter_uplink = lambda item: (
        None if item.pole == 1 and cluster.frame < stop_frame else RADIO_DELAY_NS
    )
    outcomes = cluster.run_frames(stop_frame - cluster.frame)
    if kills_owner:
        del cluster.replicas[cluster.owner_node]
    outcomes += cluster.run_frames(200)
    complete = [item for item in outcomes if not (item.is_incomplete[0] or item.abstain_reasons[0])]
    assert {item.objects.offsets[1] for item in complete} == {len(list_waiting_users(0))}


def test_results_are_incomplete_while_a_pole_loses_its_first_two_hellos(monkeypatch):
    deliver_uplink = DetectorCluster.deliver_uplink

    def drop_first_hellos(cluster, node, datagram, pole):
        if pole != 1 or sum(item.pole == 1 for item in cluster.uplink) > 2:
            deliver_uplink(cluster, node, datagram, pole)

    monkeypatch.setattr(DetectorCluster, "deliver_uplink", drop_first_hellos)
    detectors = [[Detector(list_nothing)], [Detector(list_waiting_users)]]
    cluster = DetectorCluster(detectors + 2 * detectors[:1], hello_period=50)
    outcomes = cluster.run_frames(120)
    empty = [item for item in outcomes if not (item.objects.offsets[1] or item.abstain_reasons[0])]
    assert empty and all(item.is_incomplete[0] for item in empty)
    assert not outcomes[-1].is_incomplete[0]


def test_gap_awaits_no_hello_of_a_pole_that_was_already_cut_off():
    cluster = DetectorCluster([[Detector(list_waiting_users)]], hello_period=45)
    detectors, cluster.detectors = cluster.detectors, [[Detector(lambda time_s: None)]]
    assert cluster.run_frames(30)[-1].abstain_reasons[0]
    cluster.detectors = detectors
    results = [item for item in cluster.run_frames(250) if not item.abstain_reasons[0]]
    assert 0 < sum(item.is_incomplete[0] for item in results) <= 25


def run_camera_stall(rate_hz, stall_frame_count, inject_fault):
    """Return the outcomes of a stall and 4 s more. inject_fault takes the cluster and a frame."""
    camera = Detector(list_waiting_users, rate_hz=rate_hz, score=0.7)
    sensors = [camera, Detector(list_nothing, "radar")]
    cluster, outcomes = DetectorCluster([sensors] + 3 * [[Detector(list_nothing)]]), []
    for index in range(stall_frame_count + 40):
        sensors[0] = camera._replace(scene=lambda _: False) if index < stall_frame_count else camera
        inject_fault(cluster, index)
        outcomes += cluster.run_frames(1)
    return outcomes


def check_complete_results(outcomes):
    complete = [item for item in outcomes if not (item.is_incomplete[0] or item.abstain_reasons[0])]
    counts = [(item.objects.scores >= 0.5).sum() for item in complete]
    assert set(counts) == {len(list_waiting_users(0))}
    assert not any(item.is_incomplete[0] for item in outcomes[-20:])


@pytest.mark.parametrize("rate_hz", [2, 5, 10])
@pytest.mark.parametrize("stall_frame_count", [32, 35, 40, 45])
def test_sensor_that_recovers_soon_after_a_failover_is_awaited(stall_frame_count, rate_hz):
    def kill_owner(cluster, index):
        if index == 30:
            del cluster.replicas[cluster.owner_node]

    check_complete_results(run_camera_stall(rate_hz, stall_frame_count, kill_owner))


@pytest.mark.parametrize("lost_count", [0, 1, 2, 3])
@pytest.mark.parametrize("stall_frame_count", [14, 18, 22, 26, 30, 38])
def test_sensor_is_awaited_although_fault_reports_are_lost(
    stall_frame_count, lost_count, monkeypatch
):
    build_bodies, report_indices = PoleAgent._build_bodies, itertools.count()

    def drop_reports(*arguments):
        return [
            (content, code)
            for content, code in build_bodies(*arguments)
            if code != ViewState.PARTLY_BLIND | TRUNCATED_FLAG or next(report_indices) >= lost_count
        ]

    monkeypatch.setattr(PoleAgent, "_build_bodies", drop_reports)
    check_complete_results(run_camera_stall(5, stall_frame_count, lambda *_: None))
