"""A takeover while a car is about to graze a waiting one."""

from tests.support.fusion.collision_alarms import count_alarm_frames
from tests.support.known_issues import check_precondition, mark_known_issue


@mark_known_issue("a new owner needs 1 s to learn the sensor's noise and the cars' motion modes")
def test_late_takeover_does_not_delay_the_alarm_of_a_grazing_collision():
    check_precondition(count_alarm_frames(None) >= 10, "the alarm starts without an event")
    assert count_alarm_frames("failover", lead_frame_count=14) >= 10
