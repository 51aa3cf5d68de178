"""Detections that persist with scores below 0.5."""

import pytest

from polefuse.constants import CAR, PEDESTRIAN
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import (
    DisagreeingSite,
    check_site,
    create_column,
    create_standing_users,
)
from tests.support.fusion.signal_traffic import DIRECTIONS, RoadUser


def test_reflection_with_a_low_score_is_published_with_a_low_score():
    def add_reflections(_, detections):
        return detections + [item | {"y_m": item["y_m"] + 12, "score": 0.3} for item in detections]

    site = DisagreeingSite(Case(pole_count=1), create_column(12), add_reflections)
    assert site.count_errors(20)["false"] == 0


def test_waiting_cars_on_which_poles_agree_with_low_scores_are_published():
    users = [
        RoadUser(CAR, direction, 0, [direction * (stop_m - 2j)] * 1000)
        for direction in DIRECTIONS
        for stop_m in (-14, -21, -28)
    ]
    counts = DetectionSite(Case(scores=(0.35, 0.44), noise_m=0.15), [users]).count_errors(20)
    assert counts["missed"] < 0.1 * counts["road_user"]


def test_waiting_road_users_with_agreed_low_scores_keep_their_classes():
    check_site(DetectionSite(Case(duration_s=15, scores=(0.35, 0.44)), [create_standing_users()]))


@pytest.mark.parametrize(("score", "is_published"), [(0.35, False), (0.6, True)])
def test_pedestrian_raises_alarms_only_if_it_is_published_as_likely(score, is_published):
    def set_scores(_, detections):
        return [item if item["class"] == "car" else item | {"score": score} for item in detections]

    path_m = [0.05 * step - 2j for step in range(400)]
    users = [*create_column(12), RoadUser(PEDESTRIAN, 1, 0, path_m)]
    outcomes = DisagreeingSite(Case(pole_count=1), users, set_scores).run_frames(150)
    objects = outcomes[-1].objects
    assert (PEDESTRIAN in objects.class_indices[objects.scores >= 0.5]) == is_published
    assert any(item.hazards.is_alarm.any() for item in outcomes) == is_published
