"""A camera judges which ground is hidden by the detail that its snapshot had."""

import av
import numpy as np

from tests.support.camera import add_noise, build_camera, draw_background, is_declared
from tests.support.known_issues import check_precondition, mark_known_issue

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
    is_seen = [is_declared(camera.field_of_view_m.vehicles, item) for item in (LEFT_M, RIGHT_M)]
    check_precondition(all(is_seen), "the snapshot shows both points")
    for index in range(10):
        output = camera.process_frame(
            av.VideoFrame.from_ndarray(add_noise(image, index)), index / 2
        )
    return None if isinstance(output, str) else camera.field_of_view_m


@mark_known_issue("plain asphalt has too little detail to lose")
def test_covered_asphalt_is_unobserved(tmp_path):
    covered = draw_asphalt()
    covered[120:, :320] = 170
    field_m = find_later_field(tmp_path, draw_asphalt(), covered)
    assert field_m is None or not is_declared(field_m.vehicles, LEFT_M)


@mark_known_issue("the detail of a shadow counts as that of the ground")
def test_vanished_shadow_leaves_the_road_observed(tmp_path):
    snapshot, dapples = draw_asphalt(), np.random.default_rng(0).integers(30, 100, (12, 20, 1))
    snapshot[220:340, :200] = dapples.repeat(10, axis=0).repeat(10, axis=1)
    field_m = find_later_field(tmp_path, snapshot, draw_asphalt())
    assert field_m is not None and is_declared(field_m.vehicles, RIGHT_M)
