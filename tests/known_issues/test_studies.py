"""Counts and conflict rates that are wrong, in archives of scripted road users."""

import pytest

from polefuse.client.connection import HistoryGap
from tests.support.archive.scenes import MIDNIGHT, THROUGH, Archive, Scene
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.maps import build_feature, build_rectangle, format_collection

MINUTE = range(MIDNIGHT, MIDNIGHT + 600)


def write_archive(directory, scene, period=MINUTE, **options):
    (archive := Archive(str(directory))).write_period(scene.list_outcomes, period, **options)
    return archive


def count_road_users(archive):
    return sum(int(row["volume"] or 0) for row in archive.run_query("counts", "--bin=total"))


def get_rank(archive, *options):
    return archive.run_query("conflicts", "--rank=rate", "--intersection=id:0", *options)[0]


@mark_known_issue("the minute that completes a passage sees only 30 s before its start")
@pytest.mark.parametrize(
    ("class_name", "waypoints"),
    [
        ("car", [(0, -40, -5), (3, -10, -5), (4, -7, -8), (49, -7, -8), (53, -5, -40)]),
        ("pedestrian", [(0, -10, 12), (7, 0, 12), (52, 0, 12), (59, 10, 12)]),
    ],
)
def test_road_user_with_a_long_wait_is_counted(tmp_path, class_name, waypoints):
    (scene := Scene()).add_user(MIDNIGHT + 200, waypoints, class_name)
    assert count_road_users(write_archive(tmp_path, scene, range(MIDNIGHT, MIDNIGHT + 1200))) == 1


@mark_known_issue("the longer sides of a crosswalk are assumed to run across the road")
def test_crosswalk_wider_than_its_street_counts_pedestrians(tmp_path):
    (scene := Scene()).add_user(MIDNIGHT + 100, [(0, -8, 11), (12, 8, 11)], "pedestrian")
    crosswalk = build_feature("crosswalk", build_rectangle(-2, 8.75, 2, 13.25))
    content = format_collection([crosswalk], polefuse_map_version=1).encode()
    assert count_road_users(write_archive(tmp_path, scene, map_content=content)) == 1


@mark_known_issue("pedestrians count as observed only if a whole square of 30 m is")
def test_intersection_with_corner_buildings_has_a_pedestrian_conflict_rate(tmp_path):
    (scene := Scene()).add_step_out(MIDNIGHT + 100)
    scene.rectangles |= {(frame, 0): [(11, 11, 42, 42, 3)] for frame in MINUTE}
    assert get_rank(write_archive(tmp_path, scene), "--kind=pedestrian")["conflicts_per_hour"]


@mark_known_issue("a ranking of all kinds uses the coverage of vehicles")
def test_ranking_of_all_kinds_states_that_pedestrians_were_unobserved(tmp_path):
    (scene := Scene()).rectangles = {(frame, 0): [(-42, -42, 42, 42, 2)] for frame in MINUTE}
    assert float(get_rank(write_archive(tmp_path, scene))["observed_share"]) < 1


@mark_known_issue("only the minutes of the gap are analysed again")
def test_vehicle_at_the_edge_of_a_filled_gap_is_counted(tmp_path):
    (scene := Scene()).add_user(MINUTE.stop - 42, THROUGH)
    archive, gap = Archive(str(tmp_path)), HistoryGap("lost", MINUTE.stop, MINUTE.stop + 600)

    def list_events(frames):
        return [*scene.list_outcomes(range(frames.start, gap.first_frame)), gap]

    writer = archive.write_period(list_events, range(MIDNIGHT, gap.stop_frame))
    holes = writer.list_holes(range(MIDNIGHT, gap.stop_frame))
    check_precondition(holes and not count_road_users(archive), "the gap hides the vehicle")
    for first_frame in (frame for hole in holes for frame in hole[::600]):
        frames = writer.seek_minute(first_frame - first_frame % 600)
        writer.write_minute(frames, scene.list_outcomes(frames))
    assert count_road_users(archive) == 1
