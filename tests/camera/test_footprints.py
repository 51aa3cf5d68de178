"""Footprints from boxes, against bodies whose sizes and headings the estimate does not know."""

import numpy as np
import pytest

from polefuse.camera.detector import Boxes
from polefuse.camera.footprints import estimate_footprints
from tests.support.camera import SIZE_PX, build_camera, build_model, project_body, project_points

SIZES_M = {"car": (4.4, 1.8, 1.45), "bus": (12, 2.5, 3.1), "person": (0.5, 0.4, 1.7)}


def locate_bodies(name, is_cut):
    """Return the errors of the estimates and of the bottom edges, and the estimates' sigmas."""
    random, model, rows = np.random.default_rng(0), build_model(), []
    while len(rows) < 200:
        centre_m = complex(random.uniform(8, 40), random.uniform(-25, 25))
        size_m = SIZES_M[name] * np.exp(random.normal(0, 0.07, 3))
        box = project_body(centre_m, size_m, random.uniform(0, np.pi))
        box += random.normal(0, 0.5 + 0.01 * np.tile(box[2:] - box[:2], 2))
        visible = box.clip(0, SIZE_PX * 2)
        share = np.prod(visible[2:] - visible[:2]) / np.prod(box[2:] - box[:2])
        if (0.3 < share < 0.9) if is_cut else (box == visible).all():
            rows.append((centre_m, visible))
    true_m, boxes = map(np.array, zip(*rows, strict=True))
    centres_m, sigmas_m = estimate_footprints(model, boxes, [name] * len(rows), input_scale=1)
    bottoms_m = model.locate_pixels(np.column_stack([boxes[:, [0, 2]].mean(axis=1), boxes[:, 3]]))
    errors_m = (centres_m @ [1, 1j] - true_m) * abs(true_m) / true_m
    return errors_m, np.abs(bottoms_m @ [1, 1j] - true_m), sigmas_m


@pytest.mark.parametrize(
    ("name", "is_cut", "limit_m"),
    [
        ("car", False, 0.6),
        ("bus", False, 1.0),
        ("person", False, 0.25),
        ("car", True, 0.9),
        ("bus", True, 2.0),
        ("person", True, 0.4),
    ],
)
def test_centre_is_found_within_its_stated_uncertainty(name, is_cut, limit_m):
    errors_m, bottom_errors_m, sigmas_m = locate_bodies(name, is_cut)
    assert np.abs(errors_m).mean() < min(limit_m, bottom_errors_m.mean())
    distances = np.hypot(errors_m.real / sigmas_m[:, 0], errors_m.imag / sigmas_m[:, 1])
    assert (distances < 3).mean() > 0.9 and np.median(distances) > 0.3


def test_box_above_the_horizon_has_no_footprint_and_one_that_fills_the_image_is_uncertain():
    boxes = np.array([[300, 5, 330, 40], [0, 0, 640, 360]], float)
    model = build_model(pitch_deg=12, points_m=[(15, -4), (15, 5), (32, -9), (34, 10)])
    centres_m, sigmas_m = estimate_footprints(model, boxes, ["car", "bus"], 1)
    assert np.isnan(centres_m[0]).all() and np.isfinite(centres_m[1]).all()
    assert sigmas_m[1].min() > 1


def count_kept_people(camera, offset_m, bottom_m, top_m):
    """Show 100 cars, each with a person at offset_m from it, between these heights."""
    random, kept_count = np.random.default_rng(1), 0
    for _ in range(100):
        car_m = complex(random.uniform(14, 30), random.uniform(-4, 4))
        heading_rad = random.uniform(0, 2 * np.pi)
        person_m = car_m + offset_m * np.exp(1j * heading_rad)
        corners_m = [
            (person_m.real, person_m.imag + y_m, z_m)
            for y_m in (-0.2, 0.2)
            for z_m in (bottom_m, top_m)
        ]
        pixels = project_points(corners_m)
        boxes_px = [
            project_body(car_m, SIZES_M["car"], heading_rad),
            [*pixels.min(axis=0), *pixels.max(axis=0)],
        ]
        boxes = Boxes(np.divide(boxes_px, SIZE_PX * 2), np.array([0.9, 0.7]), ["car", "person"])
        kept_count += len(camera.locate_boxes(boxes)) - 1
    return kept_count


def test_driver_is_no_pedestrian_unlike_people_around_the_car(tmp_path):
    camera = build_camera(tmp_path)
    assert count_kept_people(camera, 0.1 + 0.4j, 0.9, 1.35) <= 5
    for offset_m in (2.6, -2.6, 1.3j, 1.8 + 1.3j):
        assert count_kept_people(camera, offset_m, 0, 1.1) == 100  # a child
        assert count_kept_people(camera, offset_m, 0.8, 1.75) == 100  # an adult, half hidden
