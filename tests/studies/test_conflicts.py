"""Judging scripted near misses, and those of the field world."""

import math

import pytest

from benchmarks.study_accuracy import play_seed
from polefuse.constants import PEDESTRIAN
from tests.support.archive.scenes import MIDNIGHT, THROUGH, Archive, Scene
from tests.support.maps import build_feature, build_rectangle, format_collection

START = MIDNIGHT + 100


def list_conflicts(tmp_path, scene, minute_count=1, map_content=b""):
    archive = Archive(str(tmp_path))
    archive.write_period(
        scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600 * minute_count), map_content=map_content
    )
    return archive.read_rows("minutes/conflicts")


def test_near_miss_has_the_measures_of_its_script(tmp_path):
    scene = Scene()
    scene.add_step_out(START)
    (row,) = list_conflicts(tmp_path, scene)
    assert (row["kind"], row["a_class"], row["b_class"]) == ("pedestrian", "car", "pedestrian")
    assert row["frame"] == pytest.approx(START + 22, abs=2)
    assert row["min_time_to_collision_s"] == pytest.approx(0.97, abs=0.1)
    assert row["max_speed_m_s"] == pytest.approx(10, abs=0.1)
    # The pedestrian leaves the car's lane at 3.3 s, and the car reaches that point at 6.4 s.
    assert row["post_encroachment_time_s"] == pytest.approx(3.1, abs=0.2)
    assert row["severity"] == pytest.approx(
        row["delta_v_m_s"] * math.exp(-row["min_time_to_collision_s"]), abs=0.05
    )


def test_near_miss_at_any_offset_from_the_end_of_a_minute_is_reported_once(tmp_path):
    scene, offsets = Scene(), range(-25, -18)
    for minute, offset in enumerate(offsets, 1):
        scene.add_step_out(MIDNIGHT + 600 * minute + offset)
    assert len(list_conflicts(tmp_path, scene, len(offsets) + 1)) == len(offsets)


def test_collision_is_reported_although_its_boxes_overlap(tmp_path):
    scene = Scene()
    first = scene.add_user(START, [(0, -40, -2), (4, 0, -2), (9, 0, -2)])
    second = scene.add_user(START, [(0, 0, -42), (4, 0, -2), (9, 0, -2)])
    scene.add_hazard(range(START + 22, START + 40), first, second)
    (row,) = list_conflicts(tmp_path, scene)
    assert (row["kind"], row["post_encroachment_time_s"]) == ("crossing", 0)
    assert row["min_time_to_collision_s"] < 0.15


def test_live_alarm_for_a_pair_that_passes_clear_is_no_conflict(tmp_path):
    scene = Scene()
    car = scene.add_user(START, THROUGH)
    scene.add_hazard(
        range(START + 20, START + 40),
        car,
        scene.add_user(START, [(0, 0, 0.5), (8, 0, 0.5)], "pedestrian"),
    )
    assert list_conflicts(tmp_path, scene) == []


def test_box_that_only_seems_to_graze_a_parked_car_is_no_conflict(tmp_path):
    scene = Scene()
    car = scene.add_user(START, THROUGH)
    scene.add_hazard(
        range(START + 30, START + 45), car, scene.add_user(START, [(0, 0, -3.7), (8, 0, -3.7)]), 0.1
    )
    assert list_conflicts(tmp_path, scene) == []


def test_close_intersections_report_a_near_miss_once(tmp_path):
    scene = Scene()
    scene.add_step_out(START)
    for (frame, _), rows in list(scene.objects.items()):
        scene.objects[frame, 1] = [(*row[:4], row[4] + 2000, *row[5:]) for row in rows]
        scene.hazards[frame, 1] = scene.hazards[frame, 0]
    assert [row["intersection"] for row in list_conflicts(tmp_path, scene)] == [0]


def test_near_miss_in_an_ignored_area_is_omitted(tmp_path):
    scene = Scene()
    scene.add_step_out(START)
    text = format_collection(
        [build_feature("ignore", build_rectangle(-15, -5, -5, 5))], polefuse_map_version=1
    )
    assert list_conflicts(tmp_path, scene, map_content=text.encode()) == []


def rank_with_altered_pedestrians(tmp_path, alter_row, has_live_hazards=True):
    """Intersection 0 has one near miss, and 1 has two, whose pedestrians alter_row changes."""
    scene, archive = Scene(), Archive(str(tmp_path))
    for offset, intersection in ((100, 0), (100, 1), (300, 1)):
        scene.add_step_out(MIDNIGHT + offset, intersection=intersection)
    for (frame, intersection), rows in scene.objects.items():
        if intersection == 1:
            rows[:] = [alter_row(row) if row[1] == PEDESTRIAN else row for row in rows]
            if not has_live_hazards:
                scene.hazards[frame, 1].clear()
    archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    return archive.run_query("conflicts", "--kind=pedestrian", "--rank=rate")


def test_intersection_with_a_faint_jaywalker_ranks_by_all_its_conflicts(tmp_path):
    rows = rank_with_altered_pedestrians(tmp_path, lambda row: (*row[:2], 450, *row[3:]))
    assert [(row["intersection"], row["conflicts"]) for row in rows] == [("1", "2"), ("0", "1")]


@pytest.mark.parametrize(("sigma_steps", "is_expected"), [(10, False), (50, True)])
def test_hard_stop_beside_a_pedestrian_counts_only_if_their_position_is_uncertain(
    tmp_path, sigma_steps, is_expected
):
    def place_on_kerb(row):
        return (*row[:4], -480, 0, 0, *row[7:], sigma_steps, sigma_steps)

    rows = rank_with_altered_pedestrians(tmp_path, place_on_kerb, has_live_hazards=False)
    (row,) = (row for row in rows if row["intersection"] == "1")
    assert (float(row["expected_conflicts"]) > 0) == is_expected


def test_field_world_is_counted_and_judged_across_a_failover(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(
        'seed = 7201\nduration_s = 90\nsite.intersections = 9\nsensors.profile = "field"\n'
        'traffic = {behaviour = "rough", hazards_per_minute = 6}\n'
        'events = [{at_s = 30.25, kind = "kill_node", node = "primary:0"}]\n'
    )
    sums = play_seed(str(path), [], is_fit=False)
    # The limits allow for the small sample; benchmarks/study_accuracy.py measures the targets.
    assert sums["vehicles"] > 150
    assert sums["vehicle_errors"] <= 0.025 * sums["vehicles"]
    assert sums["conflicts"] > 25
    assert sums["found"] >= 0.75 * sums["conflicts"]
    assert sums["real"] >= 0.85 * sums["reported"]
