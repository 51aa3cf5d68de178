"""A new survey that coincides with a fault."""

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.pole.detectors import Detector, DetectorCluster, list_nothing, list_pedestrians
from tests.sector.test_maintenance import count_errors_of_a_survey, list_waiting_users
from tests.sector.test_restored_sites import (
    back_up_before_a_survey,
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
