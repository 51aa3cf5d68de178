"""Noisy, mislabelled, partly hidden and rare detections give one object per road user."""

import itertools
import math

import numpy as np
import pytest

from polefuse.constants import BUS, CAR, CLASS_NAMES, CYCLIST, PEDESTRIAN, TRUCK
from tests.support.fusion.ambiguous_detections import (
    count_mislabelled_duplicates,
    count_objects_from_disjoint_views,
    create_adjacent_pair_site,
    create_path,
    measure_merged_share,
)
from tests.support.fusion.detection_site import Case, DetectionSite, draw_case
from tests.support.fusion.detection_sweep import (
    CAMERA_AND_RADAR,
    ERROR_LIMITS,
    DisagreeingSite,
    check_site,
    create_column,
    create_standing_users,
)
from tests.support.fusion.signal_traffic import STEP_S, RoadUser


def create_mislabelling_site(case, user, probability):
    random = np.random.default_rng(case.seed)
    label = {"class": CLASS_NAMES[CYCLIST if user.class_index == PEDESTRIAN else PEDESTRIAN]}

    def change_labels(_, detections):
        return [item | label if random.random() < probability else item for item in detections]

    return DisagreeingSite(case, [user], change_labels)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("noise_m", "probability"), [(0.5, 0), (0.5, 0.2), (0.3, 0.2)])
def test_mislabelled_pedestrian_is_published_once(noise_m, probability, seed):
    user = RoadUser(PEDESTRIAN, 1, 0, create_path(-6 - 15j, 1.4))
    case = Case(seed, duration_s=10, noise_m=noise_m)
    check_site(create_mislabelling_site(case, user, probability), min_count=90)


def test_mislabelled_cyclist_in_delayed_images_is_published_once():
    user = RoadUser(CYCLIST, 1, 0, create_path(-30 - 5j, 5))
    case = Case(duration_s=12, noise_m=0.3, delays_s=(0.2,))
    check_site(create_mislabelling_site(case, user, 0.2), min_count=100)


@pytest.mark.parametrize("pole_count", [4, 8])
@pytest.mark.parametrize("pattern", [[0.75] * 9 + [0.4], [0.6, 0.6, 0.3], [0.9] * 7 + [0.25] * 3])
def test_score_dips_do_not_erase_a_waiting_pedestrian(pattern, pole_count):
    scores = itertools.cycle(pattern)

    def set_scores(is_first, detections):
        return [item | {"score": next(scores) if is_first else 0.3} for item in detections]

    users = [RoadUser(PEDESTRIAN, 1, 0, [5 - 15j] * 400)]
    case = Case(duration_s=15, pole_count=pole_count)
    check_site(DisagreeingSite(case, users, set_scores), min_count=100)


@pytest.mark.parametrize("is_first_confident", [False, True])
@pytest.mark.parametrize(("pole_count", "noise_m"), [(2, 0.1), (4, 0.3)])
@pytest.mark.parametrize("label", ["car", "bus", "cyclist", "pedestrian"])
def test_labels_with_low_scores_change_no_class(label, pole_count, noise_m, is_first_confident):
    def set_labels(is_first, detections):
        changes = {} if is_first == is_first_confident else {"class": label, "score": 0.3}
        return [item | changes for item in detections]

    case = Case(duration_s=15, pole_count=pole_count, noise_m=noise_m)
    check_site(DisagreeingSite(case, create_standing_users(), set_labels))


@pytest.mark.parametrize(
    "case",
    [
        *(draw_case(seed) for seed in (5072, 5120)),
        *(draw_case(seed, noise_m=0.5) for seed in (106, 107, 109)),
        draw_case(209, noise_m=0.5, sensor_names=CAMERA_AND_RADAR),
        draw_case(302, noise_m=0.5, pole_count=4, outward_count=4, field_deg=90),
    ],
)
def test_noisy_detections_cause_no_alarm_and_no_misplaced_objects(case):
    check_site(DetectionSite(case))


@pytest.mark.parametrize(
    ("class_index", "position_m", "offset_m"),
    [
        (CAR, -14 - 2j, -3j),
        (CAR, -30 - 2j, -3j),
        (CAR, 25 + 5j, -2.8j),
        (TRUCK, -20 - 2j, -3.3j),
        (CYCLIST, -14 - 2j, -2j),
        (CYCLIST, 5 - 15j, 2),
    ],
)
def test_adjacent_vehicles_that_hide_each_other_are_both_published(
    class_index, position_m, offset_m
):
    def hide_user(is_first, detections):
        return detections[:1] if is_first else detections[1:]

    users = [
        RoadUser(CAR, 1, 0, create_path(position_m, 0)),
        RoadUser(class_index, 1, 0, create_path(position_m + offset_m, 0)),
    ]
    case = Case(duration_s=45, pole_count=2, match_distance_m=1.4)
    check_site(DisagreeingSite(case, users, hide_user))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("rate_hz", "speed_m_s", "headway_s"), [(2, 8, 1.5), (2, 14, 2), (2, 22, 2), (3, 14, 1.2)]
)
def test_slow_camera_tracks_two_lanes(rate_hz, speed_m_s, headway_s, seed):
    random, users = np.random.default_rng(seed), []
    for lane_m in (-1.75j, -5.25j):
        path_m = create_path(lane_m - 70, speed_m_s * random.uniform(0.9, 1.1))
        starts_s = np.cumsum(headway_s * random.uniform(0.7, 1.3, 20))
        users += [RoadUser(CAR, 1, round(start_s / STEP_S), path_m) for start_s in starts_s]
    # A vehicle that is first paired wrongly is corrected by its third image, within the result.
    limits = dict.fromkeys(("missed", "false", "misplaced"), 0.015)
    site = DetectionSite(Case(seed, pole_count=1, rates_hz=(rate_hz,)), [users])
    check_site(site, limits=limits)


def check_queue_speeds(rate_hz, seed):
    users = [
        RoadUser(CAR, 1, 0, create_path(complex(-14 - 7 * index, -2 - 3.3 * lane), 0))
        for index in range(3)
        for lane in range(3)
    ]
    case = Case(seed, pole_count=1, noise_m=0.15, rates_hz=(rate_hz,), miss_probability=0.2)
    for outcome in DetectionSite(case, [users]).run_frames(40):
        velocities_m_s = outcome.objects.velocity_xy_m_s[outcome.objects.scores >= 0.5]
        assert np.abs(velocities_m_s).max(initial=0) < 15


@pytest.mark.parametrize(("rate_hz", "seed_count"), [(3, 3), (5, 3), (10, 2)])
def test_missed_detections_give_queued_cars_no_speed(rate_hz, seed_count):
    for seed in range(seed_count):
        check_queue_speeds(rate_hz, seed)


@pytest.mark.parametrize(("rate_hz", "seed"), [(10, 2), (10, 3), (5, 4), (5, 10), (3, 9)])
def test_queue_that_comes_into_view_with_missed_detections_has_no_speed(rate_hz, seed):
    check_queue_speeds(rate_hz, seed)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("rate_hz", [5, 10])
def test_growing_queue_is_tracked_although_its_pole_omits_tokens(rate_hz, seed):
    random, users = np.random.default_rng(seed), []
    for side, lane, index in itertools.product((1, -1), range(3), range(8)):
        stop_m = complex(-14 - 6.5 * index, -2 - 3.3 * lane)
        path_m = side * (stop_m - 60 * np.exp(-STEP_S * np.arange(1000) / 4))
        start_s = 2.5 * index + random.uniform(0, 0.5)
        users.append(RoadUser(CAR, side, round(start_s / STEP_S), path_m))
    case = Case(seed, pole_count=1, scores=(0.9, 0.9), noise_m=0.15, rates_hz=(rate_hz,))
    check_site(DetectionSite(case, [users]))


@pytest.mark.parametrize("class_index", [TRUCK, BUS])
def test_wide_vehicle_whose_opposite_sides_two_poles_report_is_published_once(class_index):
    assert count_objects_from_disjoint_views(class_index, 2.5) == 1


def test_buses_in_narrow_lanes_that_hide_each_other_are_both_published():
    assert count_objects_from_disjoint_views(BUS, 3.0) == 2


def test_pedestrian_within_a_metre_of_a_cyclist_is_published_although_no_pole_sees_both():
    check_site(create_adjacent_pair_site(Case(duration_s=19), 0.8))


@pytest.mark.parametrize(
    ("case", "offset_m"),
    [
        (Case(1), 0.8j),
        (Case(2, pole_count=2), -0.7),
        (Case(3, rates_hz=(3,)), -0.9j),
        (Case(4, pole_count=2, noise_m=0.3), 1.2),
    ],
)
def test_adjacent_pedestrian_and_cyclist_stay_published_while_they_wait(case, offset_m):
    for outcome in create_adjacent_pair_site(case, offset_m).run_frames(450)[40:]:
        classes = outcome.objects.class_indices[outcome.objects.scores >= 0.5]
        assert sorted(classes) == [CYCLIST, PEDESTRIAN]


def create_street_with_standing_vehicles(fields):
    """Return a site with a north-south street, on which cars pass vehicles that never move."""
    standing = [(TRUCK, -2 + 25j), (CAR, -5.3 + 24j), (CAR, 4.8 - 26j), (CAR, 4.8 - 20j)]
    users = [RoadUser(index, 1j, 0, create_path(position_m, 0)) for index, position_m in standing]
    users += [RoadUser(CAR, 1j, step, create_path(2 - 60j, 12j)) for step in range(0, 300, 50)]
    return DetectionSite(Case(duration_s=15, fields=fields), [users])


@pytest.mark.parametrize("fields", [(), ("heading",)])
def test_failover_keeps_a_car_beside_a_standing_truck(fields):
    site = create_street_with_standing_vehicles(fields)
    site.run_frames(60)
    del site.replicas[site.owner_node]
    counts = site.count_errors(site.case.duration_s)
    assert counts["road_user"] > 300
    assert counts["missed"] == 0


@pytest.mark.parametrize(("pole_count", "label"), [(1, "car"), (1, "truck"), (4, "truck")])
def test_second_box_with_a_low_score_neither_hides_nor_relabels_a_car(pole_count, label):
    random = np.random.default_rng(0)

    def add_boxes(_, detections):
        return detections + [
            item | {"class": label, "score": 0.35, "x_m": random.normal(item["x_m"], 0.2)}
            for item in detections
        ]

    check_site(DisagreeingSite(Case(pole_count=pole_count), create_column(12), add_boxes))


@pytest.mark.parametrize(("pole_count", "detection_count"), [(1, 3), (4, 3), (1, 40)])
def test_clutter_with_low_scores_is_published_with_low_scores(pole_count, detection_count):
    random = np.random.default_rng(0)

    def draw_clutter(*_):
        rows = random.uniform([0, -40, 0.2], [60, 40, 0.4], (detection_count, 3))
        return [
            {"x_m": x_m, "y_m": y_m, "score": score, "class": str(random.choice(CLASS_NAMES))}
            for x_m, y_m, score in rows
        ]

    for outcome in DisagreeingSite(Case(pole_count=pole_count), [], draw_clutter).run_frames(300):
        assert outcome.objects.scores.max(initial=0) < 0.5


@pytest.mark.parametrize(("pole_count", "rate_hz"), [(4, 10), (4, 5), (3, 10)])
def test_cars_on_which_poles_agree_with_low_scores_are_published(pole_count, rate_hz):
    case = Case(pole_count=pole_count, scores=(0.35, 0.44), noise_m=0.15, rates_hz=(rate_hz,))
    counts = DetectionSite(case, [create_column(12)]).count_errors(20)
    assert counts["missed"] < 0.1 * counts["road_user"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("pole_count", "period_rad", "reversed_share"), [(4, math.pi, 0), (1, math.tau, 0.1)]
)
def test_failover_reverses_no_waiting_car(pole_count, period_rad, reversed_share, seed):
    random = np.random.default_rng(seed)

    def reverse_headings(_, detections):
        for item in detections:
            heading_rad = item["heading_rad"] + math.pi * (random.random() < reversed_share)
            item["heading_rad"] = math.remainder(heading_rad, period_rad)
        return detections

    remaining_m = 0.8 * np.maximum(0, 8 - STEP_S * np.arange(1000)) ** 2
    users = [
        RoadUser(CAR, direction, 0, list(direction * (stop_m - remaining_m - 2j)))
        for direction in (1, -1, 1j, -1j)
        for stop_m in (-14, -21, -28)
    ]
    case = Case(seed, pole_count=pole_count, fields=("heading",))
    site = DisagreeingSite(case, users, reverse_headings)
    objects = site.run_frames(120)[-1].objects
    headings_rad = dict(zip(objects.object_ids, objects.heading_rad, strict=True))
    del site.replicas[site.owner_node]
    for outcome in site.run_frames(50):
        is_likely = outcome.objects.scores >= 0.5
        assert is_likely.sum() == len(users)
        expected_rad = [headings_rad[item] for item in outcome.objects.object_ids[is_likely]]
        assert np.cos(outcome.objects.heading_rad[is_likely] - expected_rad).min() > 0


def count_errors_of_mislabelled_cyclists(seed, pole_count):
    def change_labels(is_first, detections):
        return [item | {"class": "pedestrian"} for item in detections] if is_first else detections

    users = [RoadUser(CYCLIST, 1, 0, create_path(-60 - 15 * index - 5j, 5)) for index in range(12)]
    case = Case(seed, pole_count=pole_count, noise_m=0.4)
    return DisagreeingSite(case, users, change_labels).count_errors(45)


def test_moving_cyclists_that_one_pole_mislabels_are_not_split():
    counts = [count_errors_of_mislabelled_cyclists(seed, pole_count=2) for seed in range(4)]
    assert sum(item["false"] for item in counts) < 0.01 * sum(item["road_user"] for item in counts)


def test_cars_that_pass_parked_cars_without_headings_cause_no_alarm():
    assert create_street_with_standing_vehicles(()).count_errors(15)["alarm"] == 0


def test_failover_causes_no_alarm_at_parked_cars_without_headings():
    site = create_street_with_standing_vehicles(())
    site.run_frames(60)
    del site.replicas[site.owner_node]
    assert site.count_errors(15)["alarm"] == 0


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(("stop_m", "travel_m"), [(2, 0), (4.4, 12)])
def test_car_without_a_heading_that_blocks_a_lane_causes_an_alarm(stop_m, travel_m, has_failover):
    path_m = stop_m + 0j + travel_m * np.maximum(0, 1 - STEP_S * np.arange(1000) / 4) ** 2
    users = [RoadUser(CAR, -1, 0, list(path_m)), RoadUser(CAR, 1j, 0, create_path(2 - 120j, 12j))]
    site = DetectionSite(Case(), [users])
    site.run_frames(60)
    if has_failover:
        del site.replicas[site.owner_node]
    assert site.count_errors(9.5)["alarm"] > 5


@pytest.mark.parametrize(("pole_count", "noise_m"), [(3, 0.2), (4, 0.1)])
@pytest.mark.parametrize(
    ("class_index", "label"), [(CYCLIST, "pedestrian"), (PEDESTRIAN, "cyclist")]
)
def test_waiting_road_user_has_the_class_of_most_poles(class_index, label, pole_count, noise_m):
    def change_labels(is_first, detections):
        return [item | {"class": label} if is_first else item for item in detections]

    users = [RoadUser(class_index, 1, 0, create_path(-6 - 15j, 0))]
    case = Case(duration_s=15, pole_count=pole_count, noise_m=noise_m)
    check_site(DisagreeingSite(case, users, change_labels), min_count=100)


@pytest.mark.parametrize("spacing_m", [1.2, 1.5])
def test_runner_beside_a_cyclist_is_published_although_no_pole_sees_both(spacing_m):
    assert measure_merged_share(spacing_m) <= ERROR_LIMITS["missed"]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("pole_count", [1, 2])
def test_waiting_cyclist_has_the_class_of_most_images(pole_count, seed):
    case = Case(seed, pole_count=pole_count, scores=(0.8, 0.8))
    site = create_mislabelling_site(case, RoadUser(CYCLIST, 1, 0, create_path(-14 - 2j, 0)), 0.3)
    site.run_frames(50)
    check_site(site, min_count=200)


class UnclassifiedRadarSite(DetectionSite):
    def _detect_users(self, sensor, name, *arguments):
        changes = {"class": "car", "score": 0.6} if name == "radar" else {}
        return [item | changes for item in super()._detect_users(sensor, name, *arguments)]


@pytest.mark.parametrize("class_index", [CAR, PEDESTRIAN])
@pytest.mark.parametrize(("pole_count", "score"), [(1, 0.9), (2, 0.6)])
def test_radar_that_reports_only_cars_changes_no_class(pole_count, score, class_index):
    case = Case(pole_count=pole_count, scores=(score, score), sensor_names=CAMERA_AND_RADAR)
    users = [RoadUser(class_index, 1, 0, create_path(-8 + 8j, 0))]
    check_site(UnclassifiedRadarSite(case._replace(duration_s=45), [users]))


def test_class_changes_once_all_sensors_report_another():
    label, users = "cyclist", [RoadUser(PEDESTRIAN, 1, 0, create_path(-8 + 8j, 0))]
    site = DisagreeingSite(Case(), users, lambda _, items: [x | {"class": label} for x in items])
    site.run_frames(300)
    label = "pedestrian"
    objects = site.run_frames(15)[-1].objects
    assert objects.class_indices[objects.scores >= 0.5].tolist() == [PEDESTRIAN]


@pytest.mark.parametrize(
    ("class_index", "offset_m", "is_collision"),
    [(PEDESTRIAN, 0, True), (CAR, 0, True), (PEDESTRIAN, 1.8, False), (CAR, 2.6, False)],
)
def test_standing_road_user_of_one_pole_gets_an_alarm(class_index, offset_m, is_collision):
    def hide_obstacle(is_first, detections):
        return detections[:-1] + [item | {"score": 0.6} for item in detections[-1:] if is_first]

    users = [
        RoadUser(CAR, 1j, 0, create_path(2 - 90j, 10j)),
        RoadUser(class_index, 1j, 0, create_path(2 + offset_m + 4j, 0)),
    ]
    alarm_count = DisagreeingSite(Case(), users, hide_obstacle).count_errors(9)["alarm"]
    assert alarm_count >= 10 if is_collision else alarm_count == 0


def test_pedestrian_that_one_pole_always_mislabels_is_published_once():
    def change_labels(is_first, detections):
        return [item | {"class": "cyclist"} if is_first else item for item in detections]

    users = [RoadUser(PEDESTRIAN, 1, 0, create_path(-6 - 15j, 1.4))]
    for seed in range(8):
        site = DisagreeingSite(Case(seed, duration_s=10, noise_m=0.5), users, change_labels)
        counts = site.count_errors(10)
        assert counts["false"] <= ERROR_LIMITS["false"] * counts["road_user"], f"seed {seed}"


@pytest.mark.parametrize("seed", [4829, 4853, 4878])
def test_pedestrian_that_one_pole_always_mislabels_gets_no_second_slot(seed):
    assert not count_mislabelled_duplicates(seed)


@pytest.mark.parametrize("seed", [5080, 5106])
def test_false_split_of_a_mislabelled_pedestrian_ends_within_3_s(seed):
    assert count_mislabelled_duplicates(seed) < 30
