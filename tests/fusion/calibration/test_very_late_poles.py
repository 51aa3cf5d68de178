"""A latency of about a headway must not be attributed to the punctual poles."""

import pytest

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.shared_road_users import generate_street

LATENCY_S = 3.0


class VeryLateSite(DetectionSite):
    """The images of pole 2 are LATENCY_S older than it reports."""

    def _detect_users(self, sensor, name, users, time_s):
        latency_s = LATENCY_S * (sensor is self.sensors[2])
        return super()._detect_users(sensor, name, users, time_s - latency_s)


def test_very_late_pole_excludes_no_punctual_pole():
    site = VeryLateSite(Case(39, field_deg=120, camera_range_m=30), [generate_street(39, 12, 1)])
    for time_s in range(1, 26):
        site.run_until(site.convert_time(time_s))
        assert site.get_fusion().pole_health.weights[[0, 1, 3]].all(), time_s


@pytest.mark.parametrize("seed", [39, 40, 41])
def test_very_late_pole_is_excluded_and_reported_with_its_latency(seed):
    site = VeryLateSite(Case(seed, field_deg=120), [generate_street(seed, 12, 1)])
    site.run_until(site.convert_time(30))
    health = site.get_fusion().pole_health
    assert health.weights.tolist() == [1, 1, 0, 1]
    assert health.latency_s == pytest.approx([0, 0, LATENCY_S, 0], abs=0.15)
    assert health.is_stale[2] and not health.is_misaligned.any()
