"""Standing road users whose class differs between the camera and the radar of one pole."""

from polefuse.constants import CAR, CYCLIST
from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_detection_sweep import CAMERA_AND_RADAR
from tests.known_issues.marks import check_precondition, mark_known_issue

POSITIONS_M = (-6 + 7j, 8 - 9j, -10 - 9j, 0j, -15 + 9j, 15 - 9j)


class EditedDetectionSite(DetectionSite):
    """edit_detection(detection, is_radar, time_s) returns the detections that replace one."""

    def __init__(self, class_index, edit_detection):
        self.edit_detection = edit_detection
        users = [RoadUser(class_index, 1, 0, create_path(item, 0)) for item in POSITIONS_M]
        case = Case(pole_count=1, sensor_names=CAMERA_AND_RADAR, radar_rate_factor=1)
        super().__init__(case, [users])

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


def count_burst_errors(box_count):
    """Count errors if the camera reports cars only as pedestrians, in box_count images per 8 s."""

    def edit_detection(detection, is_radar, time_s):
        if is_radar:
            return [detection]
        is_in_burst = time_s > 0 and 5 <= time_s % 8 < 5 + box_count / 10
        return [detection | {"class": "pedestrian", "score": 0.6}] if is_in_burst else []

    return EditedDetectionSite(CAR, edit_detection).count_errors_between(12, 30)


def count_offset_errors(offset_m):
    """Count errors if the radar labels cyclists as pedestrians, offset_m from the camera's box."""

    def edit_detection(detection, is_radar, _):
        changes = {"class": "pedestrian"} if is_radar else {"x_m": detection["x_m"] + offset_m}
        return [detection | changes]

    return EditedDetectionSite(CYCLIST, edit_detection).count_errors_between(4, 30)


@mark_known_issue("class votes are reset whenever camera_label_balance becomes positive")
def test_camera_label_bursts_do_not_erase_radar_votes():
    check_precondition(count_burst_errors(2)["misclassified"] == 0, "two boxes change no class")
    counts = count_burst_errors(3)
    assert counts["misclassified"] == counts["missed"] == 0, counts


@mark_known_issue("two labels from one pole's sensors are two objects from 0.8 m in any direction")
def test_offset_radar_duplicates_no_cyclist():
    check_precondition(count_offset_errors(0.5)["false"] == 0, "0.5 m duplicates no cyclist")
    counts = count_offset_errors(0.9)
    assert counts["false"] == counts["missed"] == 0, counts
