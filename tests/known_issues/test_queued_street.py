"""A wrong survey that only the queues of one approach could show."""

from tests.support.fusion.invented_corrections import TwoLaneSite
from tests.support.fusion.proposals import check_reconciliation
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the queues of adjacent lanes leave a signal as alike as one lane does")
def test_survey_that_is_one_lane_off_on_a_queued_street_is_reconciled():
    check_reconciliation(TwoLaneSite(0, 3j), 1, 85)
