"""A car that brakes steadily for a standing pedestrian, and is never a hazard."""

from tests.support.fusion.pedestrian_stops import count_alarms


def test_safe_stops_for_a_pedestrian_rarely_have_an_alarm():
    assert count_alarms(5.3) == 0
    assert count_alarms(3.2) < 20
