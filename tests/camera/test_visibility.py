"""A camera declares the ground that it shows: all that is lit, and none that is hidden."""

import av
import cv2
import numpy as np
import pytest
from msgspec.structs import replace

from polefuse.camera.image_checks import DARK_FAULT
from polefuse.camera.inner_polygon import fit_inner_polygon
from polefuse.errors import InputError
from polefuse.wire.field_of_view import find_inner_points
from tests.support.camera import (
    add_noise,
    build_camera,
    build_settings,
    draw_background,
    is_declared,
    project_points,
)

BACKGROUND = draw_background()
LEFT_M, RIGHT_M = 15 + 5j, 15 - 5j


def show_images(camera, *periods):
    """Show each image for its number of seconds at 2 Hz. Return the faults and the fields."""
    images = [image for image, duration_s in periods for _ in range(round(2 * duration_s))]
    faults, fields_m = [], []
    for index, image in enumerate(images):
        frame = av.VideoFrame.from_ndarray(add_noise(image, index))
        output = camera.process_frame(frame, index / 2)
        faults.append(output if isinstance(output, str) else None)
        fields_m.append(camera.field_of_view_m)
    return faults, fields_m


def fill_area(area, level, image=BACKGROUND):
    image = image.copy()
    image[area] = level
    return image


@pytest.mark.parametrize("level", [8, 170])
def test_hidden_road_below_visible_buildings_is_blind_until_the_next_good_image(tmp_path, level):
    hidden = fill_area(np.s_[90:], level)
    faults, fields_m = show_images(
        build_camera(tmp_path), (BACKGROUND, 1), (hidden, 5), (BACKGROUND, 1)
    )
    assert faults == 2 * [None] + 10 * [DARK_FAULT] + 2 * [None] and len(set(fields_m)) == 1


@pytest.mark.parametrize("level", [8, 170])
def test_hidden_half_is_given_up_and_the_other_is_kept(tmp_path, level):
    hidden = fill_area(np.s_[:, :320], level)
    faults, fields_m = show_images(
        build_camera(tmp_path), (BACKGROUND, 1), (hidden, 5), (BACKGROUND, 60)
    )
    assert not any(faults) and fields_m[-1] == fields_m[0]
    assert all(is_declared(item.pedestrians, RIGHT_M) for item in fields_m)
    assert not any(is_declared(polygon, LEFT_M) for item in fields_m[4:30] for polygon in item)


def test_passing_headlights_do_not_restore_a_dark_road(tmp_path):
    dark = fill_area(np.s_[:, :320], 8)
    _, fields_m = show_images(build_camera(tmp_path), *12 * [(dark, 2), (BACKGROUND, 4)])
    assert not any(is_declared(item.vehicles, LEFT_M) for item in fields_m)


def test_privacy_mask_on_the_road_is_never_declared(tmp_path):
    field_m = build_camera(tmp_path, fill_area(np.s_[200:300, 80:240], 0)).field_of_view_m
    assert not is_declared(field_m.vehicles, 14 + 4j) and is_declared(field_m.vehicles, RIGHT_M)


def test_lit_street_keeps_its_whole_view(tmp_path):
    asphalt = fill_area(np.s_[200:, :400], 110)
    snapshot = asphalt.copy()
    snapshot[240:300, 100:220] = BACKGROUND[:60, :120]  # a parked car
    black_car = fill_area(np.s_[150:230, 400:560], 5, asphalt)
    periods = (snapshot, 2), (asphalt, 5), (black_car, 0.5), (asphalt // 3, 5), (BACKGROUND // 5, 5)
    faults, fields_m = show_images(build_camera(tmp_path, snapshot), *periods)
    assert not any(faults) and set(fields_m) == {build_camera(tmp_path).field_of_view_m}


def test_hole_in_the_region_is_not_declared(tmp_path):
    hole = project_points([(16, -4, 0), (24, -4, 0), (24, 4, 0), (16, 4, 0)]).tolist()
    slit = [[hole[0][0], 360], hole[0]]
    region_px = [[0, 0], [640, 0], [640, 360], *slit, *hole[1:], *slit[::-1], [0, 360]]
    camera = build_camera(tmp_path, settings=replace(build_settings(), region_px=region_px))
    polygon_m = camera.field_of_view_m.vehicles
    assert not any(is_declared(polygon_m, item) for item in (20, 17.5 - 2.5j, 22.5 + 2.5j))
    assert all(is_declared(polygon_m, item) for item in (13, 26, 20 + 7j, 20 - 7j))


@pytest.mark.parametrize("seed", range(10))
def test_polygon_stays_within_a_ragged_area_and_covers_most_of_it(seed):
    random, grid = np.random.default_rng(seed), np.zeros((120, 120), np.uint8)
    cv2.fillPoly(grid, [np.array([[10, 50], [110, 5], [110, 115], [10, 70]])], 1)
    for centre in random.integers(10, 110, (5, 2)).tolist():
        cv2.circle(grid, centre, int(random.integers(4, 12)), 0, -1)
    vertices = fit_inner_polygon(grid > 0, 12)
    cells = np.add.outer(1j * np.arange(120), np.arange(120)).ravel()
    is_inside = find_inner_points(vertices.tolist(), cells)
    distances = cv2.distanceTransform(1 - grid, cv2.DIST_L2, cv2.DIST_MASK_PRECISE).ravel()
    assert len(vertices) <= 12 and distances[is_inside].max() <= 3
    assert is_inside[grid.ravel() > 0].mean() > 0.65


def test_model_declares_only_the_kinds_that_it_can_report(tmp_path):
    for name, expected in [("person", [False, True]), ("car", [True, False])]:
        field_m = build_camera(tmp_path, classes={"0": name}).field_of_view_m
        assert list(map(bool, field_m)) == expected
    with pytest.raises(InputError, match="neither cars nor pedestrians"):
        build_camera(tmp_path, classes={"0": "bus"})
