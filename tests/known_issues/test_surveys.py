"""A new survey that coincides with a fault."""

from msgspec.structs import replace

from polefuse.config.site import Replica
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.pole.detectors import Detector, DetectorCluster, list_nothing, list_pedestrians
from tests.sector.cluster import list_fused_poles, start_cluster
from tests.sector.test_maintenance import count_errors_of_a_survey, list_waiting_users
from tests.sector.test_restored_sites import (
    back_up_before_a_survey,
    back_up_nodes,
    send_permits,
    start_from_copies,
)


@mark_known_issue("a standby does not know which poles have seen a published object")
def test_failover_at_a_survey_moves_the_objects_of_the_surveyed_pole():
    cluster = DetectorCluster([[Detector(list_nothing)], [Detector(list_waiting_users)]])
    counts = count_errors_of_a_survey(cluster, list_waiting_users, [1], 6, 0, kills_owner=True)
    check_precondition(counts["road_users"] > counts["missed"], "results follow the failover")
    assert not counts["false"]


@mark_known_issue("only the processes that received the permit know of the restore")
def test_restart_during_a_restore_revives_no_replaced_survey():
    cluster = DetectorCluster([[Detector(list_pedestrians)]])
    start_from_copies(cluster, back_up_before_a_survey(cluster, centre_shift_m=0.2))
    send_permits(cluster)
    check_precondition(any(cluster.run_frames(0.1) for _ in range(1000)), "service resumes")
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    counts = cluster.count_errors(list_pedestrians, 150)
    check_precondition(counts["road_users"] > counts["missed"], "results follow the restart")
    assert not counts["false"]


@mark_known_issue("the sector abstains until an epoch that needs every member starts")
def test_node_failure_during_a_restore_stops_no_unchanged_intersection():
    cluster = start_cluster()
    first, second = cluster.all_intersections
    cluster.change_sector(intersections=(first, replace(second, poles=second.poles[:-1])))
    cluster.run_frames(50)
    copies = back_up_nodes(cluster)
    del copies[2]
    replicas = tuple(Replica(node, 0) for node in (0, 1, 3))
    cluster.change_sector(intersections=(first, second), replicas=replicas)
    start_from_copies(cluster, copies)
    cluster.start_replica(3)
    cluster.run_frames(20)
    send_permits(cluster)
    check_precondition(any(cluster.run_frames(0.1) for _ in range(1000)), "service resumes")
    del cluster.replicas[3]
    outcomes = cluster.run_frames(200)
    check_precondition(len(outcomes) > 100, "two nodes decide frames")
    assert 0 in list_fused_poles(outcomes[-20:])


@mark_known_issue("an object that averages poles with different errors follows only one of them")
def test_survey_corrects_an_object_that_averaged_two_poles():
    cluster = DetectorCluster([[Detector(list_waiting_users)]] * 3)
    counts = count_errors_of_a_survey(cluster, list_waiting_users, [1, 2], 0, 25)
    check_precondition(counts["road_users"] and not counts["missed"], "all road users are found")
    assert not counts["false"]
