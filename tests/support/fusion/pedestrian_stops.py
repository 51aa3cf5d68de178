"""Shared helpers for the tests of pedestrian stops."""

import numpy as np

from polefuse.constants import CAR, PEDESTRIAN
from polefuse.fusion.sizes import CLASS_SIZES_M
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

STOP_S = 8


def count_alarms(gap_m, fields):
    """Count the alarm frames of four stops at 2 m/s2 that end gap_m from the pedestrian."""
    remaining_s = np.maximum(STOP_S - np.arange(0, STOP_S + 3, STEP_S), 0)
    braking_s = np.minimum(remaining_s, 6)
    distances_m = 2 * braking_s * (remaining_s - braking_s / 2) + gap_m
    distances_m += CLASS_SIZES_M[0, [CAR, PEDESTRIAN]].sum() / 2
    users = [
        RoadUser(PEDESTRIAN, 1j, 0, [0j] * len(distances_m)),
        RoadUser(CAR, 1, 0, list(0j - distances_m)),
    ]
    case = Case(intersection_count=4, delays_s=(0.05,), fields=fields)
    return DetectionSite(case, [users] * 4).count_errors(STOP_S + 1)["alarm"]
