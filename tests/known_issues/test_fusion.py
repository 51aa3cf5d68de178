"""Wrong objects and alarms, and accuracy below the promised one."""

import numpy as np

from polefuse.constants import CAR
from polefuse.fusion.vehicle_boxes.reference_points import NEAR_CORNER
from polefuse.simulation.world.trajectories import TRAJECTORY_COLUMNS
from tests.support.fusion.ambiguous_detections import (
    count_mislabelled_duplicates,
    count_objects_from_disjoint_views,
    create_adjacent_pair_site,
)
from tests.support.fusion.calibration import fuse_batches, simulate_world
from tests.support.fusion.detection_site import Case, DetectionSite, draw_case
from tests.support.fusion.detection_sweep import (
    check_site,
)
from tests.support.fusion.near_sides import LIMITS, create_near_side_site, create_turning_bus_site
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.simulation.virtual_run import compute_report


@mark_known_issue("the class of one bus is wrong")
def test_fault_free_run_of_three_intersections_is_accurate():
    site = {"intersections": 3, "intersections_per_sector": 2}
    assert compute_report({"duration_s": 3, "site": site}).mean_ap > 90


@mark_known_issue("the people hide each other; the result is only marked incomplete")
def test_dense_crowd_is_counted(tmp_path):
    lines = [",".join(TRAJECTORY_COLUMNS)]
    for index in range(150):
        x_m, y_m = 12 + 0.8 * np.array(divmod(index, 12))
        lines += [f"{time_s},0,{index},pedestrian,{x_m},{y_m},0,0.6,0.6" for time_s in (0, 9)]
    (tmp_path / "tracks.csv").write_text("\n".join(lines))
    traffic = {"trajectories": str(tmp_path / "tracks.csv")}
    layout, batches, _ = simulate_world(60, site={"intersections": 1}, traffic=traffic)
    assert (fuse_batches(layout, batches)[1][-1].objects.scores > 0.5).sum() >= 0.9 * 150


@mark_known_issue("the predicted gaps are a few decimetres off, so shallow conflicts are missed")
def test_alarms_find_nine_of_ten_conflicts_in_the_field_world():
    world = {"sensors": {"profile": "field"}, "traffic": {"behaviour": "rough"}}
    for seed in range(301, 305):
        document = {"seed": seed, "duration_s": 20, "site": {"intersections": 25}}
        assert compute_report(document | world).conflicts.recall >= 0.9


@mark_known_issue("calibration moves them together before their mean positions are known")
def test_pedestrian_touching_a_cyclist_is_published_although_no_pole_sees_both():
    check_site(create_adjacent_pair_site(Case(duration_s=19, noise_m=0.3), 0.6))


@mark_known_issue("its two ends look like two cars that hide each other")
def test_waiting_car_whose_opposite_ends_two_poles_report_is_published_once():
    assert count_objects_from_disjoint_views(CAR, 2.8) == 1


@mark_known_issue("a 2 Hz sensor with misses gives too few images of some road users")
def test_slow_site_with_misses_and_clutter_publishes_its_traffic():
    check_site(DetectionSite(draw_case(71061, miss_probability=0.2, clutter_probability=0.3)))


@mark_known_issue("the slot of a car that has left takes a false detection, and is listed again")
def test_site_with_misses_and_clutter_lists_no_car_that_has_left():
    check_site(DetectionSite(draw_case(71002, miss_probability=0.2, clutter_probability=0.3)))


@mark_known_issue("until one passes the poles, they look like vehicles in adjacent lanes")
def test_near_corners_of_the_first_trucks_and_buses_are_corrected():
    site = create_near_side_site(Case(4831), NEAR_CORNER)
    site.run_frames(80)
    check_site(site, limits=LIMITS)


@mark_known_issue("the axis lags in a sharp turn, which moves the centre by metres")
def test_near_corners_of_a_turning_bus_are_corrected():
    site = create_turning_bus_site(NEAR_CORNER)
    site.run_until(site.convert_time(12))
    check_precondition(site.get_evidence()["reference_point"] == NEAR_CORNER, "the point is known")
    counts = site.count_errors(26)
    assert counts["missed"] + counts["false"] + counts["misplaced"] <= 0.02 * counts["road_user"]


@mark_known_issue("noise can split it in its first second, for up to 2 s")
def test_pedestrian_that_one_pole_always_mislabels_is_never_listed_twice():
    assert not any(count_mislabelled_duplicates(seed) for seed in (5080, 5106))
