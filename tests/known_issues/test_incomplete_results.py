"""Results that lack reported road users, but do not have is_incomplete."""

import pytest

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.pole.detectors import RoadUser
from tests.pole.test_omissions import (
    list_missed_users,
    replace_truncated_crowd,
    run_with_distant_pole,
)


@mark_known_issue("fusion discards a token if abs(x) + abs(y) exceeds 300 m")
@pytest.mark.parametrize("options", [{}, {"rate_hz": 2, "score": 0.55}])
@pytest.mark.parametrize(
    ("distance_m", "users"),
    [(200, [RoadUser("car", -39j)])],
)
def test_road_users_that_only_a_pole_beyond_150_m_sees_are_published_or_flagged(
    distance_m, users, options
):
    for outcome in run_with_distant_pole(distance_m, users, **options):
        check_precondition(not outcome.abstain_reasons[0], "the intersection has a result")
        assert outcome.is_incomplete[0] or not list_missed_users(outcome, users)


@mark_known_issue("the new people match the landmarks of the old ones under a shift of the pole")
def test_pole_whose_standing_objects_all_change_at_once_misplaces_none():
    users, outcomes = replace_truncated_crowd(remaining_count=0)
    assert outcomes[-1].is_incomplete[0] or not list_missed_users(outcomes[-1], users)
