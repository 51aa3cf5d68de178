"""Pedestrians must not prevent the proposal for a wrong survey."""

import math

import pytest

from polefuse.constants import CAR, PEDESTRIAN
from tests.support.fusion.proposals import (
    accept_proposals,
    check_reconciliation,
    measure_applied_disagreement,
)
from tests.support.fusion.shared_road_users import generate_street
from tests.support.fusion.surveys_beside_pedestrians import create_misplaced_site


@pytest.mark.parametrize("seed", range(2))
def test_common_heading_error_is_proposed_if_one_pole_alone_sees_a_pavement(seed, monkeypatch):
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


def test_survey_beside_all_others_is_reconciled_if_pedestrians_walk_in_pairs(monkeypatch):
    users = generate_street(2, 3, 4)
    users += [
        user._replace(positions_m=[item + 0.75j for item in user.positions_m])
        for user in users
        if user.class_index == PEDESTRIAN
    ]
    survey_errors = [(26j * (pole == 1), 0) for pole in range(4)]
    site = create_misplaced_site(monkeypatch, 2, users, lambda *_: True, survey_errors)
    check_reconciliation(site, 1, 40)
