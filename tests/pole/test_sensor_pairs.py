"""Two sensors of one pole, one of which is delayed or writes invalid lines."""

import math

import numpy as np
import pytest

from polefuse.codec.detection_tokens import compute_default_variances
from polefuse.codec.sensor_calibration import (
    QUALITY_FEATURE_COUNT,
    SensorCalibration,
    SensorSettings,
)
from polefuse.pole.encoder import NoView
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import check_site
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser
from tests.support.pole.distant_poles import build_world
from tests.support.pole.sensor_pairs import (
    count_errors_of_adjacent_pedestrians,
    count_errors_of_central_cars,
    count_errors_of_two_cameras,
    encode_beside_radar,
)
from tests.support.pole.sensors import assert_correct


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.03])
@pytest.mark.parametrize(("rate_hz", "delay_s"), [(5, 0.15), (10, 0.25)])
def test_cameras_with_different_delays_lose_no_car(rate_hz, delay_s, budget_mbit_s):
    assert_correct(count_errors_of_two_cameras(rate_hz, delay_s, budget_mbit_s))


def test_camera_that_lags_by_300_ms_causes_no_error_at_a_low_budget():
    assert_correct(count_errors_of_two_cameras(7, 0.3, 0.03))


@pytest.mark.parametrize(("rate_hz", "prompt_rate_hz"), [(7, 10), (10, 2)])
def test_camera_that_lags_by_300_ms_loses_no_car(rate_hz, prompt_rate_hz):
    assert_correct(count_errors_of_two_cameras(rate_hz, 0.3, 1.6, prompt_rate_hz))


@pytest.mark.parametrize(("rate_hz", "delay_s"), [(2, 0.3), (5, 0.2)])
def test_slow_camera_does_not_supersede_new_tracks_of_a_fast_one(rate_hz, delay_s):
    counts = count_errors_of_central_cars(rate_hz, delay_s)
    assert counts["missed"] < 0.15 * counts["road_users"], counts


@pytest.mark.parametrize(("rate_hz", "delay_s"), [(2, 0.3), (3, 0.25), (5, 0.2)])
def test_start_of_a_car_between_slow_images_is_no_outlier(rate_hz, delay_s):
    counts = count_errors_of_central_cars(rate_hz, delay_s)
    assert counts["missed"] < 0.05 * counts["road_users"], counts


@pytest.mark.parametrize(
    ("class_name", "offset_m", "noise_m"),
    [("pedestrian", 0.5, 0.1), ("cyclist", 0, 0.25), ("car", 1.2, 0.1)],
)
def test_road_user_near_a_pole_with_two_cameras_is_published_once(class_name, offset_m, noise_m):
    def create_detector(name, bias_m):
        return Detector(lambda _: [RoadUser(class_name, 7j + bias_m)], name, noise_m=noise_m)

    detectors = [create_detector("wide", 0), create_detector("narrow", offset_m)]
    outcomes = DetectorCluster([detectors], world=build_world(10)).run_frames(200)
    assert {(item.objects.scores >= 0.5).sum() for item in outcomes} == {1}


def test_cars_that_enter_the_field_of_a_prompt_camera_are_listed():
    counts = count_errors_of_central_cars(2, 0.3)
    assert counts["missed"] <= 0.01 * counts["road_users"], counts


@pytest.mark.parametrize("seed", range(3))
def test_two_noisy_cameras_of_one_pole_duplicate_no_road_user(seed):
    case = Case(seed, pole_count=1, noise_m=0.5, sensor_names=(("camera", "wide"),))
    check_site(DetectionSite(case))


@pytest.mark.parametrize("arrival_s", [0.07, 0.17], ids=["same_frame", "alternate_frames"])
def test_adjacent_pedestrians_of_two_calibrated_cameras_are_both_listed(arrival_s, monkeypatch):
    """Without a calibration, their distance is about the error of one pedestrian's two boxes."""
    distance_m, range_m = math.sqrt(2), abs(31 + 31j)
    assert distance_m**2 < 2 * compute_default_variances(np.array([range_m + 0j])).sum()
    weights = ((-4.0,) + (0.0,) * (QUALITY_FEATURE_COUNT - 1),) * 2
    items = [SensorCalibration(0, name, noise_weights=weights) for name in ("wide", "narrow")]
    settings = SensorSettings(calibrations=tuple(items))
    monkeypatch.setattr("polefuse.pole.detections.read_sensor_settings", lambda _: settings)
    assert_correct(count_errors_of_adjacent_pedestrians(0.2, arrival_s))


def test_adjacent_pedestrians_of_uncalibrated_cameras_in_alternate_frames_are_both_listed():
    assert_correct(count_errors_of_adjacent_pedestrians(0.2, 0.17))


def test_one_of_two_adjacent_pedestrians_of_uncalibrated_cameras_is_always_listed():
    counts = count_errors_of_adjacent_pedestrians(0.2, 0.07)
    assert counts["missed"] <= counts["road_users"] / 2 and not counts["false"]


@pytest.mark.parametrize("delay_s", [0.2, 0.3])
def test_pedestrian_of_a_delayed_camera_is_not_withheld(delay_s):
    counts = count_errors_of_adjacent_pedestrians(delay_s)
    assert counts["missed"] < 0.05 * counts["road_users"], counts


@pytest.mark.parametrize(
    "line",
    [
        {"sensor": "camera", "detections": [], "time_s": 1.8e12},
        {"sensor": " Camera", "detections": [], "frame_id": 1},
        {"sensor": "camera", "objects": []},
        {"detections": [], "time_s": float("nan")},
        {"sensor": "camera", "detections": [], "message": "image"},
        {"sensor": "camera", "time_s": 1.8e9, "objects": None},
        {"sensor": "camera", "time_s": 1.8e9, "frame_id": 1, "objects": None},
        {"sensor": "camera", "time_s": 1.8e9, "boxes": None},
        {"sensor": "camera", "time_s": 1.8e9, "x_m": 5, "y_m": 1},
        {"sensor": "camera", "data": {"objects": []}},
        {"sensor": "camera", "data": {"targets": [{"x_m": 5, "y_m": 1, "score": 0.9}]}},
        {"sensor": "camera", "objects": {"17": {"x": 5, "y": 1, "class": "car"}}},
        {"sensor": "camera", "x_m": 5, "y_m": 1, "score": 0.9, "class": "car"},
        {"sensor": "camera", "data": {"detections": None}},
        {"sensor": "camera", "detections": {}},
        {"sensor": "camera", "detections": {"x_m": 5, "y_m": 1}},
        {"sensor": "camera", "time_s": 1.8e9, "detections": {"17": {"position": [20, 3]}}},
        {"sensor": "camera", "time_s": 1.8e9, "detections": {"range_m": [20], "labels": ["car"]}},
        {"sensor": "camera", "time_s": 1.8e9, "detections": {"17": {"range_m": 20.5}}},
        {"sensor": "camera", "detections": []},
        {"detections": 1, "boxes": [{"x_m": 5, "y_m": 1}]},
    ],
)
def test_sensor_whose_lines_are_all_invalid_is_blind(line):
    assert encode_beside_radar(line).get("camera") is NoView.BLIND


@pytest.mark.parametrize(
    "line",
    [
        {"level": "info"},
        [1],
        "sensor",
        {"level": "info", "sensor": "imx490", "fps": 10},
        {"sensor": "imx490", "resolution": [1920, 1080]},
        {"msg": "done", "sensor": "imx490", "time_s": 1.8e9, "detections": 3},
        {"sensor": "imx490", "roi": {"x": 0, "y": 200, "w": 1920, "h": 880}},
        {"sensor": "imx490", "statistics": {"fps": 10, "dropped_frames": []}},
        {"sensor": "imx490", "time_s": 1.8e9, "fps": 10},
        {"sensor": "imx490", "time_s": 1.8e9, "fps": 10, "last_error": None},
        {"sensor": "imx490", "statistics": {"fps": 10, "detections": 1}},
        {"sensor": "imx490", "statistics": {"objects": {"car": 2, "pedestrian": 0}}},
        {"sensor": "imx490", "time_s": 1.8e9, "fps": 10, "detections": 0},
        {"fps": 10, "detections": 3},
        {"sensor": "imx490", "mount": {"x_m": 0, "y_m": 1}, "thresholds": {"score": 0.5}},
        {"sensor": "imx490", "time_s": 1.8e9, "statistics": {"resolution": [1920, 1080]}},
        {"sensor": "imx490", "fps": 10, "detections": {"total": 1, "by_class": {"car": 1}}},
        {"sensor": "imx490", "time_s": 1.8e9, "detections": {"by_class": {"car": 1}}},
        {"sensor": "imx490", "detections": {"count": 1, "car": {"mean_score": 0.8}}},
        {"sensor": "imx490", "statistics": {"objects": {"count": 0, "mean_score": None}}},
    ],
)
def test_line_that_is_no_image_adds_no_sensor(line):
    assert list(encode_beside_radar(line)) == ["radar"]


def create_half_fields(overlap_m):
    """Return two fields on either side of the line between the adjacent pedestrians."""
    return [
        tuple(corner_m - 1 - sign * overlap_m / 2**0.5 for corner_m in corners_m)
        for sign, corners_m in (
            (1, (-35 - 35j, 35 + 35j, 35 - 35j)),
            (-1, (-35 - 35j, 35 + 35j, -35 + 35j)),
        )
    ]


@pytest.mark.parametrize("delay_s", [0.02, 0.2])
def test_adjacent_pedestrians_outside_each_others_declared_field_are_both_listed(delay_s):
    assert_correct(count_errors_of_adjacent_pedestrians(delay_s, 0.07, create_half_fields(0)))


def test_pedestrian_in_both_declared_fields_is_listed_once():
    """The two cameras disagree by 1.4 m, so one of the two positions has no object."""
    counts = count_errors_of_adjacent_pedestrians(0.2, 0.07, create_half_fields(4))
    assert counts["missed"] == counts["road_users"] / 2 and not counts["false"]
