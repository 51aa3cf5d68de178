"""Shared helpers for the tests of second faults."""

from tests.support.fusion.occluded_poles import build_visibility
from tests.support.fusion.shared_road_users import StreetSite, generate_street


class OccludedSite(StreetSite):
    """Each pole detects road users with probability. The images of pole 1 are lag_s late."""

    lag_s = 0.0

    def __init__(self, seed, pole_count, probability):
        users = generate_street(seed, 10, 0.5)
        is_visible = build_visibility(seed, len(users), probability)
        super().__init__(seed, users, is_visible, (0,) * pole_count)

    def _detect_users(self, sensor, name, users, time_s):
        lag_s = self.lag_s * (sensor is self.sensors[1])
        return super()._detect_users(sensor, name, users, time_s - lag_s)
