"""Budgets that hold a small fraction of a pole's objects."""

import numpy as np
import pytest

from polefuse.constants import SECOND_NS
from polefuse.results.coverage import ImpairmentReason
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, list_pedestrians
from tests.support.pole.omissions import list_missed_users
from tests.support.pole.small_grants import list_cars
from tests.support.sector_cluster import START_NS


def list_queues(time_s):
    """Return pedestrians and four queues, each of which waits for 10 s and drives for 10 s."""
    users, starts_m = list_pedestrians(time_s), np.array([-12, -19, -26, -33, -68, -75, -82, -89])
    for index, direction in enumerate((1, 1j, -1, -1j)):
        cycle, cycle_s = divmod(time_s + 10 * (index % 2), 20)
        distance_m = 56 * cycle + 28 * (1 - np.cos(max(cycle_s - 10, 0) / 10 * np.pi))
        positions_m = (starts_m + distance_m + 70) % 112 - 70
        users += [RoadUser("car", direction * complex(x_m, -2)) for x_m in positions_m]
    return users


def list_flags_and_misses(cluster, scene, frame_count=250):
    """Run frame_count frames. Return each result's is_incomplete, and whether it lacks a user."""
    cluster.run_frames(frame_count)
    pairs = []
    for frame, packed in list(cluster.outcomes.items())[-frame_count:]:
        time_s = (cluster.settings.layout.get_capture_ns(frame) - START_NS) / SECOND_NS
        users = [user for user in scene(time_s) if abs(user.position_m) < 37]
        if not (outcome := cluster.read_outcome(packed)).abstain_reasons[0]:
            pairs.append((outcome.is_incomplete[0], bool(list_missed_users(outcome, users))))
    return pairs


@pytest.mark.parametrize("rate_hz", [2, 5, 10])
def test_moving_cars_are_published_or_flagged_with_8_tokens_for_30_objects(rate_hz):
    detector = Detector(list_queues, rate_hz=rate_hz, noise_m=0.2)
    cluster = DetectorCluster([[detector]], budget_mbit_s=0.008)
    assert (False, True) not in list_flags_and_misses(cluster, list_queues)


def test_complete_results_have_no_flag_with_a_dozen_tokens_for_four_poles():
    detector = Detector(list_cars, rate_hz=4, noise_m=0.2)
    cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=0.011)
    assert (True, False) not in list_flags_and_misses(cluster, list_cars)


def test_pole_that_cannot_send_its_objects_is_named_although_others_may_have_sent_them():
    detector = Detector(list_cars, rate_hz=4, noise_m=0.2)
    cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=0.010)
    pairs = list_flags_and_misses(cluster, list_cars)
    assert (True, True) in pairs and (False, True) not in pairs
    outcomes = map(cluster.read_outcome, list(cluster.outcomes.values())[-250:])
    reasons = np.concatenate([item.impairments.reasons for item in outcomes])
    assert ImpairmentReason.TRUNCATED in reasons and ImpairmentReason.SILENT not in reasons


def test_grants_that_hold_half_of_the_objects_cause_no_flag():
    cluster = DetectorCluster(
        [[Detector(list_queues, rate_hz=5, noise_m=0.2)]], budget_mbit_s=0.016
    )
    assert not any(is_flagged for is_flagged, _ in list_flags_and_misses(cluster, list_queues))
