"""Poles that share no road users must keep their survey."""

import pytest

from tests.support.fusion.parallel_crosswalks import create_crosswalk_site
from tests.support.fusion.parallel_streets import check_wrong_survey_beside_a_parallel_street
from tests.support.known_issues import mark_known_issue


@mark_known_issue("calibration turns a correct pole that shares no road users with any other")
@pytest.mark.parametrize("seed", [198, 208])
def test_correct_pole_of_a_parallel_street_is_not_turned_at_startup(seed):
    check_wrong_survey_beside_a_parallel_street(seed)


@mark_known_issue("pedestrians of two streets support a correction", is_deterministic=False)
@pytest.mark.parametrize("seed", [194, 215])
def test_chance_matches_of_pedestrians_move_no_pole_of_a_parallel_street(seed):
    check_wrong_survey_beside_a_parallel_street(seed)


@mark_known_issue("two groups of pedestrians match under a shift", is_deterministic=False)
def test_pole_that_sees_only_the_distant_crosswalk_keeps_its_survey():
    assert not create_crosswalk_site(2, 12, starts_s=(0, 0)).count_errors(60)["faulty_pole"]
