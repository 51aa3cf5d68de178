"""Results whose is_incomplete is wrong."""

from tests.support.known_issues import mark_known_issue
from tests.support.pole.detectors import Detector, DetectorCluster
from tests.support.pole.small_grants import BUDGETS_MBIT_S, list_cars, list_flags_and_misses


@mark_known_issue("a pole stays starved for 5 s after several of its objects were uncertain")
def test_complete_results_have_no_flag_with_a_dozen_tokens_for_four_poles():
    detector = Detector(list_cars, rate_hz=4, noise_m=0.2)
    for budget_mbit_s in BUDGETS_MBIT_S:
        cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=budget_mbit_s)
        assert (True, False) not in list_flags_and_misses(cluster, list_cars)


@mark_known_issue("a single uncertain car does not count as starvation")
def test_cars_are_published_or_flagged_with_a_dozen_tokens_for_four_poles():
    detector = Detector(list_cars, rate_hz=4, noise_m=0.2)
    for budget_mbit_s in BUDGETS_MBIT_S:
        cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=budget_mbit_s)
        assert (False, True) not in list_flags_and_misses(cluster, list_cars)
