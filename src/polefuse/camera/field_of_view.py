"""The ground on which a calibrated camera and its detector find road users."""

from collections.abc import Container
from typing import Final

import cv2
import numpy as np
from numpy.typing import NDArray

from polefuse.camera.geometry import CameraModel, Floats, add_height
from polefuse.camera.inner_polygon import fit_inner_polygon
from polefuse.camera.settings import MAX_RANGE_M
from polefuse.constants import CAR, PEDESTRIAN
from polefuse.wire.field_of_view import MAX_VERTEX_COUNT, FieldOfView, Polygon

_CELL_SIZE_M: Final = 0.5
# A detector misses objects that span fewer pixels of its input.
_MIN_OBJECT_SIZE_PX: Final = 20
_OBJECT_SIZES_M: Final = {CAR: 2.2, PEDESTRIAN: 1.7}  # for each polygon of a FieldOfView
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


class GroundProjection:
    """Relates the pixels of model to the ground. input_scale is the detector's pixels per those.

    class_indices holds the classes that the detector can report.
    """

    def __init__(
        self,
        model: CameraModel,
        region: NDArray[np.bool_],
        input_scale: float,
        class_indices: Container[int] = (CAR, PEDESTRIAN),
    ) -> None:
        axis_m = np.arange(-MAX_RANGE_M, MAX_RANGE_M, _CELL_SIZE_M)
        points_m = np.stack(np.meshgrid(axis_m, axis_m), -1)
        pixels = model.project_points(add_height(points_m))
        is_seen = find_inner_pixels(region, pixels)
        raised_px = model.project_points(add_height(points_m, _MIN_VISIBLE_HEIGHT_M))
        is_seen &= find_inner_pixels(np.ones_like(region), raised_px)
        is_seen &= np.linalg.norm(points_m, axis=-1) < MAX_RANGE_M
        depths_m = model.transform_points(add_height(points_m))[..., 2]
        max_depth_per_size = model.focal_length_px * input_scale / _MIN_OBJECT_SIZE_PX
        layers = np.array(
            [
                is_seen & (depths_m < max_depth_per_size * size_m) & (class_index in class_indices)
                for class_index, size_m in _OBJECT_SIZES_M.items()
            ]
        )
        left, top, width, height = cv2.boundingRect(np.asarray(layers.any(axis=0), np.uint8))
        window = np.s_[top : top + max(height, 1), left : left + max(width, 1)]
        self._layers, self._origin_m = layers[:, *window], points_m[top, left]
        self._is_ground = np.asarray(self._layers.any(axis=0))
        # [ground cell, 2], as shares of the image's size
        self._image_points = pixels[window][self._is_ground] / model.size_px

    def sample_image(self, values: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return values [row, column], which span the image, at each cell of the ground."""
        columns, rows = (self._image_points * values.shape[::-1]).astype(np.int64).T
        return np.asarray(values[rows, columns])

    def compute_field_of_view(self, is_hidden: NDArray[np.bool_] | None = None) -> FieldOfView:
        """Return where the camera sees road users. is_hidden [row, column] spans the image."""
        is_visible = self._is_ground.copy()
        if is_hidden is not None:
            is_visible[self._is_ground] = ~self.sample_image(is_hidden)
        polygons_m = (
            fit_inner_polygon(layer & is_visible, MAX_VERTEX_COUNT) * _CELL_SIZE_M + self._origin_m
            for layer in self._layers
        )
        return FieldOfView(*(tuple(map(tuple, item.tolist())) for item in polygons_m))
