"""Follows which ground a camera's images show, and derives its field of view from that.

A part of the image is hidden if it has no detail, and is either dark or had much detail in the
snapshot. Plain asphalt in daylight and a dim road whose markings show are both visible.
journal/hidden-ground.md has the measurements behind the thresholds.
"""

import math
from typing import Final

import cv2
import numpy as np
from numpy.typing import NDArray

from polefuse.camera.detector import Image
from polefuse.camera.field_of_view import GroundProjection
from polefuse.camera.geometry import Floats

_Cells = NDArray[np.bool_]  # [row, column]

_GRID_SIZE: Final = (32, 24)  # the columns and the rows of cells
_CELL_SIZE_PX: Final = 6  # after a reduction of the image, which averages its noise
# A cell's detail is its largest deviation from the local mean, in grey levels.
_MIN_SNAPSHOT_DETAIL: Final = 8.0
# A plain cell's is at most this multiple of the image's median noise, kept within these levels.
_NOISE_FACTOR, _PLAIN_DETAIL_RANGE = 2.5, (1.2, 2.5)
_MAX_DARK_LEVEL: Final = 14
# Of the image. A shadow or a parked car that the snapshot shows takes less detail with it.
_MIN_LOST_DETAIL_SHARE: Final = 0.04
_NEIGHBOURHOOD: Final = np.ones((3, 3), np.uint8)
_CHECK_INTERVAL_S: Final = 0.25
# A cell is hidden after the first time. Headlights pass within the second, which ends that.
_HIDING_DURATION_S, _RECOVERY_DURATION_S = 1.0, 10.0
_MIN_CHANGED_CELL_COUNT: Final = 16  # of the ground, at 0.25 square metres each
_MIN_VISIBLE_SHARE: Final = 0.1  # of the ground, below which the camera is blind
_GROWTH_INTERVAL_S: Final = 60.0  # Each change leaves the pole's ground unobserved for a while.


def _measure_cells(image: Image) -> tuple[Floats, Floats, float]:
    """Return each cell's detail and its mean grey level, and the median noise of image."""
    columns, rows = _GRID_SIZE
    size_px = columns * _CELL_SIZE_PX, rows * _CELL_SIZE_PX
    grey = cv2.cvtColor(image, cv2.COLOR_RGB2GRAY).astype(np.float32)
    reduced = cv2.resize(grey, size_px, interpolation=cv2.INTER_AREA)
    smooth = cv2.blur(reduced, (3, 3))
    noise = float(np.median(np.abs(reduced - smooth)))
    details = np.abs(smooth - cv2.blur(reduced, (7, 7)))
    shape = rows, _CELL_SIZE_PX, columns, _CELL_SIZE_PX
    levels = reduced.reshape(shape).mean(axis=(1, 3))
    return details.reshape(shape).max(axis=(1, 3)), levels, noise


def _select_areas(is_marked: _Cells) -> NDArray[np.uint8]:
    """Return is_marked without the parts that are less than three cells wide."""
    opened = cv2.morphologyEx(is_marked.astype(np.uint8), cv2.MORPH_OPEN, _NEIGHBOURHOOD)
    return np.asarray(opened, np.uint8)


class VisibilityMonitor:
    """Needs the usable images of one camera.

    Attributes:
        field_of_view_m: The ground that they show.
    """

    def __init__(self, snapshot: Image, ground: GroundProjection) -> None:
        self._ground = ground
        self._has_detail = _measure_cells(snapshot)[0] >= _MIN_SNAPSHOT_DETAIL
        self._is_hidden = self._find_hidden_cells(snapshot)
        self._is_withdrawn = self._is_hidden.copy()  # from field_of_view_m
        self._agreed_s = np.full(self._is_hidden.shape, -math.inf)  # an image, with _is_hidden
        self._checked_s = self._declared_s = -math.inf
        self._is_blind = False
        self.field_of_view_m = ground.compute_field_of_view(self._is_withdrawn)

    def add_image(self, image: Image, edges: Floats, time_s: float) -> bool:
        """Return whether image, at the monotonic time_s, shows enough of the ground.

        edges [box, 4] has its likely road users, as in Boxes.
        """
        if time_s - self._checked_s < _CHECK_INTERVAL_S and not self._is_blind:
            return True
        is_hidden, self._checked_s = self._find_hidden_cells(image), time_s
        # The state of the cells is kept, so that the first good image has the previous field.
        self._is_blind = self._ground.sample_image(~is_hidden).mean() < _MIN_VISIBLE_SHARE
        if self._is_blind:
            return False
        # A road user says nothing about the ground behind it.
        for left, top, right, bottom in edges * (_GRID_SIZE * 2):
            box = np.s_[int(top) : math.ceil(bottom), int(left) : math.ceil(right)]
            is_hidden[box] = self._is_hidden[box]
        durations_s = np.where(is_hidden, _HIDING_DURATION_S, _RECOVERY_DURATION_S)
        self._is_hidden = np.where(
            time_s - self._agreed_s >= durations_s, is_hidden, self._is_hidden
        )
        self._agreed_s[self._is_hidden == is_hidden] = time_s
        self._update_field(time_s)
        return True

    def _update_field(self, time_s: float) -> None:
        def is_significant(cells: _Cells) -> bool:
            return int(self._ground.sample_image(cells).sum()) >= _MIN_CHANGED_CELL_COUNT

        may_grow = time_s - self._declared_s >= _GROWTH_INTERVAL_S
        if may_grow and is_significant(self._is_withdrawn & ~self._is_hidden):
            self._is_withdrawn = self._is_hidden.copy()
        elif is_significant(self._is_hidden & ~self._is_withdrawn):
            self._is_withdrawn |= self._is_hidden
        else:
            return
        self.field_of_view_m = self._ground.compute_field_of_view(self._is_withdrawn)
        self._declared_s = time_s

    def _find_hidden_cells(self, image: Image) -> _Cells:
        details, levels, noise = _measure_cells(image)
        is_plain = details <= np.clip(_NOISE_FACTOR * noise, *_PLAIN_DETAIL_RANGE)
        count, labels = cv2.connectedComponents(_select_areas(is_plain), connectivity=4)
        labels = np.asarray(labels, np.int64)
        lost_counts = np.bincount(labels[self._has_detail], minlength=count)
        is_covered = (labels > 0) & (lost_counts[labels] >= _MIN_LOST_DETAIL_SHARE * labels.size)
        is_hidden = _select_areas(is_plain & (levels < _MAX_DARK_LEVEL)) | is_covered
        # The border of a hidden area looks like detail.
        return np.asarray(cv2.dilate(is_hidden, _NEIGHBOURHOOD), np.bool_)
