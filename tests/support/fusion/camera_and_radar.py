"""Shared helpers for the tests of camera and radar."""

import itertools

from polefuse.constants import PEDESTRIAN
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import CAMERA_AND_RADAR
from tests.support.fusion.signal_traffic import RoadUser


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


def collect_low_score_classes(radar_period):
    """Return the likely classes, if one radar image in radar_period has a camera's candidate."""
    image_indices = itertools.count()

    def get_changes(_, is_radar):
        return None if is_radar and next(image_indices) % radar_period else {"score": 0.4}

    site = PedestrianSite(Case(pole_count=1, radar_rate_factor=1), get_changes)
    site.run_frames(30)
    return site.collect_classes(200)
