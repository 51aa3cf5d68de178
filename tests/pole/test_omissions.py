"""A result has is_incomplete while it lacks road users that a pole could not send."""

import pytest

from tests.support.known_issues import check_precondition
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, list_nothing
from tests.support.pole.omissions import list_missed_users, run_with_distant_pole


@pytest.mark.parametrize(("distance_m", "position_m"), [(130, 10j), (108, -44j), (190, 55)])
def test_distant_pole_that_omits_nothing_of_the_result_sets_no_flag(distance_m, position_m):
    outcomes = run_with_distant_pole(distance_m, [RoadUser("car", position_m)])
    assert not any(outcome.is_incomplete[0] for outcome in outcomes)


@pytest.mark.parametrize("distance_m", [125, 190])
def test_distant_pole_sets_no_flag_for_a_car_that_near_poles_report(distance_m):
    users = [RoadUser("car", -30j)]
    for outcome in run_with_distant_pole(distance_m, users, near_users=users):
        assert not list_missed_users(outcome, users)
        assert not outcome.is_incomplete[0]


def replace_truncated_crowd(remaining_count):
    """Return the people who stay, and the outcomes after the rest of a crowd of 90 has gone.

    The people whom the truncated view omitted stay, and remaining_count of the others.
    """
    positions_m = [complex(index % 10, index // 10) * 4 - 18 - 16j for index in range(90)]
    crowd = [RoadUser("pedestrian", position_m) for position_m in positions_m]
    cluster = DetectorCluster([[Detector(lambda _: crowd)], *[[Detector(list_nothing)]] * 3])
    last = cluster.run_frames(20)[-1]
    check_precondition(last.is_incomplete[0], "the pole's view is truncated")
    users = list_missed_users(last, crowd)
    users += [user for user in crowd if user not in users][:remaining_count]
    cluster.detectors[0][0] = Detector(lambda _: users)
    return users, cluster.run_frames(50)


def test_results_are_incomplete_until_the_objects_that_truncation_omitted_are_found():
    users, outcomes = replace_truncated_crowd(remaining_count=34)
    check_precondition(not list_missed_users(outcomes[-1], users), "all are found in the end")
    for outcome in outcomes:
        assert outcome.is_incomplete[0] or not list_missed_users(outcome, users)


def test_pole_whose_standing_objects_all_change_at_once_misplaces_none():
    users, outcomes = replace_truncated_crowd(remaining_count=0)
    assert outcomes[-1].is_incomplete[0] or not list_missed_users(outcomes[-1], users)
