"""A collision with a waiting car, shortly after the slots were seeded from a published result."""

import pytest

from tests.support.fusion.collision_alarms import count_alarm_frames


@pytest.mark.parametrize("event", [None, "failover", "removal"])
def test_alarm_after_takeover_starts_before_a_grazing_collision(event):
    assert count_alarm_frames(event) >= 10
