"""The ground on which a calibrated camera and its detector find road users."""

from typing import Final

import cv2
import numpy as np
from numpy.typing import NDArray

from polefuse.camera.geometry import CameraModel, Floats, add_height
from polefuse.camera.settings import MAX_RANGE_M
from polefuse.wire.field_of_view import MAX_VERTEX_COUNT, FieldOfView, Polygon

_CELL_SIZE_M: Final = 0.5
_TOLERANCE_M: Final = 0.75  # of a polygon, unless it would then have too many vertices
# A detector misses objects that span fewer pixels of its input.
_MIN_OBJECT_SIZE_PX: Final = 20
_VEHICLE_SIZE_M, _PEDESTRIAN_SIZE_M = 2.2, 1.7
# A road user is found if the image shows it from the ground to this height.
_MIN_VISIBLE_HEIGHT_M: Final = 1.0


def draw_region(size_px: tuple[int, int], region_px: Polygon) -> NDArray[np.bool_]:
    """Return [row, column]: the pixels inside region_px, or all of them if that is empty."""
    mask = np.full(size_px[::-1], not region_px, np.uint8)
    if region_px:
        cv2.fillPoly(mask, [np.round(region_px).astype(np.int32)], (1,))
    return mask.astype(np.bool_)


def find_inner_pixels(region: NDArray[np.bool_], pixels: Floats) -> NDArray[np.bool_]:
    """Return which of pixels [..., 2] lie in the image, and there in region."""
    is_inside = np.asarray(((pixels >= 0) & (pixels < region.shape[::-1])).all(axis=-1))
    columns, rows = pixels[is_inside].astype(np.int64).T
    is_inside[is_inside] = region[rows, columns]
    return is_inside


def _trace_polygon(is_seen: NDArray[np.bool_]) -> Polygon:
    """Return the outline of the largest connected part of the grid is_seen."""
    contours, _ = cv2.findContours(
        is_seen.astype(np.uint8), cv2.RETR_EXTERNAL, cv2.CHAIN_APPROX_SIMPLE
    )
    if not contours:
        return ()
    contour, tolerance = max(contours, key=cv2.contourArea), _TOLERANCE_M / _CELL_SIZE_M
    while len(vertices := cv2.approxPolyDP(contour, tolerance, True)) > MAX_VERTEX_COUNT:
        tolerance *= 1.2
    vertices_m = vertices.reshape(-1, 2) * _CELL_SIZE_M - MAX_RANGE_M
    return tuple((x_m, y_m) for x_m, y_m in vertices_m.tolist()) if len(vertices) > 2 else ()


def compute_field_of_view(
    model: CameraModel, region: NDArray[np.bool_], input_scale: float
) -> FieldOfView:
    """Return where model sees road users. input_scale is the detector's pixels per its own."""
    axis_m = np.arange(-MAX_RANGE_M, MAX_RANGE_M, _CELL_SIZE_M)
    points_m = np.stack(np.meshgrid(axis_m, axis_m), -1)
    is_seen = find_inner_pixels(region, model.project_points(add_height(points_m)))
    raised_px = model.project_points(add_height(points_m, _MIN_VISIBLE_HEIGHT_M))
    is_seen &= find_inner_pixels(np.ones_like(region), raised_px)
    is_seen &= np.linalg.norm(points_m, axis=-1) < MAX_RANGE_M
    depths_m = model.transform_points(add_height(points_m))[..., 2]
    max_depth_per_size = model.focal_length_px * input_scale / _MIN_OBJECT_SIZE_PX
    return FieldOfView(
        *(
            _trace_polygon(is_seen & (depths_m < max_depth_per_size * size_m))
            for size_m in (_VEHICLE_SIZE_M, _PEDESTRIAN_SIZE_M)
        )
    )
