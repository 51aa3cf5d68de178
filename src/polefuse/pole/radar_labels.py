"""Gives the cars of a radar without radial speeds the class that a camera of its pole reports.

Many radars call every road user a car. Fusion discounts a radar's labels, but a token without
a speed counts as a camera's, and replaces the camera's own if it has the higher score.
"""

from typing import Final

import numpy as np

from polefuse.codec.detection_tokens import Detections
from polefuse.constants import CAR, SECOND_NS

_MIN_SCORE: Final = 0.5  # of the camera's detection
_MAX_LAG_S: Final = 0.6  # between the two images, which exceeds the period at 2 Hz
# By class, the centre of a car cannot be this near. A margin for travel would reach the next lane.
_MAX_DISTANCES_M: Final = np.array([2.0, 2.0, 2.0, 1.0, 1.0])


class RadarLabels:
    """The likely road users in the newest image of each camera of one pole."""

    def __init__(self) -> None:
        self._images: dict[str, tuple[int, Detections]] = {}

    def add_image(self, sensor: str, capture_ns: int, detections: Detections) -> None:
        """Record a camera's road users, or change class_index of a radar's in place."""
        if "radar" not in sensor:
            self._images[sensor] = capture_ns, detections[detections["score"] >= _MIN_SCORE]
            return
        is_eligible = (detections["class_index"] == CAR) & np.isnan(detections["radial_speed_m_s"])
        if not is_eligible.any():
            return
        # Other threads may add cameras meanwhile.
        for camera_ns, users in list(self._images.values()):
            lag_s = abs(capture_ns - camera_ns) / SECOND_NS
            if lag_s > _MAX_LAG_S or not len(users):
                continue
            distances_m = np.abs(detections["position_m"][:, None] - users["position_m"])
            nearest = distances_m.argmin(axis=1)
            classes = users["class_index"][nearest]
            limits_m = _MAX_DISTANCES_M[classes]
            is_pair = distances_m.argmin(axis=0)[nearest] == np.arange(len(detections))
            is_pair &= is_eligible & (classes != CAR) & (distances_m.min(axis=1) < limits_m)
            detections["class_index"][is_pair] = classes[is_pair]
