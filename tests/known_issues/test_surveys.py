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


@mark_known_issue("an object that averages poles with different errors follows only one of them")
def test_survey_corrects_an_object_that_averaged_two_poles():
    cluster = DetectorCluster([[Detector(list_waiting_users)]] * 3)
    counts = count_errors_of_a_survey(cluster, list_waiting_users, [1, 2], 0, 25)
    check_precondition(counts["road_users"] and not counts["missed"], "all road users are found")
    assert not counts["false"]
