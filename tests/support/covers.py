"""A road without markings, of which the left half can be covered."""

import av
import cv2
import numpy as np

from tests.support.camera import SIZE_PX, add_noise, draw_background, is_declared

LEFT_M, RIGHT_M = 15 + 5j, 15 - 5j
COVER = np.s_[150:, :300]


def draw_grain(seed, scale_px=3):
    """Return [row, column, 1] with a standard deviation of about 3."""
    values = np.random.default_rng(seed).normal(0, 4, np.array(SIZE_PX[::-1]) // scale_px)
    return cv2.resize(values, SIZE_PX)[..., None]


def draw_road(grain_level=1):
    image = draw_background().copy()
    image[90:] = (100 + grain_level * draw_grain(0))[90:]
    return image


def fill_cover(image, cover):
    image = image.copy()
    image[COVER] = cover[COVER].clip(0, 255)
    return image


def show_images(camera, images, start_s=0, has_noise=True):
    """Show images at 2 Hz. None may be a fault."""
    for index, image in enumerate(images, 2 * start_s):
        frame = av.VideoFrame.from_ndarray(add_noise(image, index) if has_noise else image)
        if isinstance(output := camera.process_frame(frame, index / 2), str):
            raise RuntimeError(output)


def list_declared_sides(camera):
    polygon_m = camera.field_of_view_m.vehicles
    return [item for item in (LEFT_M, RIGHT_M) if is_declared(polygon_m, item)]
