"""A pose is proposed only on the evidence of moving road users that two poles really share."""

import math

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion import detection_site
from tests.support.fusion.proposals import (
    assert_no_faults,
    check_reconciliation,
)
from tests.support.fusion.shared_road_users import (
    DURATION_S,
    PEDESTRIAN_RANGE_M,
    StreetSite,
    create_occluded_site,
    generate_lane,
    generate_street,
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


@pytest.mark.parametrize("seed", range(3))
def test_poles_that_share_cars_but_not_pedestrians_keep_their_survey(seed):
    assert_no_faults(create_pavement_site(seed), DURATION_S)


@pytest.mark.parametrize(("shift_m", "turn_deg"), [(3j, 0), (0, 10)])
def test_pole_that_shares_only_cars_is_reconciled_after_a_knock_during_a_gap(shift_m, turn_deg):
    site = create_pavement_site(0, car_rate_per_min=8)
    assert_no_faults(site, 40)
    site.is_stalled = True
    assert_no_faults(site, 43)
    site.is_stalled = False
    site.move_pole(2, shift_m, turn_deg)
    check_reconciliation(site, 2, 85)


@pytest.mark.parametrize("starts_s", [(0, 0, math.inf), (0, 45)])
@pytest.mark.parametrize("seed", range(3))
def test_pole_that_is_off_or_starts_late_does_not_allow_joining_two_lanes(seed, starts_s):
    site = create_lane_site(seed, starts_s)
    assert_no_faults(site, DURATION_S)
    assert site.measure_disagreement(1) < 0.3


@pytest.mark.parametrize("seed", range(2))
def test_cars_that_pass_each_other_in_adjacent_lanes_do_not_count_as_noise(seed):
    site = create_lane_site(seed, (0, 0), intersection_count=4)
    assert_no_faults(site, DURATION_S)
    poles = site.get_fusion().calibration._poles
    assert poles["variance_scale"].max() < 1.1
    assert abs(poles["range_offset_m"]).max() < 0.01


@pytest.mark.parametrize("seed", range(3))
def test_wrong_survey_is_reconciled_although_half_of_the_road_users_are_occluded(seed):
    site = create_occluded_site(seed, generate_street(seed, 12, 2))
    site.move_pole(1, 3 + 2j, 15)
    assert check_reconciliation(site, 1, 85).is_misaligned.any()


@pytest.mark.parametrize(
    ("seed", "shift_m", "turn_deg"), [(1, 42, 0), (2, -30, 0), (4, -65, 2), (7, 25, 180)]
)
def test_large_shift_along_a_crowded_street_is_reconciled(seed, shift_m, turn_deg):
    site = StreetSite(seed, generate_street(seed, 10, 12), lambda *_: True, (0,) * 4)
    site.move_pole(1, shift_m, turn_deg)
    assert check_reconciliation(site, 1, 20).is_misaligned.tolist() == [False, True, False, False]


@pytest.mark.parametrize("seed", range(4))
def test_shift_that_equals_a_common_turn_of_two_poles_is_reported_as_ambiguous(seed):
    site = StreetSite(seed, generate_street(seed, 8, 3), lambda *_: True, (2, 2))
    site.move_pole(seed % 2, 4j, 0)
    site.run_until(site.convert_time(40))
    assert site.get_fusion().pole_health.is_misaligned.any()
    assert site.get_fusion().pole_health.is_ambiguous.all()
    assert site.get_fusion().pole_health.is_doubtful.all()


@pytest.mark.parametrize("shift_m", [26j, 38j])
def test_survey_that_puts_a_view_beside_all_others_is_reconciled(shift_m, monkeypatch):
    place_sensor = detection_site._place_sensor

    def misplace_sensor(random, case, index):
        sensor = place_sensor(random, case, index)
        return sensor._replace(position_m=sensor.position_m + shift_m * (index == 1))

    monkeypatch.setattr(detection_site, "_place_sensor", misplace_sensor)
    site = StreetSite(1, generate_street(1, 10, 6), lambda _, __, time_s: time_s > 0, (0,) * 4)
    site.move_pole(1, -shift_m, 0)
    assert check_reconciliation(site, 1, 45).is_misaligned.tolist() == [False, True, False, False]
