"""Shared helpers for the tests of surveys beside pedestrians."""

import math

from polefuse.constants import CAR
from tests.support.fusion import detection_site
from tests.support.fusion.proposals import accept_proposals, measure_applied_disagreement
from tests.support.fusion.shared_road_users import StreetSite, generate_street


def create_misplaced_site(monkeypatch, seed, users, is_visible, survey_errors):
    """survey_errors has each pole's surveyed minus true pose, as shift_m and turn_deg."""
    place_sensor = detection_site._place_sensor

    def misplace_sensor(random, case, index):
        sensor, (shift_m, turn_deg) = place_sensor(random, case, index), survey_errors[index]
        return sensor._replace(
            position_m=sensor.position_m + shift_m,
            heading_rad=sensor.heading_rad + math.radians(turn_deg),
        )

    def is_detected(pole, index, time_s):
        return time_s >= 0.05 and is_visible(pole, index)

    monkeypatch.setattr(detection_site, "_place_sensor", misplace_sensor)
    site = StreetSite(seed, users, is_detected, (0,) * len(survey_errors))
    for pole, (shift_m, turn_deg) in enumerate(survey_errors):
        site.move_pole(pole, -shift_m, -turn_deg)
    return site


def check_common_heading_error(monkeypatch, seed):
    users = generate_street(seed, 10, 15)

    def is_visible(pole, index):
        user = users[index]
        return user.class_index == CAR or (pole == 2 and user.positions_m[0].imag < 0)

    site = create_misplaced_site(monkeypatch, seed, users, is_visible, [(0, 13)] * 3)
    site.run_until(site.convert_time(15))
    errors_rad = site.get_fusion().pole_health.heading_error_rad
    assert abs(abs(errors_rad) - math.radians(13)).max() < math.radians(1)
    assert site.get_fusion().pole_health.is_doubtful.all()
    accept_proposals(site)
    assert max(measure_applied_disagreement(site, pole) for pole in (1, 2)) < 0.6
