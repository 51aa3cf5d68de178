"""Fits a camera model to control points on the ground.

A homography alone maps only the ground. The full model also gives the camera's height, which
locates the upright body behind a box.
"""

import math
from typing import Final, NamedTuple

import cv2
import numpy as np

from polefuse.camera.geometry import CameraModel, Floats, add_height
from polefuse.camera.settings import CameraSettings, Lens
from polefuse.errors import InputError

_MIN_POINT_COUNT: Final = 4
# The least deviation of the points from a line, on the ground and as a share of their length.
_MIN_SPREAD_M, _MIN_SPREAD_SHARE = 0.3, 0.02
_FIELD_LIMITS_DEG: Final = (2.0, 150.0)
_FOCAL_STEP_COUNT, _FOCAL_ROUND_COUNT = 16, 4
# The points determine the focal length if one that is this much shorter fits worse by this much.
_FOCAL_TEST_RATIO, _MIN_FOCAL_CONTRAST_PX = 1.5, 0.5
_HEIGHT_LIMITS_M: Final = (1.5, 100.0)
# A point is wrong if it exceeds both errors. The second is a share of the image's width.
_MAX_ERROR_M, _MAX_ERROR_SHARE = 1.0, 0.004


class Calibration(NamedTuple):
    """A fitted model, and its error at each control point."""

    model: CameraModel
    errors_m: Floats
    errors_px: Floats


def _compute_focal_length_px(width_px: int, field_deg: float) -> float:
    return width_px / 2 / math.tan(math.radians(field_deg) / 2)


def _validate_points(pixels: Floats, points_m: Floats, size_px: tuple[int, int]) -> None:
    if len(pixels) < _MIN_POINT_COUNT:
        raise InputError(f"it has {len(pixels)} points, expected at least {_MIN_POINT_COUNT}")
    for index, pixel in enumerate(pixels):
        if (pixel < 0).any() or (pixel > size_px).any():
            width, height = size_px
            raise InputError(f"point {index + 1} is outside the snapshot of {width}x{height}")
    for points, min_spread in ((points_m, _MIN_SPREAD_M), (pixels, 2.0)):
        distinct = np.unique(points, axis=0)
        for index in range(len(distinct)):
            others = np.delete(distinct, index, axis=0)
            length, spread = 0.0, 0.0
            if len(others) >= _MIN_POINT_COUNT - 1:
                length, spread = np.linalg.svd(others - others.mean(axis=0), compute_uv=False)
            if spread < max(min_spread, _MIN_SPREAD_SHARE * length):
                raise InputError(
                    "its points coincide, or all but one lie on a line; expected four that form "
                    "a wide quadrilateral"
                )


def _fit_pose(
    pixels: Floats, points_m: Floats, size_px: tuple[int, int], lens: Lens, focal_length_px: float
) -> tuple[float, CameraModel]:
    """Return the root mean square error in pixels, and the model."""
    u, v = lens.principal_point_px or (size_px[0] / 2, size_px[1] / 2)
    matrix = np.array([[focal_length_px, 0, u], [0, focal_length_px, v], [0, 0, 1]])
    distortion = np.array([*lens.distortion, 0, 0, 0, 0, 0][:5], np.float64)
    arguments = add_height(points_m), pixels, matrix, distortion
    _, axis, translation = cv2.solvePnP(*arguments, flags=cv2.SOLVEPNP_IPPE)
    axis, translation = cv2.solvePnPRefineLM(*arguments, axis, translation)
    rotation = np.asarray(cv2.Rodrigues(axis)[0], np.float64)
    model = CameraModel(size_px, matrix, distortion, rotation, -rotation.T @ translation.ravel())
    squares = (model.project_points(add_height(points_m)) - pixels) ** 2
    return float(np.nan_to_num(np.sqrt(squares.sum(axis=1).mean()), nan=math.inf)), model


def _search_focal_length(
    pixels: Floats, points_m: Floats, size_px: tuple[int, int], lens: Lens
) -> tuple[float, bool]:
    """Return the focal length in pixels that fits best, and whether the points determine it."""
    longest_px, shortest_px = (_compute_focal_length_px(size_px[0], d) for d in _FIELD_LIMITS_DEG)
    for _ in range(_FOCAL_ROUND_COUNT):
        lengths_px = np.geomspace(shortest_px, longest_px, _FOCAL_STEP_COUNT).tolist()
        errors_px = [_fit_pose(pixels, points_m, size_px, lens, item)[0] for item in lengths_px]
        index = int(np.argmin(errors_px))
        shortest_px = lengths_px[max(index - 1, 0)]
        longest_px = lengths_px[min(index + 1, _FOCAL_STEP_COUNT - 1)]
    other_px, _ = _fit_pose(pixels, points_m, size_px, lens, lengths_px[index] / _FOCAL_TEST_RATIO)
    return lengths_px[index], other_px**2 > errors_px[index] ** 2 + _MIN_FOCAL_CONTRAST_PX**2


def _fit_camera(camera: CameraSettings, size_px: tuple[int, int]) -> Calibration:
    pixels = np.array([point.pixel for point in camera.points], np.float64)
    points_m = np.array([point.position_m for point in camera.points], np.float64)
    _validate_points(pixels, points_m, size_px)
    lens, is_determined = camera.lens, True
    if lens.horizontal_field_deg:
        focal_length_px = _compute_focal_length_px(size_px[0], lens.horizontal_field_deg)
    elif lens.focal_length_px:
        focal_length_px = lens.focal_length_px
    else:
        focal_length_px, is_determined = _search_focal_length(pixels, points_m, size_px, lens)
    _, model = _fit_pose(pixels, points_m, size_px, lens, focal_length_px)
    if (height_m := model.position_m[2]) < 0:
        raise InputError(
            "its points are mirrored or in the wrong order; y is to the left of the pole's heading"
        )
    errors_m = np.linalg.norm(model.locate_pixels(pixels) - points_m, axis=1)
    errors_px = np.linalg.norm(model.project_points(add_height(points_m)) - pixels, axis=1)
    if (~(errors_m <= _MAX_ERROR_M) & ~(errors_px <= _MAX_ERROR_SHARE * size_px[0])).any():
        listed = ", ".join(f"{error_m:.1f}" for error_m in np.nan_to_num(errors_m, nan=math.inf))
        raise InputError(
            f"its points contradict each other, with errors of {listed} m; check point "
            f"{errors_px.argmax() + 1} first, or give the distortion of a wide-angle lens"
        )
    if not is_determined:
        raise InputError(
            "its points do not determine the focal length; spread them further, or set "
            "lens.horizontal_field_deg"
        )
    if not _HEIGHT_LIMITS_M[0] <= height_m <= _HEIGHT_LIMITS_M[1]:
        raise InputError(
            f"its points put it {height_m:.1f} m above the ground, expected "
            f"{_HEIGHT_LIMITS_M[0]:g} to {_HEIGHT_LIMITS_M[1]:g} m"
        )
    return Calibration(model, errors_m, errors_px)


def calibrate_camera(camera: CameraSettings, size_px: tuple[int, int]) -> Calibration:
    """Fit a model to the points of camera, whose snapshot has the width and height size_px."""
    try:
        return _fit_camera(camera, size_px)
    except cv2.error:
        raise InputError(f"camera {camera.name!r}: no camera pose fits its points") from None
    except InputError as error:
        raise InputError(f"camera {camera.name!r}: {error}") from None
