"""Collisions that one poor sensor alone sees."""

from tests.support.fusion.collision_alarms import has_alarm_for_noisy_head_on_collision
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the sampled probability of the collision stays too low to start an alarm")
def test_noisy_head_on_collision_that_one_pole_sees_has_an_alarm():
    for seed in range(4):
        assert has_alarm_for_noisy_head_on_collision(seed, 0.5), seed
