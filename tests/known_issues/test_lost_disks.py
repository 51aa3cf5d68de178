"""Delivered results after all three original disks of a sector have lost data."""

import pytest

from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the only surviving vote is no proof, and its new member doubts those frames")
@pytest.mark.parametrize("seed", [914001685, 914001889])
def test_result_with_only_a_new_members_vote_is_not_lost(seed):
    assert check_seed(seed, ScheduleKind.COMPOUND)[0] == {}
