"""Labelled boxes of one sensor, and the road users that the agent makes of them."""

import numpy as np

from polefuse.constants import CLASS_NAMES
from polefuse.pole.detection_lines import convert_boxes
from polefuse.pole.labels import get_label, select_road_users
from polefuse.pole.person_history import PersonHistory


def build_box(name, offset_m=0j, score=0.9, **fields):
    return {"x_m": 20 + offset_m.real, "y_m": offset_m.imag, "score": score, "class": name} | fields


def list_classes(*items, capture_ns=0, history=None):
    boxes, names = convert_boxes(items)
    labels, history = list(map(get_label, names)), history or PersonHistory()
    users, _ = select_road_users(boxes, labels, capture_ns, history)
    return [CLASS_NAMES[index] for index in users["class_index"]]


def count_pedestrians(list_boxes, rate_hz, duration_s=8, noise_m=0.1):
    """Return the time of each image, and its number of pedestrians."""
    history, generator = PersonHistory(), np.random.default_rng(0)
    times_s, counts = np.arange(0, duration_s, 1 / rate_hz), []
    for time_s in times_s:
        boxes = [
            box | {key: box[key] + generator.normal(0, noise_m) for key in ("x_m", "y_m")}
            for box in list_boxes(time_s)
        ]
        classes = list_classes(*boxes, capture_ns=round(time_s * 1e9), history=history)
        counts.append(classes.count("pedestrian"))
    return times_s, np.array(counts)
