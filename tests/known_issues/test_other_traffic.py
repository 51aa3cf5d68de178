"""A pole reports the road users of another intersection, which has the same lanes and timing."""

import numpy as np

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.proposals import watch_site
from tests.support.fusion.signal_traffic import generate_traffic
from tests.support.known_issues import mark_known_issue


class OtherTrafficSite(DetectionSite):
    """Pole 1 reports other_users, unless that is None."""

    def __init__(self, seed, pole_count=4, duration_s=60):
        self.other_users = generate_traffic(np.random.default_rng(seed + 999), duration_s)
        super().__init__(Case(seed, duration_s=duration_s, pole_count=pole_count))

    def _detect_users(self, sensor, name, users, time_s):
        users = (sensor is self.sensors[1] and self.other_users) or users
        return super()._detect_users(sensor, name, users, time_s)


@mark_known_issue("a pole that has never agreed may watch other lanes")
def test_pole_that_reports_other_traffic_from_the_start_is_excluded():
    for seed in range(100, 103):
        assert any(not health.weights[1] for health in watch_site(OtherTrafficSite(seed), 60))
