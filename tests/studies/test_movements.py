"""Counting scripted road users, through the archive's minutes."""

import pytest

from polefuse.maps.geojson import parse_site_map
from tests.support.archive.scenes import (
    LEFT,
    MIDNIGHT,
    NORTH_CROSSING,
    RIGHT,
    THROUGH,
    U_TURN,
    Archive,
    Scene,
)
from tests.support.maps import (
    build_feature,
    build_rectangle,
    build_south_approach,
    format_collection,
)

START = MIDNIGHT + 100


def list_passages(tmp_path, scene, minute_count=1, features=None):
    archive = Archive(str(tmp_path))
    archive.write_period(
        scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600 * minute_count), features=features
    )
    return [
        (row["leg"], row["movement"], row["class"]) for row in archive.read_rows("minutes/passages")
    ]


@pytest.mark.parametrize("skew_deg", [0, 29, -40])
def test_each_movement_of_each_leg_is_named_in_a_turned_grid(tmp_path, skew_deg):
    scene, expected = Scene(), []
    paths = {"left": LEFT, "through": THROUGH, "right": RIGHT, "u_turn": U_TURN}
    for index, leg in enumerate(("west", "south", "east", "north")):
        for name, path in paths.items():
            scene.add_user(START + 60 * len(expected), path, turn_deg=90 * index + skew_deg)
            expected.append((leg, name, "car"))
    scene.add_user(START + 1000, NORTH_CROSSING, "pedestrian", turn_deg=skew_deg)
    assert list_passages(tmp_path, scene, 2) == [*expected, ("north", "crosswalk", "pedestrian")]


def test_passage_at_any_offset_from_the_end_of_a_minute_is_counted_once(tmp_path):
    scene, offsets = Scene(), range(-44, -36)
    for minute, offset in enumerate(offsets, 1):
        scene.add_user(MIDNIGHT + 600 * minute + offset, THROUGH)
        scene.add_user(MIDNIGHT + 600 * minute + offset - 35, NORTH_CROSSING, "pedestrian")
    assert len(list_passages(tmp_path, scene, len(offsets) + 1)) == 2 * len(offsets)


@pytest.mark.parametrize("x_m", [-30, -17, -5])
def test_vehicle_that_waits_longer_than_the_lookback_keeps_its_leg(tmp_path, x_m):
    scene = Scene()
    scene.add_user(
        START,
        [(0, -40, -2), (4, x_m, -2), (150, x_m, -2), (153, -4, -2), (154, 2, 6), (158, 2, 40)],
    )
    assert list_passages(tmp_path, scene, 4) == [("west", "left", "car")]


@pytest.mark.parametrize("unseen", [range(10, 10), range(38, 40), range(30, 55), range(60, 70)])
def test_vehicles_in_adjacent_lanes_whose_ids_change_are_counted_once(tmp_path, unseen):
    scene = Scene()
    scene.add_user(START, LEFT, breaks=[unseen])
    scene.add_user(START, [(0, -40, -5), (8, 40, -5)], breaks=[unseen])
    assert sorted(list_passages(tmp_path, scene)) == [
        ("west", "left", "car"),
        ("west", "through", "car"),
    ]


def test_second_box_on_a_bus_is_not_counted_but_a_close_follower_is(tmp_path):
    scene = Scene()
    scene.add_user(START, THROUGH, "bus")
    scene.add_user(START + 5, [(0, -31, -2), (6.5, 34, -2)])
    scene.add_user(START + 10, THROUGH)
    assert list_passages(tmp_path, scene) == [
        ("west", "through", "bus"),
        ("west", "through", "car"),
    ]


def test_users_who_do_not_pass_or_cross_are_not_counted(tmp_path):
    scene = Scene()
    scene.add_user(START, [(0, -18, -9), (40, -18, -9)])
    scene.add_user(START, [(0, -40, -2), (4, -16, -2), (20, -16, -2)])
    scene.add_user(START, [(0, 15, 9), (5, 15, 9), (9, 40, 5)])
    scene.add_user(START, [(0, -10, 12), (8, 1, 12), (16, -10, 12)], "pedestrian")
    scene.add_user(START, [(0, -10, 33), (15, 10, 33)], "pedestrian")
    assert list_passages(tmp_path, scene) == []


def test_map_names_the_legs_and_locates_the_crosswalks(tmp_path):
    features = [
        *build_south_approach(name="Wharf Road"),
        build_feature("crosswalk", build_rectangle(-8, 31, 8, 35), name="School"),
    ]
    scene = Scene()
    scene.add_user(START, LEFT, turn_deg=90)
    scene.add_user(START + 100, THROUGH)
    scene.add_user(START + 200, [(0, -10, 33), (15, 10, 33)], "pedestrian")
    scene.add_user(START + 200, NORTH_CROSSING, "pedestrian")
    features = parse_site_map(format_collection(features, polefuse_map_version=1).encode())
    assert list_passages(tmp_path, scene, features=features) == [
        ("Wharf Road", "left", "car"),
        ("west", "through", "car"),
        ("School", "crosswalk", "pedestrian"),
    ]


@pytest.mark.parametrize("heading_centirad", [314, 157])
def test_vehicle_that_is_first_seen_standing_with_a_wrong_heading_keeps_its_leg(
    tmp_path, heading_centirad
):
    scene = Scene()
    scene.add_user(START, [(0, -24, -2), (5, -24, -2), (8, -6, -2), (9, 2, 6), (13, 2, 40)])
    for frame in range(START, START + 50):
        (row,) = scene.objects[frame, 0]
        scene.objects[frame, 0] = [(*row[:7], heading_centirad, *row[8:])]
    assert list_passages(tmp_path, scene) == [("west", "left", "car")]
