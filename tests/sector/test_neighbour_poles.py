"""The results of an intersection that the poles of its neighbour also see."""

import pytest

from tests.support.sector.neighbour_poles import build_street, start_neighbours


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
