"""Shared helpers for the tests of shared road users."""

import cmath
import math

import numpy as np

from polefuse.constants import CAR, PEDESTRIAN
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser

DURATION_S = 90
PEDESTRIAN_RANGE_M = 18.0
OCCLUSION_PERIOD_S = 6.0


def generate_lane(random, class_index, direction, y_m, rate_per_min):
    """Return road users with random arrivals and constant speeds, on the line at y_m."""
    is_car, users = class_index == CAR, []
    length_m, speeds_m_s = (140, (11, 14)) if is_car else (90, (1.1, 1.6))
    start_s = -length_m / speeds_m_s[0]
    while start_s < DURATION_S:
        start_s += 2.5 * is_car + random.exponential(60 / rate_per_min - 2.5 * is_car)
        along_m = np.arange(-length_m / 2, length_m / 2, STEP_S * random.uniform(*speeds_m_s))
        positions_m = direction * along_m + 1j * (y_m + random.uniform(-1, 1) * (not is_car))
        users.append(RoadUser(class_index, direction, round(start_s / STEP_S), list(positions_m)))
    return users


def generate_street(seed, car_rate_per_min, pedestrian_rate_per_min):
    """Return the road users of two lanes and two pavements. Each rate is per lane and direction."""
    random, users = np.random.default_rng(seed), []
    for direction in (1, -1):
        users += generate_lane(random, CAR, direction, -2 * direction, car_rate_per_min)
        for y_m in (8, -8):
            users += generate_lane(random, PEDESTRIAN, direction, y_m, pedestrian_rate_per_min)
    return users


class StreetSite(DetectionSite):
    """is_visible(pole, user_index, time_s) selects detections. A pole uploads from its start_s."""

    def __init__(self, seed, users, is_visible, starts_s, intersection_count=1):
        self.is_visible, self.starts_s = is_visible, starts_s
        case = Case(seed, DURATION_S, intersection_count, len(starts_s))
        super().__init__(case, [users] * intersection_count)

    def _detect_users(self, sensor, name, users, time_s):
        pole = self.sensors.index(sensor) % self.case.pole_count
        users = [user for index, user in enumerate(users) if self.is_visible(pole, index, time_s)]
        return super()._detect_users(sensor, name, users, time_s)

    def _submit_frame(self, pole, frame, encoded):
        if self.get_time_s(frame) >= self.starts_s[pole % self.case.pole_count]:
            super()._submit_frame(pole, frame, encoded)

    def measure_disagreement(self, pole):
        """Return the largest distance between the positions of a car for pole 0 and for pole."""
        health, cars_m = self.get_fusion().pole_health, np.array([-15 - 2j, 15 + 2j])
        origins_m = (self.layout.pole_xy_m + health.offset_xy_m) @ [1, 1j]
        headings_rad = self.layout.pole_heading_rad + health.heading_error_rad
        first_m, second_m = (
            origins_m[row]
            + (cars_m - self.sensors[row].position_m)
            * cmath.rect(1, headings_rad[row] - self.sensors[row].heading_rad)
            for row in (0, pole)
        )
        return abs(first_m - second_m).max()

    def move_pole(self, pole, shift_m, turn_deg):
        sensor = self.sensors[pole]
        self.sensors[pole] = sensor._replace(
            position_m=sensor.position_m + shift_m,
            heading_rad=sensor.heading_rad + math.radians(turn_deg),
        )


def create_occluded_site(seed, users):
    """Two poles each miss each road user in half of its periods of OCCLUSION_PERIOD_S."""
    random = np.random.default_rng(seed)
    phases_s = random.uniform(0, OCCLUSION_PERIOD_S, len(users))
    is_detected = random.random((2, len(users), DURATION_S)) < 0.5

    def is_visible(pole, index, time_s):
        period_index = int((time_s + phases_s[index]) // OCCLUSION_PERIOD_S)
        return time_s > 0 and is_detected[pole, index, period_index]

    return StreetSite(seed, users, is_visible, (0, 0))
