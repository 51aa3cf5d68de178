"""Alarms for a car that drives into another without braking, from few poles' detections."""

import numpy as np
import pytest

from polefuse.constants import CAR
from polefuse.fusion.sizes import CLASS_SIZES_M
from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.signal_traffic import STEP_S, RoadUser

CONTACT_S = 12


def create_colliding_cars(kind):
    """Return two cars that touch at CONTACT_S. Unless kind is head_on, the first has stopped."""
    times_s = np.arange(0, CONTACT_S + 1, STEP_S)
    remaining_s, stopping_m = CONTACT_S - times_s, -0.75 * np.maximum(5 - times_s, 0) ** 2
    length_m, width_m = CLASS_SIZES_M[:, CAR]
    paths = {
        "rear_end": [(1, stopping_m), (1, -length_m - 5 * remaining_s)],
        "crossing": [(1, stopping_m), (1j, -1j * ((length_m + width_m) / 2 + 5 * remaining_s))],
        "head_on": [(1, -9.6 * remaining_s), (-1, length_m + 0.9j + 12 * remaining_s)],
    }
    return [RoadUser(CAR, direction, 0, list(path_m + 0j)) for direction, path_m in paths[kind]]


@pytest.mark.parametrize("fields", [(), ("heading",)])
@pytest.mark.parametrize("pole_count", [1, 2])
@pytest.mark.parametrize("kind", ["rear_end", "crossing", "head_on"])
def test_collision_that_few_poles_see_has_an_alarm_for_its_last_0_8_s(kind, pole_count, fields):
    case = Case(pole_count=pole_count, scores=(0.7, 0.95), delays_s=(0.05,), fields=fields)
    site = DetectionSite(case, [create_colliding_cars(kind)])
    site.run_until(site.convert_time(CONTACT_S - 0.8))
    assert [item.hazards.is_alarm.sum() for item in site.run_frames(8)] == [1] * 8


def has_alarm_for_noisy_head_on_collision(seed, noise_m):
    case = Case(seed, pole_count=1, noise_m=noise_m, scores=(0.5, 0.55))
    site = DetectionSite(case, [create_colliding_cars("head_on")])
    site.run_until(site.convert_time(CONTACT_S - 2))
    return any(item.hazards.is_alarm.any() for item in site.run_frames(20))


def test_most_head_on_collisions_that_one_noisy_pole_sees_have_an_alarm():
    cases = [(seed, noise_m) for seed in range(12) for noise_m in (0.4, 0.5)]
    assert sum(has_alarm_for_noisy_head_on_collision(*case) for case in cases) >= 15
