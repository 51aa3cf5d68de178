"""Shared helpers for the tests of surveyed street."""

import math

from tests.support.fusion.shared_road_users import (
    StreetSite,
)


class LateSite(StreetSite):
    """The images of pole 2 are lag_s older than it reports."""

    def __init__(self, seed, users, is_visible, lag_s, starts_s=(0, math.inf, 0)):
        self.lag_s = lag_s
        super().__init__(seed, users, is_visible, starts_s)

    def _detect_users(self, sensor, name, users, time_s):
        lag_s = self.lag_s * (sensor is self.sensors[2])
        return super()._detect_users(sensor, name, users, time_s - lag_s)
