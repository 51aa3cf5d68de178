"""Corrections of poles whose survey is right, and wrong surveys that stay uncorrected."""

from tests.support.fusion.distorted_poles import DistortedSite, check_exclusion
from tests.support.fusion.invented_corrections import create_side_by_side_site
from tests.support.fusion.second_faults import check_move_after_correction
from tests.support.fusion.shared_road_users import (
    DURATION_S,
    StreetSite,
    create_occluded_site,
    generate_street,
)
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a shift across the lanes needs 24 shared vehicles within a minute")
def test_occluded_street_with_a_survey_error_across_the_lanes_is_reconciled():
    site = create_occluded_site(0, generate_street(0, 8, 1e-3))
    site.move_pole(1, 3j, 0)
    site.count_errors(DURATION_S)
    assert site.measure_disagreement(1) < 0.6


@mark_known_issue("until two poles have agreed, the traffic before a move refutes its correction")
def test_pole_that_moves_soon_after_a_correction_across_the_lanes_is_corrected_again():
    check_move_after_correction(12, 4j, 0)


@mark_known_issue("a distortion needs two other poles as witnesses")
def test_distorted_pole_with_one_partner_is_excluded():
    check_exclusion(DistortedSite(1, "long", pole_count=2))


@mark_known_issue("no hypothesis has a large shift and turn, and a crowd matches by chance")
def test_reversed_pole_that_is_far_along_a_crowded_street_is_reported():
    site = StreetSite(7, generate_street(7, 10, 12), lambda *_: True, (0,) * 4)
    site.move_pole(1, 25, 180)
    site.run_until(site.convert_time(30))
    health = site.get_fusion().pole_health
    assert health.is_misaligned[1] or health.is_inconsistent[1]


@mark_known_issue("a wrong survey of two poles that see one lane gives the same tokens")
def test_lanes_whose_vehicles_all_drive_side_by_side_keep_their_survey():
    assert not create_side_by_side_site().count_errors(60)["faulty_pole"]
