"""Corrections of poles whose survey is right, and wrong surveys that stay uncorrected."""

from tests.fusion.test_shared_road_users import DURATION_S, create_occluded_site, generate_street
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a shift across the lanes needs 24 shared vehicles within a minute")
def test_occluded_street_with_a_survey_error_across_the_lanes_is_reconciled():
    site = create_occluded_site(0, generate_street(0, 8, 1e-3))
    site.move_pole(1, 3j, 0)
    site.count_errors(DURATION_S)
    assert site.measure_disagreement(1) < 0.6
