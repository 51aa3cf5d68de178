"""Vehicles that start from rest."""

from tests.support.known_issues import mark_known_issue
from tests.support.pole.detectors import Detector, DetectorCluster
from tests.support.pole.small_grants import BUDGETS_MBIT_S, list_flags_and_misses, list_queues


@mark_known_issue("a car gets one token a second, and single uncertain objects cause no flag")
def test_starting_queue_is_within_2_m_or_flagged_with_a_dozen_tokens():
    detector = Detector(list_queues, rate_hz=4, noise_m=0.2)
    for budget_mbit_s in BUDGETS_MBIT_S:
        cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=budget_mbit_s)
        assert list_flags_and_misses(cluster, list_queues).count((False, True)) == 0
