"""Road users that plain detection lists report must be published as they are, and no others."""

import json
import shutil

import pytest

from polefuse.codec.bundle import SHIPPED_DIRECTORY
from polefuse.codec.sensor_calibration import QUALITY_FEATURE_COUNT
from polefuse.constants import BUS, CAR, CLASS_COUNT, CYCLIST, PEDESTRIAN, TRUCK
from tests.support.fusion.detection_site import OPTIONAL_FIELDS, Case, DetectionSite, draw_case
from tests.support.fusion.detection_sweep import (
    CAMERA_AND_RADAR,
    RADAR,
    DisagreeingSite,
    check_site,
    create_column,
    create_standing_users,
    measure_bus_size,
)
from tests.support.fusion.signal_traffic import DIRECTIONS, RoadUser

RADAR_OR_CAMERA = (("radar",), ("camera",))


@pytest.mark.parametrize("seed", range(24))
def test_random_site_publishes_its_traffic(seed):
    check_site(DetectionSite(draw_case(seed)))


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("sensor_names", [RADAR, CAMERA_AND_RADAR, RADAR_OR_CAMERA])
def test_random_site_with_radars_publishes_its_traffic(sensor_names, seed):
    check_site(DetectionSite(draw_case(seed, sensor_names=sensor_names)))


@pytest.mark.parametrize("direction", [1, 1j])
@pytest.mark.parametrize("pole_count", [1, 4])
@pytest.mark.parametrize("sensor_names", [RADAR, CAMERA_AND_RADAR])
def test_vehicles_without_headings_that_stand_in_adjacent_lanes_are_published(
    sensor_names, pole_count, direction
):
    users = [
        RoadUser(class_index, direction, 0, [direction * complex(-20, 3.5 * lane - 5)] * 400)
        for lane, class_index in enumerate([CAR, BUS, CAR, TRUCK])
    ]
    case = Case(duration_s=15, pole_count=pole_count, sensor_names=sensor_names)
    check_site(DetectionSite(case._replace(camera_range_m=25, speed_noise_m_s=0.5), [users]))


@pytest.mark.parametrize(
    "case",
    [
        Case(1, pole_count=4, scores=(0.65, 0.85), noise_m=0.3),
        Case(2, pole_count=1, scores=(0.5, 0.5), rates_hz=(2,), fields=OPTIONAL_FIELDS),
        Case(3, pole_count=2, scores=(0.95, 0.95), noise_m=0.05, fields=("size",)),
    ],
)
def test_road_users_wait_for_two_minutes(case):
    check_site(DetectionSite(case._replace(duration_s=140, green_s=125)))


@pytest.mark.parametrize("seed", range(3))
def test_missed_and_false_detections_do_not_reach_the_results(seed):
    case = Case(seed, scores=(0.5, 0.9), miss_probability=0.2, clutter_probability=0.3)
    check_site(DetectionSite(case))


@pytest.mark.parametrize("seed", [71009, 71028])
def test_random_site_with_misses_and_clutter_publishes_its_traffic(seed):
    check_site(DetectionSite(draw_case(seed, miss_probability=0.2, clutter_probability=0.3)))


@pytest.mark.parametrize("fields", [(), ("heading",), ("speed",)])
@pytest.mark.parametrize("pole_count", [1, 4])
@pytest.mark.parametrize(("rate_hz", "speed_m_s"), [(2, 14), (2, 22), (3, 25), (5, 33), (10, 38)])
def test_vehicles_that_move_far_between_images_are_tracked(rate_hz, speed_m_s, pole_count, fields):
    case = Case(pole_count=pole_count, rates_hz=(rate_hz,), fields=fields)
    # Tracking starts at 50 m, so such a vehicle enters the result with two or three images.
    limits = dict.fromkeys(("missed", "false", "misplaced"), 0.04)
    check_site(DetectionSite(case, [create_column(speed_m_s)]), limits=limits)


def test_fast_vehicle_is_not_advanced_twice_when_a_radial_speed_ends_its_deferral():
    check_site(DetectionSite(Case(fields=("speed",)), [create_column(38)]), limits={})


def test_bus_is_listed_once_its_body_reaches_within_40_m():
    users = [RoadUser(BUS, 1, 0, [45 + 0j] * 100), RoadUser(CAR, 1, 0, [45j] * 100)]
    site = DetectionSite(Case(), [users])
    assert site.run_frames(30)[-1].objects.class_indices.tolist() == [BUS]


@pytest.mark.parametrize("rate_hz", [2, 10])
@pytest.mark.parametrize("fault", ["restart", "stall"])
def test_results_after_an_outage_are_incomplete_until_they_list_all_road_users(fault, rate_hz):
    case = Case(outward_count=4, field_deg=120, scores=(0.6, 0.7), rates_hz=(rate_hz,))
    positions_m = [turn * complex(-14 - 7 * index, -2) for turn in DIRECTIONS for index in range(4)]
    site = DetectionSite(case, [[RoadUser(CAR, 1, 0, [item] * 600) for item in positions_m]])
    site.run_frames(30)
    site.is_stalled, nodes = fault == "stall", list(site.replicas) * (fault == "restart")
    for node in nodes:
        del site.replicas[node]
    site.run_frames(80)
    site.is_stalled = False
    for node in nodes:
        site.start_replica(node, disk=site.disks[node])
    results = [item for item in site.run_frames(80) if not item.abstain_reasons[0]]
    counts = [(item.objects.scores >= 0.5).sum() for item in results if not item.is_incomplete[0]]
    assert set(counts) == {len(positions_m)}
    assert len(results) - len(counts) < 25


def test_measurements_of_a_typical_length_outweigh_a_wrong_one():
    assert measure_bus_size({"length_m": 6}, {"length_m": 12})[0] > 9


def test_widths_without_lengths_do_not_dilute_a_measured_length():
    size_m = measure_bus_size({"length_m": 24, "width_m": 4}, {"width_m": 4})
    assert size_m[0] == pytest.approx(measure_bus_size({"length_m": 24}, {})[0], abs=0.3)


@pytest.mark.parametrize(("pole_count", "score"), [(3, 0.7), (4, 0.8), (8, 0.5)])
def test_low_scores_of_other_poles_do_not_erase_waiting_road_users(pole_count, score):
    def set_scores(is_first, detections):
        return [item | {"score": score if is_first else 0.3} for item in detections]

    case = Case(duration_s=15, pole_count=pole_count)
    check_site(DisagreeingSite(case, create_standing_users(), set_scores))


@pytest.mark.parametrize("offset_m", [1.5, 1.5j])
def test_pedestrian_and_cyclist_that_no_pole_sees_together_are_both_published(offset_m):
    def hide_user(is_first, detections):
        return detections[:1] if is_first else detections[1:]

    users = [
        RoadUser(PEDESTRIAN, 1, 0, [-9 + 9j] * 400),
        RoadUser(CYCLIST, 1, 0, [-9 + 9j + offset_m] * 400),
    ]
    check_site(DisagreeingSite(Case(duration_s=19), users, hide_user))


@pytest.mark.parametrize("fields", [(), ("speed",), OPTIONAL_FIELDS])
@pytest.mark.parametrize("pole_count", [1, 4])
def test_road_users_that_never_moved_are_published(pole_count, fields):
    case = Case(duration_s=10, pole_count=pole_count, scores=(0.5, 0.6), fields=fields)
    check_site(DetectionSite(case, [create_standing_users()]))


@pytest.mark.parametrize("pole_count", [1, 4])
def test_standing_candidates_with_low_scores_are_not_confirmed(pole_count):
    case = Case(duration_s=10, pole_count=pole_count, scores=(0.2, 0.3))
    counts = DetectionSite(case, [create_standing_users()]).count_errors(case.duration_s)
    assert counts["missed"] == counts["road_user"] > 0


@pytest.mark.parametrize("has_networks", [False, True])
def test_fitted_bundle_cannot_overrule_scores_and_classes(tmp_path, has_networks):
    directory = shutil.copytree(SHIPPED_DIRECTORY / "detections", tmp_path / "bundle")
    calibration = {
        "sensor": "camera",
        "log_odds_weights": [-4, 4] + [0] * (QUALITY_FEATURE_COUNT - 2),
        "class_log_likelihoods": [[0, -1, -1, -1, -1]] * CLASS_COUNT,
    }
    calibrations = [calibration | {"pole": pole} for pole in range(2)]
    settings = {"min_probability": 0.9, "log_odds_scale": 0.3, "calibrations": calibrations}
    (directory / "sensors.json").write_text(json.dumps(settings))
    if not has_networks:
        (directory / "fusion.json").write_text('{"format_version": 2, "networks": null}')
    check_site(DetectionSite(Case(pole_count=2, scores=(0.55, 0.8), bundle=str(directory))))


def test_oversize_vehicle_has_its_reported_size():
    assert measure_bus_size({"length_m": 32}, {"length_m": 32})[0] == pytest.approx(32, rel=0.15)


def test_noisy_camera_and_radar_cause_no_flag():
    check_site(DetectionSite(draw_case(204, noise_m=0.5, sensor_names=CAMERA_AND_RADAR)))
