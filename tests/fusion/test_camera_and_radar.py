"""Cameras and radars that report one standing object differently."""

import itertools

import pytest

from polefuse.constants import PEDESTRIAN
from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_detection_sweep import CAMERA_AND_RADAR


class PedestrianSite(DetectionSite):
    """get_changes(is_first_pole, is_radar) returns changed fields, or None for a miss."""

    def __init__(self, case, get_changes):
        self.get_changes = get_changes
        users = [RoadUser(PEDESTRIAN, 1, 0, create_path(-6 + 7j, 0))]
        super().__init__(case._replace(sensor_names=CAMERA_AND_RADAR), [users])

    def _detect_users(self, sensor, name, *arguments):
        changes = self.get_changes(sensor is self.sensors[0], name == "radar")
        detections = super()._detect_users(sensor, name, *arguments)
        return [] if changes is None else [item | changes for item in detections]

    def collect_classes(self, frame_count):
        """Return the distinct lists of classes with scores from 0.5 in the next results."""
        tables = [outcome.objects for outcome in self.run_frames(frame_count)]
        return {tuple(table.class_indices[table.scores >= 0.5]) for table in tables}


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


def collect_low_score_classes(radar_period):
    """Return the likely classes, if one radar image in radar_period has a camera's candidate."""
    image_indices = itertools.count()

    def get_changes(_, is_radar):
        return None if is_radar and next(image_indices) % radar_period else {"score": 0.4}

    site = PedestrianSite(Case(pole_count=1, radar_rate_factor=1), get_changes)
    site.run_frames(30)
    return site.collect_classes(200)


@pytest.mark.parametrize("radar_period", [5, 9])
def test_sparse_radar_returns_confirm_no_low_score(radar_period):
    assert collect_low_score_classes(radar_period) == {()}
