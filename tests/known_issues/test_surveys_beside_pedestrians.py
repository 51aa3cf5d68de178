"""Pedestrians must not prevent the correction of a wrong survey."""

from polefuse.constants import PEDESTRIAN
from tests.support.fusion.shared_road_users import generate_street
from tests.support.fusion.surveys_beside_pedestrians import create_misplaced_site
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the voted shift ignores both pedestrians of a pair")
def test_survey_beside_all_others_is_corrected_if_pedestrians_walk_in_pairs(monkeypatch):
    users = generate_street(2, 3, 4)
    users += [
        user._replace(positions_m=[item + 0.75j for item in user.positions_m])
        for user in users
        if user.class_index == PEDESTRIAN
    ]
    survey_errors = [(26j * (pole == 1), 0) for pole in range(4)]
    site = create_misplaced_site(monkeypatch, 2, users, lambda *_: True, survey_errors)
    site.run_until(site.convert_time(40))
    assert site.measure_disagreement(1) < 0.6
