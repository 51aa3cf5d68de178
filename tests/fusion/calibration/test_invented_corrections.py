"""Correct surveys that traffic seems to contradict, and knocked poles in the same traffic."""

import math

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import check_site
from tests.support.fusion.invented_corrections import TwoLaneSite, create_side_by_side_site
from tests.support.fusion.proposals import (
    assert_no_faults,
    check_reconciliation,
    measure_applied_disagreement,
    watch_site,
)
from tests.support.fusion.signal_traffic import DIRECTIONS, STEP_S, RoadUser, generate_traffic

GAP_START_S = 8.0


@pytest.mark.parametrize(("seed", "field_deg"), [(0, 60), (1, 90), (2, 120)])
def test_poles_whose_views_do_not_overlap_keep_their_survey(seed, field_deg):
    check_site(DetectionSite(Case(seed, 90, 2, outward_count=4, field_deg=field_deg)))


def test_equal_traffic_on_all_approaches_is_not_taken_for_one_approach():
    users = [item for item in generate_traffic(np.random.default_rng(3), 90) if item.direction == 1]
    users = [
        user._replace(direction=turn, positions_m=[turn * item for item in user.positions_m])
        for user in users
        for turn in DIRECTIONS
        if user.class_index == CAR
    ]
    site = DetectionSite(Case(duration_s=90, outward_count=4, field_deg=120), [users])
    assert_no_faults(site, 90)


def test_outward_pole_with_an_empty_view_is_not_excluded():
    users = generate_traffic(np.random.default_rng(0), 60, green_s=125)
    users += generate_traffic(np.random.default_rng(1), 60, headway_s=4)
    site = DetectionSite(Case(outward_count=1, field_deg=120), [users])
    outward_sensor, is_in_view = site.sensors[0], site.is_in_view
    site.is_in_view = lambda sensor, point: sensor != outward_sensor and is_in_view(sensor, point)
    assert_no_faults(site, 60)


@pytest.mark.parametrize("seed", range(8))
def test_poles_that_watch_adjacent_lanes_keep_their_survey(seed):
    assert_no_faults(TwoLaneSite(seed), 90)


def create_queue(move_s):
    """Return two lanes of cars that move up by 4 m within move_s of GAP_START_S."""
    shares = ((np.arange(0, 21, STEP_S) - GAP_START_S) / move_s).clip(0, 1)
    travels_m = 4 * shares**2 * (3 - 2 * shares)
    starts_m = [complex(-x_m, y_m) for x_m in (12, 18.5, 25.7, 32) for y_m in (-2, -5.3)]
    return [RoadUser(CAR, 1, 0, list(start_m + travels_m)) for start_m in starts_m]


@pytest.mark.parametrize("pole_count", [1, 2, 4])
@pytest.mark.parametrize("gap_s", [0.1, 1.0, 2.0, 3.0])
def test_queue_that_moves_up_unobserved_moves_no_pole(pole_count, gap_s):
    site = DetectionSite(Case(pole_count=pole_count), [create_queue(gap_s)])
    site.count_errors(GAP_START_S)
    site.is_stalled = True
    site.count_errors(GAP_START_S + gap_s)
    site.is_stalled = False
    assert_no_faults(site, GAP_START_S + gap_s + 3)
    assert site.count_errors(20).keys() == {"road_user"}
    assert not site.get_fusion().pole_health.is_ambiguous.any()


@pytest.mark.parametrize("has_gap", [False, True])
@pytest.mark.parametrize("field_deg", [90, 360])
@pytest.mark.parametrize(("turn_deg", "shift_m"), [(10, 0), (-30, 0), (0, 3), (5, 3j)])
def test_knocked_pole_is_corrected_or_excluded(turn_deg, shift_m, field_deg, has_gap):
    site = DetectionSite(Case(seed=5, duration_s=60, field_deg=field_deg, scores=(0.6, 0.9)))
    assert_no_faults(site, 20)
    site.is_stalled = has_gap
    assert_no_faults(site, 23)
    site.is_stalled, sensor = False, site.sensors[1]
    site.sensors[1] = sensor._replace(
        position_m=sensor.position_m + shift_m,
        heading_rad=sensor.heading_rad + math.radians(turn_deg),
    )
    health, is_knocked = check_reconciliation(site, 1, 45), np.arange(4) == 1
    errors_deg = np.degrees(health.heading_error_rad)
    np.testing.assert_allclose(errors_deg, turn_deg * is_knocked, atol=1.5)
    np.testing.assert_allclose(health.offset_xy_m @ [1, 1j], shift_m * is_knocked, atol=0.6)


def test_lanes_whose_vehicles_all_drive_side_by_side_keep_their_survey():
    """Such traffic may make both poles doubtful, until it differs."""
    site = create_side_by_side_site()
    for health in watch_site(site, 85):
        assert health.weights.all() and measure_applied_disagreement(site, 1) < 0.6
    assert_no_faults(site, 90)
