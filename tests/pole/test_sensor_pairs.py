"""Two sensors of one pole, one of which is delayed or writes invalid lines."""

import json

import pytest

from polefuse.pole import DetectionEncoder
from polefuse.pole.encoder import NoView
from tests.pole.detectors import Detector, DetectorCluster, build_cars
from tests.pole.test_sensors import assert_correct
from tests.sector.cluster import get_bundle


def count_errors_of_two_cameras(rate_hz, delay_s, budget_mbit_s, prompt_rate_hz=10):
    scene = build_cars(15, 20)
    delayed = Detector(scene, "wide", rate_hz, delay_s, score=0.93)
    prompt = Detector(scene, "narrow", prompt_rate_hz, phase_s=0.17)
    cluster = DetectorCluster([[delayed, prompt]], budget_mbit_s=budget_mbit_s)
    return cluster.count_errors(scene, 200)


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.03])
@pytest.mark.parametrize(("rate_hz", "delay_s"), [(5, 0.15), (10, 0.25)])
def test_cameras_with_different_delays_lose_no_car(rate_hz, delay_s, budget_mbit_s):
    assert_correct(count_errors_of_two_cameras(rate_hz, delay_s, budget_mbit_s))


def encode_beside_radar(line):
    encoder = DetectionEncoder(get_bundle("detections"), 0)
    lines = 2 * [line, {"sensor": "radar", "detections": []}]
    encoder.read_lines(json.dumps(item).encode() for item in lines)
    return encoder.encode_frame(0)


@pytest.mark.parametrize(
    "line",
    [
        {"sensor": "camera", "detections": [], "time_s": 1.8e12},
        {"sensor": " Camera", "detections": [], "frame_id": 1},
        {"sensor": "camera", "objects": []},
        {"detections": [], "time_s": float("nan")},
    ],
)
def test_sensor_whose_lines_are_all_invalid_is_blind(line):
    assert encode_beside_radar(line).get("camera") is NoView.BLIND


@pytest.mark.parametrize("line", [{"level": "info"}, [1], "sensor"])
def test_line_that_is_no_image_adds_no_sensor(line):
    assert list(encode_beside_radar(line)) == ["radar"]
