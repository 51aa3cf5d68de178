"""Images with more likely objects than one grant can hold."""

import numpy as np
import pytest

from polefuse.constants import FRAME_PERIOD_NS, TOKENS_PER_POLE
from polefuse.planner.hints import HINT_HEADER, RANK_BY_VALUE, UNLIMITED_RANGE, choose_base_priority
from polefuse.pole import DetectionEncoder
from polefuse.pole.selection import TokenSelector
from polefuse.pole.views import ViewMonitor
from polefuse.wire.grant import pack_grants, parse_grant
from polefuse.wire.plan import allocate_plan
from tests.support.pole.detectors import (
    Detector,
    DetectorCluster,
    list_nothing,
)
from tests.support.pole.omissions import list_missed_users
from tests.support.pole.sensors import assert_correct
from tests.support.pole.small_grants import WAITING_CARS, list_cars
from tests.support.sector_cluster import get_bundle, list_overruns


@pytest.mark.parametrize("has_radar", [False, True])
@pytest.mark.parametrize(("rate_hz", "budget_mbit_s"), [(2, 0.016), (2, 0.02), (3, 0.016)])
def test_slow_image_is_sent_over_several_grants(rate_hz, budget_mbit_s, has_radar):
    sensors = [Detector(list_cars, rate_hz=rate_hz)] + has_radar * [Detector(list_nothing, "radar")]
    cluster = DetectorCluster([sensors], budget_mbit_s=budget_mbit_s)
    assert_correct(cluster.count_errors(list_cars, 150))
    assert not list_overruns(cluster)


def test_evidence_age_is_that_of_the_image_while_its_remainder_is_sent():
    cluster = DetectorCluster([[Detector(list_cars, rate_hz=2)]], budget_mbit_s=0.016)
    outcomes = cluster.run_frames(50)
    assert sum(len(outcome.tokens.pole_ids) > 0 for outcome in outcomes) > 15
    assert set(np.diff([outcome.evidence_age_ms[0] for outcome in outcomes])) == {100, -400}


def test_results_are_incomplete_while_no_grant_holds_the_likely_objects():
    cluster = DetectorCluster([[Detector(list_cars)]], budget_mbit_s=0.007)
    counts = cluster.count_errors(list_cars, 100)
    assert counts["missed"] > 0.1 * counts["road_users"]
    assert counts["incomplete"] + counts["abstains"] == 100 and counts["incomplete"] > 50, counts


@pytest.mark.parametrize(("query_mask", "max_gap_frames"), [(0b1110, 10), (0b1111, 30)])
def test_likely_candidate_is_resent_whatever_its_level(query_mask, max_gap_frames):
    """Token index 0 has no slot or the lowest level, and the others have the highest level."""
    bundle, plan = get_bundle("detections"), allocate_plan(1)
    plan.byte_limits[0], plan.wildcard_counts[0], plan.wildcard_rates[0] = 200, 3, bundle.rates[0]
    header = np.zeros(1, HINT_HEADER)
    header["ranking"], header["max_range_m"] = RANK_BY_VALUE, UNLIMITED_RANGE
    header["query_mask"], header["base_priority"] = query_mask, choose_base_priority(0.05)
    levels = np.array([0xF1 if query_mask & 1 else 0xFF, 0xFF], np.uint8)
    grant = parse_grant(pack_grants(plan, [0])[0])
    grant = grant._replace(hint=np.concatenate([header.view(np.uint8), levels]))
    encoder, monitor, selector = DetectionEncoder(bundle, 0), ViewMonitor(bundle), TokenSelector()
    cars = [{"x_m": 20, "y_m": 6 * index, "score": 0.9, "class": "car"} for index in range(4)]
    is_sent = np.zeros((100, TOKENS_PER_POLE), np.bool_)
    for frame in range(100):
        encoder.submit_image(cars, frame * FRAME_PERIOD_NS)
        monitor.add_output(encoder.encode_frame(frame), frame * FRAME_PERIOD_NS)
        is_sent[frame, selector.select_tokens(frame, monitor.newest.view, grant).indices] = True
    assert np.diff([0, *np.flatnonzero(is_sent[:, 0]), 100]).max() <= max_gap_frames


def assert_waiting_cars_published_or_flagged(pole_count, rate_hz, budget_mbit_s):
    detectors = pole_count * [[Detector(list_cars, rate_hz=rate_hz)]]
    for outcome in DetectorCluster(detectors, budget_mbit_s=budget_mbit_s).run_frames(150):
        is_flagged = outcome.abstain_reasons[0] or outcome.is_incomplete[0]
        assert is_flagged or not list_missed_users(outcome, WAITING_CARS)


@pytest.mark.parametrize("options", [(1, 2, 0.008), (1, 10, 0.007), (2, 2, 0.009)])
def test_waiting_cars_are_published_or_flagged_with_8_tokens_for_49_objects(options):
    assert_waiting_cars_published_or_flagged(*options)


def test_healthy_pole_stays_in_place_with_8_tokens_for_49_objects():
    assert_waiting_cars_published_or_flagged(pole_count=1, rate_hz=5, budget_mbit_s=0.008)
