"""Corrections of poles whose survey is right."""

from tests.fusion.test_invented_corrections import TwoLaneSite
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("cars that move alike in two lanes look like one lane and a wrong survey")
def test_poles_that_watch_adjacent_lanes_keep_their_survey():
    for seed in range(8):
        assert not TwoLaneSite(seed).count_errors(90)["faulty_pole"]
