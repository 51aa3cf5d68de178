"""A pose changes only on the evidence of moving road users that two poles really share."""

import cmath
import math

import numpy as np
import pytest

from polefuse.constants import CAR, PEDESTRIAN
from tests.fusion import detection_site
from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.signal_traffic import STEP_S, RoadUser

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


def create_pavement_site(seed, car_rate_per_min=2):
    """Poles 0 and 2 are on opposite corners. Both see all cars, and only nearby pedestrians."""
    users = generate_street(seed, car_rate_per_min, 6)

    def is_visible(pole, index, time_s):
        position_m = users[index].get_position(time_s) or 0j
        is_near = abs(position_m - (1 - pole) * (11 + 11j)) < PEDESTRIAN_RANGE_M
        return is_near or users[index].class_index == CAR

    return StreetSite(seed, users, is_visible, (0, math.inf, 0))


def create_lane_site(seed, starts_s, intersection_count=1):
    """Poles 0 and 1 each see one of two lanes with independent traffic."""
    random = np.random.default_rng(seed)
    lanes = [generate_lane(random, CAR, 1, y_m, 12) for y_m in (-2, -5.3)]

    def is_visible(pole, index, _):
        return pole == (index >= len(lanes[0]))

    return StreetSite(seed, lanes[0] + lanes[1], is_visible, starts_s, intersection_count)


def create_occluded_site(seed, users):
    """Two poles each miss each road user in half of its periods of OCCLUSION_PERIOD_S."""
    random = np.random.default_rng(seed)
    phases_s = random.uniform(0, OCCLUSION_PERIOD_S, len(users))
    is_detected = random.random((2, len(users), DURATION_S)) < 0.5

    def is_visible(pole, index, time_s):
        period_index = int((time_s + phases_s[index]) // OCCLUSION_PERIOD_S)
        return time_s > 0 and is_detected[pole, index, period_index]

    return StreetSite(seed, users, is_visible, (0, 0))


@pytest.mark.parametrize("seed", range(3))
def test_poles_that_share_cars_but_not_pedestrians_keep_their_survey(seed):
    assert not create_pavement_site(seed).count_errors(DURATION_S)["faulty_pole"]


@pytest.mark.parametrize(("shift_m", "turn_deg"), [(3j, 0), (0, 10)])
def test_pole_that_shares_only_cars_is_corrected_after_a_knock_during_a_gap(shift_m, turn_deg):
    site = create_pavement_site(0, car_rate_per_min=8)
    site.count_errors(40)
    site.is_stalled = True
    site.count_errors(43)
    site.is_stalled = False
    site.move_pole(2, shift_m, turn_deg)
    site.count_errors(DURATION_S)
    assert site.measure_disagreement(2) < 0.6


@pytest.mark.parametrize("starts_s", [(0, 0, math.inf), (0, 45)])
@pytest.mark.parametrize("seed", range(3))
def test_pole_that_is_off_or_starts_late_does_not_allow_joining_two_lanes(seed, starts_s):
    site = create_lane_site(seed, starts_s)
    assert not site.count_errors(DURATION_S)["faulty_pole"]
    assert site.measure_disagreement(1) < 0.3


@pytest.mark.parametrize("seed", range(2))
def test_cars_that_pass_each_other_in_adjacent_lanes_do_not_count_as_noise(seed):
    site = create_lane_site(seed, (0, 0), intersection_count=4)
    site.count_errors(DURATION_S)
    poles = site.get_fusion().calibration._poles
    assert poles["variance_scale"].max() < 1.1
    assert abs(poles["range_offset_m"]).max() < 0.01


@pytest.mark.parametrize("seed", range(3))
def test_wrong_survey_is_reconciled_although_half_of_the_road_users_are_occluded(seed):
    site = create_occluded_site(seed, generate_street(seed, 12, 2))
    site.move_pole(1, 3 + 2j, 15)
    site.count_errors(DURATION_S)
    assert site.measure_disagreement(1) < 0.6
    assert site.get_fusion().pole_health.is_misaligned.any()


@pytest.mark.parametrize(("seed", "shift_m", "turn_deg"), [(1, 42, 0), (2, -30, 0), (4, -65, 2)])
def test_large_shift_along_a_crowded_street_is_corrected(seed, shift_m, turn_deg):
    site = StreetSite(seed, generate_street(seed, 10, 12), lambda *_: True, (0,) * 4)
    site.move_pole(1, shift_m, turn_deg)
    site.run_until(site.convert_time(20))
    assert site.get_fusion().pole_health.is_misaligned.tolist() == [False, True, False, False]
    assert site.measure_disagreement(1) < 0.6


@pytest.mark.parametrize("seed", range(4))
def test_shift_that_equals_a_common_turn_of_two_poles_is_reported_as_ambiguous(seed):
    site = StreetSite(seed, generate_street(seed, 8, 3), lambda *_: True, (2, 2))
    site.move_pole(seed % 2, 4j, 0)
    site.run_until(site.convert_time(40))
    assert site.get_fusion().pole_health.is_misaligned.any()
    assert site.get_fusion().calibration.find_ambiguous_poles().all()


@pytest.mark.parametrize("shift_m", [26j, 38j])
def test_survey_that_puts_a_view_beside_all_others_is_corrected(shift_m, monkeypatch):
    place_sensor = detection_site._place_sensor

    def misplace_sensor(random, case, index):
        sensor = place_sensor(random, case, index)
        return sensor._replace(position_m=sensor.position_m + shift_m * (index == 1))

    monkeypatch.setattr(detection_site, "_place_sensor", misplace_sensor)
    site = StreetSite(1, generate_street(1, 10, 6), lambda _, __, time_s: time_s > 0, (0,) * 4)
    site.move_pole(1, -shift_m, 0)
    site.run_until(site.convert_time(45))
    assert site.measure_disagreement(1) < 0.6
    assert site.get_fusion().pole_health.is_misaligned.tolist() == [False, True, False, False]
