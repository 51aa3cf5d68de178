"""Masks of any colour, and covers with a texture or on plain road, are unobserved."""

import cv2
import numpy as np
import pytest

from tests.support.camera import add_noise, build_camera, draw_background, is_declared
from tests.support.covers import (
    COVER,
    LEFT_M,
    RIGHT_M,
    draw_grain,
    draw_road,
    fill_cover,
    list_declared_sides,
    show_images,
)

MASK = np.s_[200:300, 80:240]


def list_masked_images(mask, count):
    images = [add_noise(draw_background(), index) for index in range(count)]
    for image in images:
        image[mask] = 128
    return images


def test_grey_mask_of_the_snapshot_is_never_declared(tmp_path):
    snapshot, *images = list_masked_images(MASK, 150)
    camera = build_camera(tmp_path, snapshot)
    assert not is_declared(camera.field_of_view_m.vehicles, 14 + 4j)
    show_images(camera, images, has_noise=False)
    polygon_m = camera.field_of_view_m.vehicles
    assert not is_declared(polygon_m, 14 + 4j) and is_declared(polygon_m, RIGHT_M)


def test_narrow_mask_is_withdrawn_when_it_is_added(tmp_path):
    camera = build_camera(tmp_path)
    assert is_declared(camera.field_of_view_m.vehicles, LEFT_M)
    show_images(camera, list_masked_images(np.s_[100:, 140:185], 6), has_noise=False)
    assert list_declared_sides(camera) == [RIGHT_M]


@pytest.mark.parametrize(
    "cover",
    [(60, 120, 40) + 8 * draw_grain(1, 12), 170 + 0 * draw_grain(1), 50 + 0 * draw_grain(1)],
    ids=["textured", "bright", "dark"],
)
def test_cover_on_a_road_without_markings_is_withdrawn_until_it_leaves(tmp_path, cover):
    camera = build_camera(tmp_path, road := draw_road())
    show_images(camera, 4 * [road] + 160 * [fill_cover(road, cover)])
    assert list_declared_sides(camera) == [RIGHT_M]
    show_images(camera, 30 * [road], start_s=82)
    assert list_declared_sides(camera) == [LEFT_M, RIGHT_M]


@pytest.mark.parametrize(
    "gains",
    [0.5 + 0 * draw_grain(1), (0.7 + 0.1 * draw_grain(1, 15)).clip(0.4, 1), (1.6, 1.3, 1)],
    ids=["shadow", "dapples", "lamp"],
)
def test_light_on_a_road_without_markings_leaves_it_observed(tmp_path, gains):
    camera = build_camera(tmp_path, road := draw_road())
    show_images(camera, 4 * [road] + 8 * [fill_cover(road, gains * road)])
    assert list_declared_sides(camera) == [LEFT_M, RIGHT_M]


def test_textured_cover_that_precedes_the_start_is_withdrawn_until_it_leaves(tmp_path):
    camera = build_camera(tmp_path, road := draw_road())
    show_images(camera, 20 * [fill_cover(road, (60, 120, 40) + 8 * draw_grain(1, 12))])
    assert list_declared_sides(camera) == [RIGHT_M]
    show_images(camera, 30 * [road], start_s=60)
    assert list_declared_sides(camera) == [LEFT_M, RIGHT_M]


def test_wet_road_with_markings_stays_observed_at_the_start(tmp_path):
    road, smooth = draw_road(), draw_road(grain_level=0)
    for image in (road, smooth):
        image[200:230, 150:156] = image[280:310, 150:156] = 220
    camera = build_camera(tmp_path, road)
    show_images(camera, 8 * [fill_cover(road, 0.7 * smooth)])
    assert list_declared_sides(camera) == [LEFT_M, RIGHT_M]


@pytest.mark.parametrize("earlier_count", [0, 4])
@pytest.mark.parametrize("shift_px", [(0, 0), (0, 2), (2, 0)])
def test_shadow_in_a_swaying_view_leaves_the_road_observed(tmp_path, shift_px, earlier_count):
    camera = build_camera(tmp_path, road := draw_road())
    shaded = np.roll(fill_cover(road, 0.55 * road), shift_px, axis=(0, 1))
    show_images(camera, earlier_count * [road] + 8 * [shaded])
    assert list_declared_sides(camera) == [LEFT_M, RIGHT_M]


def test_road_user_that_is_detected_there_refutes_a_cover(tmp_path):
    camera = build_camera(tmp_path, road := draw_road())
    repaved = fill_cover(road, 50 + draw_grain(1))
    show_images(camera, 4 * [road] + 8 * [repaved])
    assert list_declared_sides(camera) == [RIGHT_M]
    occupied = repaved.copy()
    occupied[COVER] = 255, 0, 0
    show_images(camera, [occupied] + 130 * [repaved], start_s=6)
    assert list_declared_sides(camera) == [LEFT_M, RIGHT_M]


def test_new_shadow_where_a_detected_car_has_left_leaves_the_road_observed(tmp_path):
    road = draw_road(grain_level=0)
    snapshot = cv2.rectangle(road.copy(), (100, 240), (170, 275), (255, 130, 130), -1)
    camera = build_camera(tmp_path, snapshot)
    show_images(camera, 8 * [fill_cover(road, road // 2)])
    assert list_declared_sides(camera) == [LEFT_M, RIGHT_M]
