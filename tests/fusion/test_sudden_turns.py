"""A pole's own view shows its turn, at any phase of the comparison period."""

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_shared_road_users import StreetSite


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


@pytest.mark.parametrize("turn_deg", [0, 8, 20, -45, 120])
def test_sudden_turn_of_a_lone_pole_is_corrected(turn_deg):
    for seed in range(6):
        assert measure_residual_turn(seed, turn_deg, 6 + 0.1 * seed) < 3, f"seed {seed}"
