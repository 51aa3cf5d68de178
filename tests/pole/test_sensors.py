"""Time, blindness and truncation belong to each sensor of a pole."""

import dataclasses

import pytest

from polefuse.constants import MILLISECOND_NS
from polefuse.pole import NoView
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.support.pole.detectors import (
    Detector,
    DetectorCluster,
    RoadUser,
    build_cars,
    list_nothing,
    list_pedestrians,
)
from tests.support.pole.sensors import WAITING_USERS, assert_correct
from tests.support.sector_cluster import list_overruns

CARS = build_cars()
EMPTY_RADAR = Detector(list_nothing, "radar")


@pytest.mark.parametrize("pole_count", [1, 4])
@pytest.mark.parametrize(
    ("camera", "radar"),
    [
        ({"delay_s": 0.25}, {}),
        ({"delay_s": 0.0}, {"delay_s": 0.4}),
        ({"delay_s": 0.3, "rate_hz": 3}, {"rate_hz": 20}),
    ],
)
def test_each_sensor_is_fused_with_its_own_age(pole_count, camera, radar):
    detectors = [Detector(CARS, **camera), Detector(CARS, "radar", **radar)]
    cluster = DetectorCluster([detectors] * pole_count)
    assert_correct(cluster.count_errors(CARS, 100))
    assert not list_overruns(cluster)
    assert not cluster.get_status().stale_poles


@pytest.mark.parametrize("budget_mbit_s", [0.1, 0.05])
def test_sensors_with_different_ages_share_a_tight_grant(budget_mbit_s):
    detectors = [Detector(list_pedestrians, delay_s=0.3), Detector(CARS, "radar")]
    cluster = DetectorCluster([detectors] * 4, budget_mbit_s=budget_mbit_s)
    counts = cluster.count_errors(lambda time_s: CARS(time_s) + list_pedestrians(time_s), 100)
    assert_correct(counts, 0.03)
    assert not list_overruns(cluster)


@pytest.mark.parametrize("scene", [CARS, list_pedestrians])
@pytest.mark.parametrize("delays_s", [(0, 0), (0, 0.2), (0.3, 0.1, 0.1)])
def test_road_user_that_several_cameras_of_a_pole_see_is_one_object(scene, delays_s):
    cameras = [Detector(scene, str(index), delay_s=item) for index, item in enumerate(delays_s)]
    slowest = max(cameras, key=lambda camera: camera.delay_s)
    reference = DetectorCluster([[slowest]]).count_errors(scene, 100)
    max_error_share = (reference["missed"] + reference["false"]) / reference["road_users"] + 0.01
    assert_correct(DetectorCluster([cameras]).count_errors(scene, 100), max_error_share)


def test_neighbours_that_two_cameras_both_see_stay_two_objects():
    def list_couple(time_s):
        [user, *_] = list_pedestrians(time_s)
        return [user, user._replace(position_m=user.position_m + 1.2)]

    cluster = DetectorCluster([[Detector(list_couple, name) for name in "ab"]])
    outcomes = cluster.run_frames(50)
    assert all((outcome.objects.scores >= 0.5).sum() == 2 for outcome in outcomes)


def test_synchronized_images_that_arrive_in_different_frames_are_both_sent():
    camera = Detector(list_pedestrians, rate_hz=5, delay_s=0.12)
    cluster = DetectorCluster([[camera, EMPTY_RADAR._replace(rate_hz=5)]] * 4)
    assert_correct(cluster.count_errors(list_pedestrians, 50))


def test_images_of_a_fast_radar_do_not_deny_what_a_slow_camera_sees():
    cluster = DetectorCluster([[Detector(list_pedestrians, rate_hz=2), EMPTY_RADAR]])
    assert_correct(cluster.count_errors(list_pedestrians, 100))


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.03])
@pytest.mark.parametrize(
    "failed_camera",
    [Detector(lambda _: None), Detector(lambda _: False), Detector(list_nothing, delay_s=0.8)],
    ids=["null", "silent", "outdated"],
)
def test_failed_sensor_is_reported_while_another_works(failed_camera, budget_mbit_s):
    working = [Detector(list_pedestrians), Detector(CARS, "radar")]
    cluster = DetectorCluster([working], budget_mbit_s=budget_mbit_s)
    cluster.detectors[0] = [failed_camera, working[1]]
    cluster.run_frames(12)
    counts = cluster.count_errors(CARS, 80)
    assert counts["incomplete"] == 80 and not counts["abstains"]
    assert counts["missed"] <= 0.02 * counts["road_users"]
    assert "one of its sensors" in cluster.get_status().list_pole_faults()["blind"][0]
    assert cluster.agents[0].views.describe_fault(cluster.now_ns).startswith("sensor 'camera'")
    assert not list_overruns(cluster)

    cluster.detectors[0] = working
    cluster.run_frames(5)
    assert not cluster.count_errors(CARS, 10)["incomplete"]
    assert not cluster.get_status().blind_poles


def test_poles_with_a_failed_camera_do_not_outvote_a_working_one():
    blind = [Detector(lambda _: None), Detector(CARS, "radar")]
    camera = Detector(lambda time_s: CARS(time_s) + list_pedestrians(time_s))
    cluster = DetectorCluster([[camera], blind, blind, blind])
    counts = cluster.count_errors(list_pedestrians, 100)
    assert counts["missed"] <= 0.01 * counts["road_users"]


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.03])
def test_result_without_a_blind_pole_is_incomplete_also_after_a_takeover(budget_mbit_s):
    detectors = [[Detector(list_nothing)], [Detector(lambda _: None)]]
    cluster = DetectorCluster(detectors, budget_mbit_s=budget_mbit_s)
    outcomes = cluster.run_frames(20)
    del cluster.replicas[cluster.owner_node]
    outcomes += cluster.run_frames(80)
    assert all(item.is_incomplete[0] or item.abstain_reasons[0] for item in outcomes)
    cluster.detectors[1] = detectors[0]
    assert not cluster.run_frames(60)[-1].is_incomplete[0]


@pytest.mark.parametrize("camera_count", [1, 2])
def test_truncation_lasts_until_the_next_image_of_its_sensor(camera_count):
    crowd = [RoadUser("pedestrian", complex(index % 10, index // 10) * 4) for index in range(90)]
    cameras = [
        Detector(lambda _, index=index: crowd[index::camera_count], f"camera {index}", rate_hz=5)
        for index in range(camera_count)
    ]
    cluster = DetectorCluster([[*cameras, EMPTY_RADAR]])
    assert cluster.count_errors(list_nothing, 20)["incomplete"] == 20


def test_unused_sensor_is_not_missed():
    cluster = DetectorCluster([[Detector(list_pedestrians), EMPTY_RADAR]])
    encode_images = cluster.filter_view
    cluster.filter_view = lambda *arguments: encode_images(*arguments) | {"radar": NoView.UNUSED}
    assert_correct(cluster.count_errors(list_pedestrians, 30))


@pytest.mark.parametrize("rate_hz", [2, 10])
@pytest.mark.parametrize("deceleration_m_s2", [2, 6])
def test_waiting_car_with_identical_detections_stays(rate_hz, deceleration_m_s2):
    def list_cars(time_s):
        remaining_s = max(5 - time_s, 0)
        x_m = -15 - deceleration_m_s2 * remaining_s**2 / 2
        return [RoadUser("car", complex(x_m, -2)), RoadUser("car", complex(-x_m, 2))]

    cluster = DetectorCluster([[Detector(list_cars, rate_hz=rate_hz, noise_m=0)]])
    cluster.run_frames(40)
    assert_correct(cluster.count_errors(list_cars, 50))
    assert not cluster.get_status().frozen_poles


def test_detector_that_repeats_moving_cars_with_new_times_is_frozen():
    cluster = DetectorCluster([[Detector(lambda time_s: CARS(min(time_s, 5)), noise_m=0)]])
    assert cluster.run_frames(25)[-1].abstain_reasons[0]
    assert cluster.get_status().frozen_poles == (0,)


@pytest.mark.parametrize("rate_hz", [5, 10])
@pytest.mark.parametrize("speed_m_s", [0, 2.5, 4])
def test_noisy_detector_that_hangs_in_slow_traffic_is_frozen(speed_m_s, rate_hz):
    cluster = DetectorCluster([[Detector(build_cars(speed_m_s, 20), rate_hz=rate_hz)]])
    encode_images, views = cluster.filter_view, []

    def repeat_first_view(*arguments):
        if (view := encode_images(*arguments)) is NoView.NO_NEW_IMAGE:
            return view
        views.append(view)
        return views[0]._replace(capture_ns=view.capture_ns)

    cluster.filter_view = repeat_first_view
    assert cluster.run_frames(15)[-1].abstain_reasons[0]
    assert cluster.get_status().frozen_poles == (0,)


@pytest.mark.parametrize("delay_s", [0.15, 0.2, 0.4])
def test_delayed_camera_at_the_lowest_rate_gives_every_result(delay_s):
    cluster = DetectorCluster([[Detector(list_pedestrians, rate_hz=2, delay_s=delay_s)]])
    for _ in range(20):
        [outcome] = cluster.run_frames(1)
        assert not outcome.abstain_reasons[0] and not outcome.is_incomplete[0]
        assert delay_s <= outcome.evidence_age_ms[0] / 1000 < 0.9
        assert cluster.agents[0].views.describe_fault(cluster.now_ns) is None


@pytest.mark.parametrize("has_own_clock", [False, True])
@pytest.mark.parametrize("skew_ms", [-300, 150, 300, 5000])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_wrong_clock_of_the_pole_displaces_no_object(has_own_clock, skew_ms, is_restarted):
    cluster = DetectorCluster([[Detector(CARS, has_own_clock=has_own_clock)]] * 2)
    cluster.pole_skews_ns = dict.fromkeys(cluster.agents, skew_ms * MILLISECOND_NS)
    for pole in list(cluster.agents) * is_restarted:
        cluster.boot_pole(pole)
    cluster.run_frames(60)
    counts = cluster.count_errors(CARS, 50)
    # After a restart, the image's age is plausible on either clock.
    if is_restarted and skew_ms in ((150, 300) if has_own_clock else (-300,)):
        assert counts["incomplete"] == 50
    else:
        assert_correct(counts)


def list_waiting_users(time_s):
    return WAITING_USERS


@pytest.mark.parametrize("scene", [list_waiting_users, list_pedestrians])
@pytest.mark.parametrize(
    ("confident", "doubtful"),
    [
        ({"rate_hz": 2, "score": 0.9}, {"score": 0.3}),
        ({"rate_hz": 2, "score": 0.5}, {"score": 0.4}),
        ({"rate_hz": 5, "score": 0.7}, {"score": 0.25}),
        ({"rate_hz": 5, "score": 0.7}, {"rate_hz": 5, "delay_s": 0.12, "score": 0.3}),
        ({"rate_hz": 3, "delay_s": 0.3, "score": 0.7}, {"score": 0.3}),
    ],
)
def test_low_scores_of_a_second_camera_erase_no_road_user(scene, confident, doubtful):
    cameras = [Detector(scene, "zoom", **confident), Detector(scene, "wide", **doubtful)]
    assert_correct(DetectorCluster([cameras]).count_errors(scene, 150))


@pytest.mark.parametrize("rate_hz", [2, 5, 10])
@pytest.mark.parametrize("case", ["pole", "sensor", "takeover"])
def test_results_are_incomplete_until_the_objects_of_a_recovered_camera_are_found(case, rate_hz):
    camera, blind = Detector(list_waiting_users, rate_hz=rate_hz), Detector(lambda _: None)
    others = [[EMPTY_RADAR]] * 3
    cluster = DetectorCluster([[blind, EMPTY_RADAR] if case == "sensor" else [blind], *others])
    cluster.run_frames(40)
    cluster.detectors[0][0], outcomes = camera, []
    for _ in range(40):
        outcomes += cluster.run_frames(1)
        if case == "takeover" and len(cluster.replicas) == 3 and outcomes[-1].objects.offsets[1]:
            del cluster.replicas[cluster.owner_node]
    for outcome in outcomes:
        if not (outcome.is_incomplete[0] or outcome.abstain_reasons[0]):
            assert (outcome.objects.scores >= 0.5).sum() == len(WAITING_USERS)
    assert not outcomes[-1].is_incomplete[0]


@pytest.mark.parametrize(("scene", "rate_hz"), [(list_waiting_users, 2), (CARS, 2), (CARS, 3)])
def test_fast_radar_on_its_pole_does_not_keep_a_slow_camera_from_confirming_cars(scene, rate_hz):
    camera, others = Detector(scene, rate_hz=rate_hz), [[EMPTY_RADAR]] * 3
    reference = DetectorCluster([[camera], *others]).count_errors(scene, 100)
    max_error_share = (reference["missed"] + reference["false"]) / reference["road_users"] + 0.01
    cluster = DetectorCluster([[camera, EMPTY_RADAR], *others])
    assert_correct(cluster.count_errors(scene, 100), max_error_share)


def test_results_are_incomplete_while_the_bundle_excludes_a_sensor():
    cluster = DetectorCluster([[Detector(CARS, "east"), Detector(list_pedestrians, "west")]])
    parameters = {"calibrations": [{"pole": 0, "sensor": "west", "is_excluded": True}]}
    cluster.encoders[0].set_bundle(
        dataclasses.replace(cluster.bundle, sensor_parameters=parameters)
    )
    cluster.run_frames(3)
    counts = cluster.count_errors(CARS, 80)
    assert counts["incomplete"] == 80 and not counts["abstains"]
    assert counts["missed"] <= 0.02 * counts["road_users"]
    assert cluster.get_status().blind_poles


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.14, 0.05])
@pytest.mark.parametrize("range_m", [109, 125, 190])
def test_road_users_far_from_the_only_pole_are_published(range_m, budget_mbit_s):
    world = SectorWorld(parse_scenario({"site": {"intersections": 2}}), 0)
    world.layout.pole_xy_m[:4] = world.layout.intersection_xy_m[0] + [0, range_m]
    users = [RoadUser("pedestrian", 0j), RoadUser("car", 9 + 2j)]
    detectors = [[Detector(lambda _: users)]]
    cluster = DetectorCluster(detectors, world=world, budget_mbit_s=budget_mbit_s)
    for outcome in cluster.run_frames(50):
        assert (outcome.objects.scores >= 0.5).sum() == 2
        assert not outcome.is_incomplete[0]
