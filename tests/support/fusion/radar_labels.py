"""Shared helpers for the tests of radar labels."""

from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import CAMERA_AND_RADAR
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.known_issues import check_precondition

POSITIONS_M = (-6 + 7j, 8 - 9j, -10 - 9j, 0j, -15 + 9j, 15 - 9j)


class EditedDetectionSite(DetectionSite):
    """edit_detection(detection, is_radar, time_s) returns the detections that replace one."""

    def __init__(self, class_index, edit_detection, **options):
        self.edit_detection = edit_detection
        users = [RoadUser(class_index, 1, 0, create_path(item, 0)) for item in POSITIONS_M]
        case = Case(pole_count=1, sensor_names=CAMERA_AND_RADAR, radar_rate_factor=1)
        super().__init__(case._replace(**options), [users])

    def _detect_users(self, sensor, name, users, time_s):
        return [
            edited
            for detection in super()._detect_users(sensor, name, users, time_s)
            for edited in self.edit_detection(detection, name == "radar", time_s)
        ]

    def count_errors_between(self, start_s, end_s):
        self.run_until(self.convert_time(start_s))
        counts = self.count_errors(end_s)
        check_precondition(counts["road_user"] > 900, "over 900 positions are checked")
        return counts
