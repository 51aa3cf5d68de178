"""Heading errors that stay uncorrected and unreported."""

from tests.fusion.test_shared_road_users import StreetSite, generate_street
from tests.fusion.test_sudden_turns import measure_residual_turn
from tests.known_issues.marks import mark_known_issue


def measure_residual_survey_error(seed, turn_deg):
    """Return the disagreement in m after 40 s, if one of four poles is surveyed turn_deg off."""
    site = StreetSite(seed, generate_street(seed, 8, 1e-3), lambda *_: True, (2,) * 4)
    site.move_pole(2, 0, turn_deg)
    site.count_errors(40)
    return site.measure_disagreement(2)


@mark_known_issue("each copy of the street lies outside the known view of the other poles")
def test_reversed_heading_of_one_of_four_poles_is_corrected():
    for seed in range(3):
        assert measure_residual_survey_error(seed, 180) < 0.6, f"seed {seed}"


@mark_known_issue("the cars move too little to tell the turn from their own motion")
def test_small_turn_of_a_lone_pole_is_corrected():
    for seed in range(3):
        assert measure_residual_turn(seed, 4, 6) < 2, f"seed {seed}"
