"""Finds covers by the fine texture of the ground, which light keeps and a cover replaces."""

import math
from typing import Final

import cv2
import numpy as np
from numpy.typing import NDArray

from polefuse.camera.detector import Image

_Cells = NDArray[np.bool_]  # [row, column]
_Values = NDArray[np.float32]

_CELL_SIZE_PX: Final = 10
_MAX_GRAIN_LEVEL: Final = 1.0  # Clipping keeps a shadow's edges from outweighing the grain.
_MAX_SHIFT_PX: Final = 4  # of a swaying pole, at _CELL_SIZE_PX; a larger estimate is noise
# A cell has grain if its usual correlation with the snapshot reaches this.
_MIN_USUAL_CORRELATION: Final = 0.25
_MAX_KEPT_SHARE: Final = 0.25  # of the usual correlation, under a cover
_MIN_GRAIN_CELL_COUNT: Final = 8
_MIN_MARKING_COUNT, _MIN_MARKING_CORRELATION = 3, 0.4  # of cells with the snapshot's detail
_TIME_CONSTANT_S: Final = 10.0  # of the usual values, which thus follow dusk, rain and snow
_MIN_COVER_SHARE: Final = 0.04  # of the image
# Differences of logarithms: between the gains of two colours, and from the image's median gain.
_MIN_TINT, _MIN_GAIN = 0.2, 0.2
_BLACK_LEVEL: Final = 4  # bounds the logarithm
_NEIGHBOURHOOD: Final = np.ones((3, 3), np.uint8)


def _count_enclosed(is_area: _Cells, is_marked: _Cells) -> int:
    """Return the number of marked cells in the convex hull of is_area, without its border."""
    hull = is_area.astype(np.uint8)
    cv2.fillConvexPoly(hull, cv2.convexHull(cv2.findNonZero(hull)), 1)
    return int(np.sum(is_marked & (cv2.erode(hull, _NEIGHBOURHOOD) > 0)))


class GrainMonitor:
    """Needs the images of one camera, in order. is_occupied marks the snapshot's road users.

    A cover is an area that has suddenly changed its colour or its level, and lost its grain.
    The first image is compared with the snapshot, since a cover can precede it.
    """

    def __init__(self, snapshot: Image, is_occupied: _Cells) -> None:
        rows, columns = is_occupied.shape
        self._grid_size, self._time_s = (columns, rows), -math.inf
        self._snapshot = self._extract_grain(snapshot)
        self._snapshot_powers = self._average_cells(self._snapshot**2)
        # [row, column]: the correlation, and the logarithm of each colour's level; or NaN
        self._usual = np.full((*is_occupied.shape, 4), np.nan, np.float32)
        self._snapshot_colours = self._measure_colours(snapshot)
        self._snapshot_colours[is_occupied] = np.nan
        self._is_covered = np.zeros_like(is_occupied)

    def find_covers(
        self, image: Image, is_surface: _Cells, is_occupied: _Cells, time_s: float
    ) -> _Cells:
        """Return the covered cells of image, whose monotonic time is time_s.

        The level counts only in is_surface, since moving leaves change it and the grain elsewhere.
        """
        grain = self._align_grain(self._extract_grain(image))
        powers = self._average_cells(grain**2) * self._snapshot_powers
        correlations = self._average_cells(grain * self._snapshot) / np.sqrt(powers + 1e-4)
        colours = self._measure_colours(image)
        values = np.dstack([correlations, colours])
        # A road user that is detected there refutes a cover.
        self._usual[self._is_covered & is_occupied] = np.nan
        if is_first := self._time_s == -math.inf:
            self._usual[..., 1:] = self._snapshot_colours
        np.copyto(self._usual, values, where=np.isnan(self._usual) & ~is_occupied[..., None])
        gains, usual = colours - self._usual[..., 1:], self._usual[..., 0]
        gains -= np.median(np.nan_to_num(gains), axis=(0, 1))
        is_changed = (np.ptp(gains, axis=2) > _MIN_TINT) | (
            is_surface & (np.abs(gains.mean(axis=2)) > _MIN_GAIN)
        )
        areas = (is_changed & ~is_occupied).astype(np.uint8)
        for operation in (cv2.MORPH_CLOSE, cv2.MORPH_OPEN):
            cv2.morphologyEx(areas, operation, _NEIGHBOURHOOD, areas)
        count, labels = cv2.connectedComponents(areas, connectivity=4)
        is_covered = np.zeros(is_occupied.shape, np.bool_)
        if is_first and (is_reference := is_surface & ~is_occupied & (areas == 0)).any():
            # The unchanged ground shows how much of the snapshot's grain this light leaves.
            usual[areas > 0] = np.median(correlations[is_reference])
        # Rain or repaving since the snapshot also replaces the grain, but leaves the markings.
        is_marking = ~is_surface & ~is_occupied & (correlations >= _MIN_MARKING_CORRELATION)
        for is_area in (labels == label for label in range(1, count)):
            # The edge of a shadow in the snapshot resembles grain.
            is_inner = cv2.erode(is_area.astype(np.uint8), _NEIGHBOURHOOD) > 0
            has_grain = is_inner & ~is_occupied & (usual >= _MIN_USUAL_CORRELATION)
            if (
                is_area.mean() >= _MIN_COVER_SHARE
                and has_grain.sum() >= _MIN_GRAIN_CELL_COUNT
                and correlations[has_grain].sum() < _MAX_KEPT_SHARE * usual[has_grain].sum()
                and not (is_first and _count_enclosed(is_area, is_marking) >= _MIN_MARKING_COUNT)
            ):
                is_covered |= is_area
        weight, self._time_s = 1 - math.exp((self._time_s - time_s) / _TIME_CONSTANT_S), time_s
        weights = weight * ~(is_covered | is_occupied)[..., None]
        self._usual += weights * (values - self._usual)
        if is_first:
            self._usual[is_occupied] = np.nan
        self._is_covered = is_covered
        return is_covered

    def _align_grain(self, grain: _Values) -> _Values:
        """Return grain without the image's shift from the snapshot, which decorrelates them."""
        shift_px, _ = cv2.phaseCorrelate(grain, self._snapshot)
        if max(map(abs, shift_px)) > _MAX_SHIFT_PX:
            return grain
        matrix = np.column_stack([np.eye(2), shift_px])
        aligned = cv2.warpAffine(grain, matrix, grain.shape[::-1], borderMode=cv2.BORDER_REFLECT)
        return np.asarray(aligned, np.float32)

    def _measure_colours(self, image: Image) -> _Values:
        return np.log(self._average_cells(image) + _BLACK_LEVEL)

    def _extract_grain(self, image: Image) -> _Values:
        size_px = [_CELL_SIZE_PX * count for count in self._grid_size]
        grey = cv2.cvtColor(image, cv2.COLOR_RGB2GRAY).astype(np.float32)
        reduced = cv2.resize(grey, size_px, interpolation=cv2.INTER_AREA)
        grain = np.asarray(reduced - cv2.blur(reduced, (3, 3)), np.float32)
        return grain.clip(-_MAX_GRAIN_LEVEL, _MAX_GRAIN_LEVEL)

    def _average_cells(self, values: _Values | Image) -> _Values:
        means = cv2.resize(values, self._grid_size, interpolation=cv2.INTER_AREA)
        return np.asarray(means, np.float32)
