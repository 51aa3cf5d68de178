"""Site changes that take effect later than promised, in virtual time."""

import pytest

from polefuse.simulation.schedules.sectors import find_violations, generate_shard_scenario
from tests.support.known_issues import mark_known_issue


@mark_known_issue("one epoch carries both changes, and a move needs the seals of all members")
@pytest.mark.parametrize("seed", [171000005, 704000045])
def test_intersection_added_during_a_blocked_move_is_served_within_5_s(seed):
    assert not find_violations(*generate_shard_scenario(seed))
