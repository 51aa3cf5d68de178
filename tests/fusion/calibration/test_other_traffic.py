"""A pole reports the road users of another intersection, which has the same lanes and timing."""

import numpy as np
import pytest

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.proposals import assert_no_faults, watch_site
from tests.support.fusion.signal_traffic import generate_traffic


class OtherTrafficSite(DetectionSite):
    """Pole 1 reports other_users, unless that is None."""

    def __init__(self, seed, pole_count=4, duration_s=60):
        self.other_users = generate_traffic(np.random.default_rng(seed + 999), duration_s)
        super().__init__(Case(seed, duration_s=duration_s, pole_count=pole_count))

    def _detect_users(self, sensor, name, users, time_s):
        users = (sensor is self.sensors[1] and self.other_users) or users
        return super()._detect_users(sensor, name, users, time_s)


@pytest.mark.parametrize("seed", range(100, 103))
def test_pole_that_reports_other_traffic_from_the_start_is_excluded(seed):
    weights = np.array([health.weights for health in watch_site(OtherTrafficSite(seed), 60)])
    assert weights[-1, 1] == 0 and np.delete(weights, 1, axis=1).all()


def test_pole_with_other_traffic_stays_excluded_after_a_failover_until_its_repair():
    site = OtherTrafficSite(101, 3, 120)
    site.run_until(site.convert_time(55))
    del site.replicas[site.owner_node]
    site.run_frames(10)
    for health in watch_site(site, 85):
        assert health.weights.tolist() == [1, 0, 1]
    site.other_users = None
    site.run_until(site.convert_time(110))
    assert_no_faults(site, 115)


def test_two_poles_with_different_traffic_are_doubtful_until_they_agree():
    site = OtherTrafficSite(100, 2, 120)
    site.run_until(site.convert_time(65))
    for health in watch_site(site, 80):
        assert health.is_doubtful.all()
        assert not site.get_fusion().calibration.list_survey_statuses().any()
    site.other_users = None
    site.run_until(site.convert_time(110))
    assert_no_faults(site, 115)
