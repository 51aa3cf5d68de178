"""Pedestrians must not prevent the proposal for a wrong survey."""

from polefuse.constants import PEDESTRIAN
from tests.support.fusion.proposals import (
    check_reconciliation,
)
from tests.support.fusion.shared_road_users import generate_street
from tests.support.fusion.surveys_beside_pedestrians import (
    check_common_heading_error,
    create_misplaced_site,
)


def test_common_heading_error_is_proposed_if_one_pole_alone_sees_a_pavement(monkeypatch):
    check_common_heading_error(monkeypatch, 0)  # seed 1 is a known issue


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
