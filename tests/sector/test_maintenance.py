"""Changes of poles, intersections and keys cost no frame."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from polefuse.config.geography import LocalProjection
from polefuse.constants import POLE_PROTOCOL_VERSION
from polefuse.results.packing import unpack_outcome
from polefuse.sector.centres import find_centre_period
from tests.support.pole.detectors import (
    Detector,
    DetectorCluster,
    RoadUser,
    build_cars,
    list_nothing,
    list_pedestrians,
)
from tests.support.sector.maintenance import list_waiting_users, shift_north
from tests.support.sector.ownership import assert_fresh_results
from tests.support.sector_cluster import list_fused_poles, start_cluster


def get_positions(outcome, intersection):
    index, objects = outcome.intersection_ids.tolist().index(intersection), outcome.objects
    rows = slice(*objects.offsets[index : index + 2])
    return dict(zip(objects.object_ids[rows].tolist(), objects.position_xy_m[rows], strict=True))


@pytest.mark.parametrize("kill_frame", [None, 22, 24, 26])
def test_removing_the_first_intersection_does_not_disturb_the_second(kill_frame):
    cluster = start_cluster()
    cluster.change_sector(intersections=cluster.all_intersections[1:])
    outcomes = cluster.run_frames(kill_frame or 1)
    if kill_frame:
        del cluster.replicas[cluster.owner_node]
    outcomes += cluster.run_frames(50)
    index = [len(outcome.intersection_ids) for outcome in outcomes].index(1)
    assert 20 <= index <= 28
    assert not any(outcome.abstain_reasons.any() for outcome in outcomes)
    assert max(cluster.latencies_ns.values()) < 250_000_000
    before, after = (get_positions(outcome, 1) for outcome in outcomes[index - 1 : index + 1])
    assert len(before.keys() & after.keys()) > 0.85 * len(before)
    assert list_fused_poles(outcomes[index:]) == {4, 5, 6, 7}
    if not kill_frame:
        assert all(list_fused_poles([outcome]) >= {4, 5, 6, 7} for outcome in outcomes)


def test_pole_that_is_removed_and_one_that_is_reordered_cost_no_upload():
    cluster = start_cluster()
    first, second = cluster.all_intersections
    cluster.change_sector(intersections=(replace(first, poles=first.poles[:0:-1]), second))
    outcomes = cluster.run_frames(50)
    assert_fresh_results(cluster, outcomes)
    assert all(list_fused_poles([outcome]) >= set(range(1, 8)) for outcome in outcomes)
    assert 0 not in list_fused_poles(outcomes[-10:])


def test_objects_keep_their_ids_and_ground_positions_when_the_centre_moves():
    cluster = start_cluster()
    first, second = cluster.all_intersections
    latitude, longitude = LocalProjection(first.latitude, first.longitude).unproject_position(8, 0)
    cluster.change_sector(
        intersections=(replace(first, latitude=latitude, longitude=longitude), second)
    )
    positions = [get_positions(outcome, 0) for outcome in cluster.run_frames(50)]
    steps_m = []
    for before, after in itertools.pairwise(positions):
        kept_ids = before.keys() & after.keys()
        assert len(kept_ids) > 0.7 * len(before)
        steps_m.append(np.median([after[key][0] - before[key][0] for key in kept_ids]))
    assert [step for step in steps_m if abs(step) > 1] == [pytest.approx(-8, abs=0.5)]


@pytest.mark.parametrize("is_standby_down", [False, True])
@pytest.mark.parametrize("distance_m", [8, 80])
def test_survey_that_moves_poles_and_centre_alike_moves_no_object(distance_m, is_standby_down):
    cars = build_cars()
    cluster = DetectorCluster([[Detector(cars)]] * 2)
    if is_standby_down:
        del cluster.replicas[cluster.settings.members[2]]
        cluster.run_frames(30)
    first, second = cluster.all_intersections
    poles = tuple(shift_north(pole, distance_m) for pole in first.poles)
    first = replace(shift_north(first, distance_m), poles=poles)
    cluster.change_sector(intersections=(first, second))
    counts = cluster.count_errors(cars, 50)
    assert counts["road_users"] and not counts["missed"] + counts["false"]


@pytest.mark.parametrize("is_standby_down", [False, True])
def test_centre_moves_in_the_frame_that_replicas_announce(is_standby_down):
    cluster = DetectorCluster([[Detector(list_pedestrians)]] * 2)
    primary, _, standby = cluster.settings.members
    if is_standby_down:
        del cluster.replicas[standby]
        cluster.run_frames(30)
    first, second = cluster.all_intersections
    cluster.change_sector(intersections=(shift_north(first, 8), second))
    shifts_m = []
    for index in range(150 if is_standby_down else 40):
        if is_standby_down and index == 40:
            cluster.start_replica(standby)
        frame = max(cluster.outcomes)
        period = find_centre_period(cluster.replicas[primary].get_epoch, frame, frame + 1)
        shifts_m.append(8j * (period.centres[first.id].latitude != first.latitude))

        def list_shifted(time_s):
            users = list_pedestrians(time_s)
            return [user._replace(position_m=user.position_m - shifts_m[-1]) for user in users]

        counts = cluster.count_errors(list_shifted, 1)
        assert counts["road_users"] and not counts["missed"] + counts["false"]
    assert (shifts_m[0], shifts_m[-1]) == (0, 8j)


def count_errors_of_a_survey(cluster, scene, rows, distance_m, turn_deg, kills_owner=False):
    """Return the errors from the frame in which a survey corrects the poles in rows."""
    first, second = cluster.all_intersections
    first = replace(first, poles=first.poles[: len(cluster.agents)])
    poles = list(first.poles)
    for row in rows:
        heading_deg = (poles[row].heading_deg + turn_deg) % 360
        poles[row] = replace(shift_north(poles[row], distance_m), heading_deg=heading_deg)
    cluster.change_sector(intersections=(replace(first, poles=tuple(poles)), second))
    cluster.run_frames(70)
    cluster.change_sector(intersections=(first, second))
    cluster.run_frames(15)
    epoch = cluster.replicas[0].get_epoch(cluster.frame + 100)
    assert epoch.configuration.revision == cluster.site.revision
    while max(cluster.outcomes) < epoch.first_frame - 1:
        cluster.run_frames(0.5)
    if kills_owner:
        del cluster.replicas[cluster.owner_node]
    return cluster.count_errors(scene, 20)


@pytest.mark.parametrize(("pole_count", "rows"), [(2, [1]), (3, [1, 2]), (4, [1])])
@pytest.mark.parametrize(("distance_m", "turn_deg"), [(-6, 0), (3, 0), (0, 25)])
def test_survey_moves_only_the_objects_of_its_poles(pole_count, rows, distance_m, turn_deg):
    scenes = [list_pedestrians, list_waiting_users, list_nothing, list_nothing][:pole_count]
    cluster = DetectorCluster([[Detector(scene)] for scene in scenes])

    def list_all_users(time_s):
        return [user for scene in scenes for user in scene(time_s)]

    counts = count_errors_of_a_survey(cluster, list_all_users, rows, distance_m, turn_deg)
    assert counts["road_users"] and not counts["missed"] + counts["false"]


@pytest.mark.parametrize(
    ("pole_count", "rows", "distance_m", "turn_deg"),
    [
        *(
            (2, rows, *error)
            for rows in ([0], [1], [0, 1])
            for error in [(6, 0), (0, 25), (0, 180)]
        ),
        (3, [1, 2], 6, 0),
        (3, [1, 2], 0, 180),
    ],
)
def test_survey_duplicates_no_shared_object(pole_count, rows, distance_m, turn_deg):
    cluster = DetectorCluster([[Detector(list_waiting_users)]] * pole_count)
    counts = count_errors_of_a_survey(cluster, list_waiting_users, rows, distance_m, turn_deg)
    assert counts["road_users"] and not counts["missed"] + counts["false"]
    assert counts["incomplete"] >= 3 or (len(rows), turn_deg) == (pole_count, 0)
    frames = sorted(cluster.outcomes)
    before, after = (
        get_positions(unpack_outcome(cluster.outcomes[frames[index]]), 0) for index in (-25, -1)
    )
    for user, (object_id, xy_m) in itertools.product(list_waiting_users(0), before.items()):
        assert object_id in after or abs(complex(*xy_m) - user.position_m) > 1


def test_reversed_heading_keeps_adjacent_pedestrians_of_one_pole():
    def list_pair(time_s):
        return [RoadUser("pedestrian", 5 + 4j), RoadUser("pedestrian", 5 + 4.9j)]

    cluster = DetectorCluster([[Detector(list_pair)]])
    counts = count_errors_of_a_survey(cluster, list_pair, [0], 0, 180)
    assert counts["road_users"] and not counts["missed"] + counts["false"]


def test_failover_at_a_survey_of_one_pole_does_not_move_the_objects_of_the_other():
    cluster = DetectorCluster([[Detector(list_waiting_users)], [Detector(list_nothing)]])
    counts = count_errors_of_a_survey(cluster, list_waiting_users, [1], 6, 0, kills_owner=True)
    assert counts["road_users"] > counts["missed"] and not counts["false"]


@pytest.mark.parametrize(("distance_m", "turn_deg"), [(6, 0), (0, 25)])
def test_failover_at_a_survey_moves_the_objects_of_the_surveyed_pole(distance_m, turn_deg):
    cluster = DetectorCluster([[Detector(list_nothing)], [Detector(list_waiting_users)]])
    counts = count_errors_of_a_survey(
        cluster, list_waiting_users, [1], distance_m, turn_deg, kills_owner=True
    )
    assert counts["road_users"] > counts["missed"] and not counts["false"]
    assert counts["incomplete"] < 8
    for frame in sorted(cluster.outcomes)[-20:]:
        outcome = cluster.read_outcome(cluster.outcomes[frame])
        object_count = (outcome.objects.scores[: outcome.objects.offsets[1]] >= 0.5).sum()
        assert outcome.is_incomplete[0] or object_count == len(list_waiting_users(0))


@pytest.mark.parametrize("lead_frames", [1, 3])
def test_failover_before_a_survey_leaves_no_false_object(lead_frames):
    cluster = DetectorCluster([[Detector(list_nothing)], [Detector(list_waiting_users, rate_hz=2)]])
    first, second = cluster.all_intersections
    first = replace(first, poles=first.poles[:2])
    wrong_poles = first.poles[0], shift_north(first.poles[1], 6)
    cluster.change_sector(intersections=(replace(first, poles=wrong_poles), second))
    cluster.run_frames(70)
    cluster.change_sector(intersections=(first, second))
    cluster.run_frames(15)
    epoch = cluster.replicas[0].get_epoch(cluster.frame + 100)
    assert epoch.configuration.revision == cluster.site.revision
    while max(cluster.outcomes) < epoch.first_frame - 1 - lead_frames:
        cluster.run_frames(0.5)
    del cluster.replicas[cluster.owner_node]
    while max(cluster.outcomes) < epoch.first_frame - 1:
        cluster.run_frames(0.1)
    counts = cluster.count_errors(list_waiting_users, 30)
    assert counts["road_users"] > counts["missed"]
    assert not counts["false"]


def test_pole_that_leaves_its_intersection_while_a_node_is_down_is_no_evidence_for_it():
    cluster = DetectorCluster([[Detector(list_pedestrians)]])
    del cluster.replicas[cluster.settings.members[2]]
    cluster.run_frames(30)
    first, second = cluster.all_intersections
    moved = replace(first.poles[0], latitude=second.latitude, longitude=second.longitude)
    first, second = replace(first, poles=first.poles[1:]), replace(second, poles=(moved,))
    cluster.change_sector(intersections=(first, second))
    assert all(outcome.abstain_reasons[0] for outcome in cluster.run_frames(20)[6:])


def test_previous_key_works_until_it_is_retired_also_on_a_restarted_replica():
    cluster = start_cluster()
    previous_keys = {pole: [key] for pole, key in cluster.keys.items()}
    cluster.keys = {pole: bytes([100 + pole]) * 16 for pole in cluster.keys}
    for replica in cluster.replicas.values():
        replica.set_pole_keys(cluster.keys, previous_keys)
    assert all(len(list_fused_poles([outcome])) == 8 for outcome in cluster.run_frames(10))
    for pole in range(1, 8):
        cluster.boot_pole(pole)
    cluster.run_frames(30)
    for node in list(cluster.replicas):
        cluster.start_replica(node)
        cluster.replicas[node].set_pole_keys(cluster.keys, previous_keys)
        assert len(list_fused_poles(cluster.run_frames(60)[-3:])) == 8
    assert cluster.get_status().previous_key_poles == (0,)
    for replica in cluster.replicas.values():
        replica.set_pole_keys(cluster.keys)
    assert all(list_fused_poles([item]) == set(range(1, 8)) for item in cluster.run_frames(20)[2:])


def test_pole_of_another_protocol_version_is_named_with_both_versions():
    cluster = start_cluster()
    del cluster.agents[3]
    cluster.run_frames(40)
    for pole in (2, 3):
        cluster.deliver_uplink(cluster.owner_node, b"\x10" + pole.to_bytes(3) + bytes(33), pole)
    assert 2 in list_fused_poles(cluster.run_frames(2))
    faults = cluster.get_status().list_pole_faults()
    assert faults["incompatible"] == {
        3: f"uses protocol 2, but the nodes use {POLE_PROTOCOL_VERSION}"
    }


def test_intersection_is_added_while_a_node_is_down():
    cluster = start_cluster(spare_count=1)
    del cluster.replicas[2]
    cluster.change_sector(intersections=cluster.all_intersections)
    assert len(cluster.run_frames(100)[-1].intersection_ids) == 3


def test_survey_corrects_an_object_that_averaged_two_poles():
    cluster = DetectorCluster([[Detector(list_waiting_users)]] * 3)
    counts = count_errors_of_a_survey(cluster, list_waiting_users, [1, 2], 0, 25)
    assert counts["road_users"]
    assert not counts["missed"]
    assert not counts["false"]


@pytest.mark.parametrize("changes", [{"phase_ms": 40}, {"phase_ms": 90, "hello_period": 15}])
def test_pole_with_a_stale_key_file_takes_its_schedule_from_the_replicas(changes):
    cluster = start_cluster(phase_ms=0)
    stale_file = replace(cluster.build_pole_file(0), **changes)
    cluster.build_pole_file = lambda pole: stale_file
    cluster.boot_pole(0)
    cluster.run_frames(70)
    assert 0 in list_fused_poles(cluster.run_frames(30))
    expected_ns = cluster.settings.layout.get_capture_ns(cluster.frame)
    assert cluster.agents[0].get_capture_ns(cluster.frame) == expected_ns


def test_replaced_member_retires_while_further_revisions_arrive():
    cluster = start_cluster()
    *kept, removed = cluster.settings.sector.replicas
    cluster.change_sector(replicas=(*kept, replace(removed, node=3)), retiring=(removed,))
    cluster.start_replica(3)
    is_retired = []
    for _ in range(14):
        cluster.run_frames(13)
        status = cluster.replicas[removed.node].get_replication_status(cluster.read_clocks())
        is_retired.append(status.is_retired)
        cluster.change_sector()
    assert not is_retired[0]
    assert any(is_retired)  # It is false again until the members report each further epoch.
