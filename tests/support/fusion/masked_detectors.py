"""Correct poles whose detectors are masked to different approaches."""

from tests.support.fusion.detection_site import Case, DetectionSite


class MaskedSite(DetectionSite):
    """Pole 1 detects the road users of two approaches, and poles 0 and 2 those opposite them."""

    def __init__(self, seed):
        super().__init__(Case(seed, duration_s=60, pole_count=3))

    def _detect_users(self, sensor, name, users, time_s):
        directions = (1, 1j) if sensor is self.sensors[1] else (-1, -1j)
        visible_users = [user for user in users if user.direction in directions]
        return super()._detect_users(sensor, name, visible_users, time_s)
