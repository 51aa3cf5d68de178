"""Shared helpers for the tests of sudden turns."""

import numpy as np

from polefuse.constants import CAR
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.shared_road_users import StreetSite
from tests.support.fusion.signal_traffic import RoadUser


def measure_residual_turn(seed, turn_deg, turn_time_s):
    """Return the heading error in degrees 4 s after a lone pole beside 12 standing cars turns."""
    random = np.random.default_rng(seed)
    cars = [
        RoadUser(CAR, 1, 0, create_path(complex(x_m + random.uniform(-1.5, 1.5), y_m), 0))
        for x_m in (-2, 7, 16, 25)
        for y_m in (2, -1, -8)
    ]
    site = StreetSite(seed, cars, lambda *_: True, (0,))
    site.count_errors(turn_time_s)
    site.move_pole(0, 0, turn_deg)
    site.count_errors(turn_time_s + 4)
    error_deg = np.degrees(site.get_fusion().pole_health.heading_error_rad[0]) - turn_deg
    return abs((error_deg + 180) % 360 - 180)
