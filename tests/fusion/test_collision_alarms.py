"""Alarms for a car that drives into another without braking, from few poles' detections."""

import pytest

from tests.support.fusion.collision_alarms import (
    CONTACT_S,
    create_colliding_cars,
    has_alarm_for_noisy_head_on_collision,
)
from tests.support.fusion.detection_site import Case, DetectionSite


@pytest.mark.parametrize("fields", [(), ("heading",)])
@pytest.mark.parametrize("pole_count", [1, 2])
@pytest.mark.parametrize("kind", ["rear_end", "crossing", "head_on"])
def test_collision_that_few_poles_see_has_an_alarm_for_its_last_0_8_s(kind, pole_count, fields):
    case = Case(pole_count=pole_count, scores=(0.7, 0.95), delays_s=(0.05,), fields=fields)
    site = DetectionSite(case, [create_colliding_cars(kind)])
    site.run_until(site.convert_time(CONTACT_S - 0.8))
    assert [item.hazards.is_alarm.sum() for item in site.run_frames(8)] == [1] * 8


def test_head_on_collisions_that_one_noisy_pole_sees_have_an_alarm():
    cases = [(seed, noise_m) for seed in range(12) for noise_m in (0.4, 0.5)]
    assert [case for case in cases if not has_alarm_for_noisy_head_on_collision(*case)] == []
