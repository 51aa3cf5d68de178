"""P7: the observed area follows the sensors that work now, their poses and their declarations."""

import cmath
import math

import msgspec
import numpy as np
import pytest

from polefuse.pole import DetectionEncoder
from polefuse.pole.encoder import NoView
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
    list_nothing,
    list_pedestrians,
)
from tests.support.sector_cluster import list_overruns


def list_western_cars(time_s):
    return [user for user in CARS(time_s) if user.position_m.real < 0]


def is_observed(result, position_m, kind="vehicles"):
    return not any(
        west <= position_m.real <= east and south <= position_m.imag <= north
        for west, south, east, north in getattr(result.get_unobserved_area(), kind)
    )


def start_two_camera_cluster():
    cameras = [Detector(list_eastern_cars, "east"), Detector(list_western_cars, "west")]
    cluster = DetectorCluster([cameras, *3 * [[Detector(list_nothing)]]])
    assert list_unobserved_zones(run_results(cluster, 60)[-1]) == [KERB]
    return cluster


def restart_agent(cluster, pole):
    cluster.encoders[pole] = DetectionEncoder(cluster.bundle, pole)
    cluster.boot_pole(pole)


def restart_owner(cluster):
    node = cluster.owner_node
    del cluster.replicas[node]
    results = run_results(cluster, 20)
    cluster.start_replica(node, disk=cluster.disks[node])
    results += run_results(cluster, 200)
    assert cluster.owner_node == node
    return results


def test_restart_without_a_sensor_leaves_unobserved_what_only_that_saw():
    cluster = start_two_camera_cluster()
    del cluster.detectors[0][1]
    restart_agent(cluster, 0)
    cluster.run_frames(60)
    results = restart_owner(cluster)
    assert all(WEST_LANE in list_unobserved_zones(result) for result in results)
    assert list_unobserved_zones(results[-1]) == [WEST_LANE, KERB]
    assert not results[-1].is_incomplete


def test_sensor_that_is_taken_out_of_service_leaves_unobserved_what_only_it_saw():
    cluster = start_two_camera_cluster()
    encode_images = cluster.filter_view

    def remove_west_camera(pole, view):
        output = encode_images(pole, view)
        return output | {"west": NoView.UNUSED} if pole == 0 else output

    cluster.filter_view = remove_west_camera
    assert list_unobserved_zones(run_results(cluster, 120)[-1]) == [WEST_LANE, KERB]
    assert not list_overruns(cluster)


def test_change_of_key_keeps_what_has_been_learned():
    cluster = start_two_camera_cluster()
    cluster.detectors[0] = [item._replace(scene=list_nothing) for item in cluster.detectors[0]]
    keys = cluster.keys | {0: bytes(range(16))}
    for replica in cluster.replicas.values():
        replica.set_pole_keys(keys, {0: [cluster.keys[0]]})
    cluster.agents[0].set_key(keys[0], 2**50 + 12345)
    assert all(list_unobserved_zones(result) == [KERB] for result in run_results(cluster, 80))
    assert not cluster.get_status().previous_key_poles


def test_false_detections_that_stay_in_place_mark_no_ground_as_observed():
    random = np.random.default_rng(0)
    starts_s = np.cumsum(random.exponential(1 / 3, 150))
    ends_s = starts_s + random.exponential(2, len(starts_s))
    positions_m = random.uniform((-38, 10), (-10, 38), (len(starts_s), 2)) @ [1, 1j]
    classes = random.choice(["car", "pedestrian"], len(starts_s)).tolist()

    def list_false_users(time_s):
        indices = np.flatnonzero((starts_s <= time_s) & (time_s < ends_s))
        return [RoadUser(classes[index], positions_m[index]) for index in indices]

    detector = Detector(lambda time_s: list_eastern_cars(time_s) + list_false_users(time_s))
    cluster = DetectorCluster([[detector], *3 * [[Detector(list_nothing)]]])
    result = run_results(cluster, 500)[-1]
    assert not result.is_incomplete and list_unobserved_zones(result) == [WEST_LANE, KERB]
    assert not any(is_observed(result, position_m) for position_m in positions_m)


@pytest.mark.parametrize("is_declared", [False, True])
def test_observed_area_follows_a_knock(is_declared):
    rotation = 1
    cluster = DetectorCluster(4 * [[Detector(list_nothing)]])
    layout = cluster.world.layout
    pole_m = complex(*layout.pole_xy_m[0] - layout.intersection_xy_m[0])
    # The edge of its field crosses the road at edge_m, and a knock turns it towards the centre.
    edge_m = -30 * math.copysign(1, pole_m.real) - 2j
    axis = (edge_m - pole_m) / abs(edge_m - pole_m)
    side = math.copysign(1, (-pole_m / axis).imag)

    def list_users(time_s):
        users = [*CARS(time_s), *list_pedestrians(time_s)]
        offsets_m = [(user.position_m - pole_m) / rotation for user in users]
        return [
            user._replace(position_m=pole_m + offset_m)
            for user, offset_m in zip(users, offsets_m, strict=True)
            if side * (offset_m / axis).imag > 0
        ]

    field_m = tuple(pole_m + 90 * axis * point for point in (1, 1 + side * 1j, side * 1j - 1, -1))
    cluster.detectors[0] = [Detector(list_users, field_of_view_m=field_m * is_declared)]
    lost_m = edge_m + 2 * side * 1j * axis
    assert is_observed(run_results(cluster, 150)[-1], lost_m)
    rotation = cmath.rect(1, side * math.radians(15))
    result = run_results(cluster, 100)[-1]
    assert cluster.get_status().misaligned_poles == (0,) and result.impaired_poles == []
    assert not is_observed(result, lost_m) and is_observed(result, -2j)


def start_declaring_cluster(field_m):
    """Pole 0 reports cars everywhere, although it declares only field_m."""
    scenes = CARS, *3 * [list_nothing]
    cluster = DetectorCluster([[Detector(scene, field_of_view_m=field_m)] for scene in scenes])
    assert list_unobserved_zones(run_results(cluster, 400)[-1]) == [WEST_LANE]
    return cluster


def test_restarted_owner_has_the_declarations():
    cluster = start_declaring_cluster((*EAST_HALF_M, *(50j - 10j * index for index in range(8))))
    assert all(WEST_LANE in list_unobserved_zones(result) for result in restart_owner(cluster))
    assert list_unobserved_zones(run_results(cluster, 1)[-1]) == [WEST_LANE]


def test_restarted_agent_observes_nothing_until_it_has_declared_again():
    cluster = start_declaring_cluster((*EAST_HALF_M, *(50j - 10j * index for index in range(8))))
    restart_agent(cluster, 0)
    results = run_results(cluster, 200)
    assert all(WEST_LANE in list_unobserved_zones(result) for result in results)
    assert list_unobserved_zones(results[-1]) == [WEST_LANE]


def start_slowly_declaring_cluster():
    detectors = 4 * [[Detector(CARS, field_of_view_m=EAST_HALF_M)]]
    cluster = DetectorCluster(detectors, budget_mbit_s=0.1)
    assert list_unobserved_zones(run_results(cluster, 400)[-1]) == [WEST_LANE]
    return cluster


def restart_all_nodes(cluster):
    cluster.replicas.clear()
    cluster.run_frames(30)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)


@pytest.mark.parametrize("first_frame_counts", [(), (25,)])
def test_declared_fields_hold_after_a_restart_of_all_nodes(first_frame_counts):
    cluster = start_slowly_declaring_cluster()
    for frame_count in (*first_frame_counts, 200, 200):
        restart_all_nodes(cluster)
        results = run_results(cluster, frame_count)
        assert all(WEST_LANE in list_unobserved_zones(item) for item in results)
    assert list_unobserved_zones(run_results(cluster, 200)[-1]) == [WEST_LANE]


def test_pole_that_stops_declaring_while_all_nodes_are_down_is_awaited_for_a_limited_time():
    cluster = start_slowly_declaring_cluster()
    restart_all_nodes(cluster)
    cluster.detectors[0] = [Detector(CARS)]
    restart_agent(cluster, 0)
    assert WEST_LANE in list_unobserved_zones(run_results(cluster, 300)[-1])
    assert list_unobserved_zones(run_results(cluster, 1000)[-1]) == []


def test_removed_pole_observes_nothing_while_a_node_is_down():
    fields_m = WEST_HALF_M, *3 * [EAST_HALF_M]
    cluster = DetectorCluster([[Detector(list_nothing, field_of_view_m=item)] for item in fields_m])
    assert list_unobserved_zones(run_results(cluster, 100)[-1]) == []
    cut_poles(cluster, 0)
    del cluster.replicas[(cluster.owner_node + 1) % 3]
    cluster.run_frames(60)
    first, *others = cluster.settings.sector.intersections
    first = msgspec.structs.replace(first, poles=first.poles[1:])
    cluster.change_sector(intersections=(first, *others))
    results = run_results(cluster, 80)
    assert all(WEST_LANE in list_unobserved_zones(result) for result in results)
    assert results[-1].impaired_poles == [] and EAST_LANE not in list_unobserved_zones(results[-1])


@pytest.mark.parametrize("is_redundant", [True, False])
def test_silent_pole_makes_a_result_incomplete_only_if_it_adds_unobserved_ground(is_redundant):
    square_m = tuple(24 * (1 + 1j) * 1j**index for index in range(4))
    fields_m = square_m if is_redundant else WEST_HALF_M, *3 * [square_m]
    cluster = DetectorCluster([[Detector(list_nothing, field_of_view_m=item)] for item in fields_m])
    run_results(cluster, 200)
    cut_poles(cluster, 0)
    result = run_results(cluster, 60)[-1]
    assert [item.pole for item in result.impaired_poles] == [0]
    assert not is_observed(result, -35 + 0j)
    assert result.is_incomplete != is_redundant
