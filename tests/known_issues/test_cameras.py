"""What a camera's images do not decide."""

import numpy as np

from polefuse.camera.detector import Boxes
from tests.support.camera import SIZE_PX, build_camera, project_body, project_points
from tests.support.covers import (
    RIGHT_M,
    draw_grain,
    draw_road,
    fill_cover,
    list_declared_sides,
    show_images,
)
from tests.support.known_issues import mark_known_issue


@mark_known_issue("without markings or grain, the image is that of a shadow")
def test_cover_on_smooth_road_is_unobserved(tmp_path):
    camera = build_camera(tmp_path, road := draw_road(grain_level=0))
    show_images(camera, 4 * [road] + 8 * [fill_cover(road, road // 2)])
    assert list_declared_sides(camera) == [RIGHT_M]


@mark_known_issue("dappled shade has a grey texture too, and can also hide the grain")
def test_grey_textured_cover_is_unobserved(tmp_path):
    camera = build_camera(tmp_path, road := draw_road())
    show_images(camera, 4 * [road] + 8 * [fill_cover(road, 90 + 10 * draw_grain(1, 8))])
    assert list_declared_sides(camera) == [RIGHT_M]


@mark_known_issue("a box does not show the heading of the bus, and so where its front is")
def test_driver_of_a_bus_that_has_not_moved_is_no_pedestrian(tmp_path):
    bus_m, heading_rad = 26 + 0j, 2.5
    driver_m = bus_m + (5 + 0.6j) * np.exp(1j * heading_rad)
    pixels = project_points(
        [(driver_m.real, driver_m.imag + y_m, z_m) for y_m in (-0.2, 0.2) for z_m in (1.7, 2.3)]
    )
    boxes_px = [
        project_body(bus_m, (12, 2.5, 3.1), heading_rad),
        [*pixels.min(axis=0), *pixels.max(axis=0)],
    ]
    boxes = Boxes(np.divide(boxes_px, SIZE_PX * 2), np.array([0.9, 0.7]), ["bus", "person"])
    assert [item["class"] for item in build_camera(tmp_path).locate_boxes(boxes)] == ["bus"]


@mark_known_issue("without markings, it differs from the snapshot as a cover does")
def test_unmarked_wet_road_stays_observed_at_the_start(tmp_path):
    camera = build_camera(tmp_path, road := draw_road())
    show_images(camera, 8 * [fill_cover(road, 0.7 * draw_road(grain_level=0))])
    assert len(list_declared_sides(camera)) == 2
