"""Pedestrians that only one of a pole's camera and radar labels correctly."""

import cmath

import pytest

from polefuse.constants import CYCLIST, PEDESTRIAN
from tests.fusion.detection_site import Case, DetectionSite
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_detection_sweep import CAMERA_AND_RADAR
from tests.known_issues.marks import check_precondition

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


def count_misclassified(is_evenly_spaced):
    """Count wrong classes if 6 of every 50 camera images have the pedestrians, from 3 s on."""

    def edit_detection(detection, is_radar, time_s):
        if is_radar:
            return [detection | {"class": "car"}]
        index = int(time_s * 10) * (6 if is_evenly_spaced else 1)
        return [detection] if time_s > 3 and index % 50 < 6 else []

    site = EditedDetectionSite(PEDESTRIAN, edit_detection)
    return site.count_errors_between(14, 32)["misclassified"]


@pytest.mark.parametrize("is_evenly_spaced", [False, True])
def test_intermittent_camera_overrules_a_radar_without_a_classifier(is_evenly_spaced):
    assert count_misclassified(is_evenly_spaced) < 100


def count_pedestrians(offset_m):
    """Return the pedestrians of the result at 10 s. One appears offset_m from each cyclist."""
    local_m = offset_m * cmath.rect(1, 3 * cmath.pi / 4)  # the pole faces south-west

    def edit_detection(detection, is_radar, time_s):
        if not is_radar:
            return [detection]
        x_m, y_m = detection["x_m"] + local_m.real, detection["y_m"] + local_m.imag
        return [detection | {"class": "pedestrian", "x_m": x_m, "y_m": y_m}] if time_s > 1 else []

    site = EditedDetectionSite(CYCLIST, edit_detection, fields=("heading",))
    objects = site.run_frames(100)[-1].objects
    return ((objects.scores >= 0.5) & (objects.class_indices == PEDESTRIAN)).sum()


@pytest.mark.parametrize("offset_m", [1.2, 1.2j])
def test_radar_pedestrian_ahead_of_or_beside_a_cyclist_is_another_road_user(offset_m):
    assert count_pedestrians(offset_m) == 6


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
