"""Schedules with several faulty disks or nodes that break a promise."""

import pytest

from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a frame is decided as lost, although a remaining disk has a vote on its outcome")
@pytest.mark.parametrize(
    ("kind", "seed"),
    [
        (ScheduleKind.REGISTER, 131000062),
        (ScheduleKind.REGISTER, 131000655),
        (ScheduleKind.ACCIDENT, 131000159),
        (ScheduleKind.COMPOUND, 131000003),
    ],
)
def test_outcome_with_a_surviving_vote_is_not_lost(kind, seed):
    assert check_seed(seed, kind)[0] == {}


@mark_known_issue("a frame is planned with two revisions of the settings")
def test_site_change_beside_a_corrupt_disk_and_a_partition_uses_one_budget():
    assert check_seed(131000052, ScheduleKind.REGISTER)[0] == {}
