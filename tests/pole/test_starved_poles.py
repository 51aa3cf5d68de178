"""Budgets that hold a small fraction of a pole's objects."""

import numpy as np
import pytest

from polefuse.results.coverage import ImpairmentReason
from tests.support.pole.detectors import Detector, DetectorCluster
from tests.support.pole.small_grants import list_cars, list_flags_and_misses, list_queues


@pytest.mark.parametrize("rate_hz", [2, 5, 10])
def test_moving_cars_are_published_or_flagged_with_8_tokens_for_30_objects(rate_hz):
    detector = Detector(list_queues, rate_hz=rate_hz, noise_m=0.2)
    cluster = DetectorCluster([[detector]], budget_mbit_s=0.008)
    assert (False, True) not in list_flags_and_misses(cluster, list_queues)


def test_pole_that_cannot_send_its_objects_is_named_although_others_may_have_sent_them():
    detector = Detector(list_cars, rate_hz=4, noise_m=0.2)
    cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=0.010)
    pairs = list_flags_and_misses(cluster, list_cars)
    assert (True, True) in pairs
    outcomes = map(cluster.read_outcome, list(cluster.outcomes.values())[-250:])
    reasons = np.concatenate([item.impairments.reasons for item in outcomes])
    assert ImpairmentReason.TRUNCATED in reasons and ImpairmentReason.SILENT not in reasons


def test_grants_that_hold_half_of_the_objects_cause_no_flag():
    cluster = DetectorCluster(
        [[Detector(list_queues, rate_hz=5, noise_m=0.2)]], budget_mbit_s=0.016
    )
    assert not any(is_flagged for is_flagged, _ in list_flags_and_misses(cluster, list_queues))


def test_starting_queue_is_within_2_m_with_a_sufficient_grant():
    detector = Detector(list_queues, rate_hz=5, noise_m=0.2)
    cluster = DetectorCluster([[detector]], budget_mbit_s=1.6)
    assert set(list_flags_and_misses(cluster, list_queues)) == {(False, False)}
