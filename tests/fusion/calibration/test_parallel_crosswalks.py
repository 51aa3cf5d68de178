"""Groups of pedestrians match each other under a shift, although no pedestrian is in both."""

import pytest

from tests.support.fusion.parallel_crosswalks import (
    create_crosswalk_site,
)
from tests.support.fusion.proposals import (
    assert_no_faults,
)
from tests.support.fusion.shared_road_users import DURATION_S


@pytest.mark.parametrize(("seed", "count_per_kerb"), [(0, 8), (1, 8), (2, 12)])
def test_poles_of_parallel_crosswalks_with_one_signal_keep_their_survey(seed, count_per_kerb):
    assert_no_faults(create_crosswalk_site(seed, count_per_kerb), DURATION_S)


def test_pole_that_sees_only_the_distant_crosswalk_keeps_its_survey():
    assert_no_faults(create_crosswalk_site(2, 12, starts_s=(0, 0)), 60)
