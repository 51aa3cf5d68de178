"""Corrections of poles whose survey is right, and wrong surveys that stay uncorrected."""

from tests.fusion.test_distorted_poles import DistortedSite, check_exclusion
from tests.fusion.test_second_faults import (
    check_latency_after_correction,
    check_move_after_correction,
)
from tests.fusion.test_shared_road_users import (
    DURATION_S,
    StreetSite,
    create_occluded_site,
    generate_street,
)
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a shift across the lanes needs 24 shared vehicles within a minute")
def test_occluded_street_with_a_survey_error_across_the_lanes_is_reconciled():
    site = create_occluded_site(0, generate_street(0, 8, 1e-3))
    site.move_pole(1, 3j, 0)
    site.count_errors(DURATION_S)
    assert site.measure_disagreement(1) < 0.6


@mark_known_issue("after a recent shift across the lanes, a second fault needs five road users")
def test_pole_that_moves_soon_after_a_correction_across_the_lanes_is_corrected_again():
    check_move_after_correction(0, 4j, 0)


@mark_known_issue("one member's matches confirm the latency of several")
def test_late_pole_among_occluded_poles_is_excluded_alone():
    check_latency_after_correction(3, 3 + 1j, 20)


@mark_known_issue("a distortion needs two other poles as witnesses")
def test_distorted_pole_with_one_partner_is_excluded():
    check_exclusion(DistortedSite(1, "long", pole_count=2))


@mark_known_issue("a large shift along a crowded street is not reported for 45 s")
def test_pole_that_is_42_m_along_a_crowded_street_is_reported():
    site = StreetSite(1, generate_street(1, 10, 12), lambda *_: True, (0,) * 4)
    site.move_pole(1, 42, 0)
    site.run_until(site.convert_time(20))
    assert site.get_fusion().pole_health.is_misaligned[1]
