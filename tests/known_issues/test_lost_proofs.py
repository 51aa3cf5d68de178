"""A result whose two proofs are lost, although the third disk has synced its bytes."""

from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the third node lost power before a manifest listed its history write", False)
def test_result_that_only_the_third_disk_holds_is_recovered():
    assert check_seed(556001359, ScheduleKind.COMPOUND)[0] == {}
