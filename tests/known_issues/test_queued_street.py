"""A wrong survey that only the queues of one approach could show."""

import pytest

from tests.support.fusion.invented_corrections import BlindRadarSite, TwoLaneSite
from tests.support.fusion.proposals import check_reconciliation
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the queues of adjacent lanes leave a signal as alike as one lane does")
@pytest.mark.parametrize("site_class", [TwoLaneSite, BlindRadarSite])
def test_survey_that_is_one_lane_off_on_a_queued_street_is_reconciled(site_class):
    for seed in range(4):
        check_reconciliation(site_class(seed, 3j), 1, 85)
