"""A car that brakes steadily for a standing pedestrian, and is never a hazard."""

from tests.support.fusion.pedestrian_stops import count_alarms
from tests.support.known_issues import mark_known_issue


@mark_known_issue("an alarm starts although the time to collision stays at 1.79 s or more")
def test_close_stop_for_a_pedestrian_has_no_alarm():
    assert count_alarms(3.2) == 0
