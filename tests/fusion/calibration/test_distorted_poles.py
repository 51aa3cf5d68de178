"""A camera with a wrong range scale or a mirrored axis is excluded, until it is repaired."""

import pytest

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.distorted_poles import DISTORTIONS, DistortedSite, check_exclusion
from tests.support.fusion.proposals import watch_site


@pytest.mark.parametrize("distortion_name", DISTORTIONS)
@pytest.mark.parametrize("seed", [1, 2])
def test_distorted_pole_is_excluded_until_its_repair(seed, distortion_name):
    site = DistortedSite(seed, distortion_name)
    check_exclusion(site)
    site.distortion_name = None
    site.run_until(site.convert_time(65))
    assert site.get_fusion().pole_health.weights.all()


def test_distorted_pole_with_one_partner_is_excluded():
    check_exclusion(DistortedSite(1, "long", pole_count=2))


class NoiseSite(DetectionSite):
    """Pole 1 reports a random position for each road user."""

    def _detect_users(self, sensor, name, users, time_s):
        detections = super()._detect_users(sensor, name, users, time_s)
        if sensor is self.sensors[1]:
            for detection in detections:
                detection["x_m"], detection["y_m"] = self._random.normal(0, 20, 2)
        return detections


def test_pole_that_sends_noise_from_the_start_is_inconsistent():
    site = NoiseSite(Case(1, duration_s=30))
    assert any(health.is_inconsistent[1] for health in watch_site(site, 30))
