"""A site on which one of three poles reports a standing object with a low score."""

import cmath

import numpy as np

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import create_column

SOURCE_M = 5 - 2j  # in the lane that the column has used


class WeakSourceSite(DetectionSite):
    """A column passes three poles for 20 s. From start_s, the first alone reports SOURCE_M."""

    def __init__(self, seed, start_s, class_name, score, probability=1.0, users=()):
        self._source = start_s, class_name, score, probability
        column = [user for user in create_column(14) if user.first_step < 240]
        super().__init__(Case(seed, pole_count=3, noise_m=0.15), [[*column, *users]])

    def _detect_users(self, sensor, name, users, time_s):
        detections, random = super()._detect_users(sensor, name, users, time_s), self._random
        start_s, class_name, score, probability = self._source
        if sensor is self.sensors[0] and time_s >= start_s and random.random() < probability:
            local_m = (SOURCE_M - sensor.position_m) * cmath.rect(1, -sensor.heading_rad)
            x_m, y_m, score = random.normal([local_m.real, local_m.imag, score], [0.15, 0.15, 0.05])
            detections.append({"x_m": x_m, "y_m": y_m, "score": score, "class": class_name})
        return detections

    def fail_over(self, time_s):
        self.run_until(self.convert_time(time_s))
        del self.replicas[self.owner_node]

    def list_publications(self, frame_count):
        """Run frame_count frames, and return whether each result has an object at SOURCE_M."""
        tables = [item.objects for item in self.run_frames(frame_count)]
        errors_m = [
            abs(item.position_xy_m[item.scores >= 0.5] @ [1, 1j] - SOURCE_M) for item in tables
        ]
        return np.array([(item < 1).any() for item in errors_m])
