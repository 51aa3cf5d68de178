"""Vehicles that one slow and noisy camera sees."""

from collections import Counter

from tests.support.fusion.detection_site import DetectionSite, draw_case
from tests.support.fusion.detection_sweep import ERROR_LIMITS, SPARSE_NOISY_CASE, check_site

# The best filter of experiments/reference_alarms.py misplaces 3.4% on the same traffic.
MAX_MISPLACED_SHARE = 0.031


def test_noisy_detections_at_5_and_7_hz_cause_no_alarm_and_no_misplaced_objects():
    check_site(DetectionSite(draw_case(502)))


def test_noisy_detections_at_3_hz_cause_no_alarm_and_only_the_errors_of_a_reference_filter():
    sites = (DetectionSite(SPARSE_NOISY_CASE._replace(seed=seed)) for seed in range(303, 309))
    counts = sum((site.count_errors(30) for site in sites), Counter())
    user_count, limits = counts.pop("road_user"), ERROR_LIMITS | {"misplaced": MAX_MISPLACED_SHARE}
    assert {key: n for key, n in counts.items() if n > limits.get(key, 0) * user_count} == {}
