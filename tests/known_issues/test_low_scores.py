"""Detections that persist with scores below 0.5."""

from polefuse.constants import CAR
from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.signal_traffic import DIRECTIONS, RoadUser
from tests.fusion.test_detection_sweep import DisagreeingSite, create_column
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("token_balance ignores the scores and the number of poles")
def test_reflection_with_a_low_score_is_published_with_a_low_score():
    def add_reflections(_, detections):
        return detections + [item | {"y_m": item["y_m"] + 12, "score": 0.3} for item in detections]

    site = DisagreeingSite(Case(pole_count=1), create_column(12), add_reflections)
    assert site.count_errors(20)["false"] == 0


@mark_known_issue("standing objects with low scores are taken for clutter")
def test_waiting_cars_on_which_poles_agree_with_low_scores_are_published():
    users = [
        RoadUser(CAR, direction, 0, [direction * (stop_m - 2j)] * 1000)
        for direction in DIRECTIONS
        for stop_m in (-14, -21, -28)
    ]
    counts = DetectionSite(Case(scores=(0.35, 0.44), noise_m=0.15), [users]).count_errors(20)
    assert counts["missed"] < 0.1 * counts["road_user"]
