"""Small grants, with objects that other poles cover or that are too far away to be published."""

import pytest

from polefuse.results.coverage import ImpairmentReason
from tests.support.pole.detectors import Detector, DetectorCluster
from tests.support.pole.shared_views import check_complete_results, list_cars


@pytest.mark.parametrize(("pole_count", "budget_mbit_s"), [(4, 0.012), (4, 0.014), (1, 0.012)])
def test_results_with_every_road_user_are_complete(pole_count, budget_mbit_s):
    check_complete_results(pole_count, budget_mbit_s)


@pytest.mark.parametrize("budget_mbit_s", [0.015, 0.016, 0.02])
def test_equal_headways_exclude_no_pole_at_a_small_budget(budget_mbit_s):
    """Each car is sent by few poles, so a pose that is one headway off follows more tracks."""
    cluster = DetectorCluster(4 * [[Detector(list_cars)]], budget_mbit_s=budget_mbit_s)
    for outcome in cluster.run_frames(250):
        assert ImpairmentReason.EXCLUDED not in outcome.impairments.reasons
