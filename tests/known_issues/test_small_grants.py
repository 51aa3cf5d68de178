"""Budgets that hold a small fraction of a pole's objects."""

from tests.known_issues.marks import mark_known_issue
from tests.known_issues.test_incomplete_results import list_missed_users
from tests.pole.detectors import Detector, DetectorCluster
from tests.pole.test_small_grants import WAITING_CARS, list_cars


@mark_known_issue("a slot counts as missing only 0.7 s after each token, if a summary reports it")
def test_waiting_cars_are_published_or_flagged_with_8_tokens_for_49_objects():
    cluster = DetectorCluster([[Detector(list_cars, rate_hz=2)]], budget_mbit_s=0.008)
    for outcome in cluster.run_frames(150):
        is_flagged = outcome.abstain_reasons[0] or outcome.is_incomplete[0]
        assert is_flagged or not list_missed_users(outcome, WAITING_CARS)
