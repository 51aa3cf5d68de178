"""The results of an intersection that the poles of its neighbour also see."""

import pytest

from tests.support.pole.detectors import RoadUser
from tests.support.sector.neighbour_poles import (
    build_street,
    count_split_lane_errors,
    start_neighbours,
)


def count_errors(seed, **options):
    scene = build_street(seed)
    return start_neighbours(scene, **options).count_errors(scene, 80)


@pytest.mark.parametrize(
    "options", [{"shift_m": 3j}, {"turn_deg": 1}, {"shift_m": 3j, "budget_mbit_s": 0.05}]
)
def test_error_of_the_neighbours_survey_causes_no_false_or_missed_car(options):
    counts = count_errors(1, **options)
    assert counts["missed"] + counts["false"] < 0.01 * counts["road_users"]
    assert not counts["alarms"]


@pytest.mark.parametrize(
    "is_visible",
    [lambda _: False, lambda car: car.position_m.real > 0],
    ids=["none", "first of a queue"],
)
def test_neighbours_poles_supply_the_cars_that_own_poles_do_not_see(is_visible):
    counts = count_errors(104, is_visible=is_visible)
    assert counts["missed"] + counts["false"] < 0.01 * counts["road_users"]


@pytest.mark.parametrize("options", [{"shift_m": -8j}, {"shift_m": 11 + 11j}, {"turn_deg": 4}])
def test_large_error_of_the_neighbours_survey_is_learned_from_passing_cars(options):
    scene = build_street(1)
    cluster = start_neighbours(scene, **options)
    cluster.run_frames(150)
    counts = cluster.count_errors(scene, 80)
    assert counts["missed"] + counts["false"] < 0.01 * counts["road_users"]
    assert not counts["alarms"]


@pytest.mark.parametrize("gap_m", [3.5, 7, 10])
def test_parallel_lane_that_only_the_neighbour_sees_is_no_survey_error(gap_m):
    counts = count_split_lane_errors(1, gap_m)
    assert counts["missed"] + counts["false"] < 0.01 * counts["road_users"]


@pytest.mark.parametrize(("class_name", "gap_m"), [("pedestrian", 4), ("car", 6.5)])
def test_standing_road_users_of_two_close_intersections_are_no_survey_error(class_name, gap_m):
    own, other = (RoadUser(class_name, x_m + 8j) for x_m in (33, 33 + gap_m))
    cluster = start_neighbours(
        lambda _: [own, other], 64, is_visible=own.__eq__, is_masked=own.__eq__
    )
    counts = cluster.count_errors(lambda _: [own, other], 40)
    assert counts["road_users"] == 40 and not counts["missed"]


def test_lasting_range_errors_of_a_distant_neighbour_cause_no_false_car():
    scene = build_street(300)
    counts = start_neighbours(scene, range_error_m=4).count_errors(scene, 150)
    assert counts["missed"] + counts["false"] < 0.03 * counts["road_users"]


@pytest.mark.parametrize("seed", [400, 404])
def test_wrong_survey_with_range_errors_is_not_taken_for_another_lane(seed):
    scene = build_street(seed)
    counts = start_neighbours(scene, shift_m=3j, range_error_m=5).count_errors(scene, 150)
    assert counts["missed"] + counts["false"] < 0.15 * counts["road_users"]
