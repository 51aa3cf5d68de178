"""Standing road users whose class differs between the camera and the radar of one pole."""

import cmath

import pytest

from polefuse.constants import CAR, CYCLIST, PEDESTRIAN
from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_camera_and_radar import create_disjoint_site
from tests.fusion.test_detection_sweep import CAMERA_AND_RADAR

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
        assert counts["road_user"] > 900
        return counts


def count_burst_errors(box_count, score=0.6, start_s=12):
    """Count errors if the camera reports cars only as pedestrians, in box_count images per 8 s."""

    def edit_detection(detection, is_radar, time_s):
        if is_radar:
            return [detection]
        is_in_burst = time_s > 0 and 5 <= time_s % 8 < 5 + box_count / 10
        return [detection | {"class": "pedestrian", "score": score}] if is_in_burst else []

    return EditedDetectionSite(CAR, edit_detection).count_errors_between(start_s, 30)


def count_offset_errors(offset_m, **options):
    """Count errors if the radar labels cyclists as pedestrians, offset_m from the camera's box."""

    def edit_detection(detection, is_radar, _):
        if is_radar:
            return [detection | {"class": "pedestrian"}]
        x_m, y_m = detection["x_m"] + offset_m.real, detection["y_m"] + offset_m.imag
        return [detection | {"x_m": x_m, "y_m": y_m}]

    return EditedDetectionSite(CYCLIST, edit_detection, **options).count_errors_between(4, 30)


@pytest.mark.parametrize("box_count", [2, 3, 10])
def test_camera_label_bursts_do_not_erase_radar_votes(box_count):
    counts = count_burst_errors(box_count)
    assert counts["misclassified"] == counts["missed"] == 0, counts


def test_first_burst_of_three_likely_boxes_changes_no_class():
    counts = count_burst_errors(3, score=0.9, start_s=3)
    assert counts["misclassified"] == counts["missed"] == 0, counts


@pytest.mark.parametrize("rate_hz", [2, 10])
@pytest.mark.parametrize("early_s", [0, 0.5, 5])
def test_steady_camera_overrules_the_radar_after_an_earlier_view(early_s, rate_hz):
    def edit_detection(detection, is_radar, time_s):
        if is_radar:
            return [detection | {"class": "car"}]
        return [] if early_s <= time_s < 25 else [detection | {"score": 0.6}]

    options = {"rates_hz": (rate_hz,), "radar_rate_factor": 10 / rate_hz}
    site = EditedDetectionSite(PEDESTRIAN, edit_detection, **options)
    counts = site.count_errors_between(27, 45)
    assert counts["misclassified"] == counts["missed"] == 0, counts


@pytest.mark.parametrize("offset_m", [0.5, 0.9])
def test_offset_radar_duplicates_no_cyclist(offset_m):
    counts = count_offset_errors(offset_m)
    assert counts["false"] == counts["missed"] == 0, counts


def test_radar_return_from_a_wheel_duplicates_no_cyclist():
    # The cyclists face east, and the pole faces south-west.
    counts = count_offset_errors(cmath.rect(1.1, 3 * cmath.pi / 4), fields=("heading",))
    assert counts["false"] == counts["missed"] == 0, counts


def test_radar_pedestrian_beside_a_known_axis_is_another_road_user():
    site = create_disjoint_site((CYCLIST, PEDESTRIAN), 1j, fields=("heading",))
    assert {(item.objects.scores >= 0.5).sum() for item in site.run_frames(100)[20:]} == {2}
