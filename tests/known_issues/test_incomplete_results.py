"""Results that lack reported road users, but do not have is_incomplete."""

from tests.known_issues.marks import mark_known_issue
from tests.pole.test_omissions import (
    list_missed_users,
    replace_truncated_crowd,
)


@mark_known_issue("the new people match the landmarks of the old ones under a shift of the pole")
def test_pole_whose_standing_objects_all_change_at_once_misplaces_none():
    users, outcomes = replace_truncated_crowd(remaining_count=0)
    assert outcomes[-1].is_incomplete[0] or not list_missed_users(outcomes[-1], users)
