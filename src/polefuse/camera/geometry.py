"""A pinhole camera above flat ground. The world is pole-local, with z upwards."""

from typing import Final, NamedTuple

import cv2
import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

_UNDISTORTION_CRITERIA: Final = (cv2.TERM_CRITERIA_COUNT | cv2.TERM_CRITERIA_EPS, 50, 1e-3)


class CameraModel(NamedTuple):
    """Pixels are those of the snapshot. The camera's axes are right, down and forwards."""

    size_px: tuple[int, int]  # width, height
    matrix: Floats  # [3, 3]
    distortion: Floats  # k1, k2, p1, p2, k3
    rotation: Floats  # [3, 3], from the world to the camera
    position_m: Floats  # [3]

    @property
    def focal_length_px(self) -> float:
        return float(self.matrix[0, 0])

    def transform_points(self, points_m: Floats) -> Floats:
        """Return points_m [..., 3] in the camera's axes."""
        return (points_m - self.position_m) @ self.rotation.T

    def normalize_pixels(self, pixels: Floats) -> Floats:
        """Return pixels [point, 2] without distortion, as x / z and y / z in the camera's axes."""
        points = np.ascontiguousarray(pixels, np.float64).reshape(-1, 1, 2)
        normalized = cv2.undistortPoints(
            points, self.matrix, self.distortion, criteria=_UNDISTORTION_CRITERIA
        )
        return np.asarray(normalized, np.float64).reshape(-1, 2)

    def project_points(self, points_m: Floats) -> Floats:
        """Return the pixels of points_m [..., 3]; NaN for those that the lens does not image."""
        x, y, z = np.moveaxis(self.transform_points(points_m), -1, 0)
        z = np.where(z > 0, z, np.nan)
        x, y, (k1, k2, p1, p2, k3) = x / z, y / z, self.distortion
        r2 = x**2 + y**2
        # Far outside the image, the polynomial turns back and would map into it again.
        r2[1 + r2 * (3 * k1 + r2 * (5 * k2 + r2 * 7 * k3)) <= 0] = np.nan
        scale = 1 + r2 * (k1 + r2 * (k2 + r2 * k3))
        u = x * scale + 2 * p1 * x * y + p2 * (r2 + 2 * x**2)
        v = y * scale + 2 * p2 * x * y + p1 * (r2 + 2 * y**2)
        return np.asarray(np.stack([u, v], -1) * self.focal_length_px + self.matrix[:2, 2])

    def locate_pixels(self, pixels: Floats) -> Floats:
        """Return the ground's x and y at pixels [point, 2]; NaN above the horizon."""
        rays = np.column_stack([self.normalize_pixels(pixels), np.ones(len(pixels))])
        rays = rays @ self.rotation
        distances = self.position_m[2] / np.where(rays[:, 2] < 0, -rays[:, 2], np.nan)
        return np.asarray(self.position_m[:2] + rays[:, :2] * distances[:, None])


def add_height(points_xy_m: Floats, height_m: float = 0.0) -> Floats:
    """Return points_xy_m [..., 2] with a third coordinate."""
    return np.concatenate([points_xy_m, np.full((*points_xy_m.shape[:-1], 1), height_m)], -1)
