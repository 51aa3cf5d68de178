"""A wrong survey must not change the poles of a parallel street."""

import pytest

from tests.fusion import test_parallel_streets as parallel_streets
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("calibration turns a correct pole that shares no road users with any other")
@pytest.mark.parametrize("seed", [198, 208])
def test_correct_pole_of_a_parallel_street_is_not_turned_at_startup(seed):
    parallel_streets.test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street(seed)
