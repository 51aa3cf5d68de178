"""Shared helpers for the tests of turning vehicles."""

import numpy as np

from polefuse.constants import TRUCK
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

TURN_END_S = 12
TURN_RADIUS_M = 10.75


def create_left_turn_site(seed):
    """A truck turns from east to north at 6.5 m/s, and passes a waiting southbound truck."""
    times_s = np.arange(0, TURN_END_S + 4, STEP_S)
    distances_m = 6.5 * (times_s - TURN_END_S)
    angles_rad = np.clip(distances_m / TURN_RADIUS_M, -np.pi / 2, 0)
    straight_m = distances_m - TURN_RADIUS_M * angles_rad
    turning_m = -9 + 9j + (TURN_RADIUS_M + 1j * straight_m) * np.exp(1j * angles_rad)
    waiting_m = -1.75 + 25.5j + 0.75j * np.maximum(6 - times_s, 0) ** 2
    users = [RoadUser(TRUCK, 1, 0, list(turning_m)), RoadUser(TRUCK, -1j, 0, list(waiting_m))]
    return DetectionSite(Case(seed, scores=(0.7, 0.95), delays_s=(0.05,)), [users])
