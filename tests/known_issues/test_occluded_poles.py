"""Occlusion must not delay the correction of a wrong survey."""

from tests.fusion.test_occluded_poles import check_occluded_correction
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a pole that has never agreed waits until enough past traffic matches")
def test_occluded_pole_that_shares_few_vehicles_is_corrected():
    check_occluded_correction(12, 0.5)
