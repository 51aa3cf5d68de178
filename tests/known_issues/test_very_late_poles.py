"""A latency above the searched range of 2 s must not be attributed to the punctual poles."""

from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.test_shared_road_users import generate_street
from tests.known_issues.marks import mark_known_issue

LATENCY_S = 3.0


class VeryLateSite(DetectionSite):
    """The images of pole 2 are LATENCY_S older than it reports."""

    def _detect_users(self, sensor, name, users, time_s):
        latency_s = LATENCY_S * (sensor is self.sensors[2])
        return super()._detect_users(sensor, name, users, time_s - latency_s)


@mark_known_issue("the late pole's vehicles match the following vehicles of the other poles")
def test_very_late_pole_excludes_no_punctual_pole():
    site = VeryLateSite(Case(39, field_deg=120, camera_range_m=30), [generate_street(39, 12, 1)])
    for time_s in range(1, 26):
        site.run_until(site.convert_time(time_s))
        assert site.get_fusion().pole_health.weights[[0, 1, 3]].all(), time_s
