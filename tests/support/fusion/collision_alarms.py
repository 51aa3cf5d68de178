"""Shared helpers for the tests of collision alarms."""

import numpy as np

from polefuse.constants import CAR
from polefuse.fusion.sizes import CLASS_SIZES_M
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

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


def has_alarm_for_noisy_head_on_collision(seed, noise_m):
    case = Case(seed, pole_count=1, noise_m=noise_m, scores=(0.5, 0.55))
    site = DetectionSite(case, [create_colliding_cars("head_on")])
    site.run_until(site.convert_time(CONTACT_S - 2))
    return any(item.hazards.is_alarm.any() for item in site.run_frames(20))
