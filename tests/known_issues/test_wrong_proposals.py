"""Proposals with wrong values, and wrong decisions to exclude a pole."""

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.masked_detectors import MaskedSite
from tests.support.fusion.proposals import watch_site
from tests.support.fusion.surveys_beside_pedestrians import check_common_heading_error
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a shift of one pole is proposed first, and the common turn only after 26 s")
def test_common_heading_error_beside_a_pavement_is_proposed_within_15_s(monkeypatch):
    check_common_heading_error(monkeypatch, 1)


@mark_known_issue("road users outside its detector's mask count as misses of the pole")
def test_correct_pole_with_masked_detectors_is_not_inconsistent():
    for seed in range(1, 9):
        assert not any(item.is_inconsistent.any() for item in watch_site(MaskedSite(seed), 60))


class NoiseSite(DetectionSite):
    """Pole 1 reports a random position for each road user."""

    def _detect_users(self, sensor, name, users, time_s):
        detections = super()._detect_users(sensor, name, users, time_s)
        if sensor is self.sensors[1]:
            for detection in detections:
                detection["x_m"], detection["y_m"] = self._random.normal(0, 20, 2)
        return detections


@mark_known_issue("sightings outside the other poles' views exempt a pole that has never agreed")
def test_pole_that_sends_noise_from_the_start_is_inconsistent():
    site = NoiseSite(Case(1, duration_s=30))
    assert any(health.is_inconsistent[1] for health in watch_site(site, 30))
