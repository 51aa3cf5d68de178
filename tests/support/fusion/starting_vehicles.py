"""Shared helpers for the tests of starting vehicles."""

import math

import numpy as np

from polefuse.constants import CAR, PEDESTRIAN
from polefuse.results.packing import unpack_outcome
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import DIRECTIONS, STEP_S, RoadUser

GAP_M = 4.5  # from the waiting car's bumper to the pedestrian's path
COLLISION_TIMES_S = (12.0, 16.77, 21.54, 26.31)


def create_collision(direction, collision_s, acceleration_m_s2):
    """Return a car that brakes, waits and starts, and the pedestrian whom it hits."""
    times_s, rest_m = np.arange(0, collision_s + 8, STEP_S), -19 - 1.75j
    start_s = collision_s - math.sqrt(2 * GAP_M / acceleration_m_s2)
    along_m = acceleration_m_s2 / 2 * np.maximum(times_s - start_s, 0) ** 2
    along_m -= np.maximum(5 - times_s, 0) ** 2
    first_step = round((collision_s - 8) / STEP_S)
    crossing_m = rest_m + 2.55 + GAP_M - 1.4j * (times_s[first_step:] - collision_s)
    return [
        RoadUser(CAR, direction, 0, list(direction * (rest_m + along_m))),
        RoadUser(PEDESTRIAN, -1j * direction, first_step, list(direction * crossing_m)),
    ]


def find_object(objects, user, time_s):
    """Return the ID and the position error of the nearest confirmed object of user's class."""
    errors_m = np.abs(objects.position_xy_m @ [1, 1j] - user.get_position(time_s))
    errors_m[(objects.class_indices != user.class_index) | (objects.scores < 0.5)] = np.inf
    return objects.object_ids[errors_m.argmin()], errors_m.min()


def measure_starts(case, acceleration_m_s2):
    """Return, per collision, the alarm's lead or -1, and the car's largest position error."""
    pairs = [
        create_collision(direction, collision_s, acceleration_m_s2)
        for direction, collision_s in zip(DIRECTIONS, COLLISION_TIMES_S, strict=True)
    ]
    site = DetectionSite(case, [[user for pair in pairs for user in pair]])
    site.run_until(site.convert_time(COLLISION_TIMES_S[-1] + 0.5))
    leads_s, errors_m = np.full(len(pairs), -1.0), np.zeros(len(pairs))
    for frame in site.outcomes:
        time_s = site.get_time_s(frame)
        for index, (car, pedestrian) in enumerate(pairs):
            if 0 <= (lead_s := COLLISION_TIMES_S[index] - time_s) < 2:
                outcome = unpack_outcome(site.outcomes[frame])
                objects, hazards = outcome.objects, outcome.hazards
                car_id, error_m = find_object(objects, car, time_s)
                ids = [car_id, find_object(objects, pedestrian, time_s)[0]]
                errors_m[index] = max(errors_m[index], error_m)
                if np.isin(hazards.object_ids[hazards.is_alarm], ids).all(axis=1).any():
                    leads_s[index] = max(leads_s[index], lead_s)
    return leads_s, errors_m


def check_starts(seed, rate_hz):
    case = Case(seed, pole_count=2, scores=(0.7, 0.95), rates_hz=(rate_hz,), delays_s=(0.1,))
    leads_s, errors_m = measure_starts(case, acceleration_m_s2=3)
    assert leads_s.min() >= 0
    assert errors_m.max() < 2
