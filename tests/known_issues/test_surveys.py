"""A new survey that coincides with a fault."""

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.pole.detectors import Detector, DetectorCluster, list_nothing
from tests.sector.test_maintenance import count_errors_of_a_survey, list_waiting_users


@mark_known_issue("a standby does not know which poles have seen a published object")
def test_failover_at_a_survey_moves_the_objects_of_the_surveyed_pole():
    cluster = DetectorCluster([[Detector(list_nothing)], [Detector(list_waiting_users)]])
    counts = count_errors_of_a_survey(cluster, list_waiting_users, [1], 6, 0, kills_owner=True)
    check_precondition(counts["road_users"] > counts["missed"], "results follow the failover")
    assert not counts["false"]
