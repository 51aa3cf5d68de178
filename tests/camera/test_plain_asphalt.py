"""A camera judges which ground is hidden by the detail that its snapshot had."""

import av
import numpy as np
import pytest

from tests.support.camera import add_noise, build_camera, draw_background, is_declared

LEFT_M, RIGHT_M = 15 + 5j, 15 - 5j


def draw_asphalt():
    """Return textured buildings above a plain road with short markings."""
    image = draw_background().copy()
    image[90:] = 100
    for row in range(120, 330, 70):
        image[row : row + 20, 200:206] = image[row : row + 20, 440:446] = 220
    return image


def find_later_field(tmp_path, snapshot, image):
    camera = build_camera(tmp_path, snapshot)
    assert all(is_declared(camera.field_of_view_m.vehicles, item) for item in (LEFT_M, RIGHT_M))
    for index in range(10):
        output = camera.process_frame(
            av.VideoFrame.from_ndarray(add_noise(image, index)), index / 2
        )
    return None if isinstance(output, str) else camera.field_of_view_m


@pytest.mark.parametrize("level", [18, 170])
def test_covered_asphalt_is_unobserved(tmp_path, level):
    covered = draw_asphalt()
    covered[120:, :320] = level
    field_m = find_later_field(tmp_path, draw_asphalt(), covered)
    assert not is_declared(field_m.vehicles, LEFT_M) and is_declared(field_m.vehicles, RIGHT_M)


def test_vanished_shadow_leaves_the_road_observed(tmp_path):
    snapshot, dapples = draw_asphalt(), np.random.default_rng(0).integers(30, 100, (12, 20, 1))
    snapshot[220:340, :200] = dapples.repeat(10, axis=0).repeat(10, axis=1)
    field_m = find_later_field(tmp_path, snapshot, draw_asphalt())
    assert field_m == build_camera(tmp_path).field_of_view_m


def test_new_shadow_where_a_white_car_has_left_leaves_the_road_observed(tmp_path):
    snapshot, shaded = draw_asphalt(), draw_asphalt()
    snapshot[240:280, 60:130] = 230
    shaded[110:, :320] //= 2
    assert find_later_field(tmp_path, snapshot, shaded) == build_camera(tmp_path).field_of_view_m
