"""A waiting pedestrian keeps the call although her detections are unsteady."""

import numpy as np

from polefuse.adapters.detectors import ControllerSettings, DetectorBank, Zone
from polefuse.results.rendering import render_result
from polefuse.results.schema import parse_result
from tests.support.pole.detectors import (
    Detector,
    DetectorCluster,
    RoadUser,
    list_nothing,
)

WAITING_POSITION_M = 21 + 7j
KERB_ZONE = Zone("pedestrian", 1, [(20, 6), (22, 6), (22, 8), (20, 8)])


def list_calls(cluster, frame_count):
    """Run frame_count frames, and return for each result whether KERB_ZONE calls."""
    bank = DetectorBank(ControllerSettings(0, "controller", "private", [KERB_ZONE]))
    known_count, calls = len(cluster.outcomes), []
    cluster.run_frames(frame_count)
    for frame, packed in list(cluster.outcomes.items())[known_count:]:
        result = parse_result(render_result(packed, frame, 0))
        bank.add_result(result, result.capture_time_ms / 1000, frame / 10)
        calls.append(any(bank.get_group_bits(frame / 10).values()))
    return calls


def test_pedestrian_whom_half_of_the_images_label_a_cyclist_keeps_the_call():
    random = np.random.default_rng(0)

    def list_users(_):
        return [RoadUser(str(random.choice(["pedestrian", "cyclist"])), WAITING_POSITION_M)]

    assert all(list_calls(DetectorCluster(4 * [[Detector(list_users)]]), 300))


def test_pedestrian_who_is_detected_in_a_third_of_the_images_keeps_the_call():
    random = np.random.default_rng(0)

    def list_users(_):
        return [RoadUser("pedestrian", WAITING_POSITION_M)] * (random.random() < 0.35)

    scenes = list_users, *3 * [list_nothing]
    cluster = DetectorCluster([[Detector(scene, score=0.6)] for scene in scenes])
    cluster.run_frames(100)
    assert np.mean(list_calls(cluster, 300)) > 0.98
