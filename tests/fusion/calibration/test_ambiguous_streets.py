"""Wrong surveys that few road users can show: each is found, or no result claims otherwise."""

import pytest

from polefuse.results.coverage import SurveyStatus
from tests.support.fusion.invented_corrections import BlindRadarSite, TwoLaneSite
from tests.support.fusion.proposals import (
    accept_proposals,
    measure_applied_disagreement,
    watch_site,
)
from tests.support.fusion.shared_road_users import create_occluded_site, generate_street


def reconcile_survey(site, end_s):
    """Return whether the wrong survey of pole 1 is found by end_s, and then check its proposal."""
    for health in watch_site(site, end_s):
        assert health.weights[0] and not health.is_stale.any()
        assert site.get_fusion().calibration.list_survey_statuses().tolist() == [
            SurveyStatus.UNVERIFIED
        ]
        if health.has_proposal.any():
            site.run_frames(50)  # Least squares refines the proposal.
            assert site.get_fusion().pole_health.is_misaligned.any()
            accept_proposals(site)
            assert measure_applied_disagreement(site, 1) < 0.6
            return True
    return False


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("site_class", [TwoLaneSite, BlindRadarSite])
def test_survey_that_is_one_lane_off_on_a_queued_street_is_unverified_and_then_found(
    site_class, seed
):
    """The queues of adjacent lanes leave a signal as alike as one lane does."""
    assert reconcile_survey(site_class(seed, 3j), 85)


def test_survey_error_across_the_lanes_of_an_occluded_street_is_found_or_unverified():
    found_count = 0
    for seed in range(3, 9):
        site = create_occluded_site(seed, generate_street(seed, 8, 1e-3))
        site.move_pole(1, 3j, 0)
        found_count += reconcile_survey(site, 85)
    assert found_count >= 4
