"""Groups of pedestrians match each other under a shift, although no pedestrian is in both."""

import pytest

from tests.support.fusion.parallel_crosswalks import (
    create_crosswalk_site,
)
from tests.support.fusion.shared_road_users import DURATION_S


@pytest.mark.parametrize(("seed", "count_per_kerb"), [(0, 8), (1, 8), (2, 12)])
def test_poles_of_parallel_crosswalks_with_one_signal_keep_their_survey(seed, count_per_kerb):
    assert not create_crosswalk_site(seed, count_per_kerb).count_errors(DURATION_S)["faulty_pole"]
