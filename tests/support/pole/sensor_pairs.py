"""Shared helpers for the tests of sensor pairs."""

import json
import math

from polefuse.pole import DetectionEncoder
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, build_cars
from tests.support.sector_cluster import get_bundle


def count_errors_of_two_cameras(rate_hz, delay_s, budget_mbit_s, prompt_rate_hz=10):
    scene = build_cars(15, 20)
    delayed = Detector(scene, "wide", rate_hz, delay_s, score=0.93)
    prompt = Detector(scene, "narrow", prompt_rate_hz, phase_s=0.17)
    cluster = DetectorCluster([[delayed, prompt]], budget_mbit_s=budget_mbit_s)
    return cluster.count_errors(scene, 200)


def list_queued_cars(time_s):
    """Return four queues, each of which waits for 8 s and then drives 56 m in 8 s."""
    cars = []
    for index, direction in enumerate((1, 1j, -1, -1j)):
        cycle, phase_s = divmod(time_s + 8 * (index % 2), 16)
        distance_m = 56 * cycle + 28 * (1 - math.cos(max(phase_s - 8, 0) / 8 * math.pi))
        cars += [
            RoadUser("car", direction * complex((start_m + distance_m + 70) % 112 - 70, -2))
            for start_m in (-12, -19, -68, -75)
        ]
    return cars


def count_errors_of_central_cars(rate_hz, delay_s):
    def list_central_cars(time_s):
        return [car for car in list_queued_cars(time_s) if abs(car.position_m) < 11]

    wide = Detector(list_queued_cars, "wide", rate_hz, delay_s)
    cluster = DetectorCluster([[wide, Detector(list_central_cars, "narrow")]])
    return cluster.count_errors(list_central_cars, 400)


def count_errors_of_adjacent_pedestrians(delay_s, arrival_s=0.17, fields_m=(None, None)):
    users = [RoadUser("pedestrian", -20 - 20j), RoadUser("pedestrian", -21 - 19j)]
    prompt = Detector(lambda _: users[:1], "wide", 5)
    delayed = Detector(lambda _: users[1:], "narrow", 5, delay_s, phase_s=arrival_s - delay_s)
    detectors = [
        item._replace(field_of_view_m=field_m)
        for item, field_m in zip((prompt, delayed), fields_m, strict=True)
    ]
    return DetectorCluster([detectors]).count_errors(lambda _: users, 200)


def encode_beside_radar(line):
    encoder = DetectionEncoder(get_bundle("detections"), 0)
    lines = 2 * [line, {"sensor": "radar", "time_s": 1.8e9, "detections": []}]
    encoder.read_lines(json.dumps(item).encode() for item in lines)
    return encoder.encode_frame(0)
