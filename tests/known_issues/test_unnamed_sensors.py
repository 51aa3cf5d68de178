"""Faulty sensors that keep their pole fused."""

import numpy as np

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.proposals import watch_site
from tests.support.fusion.signal_traffic import generate_traffic
from tests.support.fusion.turned_sensors import HALVES, TwoSensorSite
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the correction of the whole pole divides the error between its sensors")
def test_pole_with_one_sensor_slightly_turned_is_found():
    site = TwoSensorSite(1, HALVES, 3)
    site.run_until(site.convert_time(25))
    site.turns_deg["left"] = -5
    site.run_until(site.convert_time(70))
    counts = site.count_errors(90)
    assert counts["false"] < 0.01 * counts["road_user"]


class OtherTrafficSite(DetectionSite):
    """Pole 1 reports the road users of another intersection with the same lanes."""

    def __init__(self, seed):
        self._other_users = generate_traffic(np.random.default_rng(seed + 999), 60)
        super().__init__(Case(seed, duration_s=60))

    def _detect_users(self, sensor, name, users, time_s):
        users = self._other_users if sensor is self.sensors[1] else users
        return super()._detect_users(sensor, name, users, time_s)


@mark_known_issue("a pole that has never agreed may watch other lanes")
def test_pole_that_reports_other_traffic_from_the_start_is_excluded():
    for seed in range(100, 103):
        assert any(not health.weights[1] for health in watch_site(OtherTrafficSite(seed), 60))


@mark_known_issue("a pole has one pose, and no partner shows that its sensors disagree")
def test_turned_half_of_a_lone_pole_is_flagged_or_corrected():
    site = TwoSensorSite(1, HALVES, 1)
    site.run_until(site.convert_time(25))
    site.turns_deg["left"] = 10
    site.run_until(site.convert_time(50))
    counts = site.count_errors(70)
    assert counts["flagged"] > 190 or counts["missed"] < 0.01 * counts["road_user"]
