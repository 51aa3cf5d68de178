"""Site changes that take effect later than promised, in virtual time."""

from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from polefuse.simulation.schedules.sectors import find_violations, generate_shard_scenario
from tests.support.known_issues import mark_known_issue


@mark_known_issue("one epoch carries both changes, and a move needs the seals of all members")
def test_intersection_added_during_a_blocked_move_is_served_within_5_s():
    assert not find_violations(*generate_shard_scenario(171000005))


@mark_known_issue("not analysed; the move is interrupted by several faults", is_deterministic=False)
def test_intersection_added_during_a_blocked_move_lacks_no_later_frame():
    assert not find_violations(*generate_shard_scenario(704000045))


@mark_known_issue("not analysed; one frame has no proposal", is_deterministic=False)
def test_member_that_stops_receiving_soon_after_a_move_makes_no_frame_late():
    assert check_seed(811001720, ScheduleKind.REGISTER)[0] == {}
