from tests.support.known_issues import mark_known_issue
from tests.support.sector.neighbour_poles import (
    build_street,
    count_split_lane_errors,
    start_neighbours,
)


@mark_known_issue("an offset over about 6 m is learned from four passing cars")
def test_large_error_of_a_neighbours_survey_causes_no_false_car():
    for seed in (1, *range(200, 206)):
        scene = build_street(seed)
        counts = start_neighbours(scene, shift_m=-8j).count_errors(scene, 80)
        assert counts["false"] < 0.05 * counts["road_users"]


@mark_known_issue("each survey rules its own half of the street")
def test_error_of_a_near_neighbours_survey_causes_no_false_car():
    for seed in range(100, 103):
        scene = build_street(seed)
        counts = start_neighbours(scene, spacing_m=70, shift_m=3j).count_errors(scene, 150)
        assert counts["false"] < 0.01 * counts["road_users"]


@mark_known_issue("one pair of cars with a constant offset looks like an error of the survey")
def test_sparse_cars_in_a_lane_that_only_the_neighbour_sees_are_published():
    for seed in range(4):
        counts = count_split_lane_errors(seed, gap_m=3.5, spacing_m=48)
        assert counts["missed"] < 0.01 * counts["road_users"]


@mark_known_issue("offsets that vary along the road are taken for the cars of another lane")
def test_error_of_a_neighbours_survey_with_range_errors_causes_no_false_car():
    for seed in range(400, 403):
        scene = build_street(seed)
        counts = start_neighbours(scene, shift_m=3j, range_error_m=5).count_errors(scene, 150)
        assert counts["false"] < 0.05 * counts["road_users"]
