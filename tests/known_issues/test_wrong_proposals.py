"""Proposals with wrong values, and exclusions of correct poles."""

from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.proposals import watch_site
from tests.support.fusion.surveys_beside_pedestrians import check_common_heading_error
from tests.support.known_issues import mark_known_issue


class MaskedSite(DetectionSite):
    """Pole 1 detects the road users of two approaches, and poles 0 and 2 those opposite them."""

    def __init__(self, seed):
        super().__init__(Case(seed, duration_s=60, pole_count=3))

    def _detect_users(self, sensor, name, users, time_s):
        directions = (1, 1j) if sensor is self.sensors[1] else (-1, -1j)
        visible_users = [user for user in users if user.direction in directions]
        return super()._detect_users(sensor, name, visible_users, time_s)


@mark_known_issue("a shift of one pole is proposed first, and the common turn only after 26 s")
def test_common_heading_error_beside_a_pavement_is_proposed_within_15_s(monkeypatch):
    check_common_heading_error(monkeypatch, 1)


@mark_known_issue("two queues that start at one green match after a turn of 180 degrees")
def test_opposite_approaches_of_masked_detectors_cause_no_proposal():
    assert not any(health.has_proposal.any() for health in watch_site(MaskedSite(0), 20))


@mark_known_issue("road users outside its detector's mask count as misses of the pole")
def test_correct_pole_with_masked_detectors_is_not_inconsistent():
    assert not any(health.is_inconsistent.any() for health in watch_site(MaskedSite(1), 60))
