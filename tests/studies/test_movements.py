"""Counting scripted road users, through the archive's minutes."""

import cmath
import math

import numpy as np
import pytest

from polefuse.studies.legs import count_directions, find_legs, match_legs, name_turn
from tests.support.archive.scenes import (
    LEFT,
    MIDNIGHT,
    NORTH_CROSSING,
    RIGHT,
    THROUGH,
    U_TURN,
    Archive,
    Scene,
    read_files,
)
from tests.support.maps import (
    build_feature,
    build_rectangle,
    build_south_approach,
    format_collection,
)

START = MIDNIGHT + 100


def list_passages(tmp_path, scene, minute_count=1, map_content=b""):
    archive = Archive(str(tmp_path))
    archive.write_period(
        scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600 * minute_count), map_content=map_content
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


def build_wide_turn(lane_m, radius_m, wait_s=0):
    """Return a right turn from the west at 5 m/s, with a wait in its middle."""
    angles_rad = np.radians(np.arange(90, -1, -5))
    arc = -(lane_m + radius_m) * (1 + 1j) + radius_m * np.exp(1j * angles_rad)
    points = np.array([-60 - 1j * lane_m, *arc[:10], *arc[9:], -lane_m - 60j])
    steps_s = abs(np.diff(points)) / 5
    times_s = np.append(0, np.cumsum(np.where(steps_s, steps_s, wait_s + 0.01)))
    return list(zip(times_s, points.real, points.imag, strict=True))


@pytest.mark.parametrize("wait_s", [0, 35, 70])
@pytest.mark.parametrize(("lane_m", "radius_m"), [(9, 17), (9.4, 16.2), (10.8, 17), (10, 30)])
def test_wide_right_turn_is_counted_once(tmp_path, lane_m, radius_m, wait_s):
    (scene := Scene()).add_user(START, build_wide_turn(lane_m, radius_m, wait_s))
    assert list_passages(tmp_path, scene, 3) == [("west", "right", "car")]


def test_only_turns_between_the_legs_count_outside_the_intersection(tmp_path):
    scene = Scene()
    scene.add_user(START, [(0, -50, -6), (4, -24, -6), (6, -21, 0), (8, -24, 6), (12, -50, 6)])
    scene.add_user(START, [(0, -50, 24), (10, 50, 24)])  # a parallel street
    scene.add_user(START, [(0, 50, 2), (4, 27, 2), (5, 25, 5), (12, 25, 45)])  # into a driveway
    scene.add_user(START, [(0, 25, -45), (7, 25, -5), (8, 27, -2), (12, 50, -2)])  # out of one
    assert list_passages(tmp_path, scene) == [("west", "u_turn", "car")]


@pytest.mark.parametrize("turn_deg", [0, 20])
@pytest.mark.parametrize(("lane_m", "expected_legs"), [(5, []), (11, ["south"])])
def test_distant_crossing_counts_only_beside_a_wide_street(
    tmp_path, lane_m, expected_legs, turn_deg
):
    scene = Scene()
    scene.add_user(START, [(0, -50, -lane_m), (10, 50, -lane_m)], turn_deg=turn_deg)
    for side_deg in (0, 90):
        waypoints = [(0, -16, -22), (23, 16, -22)]
        scene.add_user(START + 150, waypoints, "pedestrian", turn_deg=turn_deg + side_deg)
    passages = list_passages(tmp_path, scene)
    assert [leg for leg, movement, _ in passages if movement == "crosswalk"] == expected_legs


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
    map_content = format_collection(features, polefuse_map_version=1).encode()
    assert list_passages(tmp_path, scene, map_content=map_content) == [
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


def build_path(turn_deg):
    """Return the waypoints of a vehicle from the west that turns left by turn_deg."""
    end = cmath.rect(40, math.radians(turn_deg))
    return [(0, -40, -2), (4, 0, -2), (8, end.real, end.imag - 2)]


def test_shallow_branch_beside_a_straight_exit_is_a_turn(tmp_path):
    scene, archive = Scene(), Archive(str(tmp_path))
    scene.add_user(MIDNIGHT + 100, THROUGH)
    scene.add_user(MIDNIGHT + 200, [(0, -40, -2), (4, 0, -2), (8, 31, 24)])
    archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    assert [row["movement"] for row in archive.read_rows("minutes/passages")] == ["through", "left"]


@pytest.mark.parametrize(
    ("turns_deg", "expected"),
    [
        pytest.param([38, -90], ["through", "right"], id="a bend"),
        pytest.param([60, -60], ["left", "right"], id="a fork"),
        pytest.param([-20, 35], ["through", "left"], id="an uneven fork"),
        pytest.param([40, 47, 41, 42], 4 * ["through"], id="one exit near the limit"),
    ],
)
def test_through_is_the_straightest_exit_within_45_degrees(tmp_path, turns_deg, expected):
    scene = Scene()
    for index, turn_deg in enumerate(turns_deg):
        scene.add_user(START + 100 * index, build_path(turn_deg))
    assert [movement for _, movement, _ in list_passages(tmp_path, scene)] == expected


def test_straight_exit_is_remembered_through_a_quiet_hour_and_restarts(tmp_path):
    scene, minutes = Scene(), (5, 16, 70)
    scene.add_user(START, THROUGH)
    for minute in minutes:
        scene.add_user(START + 600 * minute, build_path(35))
    for name, stops in (("steady", [75]), ("restarted", [*minutes, 75])):
        archive = Archive(str(tmp_path / name))
        for stop in stops:
            archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600 * stop))
    assert [row["movement"] for row in archive.read_rows("passages")] == ["through", *3 * ["left"]]
    assert read_files(tmp_path / "steady") == read_files(tmp_path / "restarted")


def test_street_that_only_enters_is_no_straight_exit():
    entries_deg, exits_deg = np.repeat([90, 270], 60), np.repeat([55, 270], 60)
    legs = find_legs(count_directions(entries_deg, exits_deg))
    assert name_turn(legs, *match_legs(legs, np.array([270, 55]))) == "through"


@pytest.mark.parametrize(
    ("movements", "turns_deg", "expected"),
    [
        (["through", "right"], [55, -90], ["through", "right"]),
        (["left", "right"], [15, -25], ["left", "right"]),
        pytest.param(["through", "right"], [90, 0], ["left", "through"], id="a forbidden turn"),
    ],
)
def test_lanes_of_a_map_name_the_exits(tmp_path, movements, turns_deg, expected):
    lane = build_feature("lane", build_rectangle(0, -100, 7, -10), movements=movements)
    content = format_collection([*build_south_approach(), lane], polefuse_map_version=1)
    scene = Scene()
    for index, turn_deg in enumerate(turns_deg):
        scene.add_user(START + 100 * index, build_path(turn_deg), turn_deg=90)
    passages = list_passages(tmp_path, scene, map_content=content.encode())
    assert [movement for _, movement, _ in passages] == expected


@pytest.mark.parametrize(
    ("movements", "turns_deg", "expected"),
    [
        (["right"], [-4], ["through"]),
        (["left"], [4], ["through"]),
        (["left", "right"], [90, -4], ["left", "through"]),
        (["right"], [-30], ["right"]),
    ],
)
def test_map_with_only_a_turning_lane_keeps_the_straight_exit(
    tmp_path, movements, turns_deg, expected
):
    lane = build_feature("lane", build_rectangle(3.5, -100, 7, -10), movements=movements)
    content = format_collection([*build_south_approach(), lane], polefuse_map_version=1)
    scene = Scene()
    for index, turn_deg in enumerate(turns_deg):
        scene.add_user(START + 100 * index, build_path(turn_deg), turn_deg=90)
    passages = list_passages(tmp_path, scene, map_content=content.encode())
    assert [movement for _, movement, _ in passages] == expected


def test_approach_of_a_map_is_an_exit_without_traffic(tmp_path):
    approach = build_feature("approach", build_rectangle(10, 0, 200, 7))
    content = format_collection([approach], polefuse_map_version=1)
    scene = Scene()
    scene.add_user(START, build_path(35))
    passages = list_passages(tmp_path, scene, map_content=content.encode())
    assert passages == [("west", "left", "car")]


def test_only_road_users_who_pass_within_an_ignored_area_are_not_counted(tmp_path):
    areas = (-70, 12, 70, 24), (-70, -8, -20, -4), (15, -8, 70, -4)
    features = [build_feature("ignore", build_rectangle(*bounds)) for bounds in areas]
    scene = Scene()
    scene.add_user(START, [(0, -40, 17), (12, 40, 17)])
    scene.add_user(START, [(0, -10, 15), (15, 10, 15)], "pedestrian")
    scene.add_user(START, NORTH_CROSSING, "pedestrian", turn_deg=180)
    # It leaves one parking lane, and stops in another.
    waypoints = [(0, -30, -6), (2, -24, -6), (4, -14, -2), (7, 14, -2), (9, 20, -6), (25, 20, -6)]
    scene.add_user(START, [*waypoints, (28, 40, -6)], "bus")
    content = format_collection(features, polefuse_map_version=1).encode()
    assert list_passages(tmp_path, scene, map_content=content) == [
        ("west", "through", "bus"),
        ("south", "crosswalk", "pedestrian"),
    ]


@pytest.mark.parametrize("start_s", [5, 20, 40, 53, 56])
@pytest.mark.parametrize(("x_m", "wait_s"), [(14, 45), (20, 45), (20, 130)])
def test_bus_that_waits_long_after_the_centre_is_counted_once(tmp_path, start_s, x_m, wait_s):
    waypoints = [(0, -40, -2), (6, x_m, -2), (6 + wait_s, x_m, -2), (10 + wait_s, 40, -2)]
    (scene := Scene()).add_user(MIDNIGHT + 10 * start_s, waypoints, "bus")
    assert list_passages(tmp_path, scene, 4) == [("west", "through", "bus")]


@pytest.mark.parametrize("breaks", [(), [range(300, 310)]])
@pytest.mark.parametrize(("start_s", "wait_s"), [(20, 45), (50, 100), (5, 400)])
def test_road_users_with_a_long_wait_are_counted_once(tmp_path, start_s, wait_s, breaks):
    scene, frame = Scene(), MIDNIGHT + 10 * start_s

    def add_waiting_user(before, after, name="car"):
        time_s, *position = before[-1]
        waypoints = [(time_s + wait_s + t, *item) for t, *item in [(0, *position), *after]]
        scene.add_user(frame, [*before, *waypoints], name, breaks=breaks)

    add_waiting_user([(0, -40, -5), (3, -10, -5), (4, -7, -8)], [(4, -5, -40)])
    add_waiting_user([(0, 40, 2), (5, 2, 2), (6, -2, -2)], [(5, -2, -40)], "bus")
    add_waiting_user([(0, -10, 12), (7, 0, 12)], [(7, 10, 12)], "pedestrian")
    assert sorted(list_passages(tmp_path, scene, 9)) == [
        ("east", "left", "bus"),
        ("north", "crosswalk", "pedestrian"),
        ("west", "right", "car"),
    ]


@pytest.mark.parametrize(
    ("start_s", "outage_s"), [(20, 4), (25, 10), (55, 25), (75, 20), (85, 25), (104, 15)]
)
def test_road_users_who_wait_through_an_outage_are_counted_once(tmp_path, start_s, outage_s):
    scene, breaks = Scene(), [range(10 * start_s, 10 * (start_s + outage_s))]
    right = [(0, -40, -5), (3, -10, -5), (4, -7, -8), (122, -7, -8), (126, -5, -40)]
    scene.add_user(MIDNIGHT, right, breaks=breaks)
    for name, x_m in (("bus", 0), ("car", 10)):  # The car has already shown its exit.
        waypoints = [(0, x_m - 50, -2), (6, x_m, -2), (123, x_m, -2), (128, x_m + 50, -2)]
        scene.add_user(MIDNIGHT, waypoints, name, breaks=breaks)
    crossing = [(0, -10, 12), (7, 0, 12), (121, 0, 12), (128, 10, 12)]
    scene.add_user(MIDNIGHT, crossing, "pedestrian", breaks=breaks)
    assert sorted(list_passages(tmp_path, scene, 3)) == [
        ("north", "crosswalk", "pedestrian"),
        ("west", "right", "car"),
        ("west", "through", "bus"),
        ("west", "through", "car"),
    ]


def test_standing_tracks_are_not_joined_while_other_road_users_are_seen(tmp_path):
    scene = Scene()
    crossing = [(0, -10, 12), (7, 0, 12), (30, 0, 12), (37, 10, 12)]
    scene.add_user(MIDNIGHT, crossing, "pedestrian", breaks=[range(100, 250)])
    scene.add_user(MIDNIGHT + 120, THROUGH)
    assert list_passages(tmp_path, scene) == [("west", "through", "car")]


@pytest.mark.parametrize("duration_s", [100, 300])
def test_vehicle_that_creeps_through_in_a_queue_is_counted_once(tmp_path, duration_s):
    waypoints = [(0, -40, -2), (3, -12, -2), (duration_s, 22, -2), (duration_s + 4, 40, -2)]
    (scene := Scene()).add_user(START, waypoints)
    assert list_passages(tmp_path, scene, 6) == [("west", "through", "car")]


@pytest.mark.parametrize("turn_deg", [0, 90])
@pytest.mark.parametrize("half_width_m", [1.5, 2.25, 4])
def test_crosswalk_of_any_width_counts_only_those_who_cross(tmp_path, half_width_m, turn_deg):
    """The street is 4 m wide. Turned, it is a slip lane, whose crossing points at the centre."""

    def turn_point(x_m, y_m):
        return (y_m, 14 - x_m) if turn_deg else (x_m, 14 + y_m)

    scene = Scene()
    for frame, points in ((START, [(-8, 0), (8, 0)]), (START + 200, [(3, -8), (3, 8)])):
        waypoints = [(12 * index, *turn_point(*item)) for index, item in enumerate(points)]
        scene.add_user(frame, waypoints, "pedestrian")
    corners = [turn_point(*item) for item in build_rectangle(-2, -half_width_m, 2, half_width_m)]
    content = format_collection([build_feature("crosswalk", corners)], polefuse_map_version=1)
    list_passages(tmp_path, scene, map_content=content.encode())
    assert [row["id"] for row in Archive(str(tmp_path)).read_rows("minutes/passages")] == [1]


@pytest.mark.parametrize(
    ("rectangle", "skew_deg", "has_map", "is_observed"),
    [
        pytest.param((11, 11, 42, 42), 0, False, True, id="a corner building"),
        pytest.param((-4, 10, 4, 14), 0, False, False, id="a crosswalk"),
        pytest.param((-2, 12, 2, 42), 45, False, True, id="a building between diagonal streets"),
        pytest.param((8, 8, 12, 12), 45, False, False, id="a diagonal street"),
        pytest.param((-4, 10, 4, 14), 0, True, True, id="a leg without a mapped crosswalk"),
        pytest.param((-2, -34, 2, -30), 0, True, False, id="a distant mapped crosswalk"),
    ],
)
def test_pedestrians_are_observed_if_their_crossings_are(
    tmp_path, rectangle, skew_deg, has_map, is_observed
):
    scene, period = Scene(), range(MIDNIGHT + 600, MIDNIGHT + 1200)
    scene.add_user(START, THROUGH, turn_deg=skew_deg)
    scene.rectangles = {(frame, 0): [(*rectangle, 3)] for frame in period}
    crosswalks = [build_feature("crosswalk", build_rectangle(-8, -35, 8, -31))] * has_map
    list_passages(
        tmp_path, scene, 2, format_collection(crosswalks, polefuse_map_version=1).encode()
    )
    rows = Archive(str(tmp_path)).read_rows("minutes/coverage")
    assert all(row["observes_pedestrians"] for row in rows) == is_observed


@pytest.mark.parametrize("blind_frame_count", [15, 20, 25])
def test_turn_during_a_short_blindness_is_one_turn(tmp_path, blind_frame_count):
    """Fusion then gives the car a new ID without a velocity, and lets the old one drive on."""
    arc = [(6.4 + a * 2, -8 + 10 * math.sin(a), 8 - 10 * math.cos(a)) for a in np.arange(16) / 10]
    scene, blind = Scene(), range(70, 70 + blind_frame_count)
    key = scene.add_user(START, [(0, -40, -2), *arc, (16, 2, 40)], breaks=[blind])
    (row,) = scene.objects[START + blind.stop, 0]
    scene.objects[START + blind.stop, 0] = [(*row[:5], 0, 0, *row[7:])]
    for index in range(14):
        x_cm = -500 + 50 * (blind_frame_count + index)
        prediction = (key, row[1], 700 - 50 * index, x_cm, -150, 500, 0, 0, *row[8:])
        scene.objects[START + blind.stop + index, 0].insert(0, prediction)
    scene.abstains = {(START + step, 0) for step in blind}
    assert list_passages(tmp_path, scene) == [("west", "left", "car")]


@pytest.mark.parametrize("start_s", [10, 44, 47, 50, 53])
@pytest.mark.parametrize("gap_frame_count", [35, 55])
def test_road_users_who_move_through_a_gap_are_counted_once(tmp_path, start_s, gap_frame_count):
    scene, frame, breaks = Scene(), MIDNIGHT + 10 * start_s, [range(55, 55 + gap_frame_count)]
    scene.add_user(frame, [(0, -22, -2), (20, 38, -2)], breaks=breaks)
    scene.add_user(frame, NORTH_CROSSING, "pedestrian", breaks=breaks)
    assert sorted(list_passages(tmp_path, scene, 2)) == [
        ("north", "crosswalk", "pedestrian"),
        ("west", "through", "car"),
    ]


def test_vehicle_that_leaves_is_not_joined_with_one_that_enters_there(tmp_path):
    scene = Scene()
    scene.add_user(START, THROUGH, "bus")
    scene.add_user(START + 125, THROUGH, turn_deg=180)
    assert list_passages(tmp_path, scene) == [
        ("west", "through", "bus"),
        ("east", "through", "car"),
    ]
