"""Shared helpers for the tests of distorted poles."""

import numpy as np

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import generate_traffic

DISTORTIONS = {
    "mirrored": lambda offset_m: offset_m.conjugate(),
    "swapped": lambda offset_m: 1j * offset_m.conjugate(),
    "long": lambda offset_m: 1.4 * offset_m,
    "short": lambda offset_m: 0.6 * offset_m,
}


class DistortedSite(DetectionSite):
    """The detections of pole 1 have the distortion with distortion_name, unless that is None."""

    def __init__(self, seed, distortion_name, pole_count=4):
        self.distortion_name = distortion_name
        users = generate_traffic(np.random.default_rng(seed), 70)
        case = Case(seed, pole_count=pole_count, field_deg=120, camera_range_m=45)
        super().__init__(case, [users])

    def _detect_users(self, sensor, name, users, time_s):
        detections = super()._detect_users(sensor, name, users, time_s)
        if self.distortion_name and sensor is self.sensors[1]:
            for item in detections:
                offset_m = DISTORTIONS[self.distortion_name](complex(item["x_m"], item["y_m"]))
                item["x_m"], item["y_m"] = offset_m.real, offset_m.imag
        return detections


def check_exclusion(site):
    for time_s in range(1, 50):
        site.run_until(site.convert_time(time_s))
        weights = site.get_fusion().pole_health.weights
        assert np.delete(weights, 1).all(), time_s
        assert time_s < 30 or weights[1] == 0, time_s
