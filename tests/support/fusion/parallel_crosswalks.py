"""Shared helpers for the tests of parallel crosswalks."""

import math

import numpy as np

from polefuse.constants import PEDESTRIAN
from tests.support.fusion.shared_road_users import DURATION_S, StreetSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

CYCLE_S = 40
WAITING_S = 6


def generate_crosswalk(random, y_m, count_per_kerb):
    """Return pedestrians that wait at both kerbs, and start within 2 s of each WALK signal."""
    users = []
    for arrival_s in range(0, DURATION_S, CYCLE_S):
        for direction in (1, -1) * count_per_kerb:
            start_m = complex(random.uniform(-13, -10), random.uniform(-1.8, 1.8))
            waiting_m = np.zeros(round((WAITING_S + random.uniform(0.3, 2)) / STEP_S))
            travel_m = np.append(waiting_m, np.arange(0, 30, STEP_S * random.normal(1.35, 0.15)))
            positions_m = list(direction * (start_m + travel_m) + 1j * y_m)
            users.append(RoadUser(PEDESTRIAN, direction, round(arrival_s / STEP_S), positions_m))
    return users


def create_crosswalk_site(seed, count_per_kerb, starts_s=(0, math.inf, 0)):
    """Pole 0 sees the northern of two crosswalks, and the last pole of starts_s the southern."""
    random = np.random.default_rng(seed)
    northern, southern = (generate_crosswalk(random, y_m, count_per_kerb) for y_m in (11, -11))

    def is_visible(pole, index, _):
        return (pole == 0) == (index < len(northern))

    return StreetSite(seed, northern + southern, is_visible, starts_s)
