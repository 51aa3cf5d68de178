"""Systematic errors of ordinary detectors, as their public bug reports describe them."""

import cmath
import math

import numpy as np
import pytest

from polefuse.constants import BUS, CAR, CYCLIST
from polefuse.fusion.vehicle_boxes.reference_points import CENTRE, NEAR_CORNER, NEAR_EDGE
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import DisagreeingSite, check_site, measure_bus_size
from tests.support.fusion.near_sides import LIMITS, DisplacedSite, create_near_side_site
from tests.support.fusion.signal_traffic import RoadUser

CASE = Case(duration_s=8, pole_count=1)


def create_user(class_index, speed_m_s=8):
    return RoadUser(class_index, 1, 0, create_path(-4 * speed_m_s - 2j, speed_m_s))


@pytest.mark.parametrize(
    ("name", "class_index", "offset_m", "score"),
    [("bicycle", CYCLIST, 0.2j, 0.95), ("motorcycle", CAR, 0.3, 0.95), ("car", CAR, 0.6j, 0.6)],
)
def test_vehicle_and_its_person_box_are_one_road_user(name, class_index, offset_m, score):
    random = np.random.default_rng(0)

    def add_boxes(_, detections):
        boxes = [{"x_m": 9, "y_m": 9, "score": 0.9, "class": "dog"}]
        for item in detections:
            x_m, y_m = random.normal(
                [item["x_m"] + offset_m.real, item["y_m"] + offset_m.imag], 0.1
            )
            boxes += [
                item | {"class": name},
                {"x_m": x_m, "y_m": y_m, "score": score, "class": "person"},
            ]
        return boxes

    check_site(DisagreeingSite(CASE, [create_user(class_index, 5)], add_boxes), 60)


def test_box_of_half_a_bus_does_not_displace_it():
    image_counter = iter(range(10**6))

    def halve_box(_, detections):
        for item in detections:
            if next(image_counter) % 20 >= 15:
                shift_m = cmath.rect(3, item["heading_rad"])
                item.update(
                    x_m=item["x_m"] + shift_m.real, y_m=item["y_m"] + shift_m.imag, length_m=6
                )
        return detections

    case = CASE._replace(fields=("heading", "size"))
    check_site(DisagreeingSite(case, [create_user(BUS)], halve_box), 60)


@pytest.mark.parametrize("late_pole", [0, 1])
def test_camera_whose_delay_varies_does_not_displace_a_car(late_pole):
    def find_point(pole, _, user, time_s):
        return user.get_position(time_s - 0.15 * (1 + math.sin(2 * time_s)) * (pole == late_pole))

    path_m = create_path(-60 - 2j, 10)[:240]
    users = [RoadUser(CAR, 1, first_step, path_m) for first_step in range(-60, 240, 60)]
    site = DisplacedSite(Case(duration_s=12, pole_count=2), find_point, users)
    counts = site.count_errors(12)
    assert counts["missed"] + counts["false"] + counts["misplaced"] <= 0.02 * counts["road_user"]
    assert np.flatnonzero(site.get_evidence()["jitters_s"]).tolist() == [late_pole]


@pytest.mark.parametrize(
    ("point", "pole_count", "seed"),
    [(NEAR_EDGE, 2, 0), (NEAR_EDGE, 4, 0), *((NEAR_CORNER, 4, seed) for seed in (0, 1, 4, 8))],
)
def test_cameras_that_report_the_near_side_duplicate_no_vehicle(point, pole_count, seed):
    site = create_near_side_site(Case(seed, duration_s=20, pole_count=pole_count), point)
    site.run_frames(80)  # the first cars come into view at 3 s
    check_site(site, limits=LIMITS)
    assert site.get_evidence()["reference_point"] == point


@pytest.mark.parametrize("offset_m", [0, 2, 4.5])
def test_poles_that_watch_adjacent_lanes_are_not_taken_for_near_side_cameras(offset_m):
    def find_point(pole, _, user, time_s):
        position_m = user.get_position(time_s)
        return position_m if (position_m.imag > 0) == (site_poles_m[pole].imag > 0) else None

    site_poles_m = 11 + 11j, -11 + 11j, -11 - 11j, 11 - 11j
    paths_m = create_path(-60 + 1.6j, 10), create_path(-60 + offset_m - 1.6j, 10)
    users = [RoadUser(CAR, 1, step, path) for step in range(-60, 200, 40) for path in paths_m]
    site = DisplacedSite(Case(), find_point, users)
    for _ in range(10):
        site.run_frames(10)
        assert site.get_evidence()["reference_point"] == CENTRE


@pytest.mark.parametrize(
    ("first_fields", "expected_m"),
    [({"width_m": 4}, [12, 4]), ({}, [12, 4]), ({"length_m": 24}, [24, 4])],
)
def test_oversize_width_without_a_length_is_published(first_fields, expected_m):
    assert measure_bus_size(first_fields, {"width_m": 4}) == pytest.approx(expected_m, rel=0.15)


def test_ordinary_length_without_a_width_does_not_dilute_an_unusual_width():
    assert measure_bus_size({"width_m": 4}, {"length_m": 12})[1] == pytest.approx(4, rel=0.15)
