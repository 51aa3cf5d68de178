"""A vehicle that completes a turn in its own lane must cause no alarm."""

from tests.support.fusion.turning_vehicles import TURN_END_S, create_left_turn_site
from tests.support.known_issues import mark_known_issue


@mark_known_issue("without measured headings, the estimated course overshoots after a turn")
def test_left_turn_past_a_waiting_truck_causes_no_alarm():
    for seed in range(4):
        assert not create_left_turn_site(seed).count_errors(TURN_END_S + 3)["alarm"], seed
