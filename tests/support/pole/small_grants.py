"""Shared helpers for the tests of small grants."""

import numpy as np

from polefuse.constants import SECOND_NS
from tests.support.pole.detectors import RoadUser, build_cars, list_pedestrians
from tests.support.pole.omissions import list_missed_users
from tests.support.sector_cluster import START_NS

# About a dozen tokens a frame for four poles. Rounding errors decide the outcome at any one budget.
BUDGETS_MBIT_S = (0.011, 0.0105, 0.010, 0.0095, 0.012)
CARS = build_cars()
WAITING_CARS = [
    RoadUser("car", complex(x_m, y_m))
    for x_m in range(-24, 25, 8)
    for y_m in (-20, -14, -8, 8, 14, 20)
]


def list_cars(time_s):
    return WAITING_CARS + CARS(time_s)


def list_queues(time_s):
    """Return pedestrians and four queues, each of which waits for 10 s and drives for 10 s."""
    users, starts_m = list_pedestrians(time_s), np.array([-12, -19, -26, -33, -68, -75, -82, -89])
    for index, direction in enumerate((1, 1j, -1, -1j)):
        cycle, cycle_s = divmod(time_s + 10 * (index % 2), 20)
        distance_m = 56 * cycle + 28 * (1 - np.cos(max(cycle_s - 10, 0) / 10 * np.pi))
        positions_m = (starts_m + distance_m + 70) % 112 - 70
        users += [RoadUser("car", direction * complex(x_m, -2)) for x_m in positions_m]
    return users


def list_flags_and_misses(cluster, scene, frame_count=250):
    """Run frame_count frames. Return each result's is_incomplete, and whether it lacks a user."""
    cluster.run_frames(frame_count)
    pairs = []
    for frame, packed in list(cluster.outcomes.items())[-frame_count:]:
        time_s = (cluster.settings.layout.get_capture_ns(frame) - START_NS) / SECOND_NS
        users = [user for user in scene(time_s) if abs(user.position_m) < 37]
        if not (outcome := cluster.read_outcome(packed)).abstain_reasons[0]:
            pairs.append((outcome.is_incomplete[0], bool(list_missed_users(outcome, users))))
    return pairs
