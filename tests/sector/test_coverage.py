"""P7: a result names the poles that it lacks, and the area that nobody observed."""

import cmath
from collections import Counter

import numpy as np
import pytest

from polefuse.config.site import HELLO_WIRE_BYTES
from polefuse.constants import IP_UDP_HEADER_BYTES
from polefuse.results.schema import ImpairedPole, UnobservedArea
from polefuse.wire.field_of_view import parse_fragment
from polefuse.wire.hello import parse_hello
from tests.support.pole.coverage import (
    CARS,
    EAST_HALF_M,
    EAST_LANE,
    KERB,
    WEST_HALF_M,
    WEST_LANE,
    cut_poles,
    list_eastern_cars,
    list_unobserved_zones,
    run_results,
)
from tests.support.pole.detectors import (
    Detector,
    DetectorCluster,
    RoadUser,
    build_cars,
    list_nothing,
)
from tests.support.sector_cluster import RADIO_DELAY_NS


def list_all_users(time_s):
    return [*CARS(time_s), RoadUser("pedestrian", 21 + 4.5j)]


def start_cluster(rate_hz=10, learning_frames=60, **options):
    """Pole 1 sees everything, and pole 0 only the cars in the east."""
    scenes = list_eastern_cars, list_all_users, list_nothing, list_nothing
    cluster = DetectorCluster([[Detector(scene, rate_hz=rate_hz)] for scene in scenes], **options)
    cluster.run_frames(learning_frames)
    return cluster


def assert_only_pole_1_is_missing(results):
    assert results
    for result in results:
        assert result.is_incomplete and result.impaired_poles == [ImpairedPole(1, "silent")]
        assert list_unobserved_zones(result) == [WEST_LANE, KERB]


def assert_nothing_is_overclaimed(results):
    assert results
    assert all({WEST_LANE, KERB} <= set(list_unobserved_zones(result)) for result in results)


@pytest.mark.parametrize(("rate_hz", "budget_mbit_s"), [(10, 1.6), (2, 1.6), (10, 0.04)])
def test_silent_pole_leaves_unobserved_what_only_it_saw(rate_hz, budget_mbit_s):
    cluster = start_cluster(rate_hz, budget_mbit_s=budget_mbit_s)
    assert not any(result.is_incomplete for result in run_results(cluster, 10))
    cut_poles(cluster, 1)
    cluster.run_frames(30)
    # Pole 0 keeps reporting cars beside the kerb, and after 6 s the pedestrian is gone.
    assert_only_pole_1_is_missing(run_results(cluster, 100))
    cut_poles(cluster)
    results = run_results(cluster, 70)
    assert not results[-1].is_incomplete and results[-1].impaired_poles == []
    for result in results:
        scores = [item.score for item in result.objects if item.class_name == "pedestrian"]
        assert KERB in list_unobserved_zones(result) or max(scores) >= 0.5


def test_blind_pole_is_named_and_working_zones_stay_observed():
    cluster = start_cluster()
    cluster.detectors[1] = [Detector(lambda _: None)]
    cluster.run_frames(10)
    for result in run_results(cluster, 20):
        assert result.impaired_poles == [ImpairedPole(1, "blind")]
        assert list_unobserved_zones(result) == [WEST_LANE, KERB]


def test_doubtful_pole_does_not_count_as_an_observer(monkeypatch):
    cluster = start_cluster()
    calibration = cluster.replicas[cluster.owner_node]._proposer.pipeline.fusion.calibration
    monkeypatch.setattr(calibration, "find_doubtful_poles", lambda: np.arange(8) == 1)
    result = run_results(cluster, 3)[-1]
    assert result.impaired_poles == [ImpairedPole(1, "doubtful")]
    assert list_unobserved_zones(result) == [WEST_LANE, KERB]


def test_area_without_traffic_so_far_is_unobserved():
    cluster = DetectorCluster(4 * [[Detector(list_nothing)]])
    cut_poles(cluster, 1)
    assert list_unobserved_zones(run_results(cluster, 20)[-1]) == [WEST_LANE, EAST_LANE, KERB]


def test_pole_that_misses_half_of_the_cars_does_not_come_to_cover_them():
    def list_every_other_car(time_s):
        return build_cars(spacing_m=56)(time_s)

    scenes = (
        list_every_other_car,
        lambda time_s: [
            user._replace(position_m=user.position_m + offset_m)
            for user in list_every_other_car(time_s)
            for offset_m in (0, 28)
        ],
    )
    cluster = DetectorCluster([[Detector(scene)] for scene in (*scenes, *2 * [list_nothing])])
    cluster.run_frames(150)
    cut_poles(cluster, 1)
    assert {WEST_LANE, EAST_LANE} <= set(list_unobserved_zones(run_results(cluster, 400)[-1]))


def test_bursts_of_lost_uploads_are_no_silence():
    cluster = start_cluster(learning_frames=0)
    cluster.filter_uplink = lambda item: (
        None if item.pole == 1 and cluster.frame % 15 < 10 else RADIO_DELAY_NS
    )
    assert not any(result.is_incomplete for result in run_results(cluster, 60))


def test_pole_whose_uploads_are_all_late_is_silent():
    cluster = start_cluster()
    cluster.filter_uplink = lambda item: RADIO_DELAY_NS * (10 if item.pole == 1 else 1)
    cluster.run_frames(20)
    assert_only_pole_1_is_missing(run_results(cluster, 10))


def test_pole_without_grants_is_not_silent():
    cluster = DetectorCluster(4 * [[Detector(list_nothing)]], budget_mbit_s=0.01)
    results = run_results(cluster, 100)
    upload_frames = [item.sent_ns // 10**8 for item in cluster.uplink[-150:] if item.pole == 1]
    assert np.diff(upload_frames).max() > 3
    assert not any(result.is_incomplete for result in results)


@pytest.mark.parametrize("is_cut_first", [False, True])
def test_new_owner_continues_with_the_same_maps(is_cut_first):
    cluster = start_cluster()
    if is_cut_first:
        cut_poles(cluster, 1)
        cluster.run_frames(20)
    del cluster.replicas[cluster.owner_node]
    cut_poles(cluster, 1)
    if is_cut_first:
        assert_nothing_is_overclaimed(run_results(cluster, 20))
    cluster.detectors[0] = [Detector(list_nothing)]  # so that nothing can be learned again
    cluster.run_frames(20)
    assert_only_pole_1_is_missing(run_results(cluster, 10))


def test_restarted_owner_gets_the_maps_from_its_standbys():
    cluster = start_cluster()
    cut_poles(cluster, 1)
    cluster.detectors[0] = [Detector(list_nothing)]
    node = cluster.owner_node
    del cluster.replicas[node]
    cluster.run_frames(20)
    cluster.start_replica(node, disk=cluster.disks[node])
    assert_nothing_is_overclaimed(run_results(cluster, 150))
    assert_only_pole_1_is_missing(run_results(cluster, 10))


def test_after_a_restart_of_all_nodes_coverage_is_learned_again():
    cluster = start_cluster()
    cut_poles(cluster, 1)
    cluster.replicas.clear()
    cluster.run_frames(30)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    results = run_results(cluster, 120)
    assert list_unobserved_zones(results[0]) == [WEST_LANE, EAST_LANE, KERB]
    assert_nothing_is_overclaimed(results)
    assert_only_pole_1_is_missing(results[-10:])


CIRCLE_M = tuple(cmath.rect(70, cmath.pi * index / 6) for index in range(12))


def start_declaring_cluster(*fields_m, **options):
    """The road is empty, so nothing is learned from traffic."""
    detectors = [[Detector(list_nothing, field_of_view_m=field_m)] for field_m in fields_m]
    cluster = DetectorCluster(detectors, **options)
    cluster.run_frames(200)
    return cluster


def assert_only_the_west_is_unobserved(results):
    assert results
    for result in results:
        assert not result.is_incomplete and result.impaired_poles == []
        assert result.unobserved_area_m == UnobservedArea(*2 * [[(-42, -42, 0, 42)]])
        assert list_unobserved_zones(result) == [WEST_LANE]


def test_area_in_which_working_poles_have_seen_nobody_is_provisionally_unobserved():
    cluster = DetectorCluster(4 * [[Detector(list_eastern_cars)]])
    result = run_results(cluster, 60)[-1]
    assert not result.is_incomplete and result.unobserved_area_m.is_provisional
    assert list_unobserved_zones(result) == [WEST_LANE, KERB]
    assert list_unobserved_zones(result, no_activity_s=300) == []


def test_area_that_no_sensor_faces_is_unobserved_also_after_a_takeover():
    cluster = start_declaring_cluster(*4 * [EAST_HALF_M])
    assert_only_the_west_is_unobserved(run_results(cluster, 10))
    del cluster.replicas[cluster.owner_node]
    assert_only_the_west_is_unobserved(run_results(cluster, 30))


def test_poles_declare_again_after_a_restart_of_all_nodes():
    cluster = start_declaring_cluster(*4 * [EAST_HALF_M])
    cluster.replicas.clear()
    cluster.run_frames(30)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    results = run_results(cluster, 200)
    assert all(WEST_LANE in list_unobserved_zones(item) for item in results)
    assert_only_the_west_is_unobserved(results[-10:])


def test_declared_fields_cover_for_a_silent_pole_without_any_traffic():
    cluster = start_declaring_cluster(EAST_HALF_M, WEST_HALF_M, EAST_HALF_M, EAST_HALF_M)
    cut_poles(cluster, 0)
    result = run_results(cluster, 20)[-1]
    assert result.impaired_poles == [ImpairedPole(0, "silent")] and not result.is_incomplete
    assert result.unobserved_area_m == UnobservedArea([], [])
    cut_poles(cluster, 0, 1)
    result = run_results(cluster, 20)[-1]
    assert result.is_incomplete and list_unobserved_zones(result) == [WEST_LANE]


def test_traffic_refutes_the_declaration_of_an_occluded_sensor():
    scenes = list_eastern_cars, list_all_users, list_nothing, list_nothing
    cluster = DetectorCluster([[Detector(scene, field_of_view_m=CIRCLE_M)] for scene in scenes])
    cluster.run_frames(100)
    cut_poles(cluster, 1)
    cluster.run_frames(30)
    assert_only_pole_1_is_missing(run_results(cluster, 10))


def test_changed_and_missing_declarations_take_effect():
    cluster = start_declaring_cluster(*3 * [EAST_HALF_M], CIRCLE_M)
    assert run_results(cluster, 1)[-1].unobserved_area_m == UnobservedArea([], [])
    cluster.detectors[3] = [Detector(list_nothing, field_of_view_m=EAST_HALF_M)]
    assert_only_the_west_is_unobserved(run_results(cluster, 100)[-5:])
    cluster.detectors[3].append(Detector(list_nothing, name="radar"))
    area = run_results(cluster, 100)[-1].unobserved_area_m
    assert area == UnobservedArea(*2 * [[(-42, -42, 0, 42)]], is_provisional=True)


def test_lost_fragments_are_repeated_within_the_standing_grant():
    cluster = DetectorCluster(4 * [[Detector(list_nothing)]], budget_mbit_s=0.01)
    lost_counts = Counter()

    def lose_first_round(item):
        lost_counts[item.pole] += (is_fragment := parse_fragment(item.datagram) is not None)
        return None if is_fragment and lost_counts[item.pole] <= 3 else RADIO_DELAY_NS

    cluster.filter_uplink = lose_first_round
    cluster.detectors = 4 * [[Detector(list_nothing, field_of_view_m=EAST_HALF_M)]]
    assert_only_the_west_is_unobserved(run_results(cluster, 1500)[-5:])
    fragments = [item for item in cluster.uplink if parse_fragment(item.datagram)]
    layout, period = cluster.settings.layout, cluster.settings.sector.hello_period
    slots = [(item.pole, layout.get_frame(item.sent_ns)) for item in fragments]
    assert all(sum(slot) % period == 0 for slot in slots)
    assert all(len(item.datagram) + IP_UDP_HEADER_BYTES <= HELLO_WIRE_BYTES for item in fragments)
    hellos = [item for item in cluster.uplink if parse_hello(item.datagram)]
    slots += [(item.pole, layout.get_frame(item.sent_ns)) for item in hellos]
    assert len(set(slots)) == len(slots)
