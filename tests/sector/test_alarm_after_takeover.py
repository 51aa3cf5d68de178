"""A collision with a waiting car, shortly after the slots were seeded from a published result."""

import pytest

from tests.support.fusion.collision_alarms import count_alarm_frames


@pytest.mark.parametrize("event", [None, "failover", "removal"])
def test_alarm_after_takeover_starts_before_a_grazing_collision(event):
    assert count_alarm_frames(event) >= 10


@pytest.mark.parametrize("lead_frame_count", [12, 14, 18])
def test_late_takeover_does_not_delay_the_alarm_of_a_grazing_collision(lead_frame_count):
    assert count_alarm_frames("failover", lead_frame_count) >= 10
