"""A restore whose copies have another revision than the site file or the poles."""

import itertools

import pytest
from msgspec.structs import replace

from polefuse.config.site import Replica
from polefuse.replication.interface import Permit, ReadStatus
from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from tests.support.pole.detectors import Detector, DetectorCluster, list_pedestrians
from tests.support.sector.maintenance import shift_north
from tests.support.sector.restored_sites import restart_after_blackout
from tests.support.sector_cluster import list_fused_poles, start_cluster


def back_up_nodes(cluster):
    return {node: disk.take_snapshot() for node, disk in cluster.disks.items()}


def back_up_before_a_survey(cluster, centre_shift_m):
    """Return copies in which the heading of pole 0 is wrong, and then correct it."""
    first, second = cluster.all_intersections
    turned = replace(first.poles[0], heading_deg=(first.poles[0].heading_deg + 90) % 360)
    wrong = replace(shift_north(first, centre_shift_m), poles=(turned, *first.poles[1:]))
    cluster.change_sector(intersections=(wrong, second))
    cluster.run_frames(50)
    copies = back_up_nodes(cluster)
    cluster.change_sector(intersections=(first, second))
    cluster.run_frames(50)
    return copies


def start_from_copies(cluster, copies):
    cluster.replicas.clear()
    cluster.run_frames(30)
    for node, copy in copies.items():
        cluster.disks[node].restore_snapshot(copy)
        cluster.start_replica(node, disk=cluster.disks[node])
    assert not cluster.run_frames(50)


def send_permits(cluster):
    for replica in cluster.replicas.values():
        replica.apply_permit(cluster.read_clocks(), Permit(accepts_loss=True))


@pytest.mark.parametrize("killed_node", [None, 0, 2])
@pytest.mark.parametrize("centre_shift_m", [0, 0.2])
def test_restore_publishes_no_result_with_a_replaced_survey(centre_shift_m, killed_node):
    cluster = DetectorCluster([[Detector(list_pedestrians)]])
    start_from_copies(cluster, back_up_before_a_survey(cluster, centre_shift_m))
    send_permits(cluster)
    counts = cluster.count_errors(list_pedestrians, 20)
    cluster.replicas.pop(killed_node, None)
    counts += cluster.count_errors(list_pedestrians, 80)
    assert not counts["false"]
    counts = cluster.count_errors(list_pedestrians, 10)
    assert counts["road_users"] and not counts["missed"]


def wait_for_outcome(cluster):
    assert any(cluster.run_frames(0.1) for _ in range(1000))


@pytest.mark.parametrize("served_frame_count", [0, 3, 12])
def test_restart_during_a_restore_revives_no_replaced_survey(served_frame_count):
    cluster = DetectorCluster([[Detector(list_pedestrians)]])
    start_from_copies(cluster, back_up_before_a_survey(cluster, centre_shift_m=0.2))
    send_permits(cluster)
    wait_for_outcome(cluster)
    cluster.run_frames(served_frame_count)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    counts = cluster.count_errors(list_pedestrians, 150)
    assert counts["road_users"] > counts["missed"]
    assert not counts["false"]


def test_owner_that_misses_the_permit_revives_no_replaced_survey():
    cluster = DetectorCluster([[Detector(list_pedestrians)]])
    start_from_copies(cluster, back_up_before_a_survey(cluster, centre_shift_m=0.2))
    for node in cluster.settings.members[1:]:
        cluster.replicas[node].apply_permit(cluster.read_clocks(), Permit(accepts_loss=True))
    counts = cluster.count_errors(list_pedestrians, 150)
    assert counts["road_users"] > counts["missed"]
    assert not counts["false"]


def test_node_that_missed_the_end_of_a_restore_costs_a_later_change_no_result():
    cluster = start_cluster()
    copies = back_up_nodes(cluster)
    cluster.change_sector(budget_mbit_s=2.0)
    start_from_copies(cluster, copies)
    send_permits(cluster)
    wait_for_outcome(cluster)
    del cluster.replicas[2]
    cluster.run_frames(200)
    first, second = cluster.all_intersections
    cluster.change_sector(intersections=(shift_north(first, 0.2), second))
    cluster.start_replica(1)
    cluster.start_replica(2, disk=cluster.disks[2])
    outcomes = cluster.run_frames(120)
    assert len(outcomes) > 100
    assert sum(AbstainReason.OUTAGE in outcome.abstain_reasons for outcome in outcomes) == 0


def block_restored_move(cluster, copies, **changes):
    """Restore copies after node 3 has replaced node 2, and kill node 3 as service resumes."""
    del copies[2]
    cluster.change_sector(replicas=tuple(Replica(node, 0) for node in (0, 1, 3)), **changes)
    start_from_copies(cluster, copies)
    cluster.start_replica(3)
    cluster.run_frames(20)
    send_permits(cluster)
    wait_for_outcome(cluster)
    del cluster.replicas[3]


def test_node_failure_during_a_restore_stops_no_unchanged_intersection():
    cluster = start_cluster()
    first, second = cluster.all_intersections
    cluster.change_sector(intersections=(first, replace(second, poles=second.poles[:-1])))
    cluster.run_frames(50)
    block_restored_move(cluster, back_up_nodes(cluster), intersections=(first, second))
    outcomes = cluster.run_frames(200)
    assert len(outcomes) > 100
    assert list_fused_poles(outcomes[-20:]) == {*cluster.settings.pole_ids[:-1]}
    assert all(outcome.is_incomplete[1] for outcome in outcomes[-100:])
    assert not all(outcome.is_incomplete[0] for outcome in outcomes[-100:])


@pytest.mark.parametrize("restarts", [False, True])
def test_blocked_restore_abstains_only_for_new_intersections_and_centres(restarts):
    cluster = start_cluster(spare_count=2)
    removed, moved, kept, added = cluster.all_intersections
    cluster.change_sector(intersections=(removed, moved, kept))
    for pole in kept.poles:
        cluster.boot_pole(pole.id)
    cluster.run_frames(50)
    intersections = shift_north(moved, 5), kept, added
    block_restored_move(cluster, back_up_nodes(cluster), intersections=intersections)
    outcomes = cluster.run_frames(150)
    for node in (0, 1) if restarts else ():
        cluster.start_replica(node, disk=cluster.disks[node])
    outcomes += cluster.run_frames(100)
    assert {tuple(item.intersection_ids) for item in outcomes} == {(moved.id, kept.id, added.id)}
    expected_reasons = AbstainReason.OUTAGE, AbstainReason.NONE, AbstainReason.OUTAGE
    assert {tuple(item.abstain_reasons) for item in outcomes[-20:]} == {expected_reasons}
    assert list_fused_poles(outcomes) == {pole.id for pole in kept.poles}
    for node in (2, 3):
        cluster.start_replica(node, disk=cluster.disks[node])
    outcomes = cluster.run_frames(150)
    assert not outcomes[-1].abstain_reasons[:2].any()
    for previous, outcome in itertools.pairwise(outcomes):
        assert {*previous.objects.object_ids} & {*outcome.objects.object_ids}


def test_restore_of_copies_from_before_a_sector_was_extended_and_emptied():
    cluster = start_cluster(spare_count=1)
    copies, frame = back_up_nodes(cluster), max(cluster.outcomes) - 5
    ids = tuple(item.id for item in cluster.all_intersections)
    cluster.change_sector(intersections=cluster.all_intersections[2:], removed_intersection_ids=ids)
    start_from_copies(cluster, copies)
    send_permits(cluster)
    assert {len(item.intersection_ids) for item in cluster.run_frames(100)} == {0}
    assert {answer.status for answer in cluster.read_frames([frame])} == {ReadStatus.FOUND}


def test_restore_leaves_no_frame_of_an_added_intersection_without_an_outcome():
    cluster = start_cluster(spare_count=1)
    copies = back_up_nodes(cluster)
    cluster.change_sector(intersections=cluster.all_intersections[1:])
    cluster.run_frames(50)
    first_frame = cluster.frame
    start_from_copies(cluster, copies)
    send_permits(cluster)
    assert list_fused_poles(cluster.run_frames(100)[-30:-20])
    answers = cluster.read_frames(range(first_frame, cluster.frame - 3))
    assert {answer.status for answer in answers} == {ReadStatus.LOST, ReadStatus.FOUND}
    outcomes = [unpack_outcome(item) for answer in answers for item in answer.outcomes]
    assert {tuple(outcome.intersection_ids) for outcome in outcomes} == {(1, 2)}


def test_restore_with_the_same_layout_does_not_wait_for_an_epoch():
    cluster = start_cluster()
    copies = back_up_nodes(cluster)
    cluster.change_sector(budget_mbit_s=2.0)
    start_from_copies(cluster, copies)
    send_permits(cluster)
    assert list_fused_poles(cluster.run_frames(60)[:19])


def test_permit_during_a_change_of_a_serving_sector_costs_no_result():
    cluster = start_cluster()
    cluster.change_sector(intersections=cluster.all_intersections[1:])
    send_permits(cluster)
    assert not any(outcome.abstain_reasons.any() for outcome in cluster.run_frames(50))


@pytest.mark.parametrize("served_frame_count", [45, 200])
def test_poles_follow_a_move_after_a_restore_has_lowered_the_revision(served_frame_count):
    cluster = start_cluster()
    copies, site, settings = back_up_nodes(cluster), cluster.site, cluster.settings
    for budget_mbit_s in range(2, 8):
        cluster.change_sector(budget_mbit_s=float(budget_mbit_s))
    cluster.run_frames(served_frame_count)
    old_downlink = cluster.downlink.copy()
    cluster.site, cluster.settings = site, settings
    start_from_copies(cluster, copies)
    send_permits(cluster)
    cluster.run_frames(100)
    cluster.change_sector(replicas=tuple(Replica(node, 0) for node in (0, 1, 3)))
    cluster.start_replica(3)
    cluster.run_frames(100)
    assert {agent.replicas for agent in cluster.agents.values()} == {cluster.settings.addresses}
    for item in old_downlink:
        cluster.deliver_downlink(item.pole, item.datagram)
    assert {agent.replicas for agent in cluster.agents.values()} == {cluster.settings.addresses}


def test_poles_accept_announcements_after_a_restore_has_lowered_the_revision():
    cluster = start_cluster()
    copies, site, settings = back_up_nodes(cluster), cluster.site, cluster.settings
    cluster.change_sector(budget_mbit_s=2.0)
    cluster.run_frames(200)
    cluster.site, cluster.settings = site, settings
    start_from_copies(cluster, copies)
    send_permits(cluster)
    cluster.run_frames(100)
    cluster.filter_uplink = lambda transmission: None  # No hello gets a reply.
    cluster.change_sector(replicas=tuple(Replica(node, 0) for node in (0, 1, 3)))
    cluster.start_replica(3)
    cluster.run_frames(30)
    assert {agent.replicas for agent in cluster.agents.values()} == {cluster.settings.addresses}


def test_status_names_the_command_that_ends_the_wait_after_a_blackout():
    cluster = start_cluster()
    restart_after_blackout(cluster)
    cluster.run_frames(50)
    assert "--destroyed" in cluster.get_status(1).replica.unready_reason
    cluster.site = replace(cluster.site, destroyed_node_ids=(2,))
    cluster.change_sector(replicas=tuple(Replica(node, 0) for node in (0, 1, 3)))
    cluster.start_replica(3)
    assert list_fused_poles(cluster.run_frames(100))
