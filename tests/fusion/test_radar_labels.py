"""Road users that only one of a pole's camera and radar labels correctly."""

import cmath

import pytest

from polefuse.constants import CAR, CYCLIST, PEDESTRIAN
from tests.support.fusion.radar_labels import EditedDetectionSite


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


@pytest.mark.parametrize("box_count", [2, 3])
def test_camera_label_bursts_do_not_overrule_a_radar(box_count):
    counts = count_burst_errors(box_count)
    assert counts["misclassified"] == counts["missed"] == 0, counts


@pytest.mark.parametrize("offset_m", [0.5, 0.9])
def test_offset_radar_duplicates_no_cyclist(offset_m):
    counts = count_offset_errors(offset_m)
    assert counts["false"] == counts["missed"] == 0, counts
