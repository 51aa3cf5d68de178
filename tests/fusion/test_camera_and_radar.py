"""Cameras and radars that report one standing object differently."""

import itertools

import pytest

from polefuse.constants import CYCLIST, PEDESTRIAN
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.camera_and_radar import PedestrianSite, collect_low_score_classes
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import CAMERA_AND_RADAR, check_site
from tests.support.fusion.signal_traffic import RoadUser


@pytest.mark.parametrize("hidden_frames", [0, 100])
@pytest.mark.parametrize(
    ("pole_count", "score", "rate_hz"), [(2, 0.7, 10), (4, 0.9, 10), (3, 0.5, 5)]
)
def test_radars_of_several_poles_do_not_outvote_a_camera(pole_count, score, rate_hz, hidden_frames):
    def get_changes(is_first_pole, is_radar):
        if is_radar:
            return {"class": "car", "score": 0.6}
        return {"score": score} if is_first_pole and is_visible else None

    is_visible = False
    site = PedestrianSite(Case(pole_count=pole_count, rates_hz=(rate_hz,)), get_changes)
    site.run_frames(hidden_frames)
    is_visible = True
    site.run_frames(20)
    assert site.collect_classes(200) == {(PEDESTRIAN,)}
    del site.replicas[site.owner_node]
    assert site.collect_classes(50) == {(PEDESTRIAN,)}


def test_low_scores_of_both_sensors_of_one_pole_confirm_a_road_user():
    assert collect_low_score_classes(1) == {(PEDESTRIAN,)}


@pytest.mark.parametrize("radar_period", [5, 9])
def test_sparse_radar_returns_confirm_no_low_score(radar_period):
    assert collect_low_score_classes(radar_period) == {()}


@pytest.mark.parametrize(("period", "box_count"), [(25, 1), (60, 2)])
@pytest.mark.parametrize("pole_count", [1, 3])
def test_sporadic_camera_labels_do_not_overrule_radars(pole_count, period, box_count):
    image_indices = itertools.count(-60)

    def get_changes(is_first_pole, is_radar):
        if is_radar:
            return {}
        has_box = is_first_pole and max(next(image_indices), -1) % period < box_count
        return {"class": "cyclist", "score": 0.55} if has_box else None

    site = PedestrianSite(Case(pole_count=pole_count), get_changes)
    site.run_frames(20)
    assert site.collect_classes(200) == {(PEDESTRIAN,)}


class DisjointSensorSite(DetectionSite):
    def _detect_users(self, sensor, name, *arguments):
        detections = super()._detect_users(sensor, name, *arguments)
        return detections[1:] if name == "radar" else detections[:1]


def create_disjoint_site(class_indices, offset_m, **options):
    users = [
        RoadUser(class_index, 1, 0, create_path(-6 + 7j + index * offset_m, 0))
        for index, class_index in enumerate(class_indices)
    ]
    case = Case(duration_s=20, pole_count=1, sensor_names=CAMERA_AND_RADAR)
    return DisjointSensorSite(case._replace(**options), [users])


def test_neighbours_in_disjoint_sensors_of_one_pole_are_both_published():
    check_site(create_disjoint_site((PEDESTRIAN, CYCLIST), 1.1), min_count=100)


@pytest.mark.parametrize("class_indices", [(PEDESTRIAN, CYCLIST), (CYCLIST, PEDESTRIAN)])
@pytest.mark.parametrize(("offset_m", "expected_count"), [(0.6j, 1), (1.3j, 2)])
def test_labels_of_two_sensors_are_two_objects_only_beyond_their_bias(
    class_indices, offset_m, expected_count
):
    outcomes = create_disjoint_site(class_indices, offset_m, rates_hz=(5,)).run_frames(150)
    assert {(item.objects.scores >= 0.5).sum() for item in outcomes[20:]} == {expected_count}
