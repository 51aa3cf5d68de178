"""Vehicles that start from rest."""

from tests.support.fusion.starting_vehicles import check_starts
from tests.support.known_issues import mark_known_issue
from tests.support.pole.detectors import Detector, DetectorCluster
from tests.support.pole.small_grants import list_flags_and_misses, list_queues


@mark_known_issue("the speed of a starting car lags by two images")
def test_hard_start_at_2_hz_raises_an_alarm_before_the_contact():
    for seed in range(8):
        check_starts(seed, rate_hz=2)


@mark_known_issue("a car gets one token a second, and single uncertain objects cause no flag")
def test_starting_queue_is_within_2_m_or_flagged_with_a_dozen_tokens():
    detector = Detector(list_queues, rate_hz=4, noise_m=0.2)
    cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=0.011)
    assert list_flags_and_misses(cluster, list_queues).count((False, True)) == 0
