"""Standing road users whose class differs between the camera and the radar of one pole."""

from polefuse.constants import CAR, CYCLIST
from tests.support.fusion.radar_labels import EditedDetectionSite
from tests.support.known_issues import check_precondition, mark_known_issue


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
