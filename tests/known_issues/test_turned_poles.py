"""Heading errors that stay uncorrected and unreported."""

import numpy as np

from polefuse.constants import CAR
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_shared_road_users import StreetSite, generate_street
from tests.known_issues.marks import mark_known_issue


def measure_residual_turn(seed, turn_deg, turn_time_s):
    """Return the heading error in degrees 4 s after a lone pole beside 12 standing cars turns."""
    random = np.random.default_rng(seed)
    cars = [
        RoadUser(CAR, 1, 0, create_path(complex(x_m + random.uniform(-1.5, 1.5), y_m), 0))
        for x_m in (-2, 7, 16, 25)
        for y_m in (2, -1, -8)
    ]
    site = StreetSite(seed, cars, lambda *_: True, (0,))
    site.count_errors(turn_time_s)
    site.move_pole(0, 0, turn_deg)
    site.count_errors(turn_time_s + 4)
    error_deg = np.degrees(site.get_fusion().pole_health.heading_error_rad[0]) - turn_deg
    return abs((error_deg + 180) % 360 - 180)


def measure_residual_survey_error(seed, turn_deg):
    """Return the disagreement in m after 40 s, if one of four poles is surveyed turn_deg off."""
    site = StreetSite(seed, generate_street(seed, 8, 1e-3), lambda *_: True, (2,) * 4)
    site.move_pole(2, 0, turn_deg)
    site.count_errors(40)
    return site.measure_disagreement(2)


@mark_known_issue("sightings from just before the turn still match the landmarks")
def test_sudden_turn_of_a_lone_pole_is_corrected():
    for seed in range(6):
        assert measure_residual_turn(seed, 20, 6 + 0.1 * seed) < 3, f"seed {seed}"


@mark_known_issue("each copy of the street lies outside the known view of the other poles")
def test_reversed_heading_of_one_of_four_poles_is_corrected():
    for seed in range(3):
        assert measure_residual_survey_error(seed, 180) < 0.6, f"seed {seed}"
