"""A car starts at 2 m/s2, 4 m from a standing pedestrian, and is a hazard for the last second."""

import numpy as np

from polefuse.constants import CAR, PEDESTRIAN
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.known_issues import check_precondition, mark_known_issue

CONTACT_S = 5


def has_alarm_before_contact(seed, pole_count):
    elapsed_s = np.maximum(np.arange(0, CONTACT_S + 2, STEP_S) - CONTACT_S + 2, 0)
    users = [
        RoadUser(PEDESTRIAN, 1j, 0, [0j] * len(elapsed_s)),
        RoadUser(CAR, 1, 0, list(elapsed_s**2 - 6.55 + 0j)),
    ]
    site = DetectionSite(Case(seed, pole_count=pole_count, delays_s=(0.05,)), [users])
    site.run_until(site.convert_time(CONTACT_S - 2))
    return any(item.hazards.is_alarm.any() for item in site.run_frames(20))


@mark_known_issue("the score of a starting car's collision stays too low to start an alarm")
def test_starting_car_that_one_pole_sees_has_an_alarm_before_it_hits_a_pedestrian():
    check_precondition(has_alarm_before_contact(0, 4), "four poles raise an alarm")
    assert [seed for seed in range(8) if not has_alarm_before_contact(seed, 1)] == []
