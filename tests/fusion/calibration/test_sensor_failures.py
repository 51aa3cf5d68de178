"""All cameras fail, and the radars that remain share no road users."""

import numpy as np
import pytest

from polefuse.constants import BUS
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.proposals import (
    assert_no_faults,
    check_reconciliation,
)
from tests.support.fusion.shared_road_users import StreetSite, generate_street
from tests.support.fusion.signal_traffic import generate_traffic

FAILURE_S = 15
RADAR_DIRECTIONS = (-1, 1, 1j, -1j)  # by pole, of the traffic that its radar sees


def generate_vehicles(seed):
    users = generate_traffic(np.random.default_rng(seed), 90, headway_s=2)
    return [user for user in users if user.class_index <= BUS]


class CameraFailureSite(DetectionSite):
    def __init__(self, seed, users, has_narrow_radars=True, failure_s=FAILURE_S):
        self.has_narrow_radars, self.failure_s = has_narrow_radars, failure_s
        super().__init__(Case(seed, 90, sensor_names=(("camera", "radar"),)), [users])

    def _detect_users(self, sensor, name, users, time_s):
        if name == "camera" and time_s >= self.failure_s:
            return None
        if name == "radar" and self.has_narrow_radars:
            direction = RADAR_DIRECTIONS[self.sensors.index(sensor)]
            users = [user for user in users if user.direction == direction]
        return super()._detect_users(sensor, name, users, time_s)


@pytest.mark.parametrize("seed", range(4))
def test_camera_failure_moves_no_pole(seed):
    site = CameraFailureSite(seed, generate_vehicles(seed))
    assert_no_faults(site, 90)


@pytest.mark.parametrize("seed", range(2))
def test_camera_failure_withdraws_no_proposal(seed):
    users = [user for user in generate_street(seed, 15, 1e-3) if user.first_step > 0]
    site = CameraFailureSite(seed, users)
    StreetSite.move_pole(site, 1, 3 + 1j, 20)
    for time_s in (FAILURE_S, 85):
        site.run_until(site.convert_time(time_s))
        assert StreetSite.measure_disagreement(site, 1) < 0.6, f"at {time_s} s"
    check_reconciliation(site, 1, 86)


@pytest.mark.parametrize("delay_s", [0, 10])
def test_pole_that_is_knocked_at_or_after_a_camera_failure_is_corrected(delay_s):
    site = CameraFailureSite(0, generate_vehicles(0), has_narrow_radars=False)
    site.run_until(site.convert_time(FAILURE_S + delay_s))
    StreetSite.move_pole(site, 1, 3 + 1j, 20)
    check_reconciliation(site, 1, FAILURE_S + delay_s + 20)
