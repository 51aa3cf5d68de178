"""Collisions that one poor sensor alone sees."""

from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.test_collision_alarms import CONTACT_S, create_colliding_cars
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("the sampled probability of the collision stays too low to start an alarm")
def test_noisy_head_on_collision_that_one_pole_sees_has_an_alarm():
    for seed in range(4):
        case = Case(seed, pole_count=1, noise_m=0.5, scores=(0.5, 0.55))
        site = DetectionSite(case, [create_colliding_cars("head_on")])
        site.run_until(site.convert_time(CONTACT_S - 2))
        assert any(item.hazards.is_alarm.any() for item in site.run_frames(20)), seed
