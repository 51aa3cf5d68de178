"""A radar's weak targets whose motion fits both a ghost and a road user."""

from tests.support.fusion.radar_users import (
    RadarUserSite,
    count_second_reflection_errors,
    create_car,
)
from tests.support.known_issues import mark_known_issue


@mark_known_issue("its detections are those of a mirror image behind a wall")
def test_weak_radar_car_abreast_of_another_is_published():
    cars = [create_car(-60 - 2j, 10, step) for step in (20, 220, 420)]
    weak_car = create_car(-60 - 9j, 10, 420)
    site = RadarUserSite([*cars, weak_car], [weak_car])
    site.run_until(site.convert_time(22))
    counts = site.count_errors(31)
    assert counts["missed"] <= 0.05 * counts["road_user"]


@mark_known_issue("along the line of sight, its detections are those of a following cyclist")
def test_second_reflection_of_a_slow_car_is_never_published():
    counts = count_second_reflection_errors(8, 8j)
    assert counts["false"] <= 0.05 * counts["road_user"]
