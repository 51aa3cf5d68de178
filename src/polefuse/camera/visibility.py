"""Follows which ground a camera's images show, and derives its field of view from that.

A part of the image is hidden if it has no detail, and is either dark or has lost detail of the
snapshot: much of it, or its markings and its brightness. Detail that is only darker than the
surface around it may be a shadow, and does not count. Plain asphalt in daylight and a dim road
whose markings show are both visible. masks.py and grain.py find further hidden parts.
journal/hidden-ground.md has the measurements behind the thresholds.
"""

import math
from typing import Final, NamedTuple

import cv2
import numpy as np
from numpy.typing import NDArray

from polefuse.camera.detector import Image
from polefuse.camera.field_of_view import GroundProjection
from polefuse.camera.geometry import Floats
from polefuse.camera.grain import GrainMonitor
from polefuse.camera.masks import find_masks

_Cells = NDArray[np.bool_]  # [row, column]

_GRID_SIZE: Final = (32, 24)  # the columns and the rows of cells
_CELL_SIZE_PX: Final = 6  # after a reduction of the image, which averages its noise
# A cell's detail is its largest deviation from the local mean, in grey levels.
_MIN_SNAPSHOT_DETAIL: Final = 8.0
# A plain cell's is at most this multiple of the image's median noise, kept within these levels.
_NOISE_FACTOR, _PLAIN_DETAIL_RANGE = 2.5, (1.2, 2.5)
_MAX_DARK_LEVEL: Final = 14
# Of the image. A parked car that the snapshot shows takes less detail with it.
_MIN_LOST_DETAIL_SHARE: Final = 0.04
# An area had a plain surface if this share of its cells was plain. No shadow on that surface has a
# peak over _MAX_SHADOW_RATIO times its level.
_MIN_SURFACE_SHARE, _MAX_SHADOW_RATIO = 0.25, 1.1
_LIT_PERCENTILE: Final = 10  # of its gains in brightness, which are higher where a shadow has left
_MIN_LOST_RATIO: Final = 2.0  # of the markings within an area's outline, to those that remain
# A cover on such a surface hides this many cells of markings, has a new border of this many cells,
# and changes the level by this factor against the rest of the image.
_MIN_MARKING_COUNT, _MIN_BORDER_COUNT, _MIN_COVER_RATIO = 3, 4, 1.3
_NEIGHBOURHOOD: Final = np.ones((3, 3), np.uint8)
_CHECK_INTERVAL_S: Final = 0.25
# A cell is hidden after the first time. Headlights pass within the second, which ends that.
_HIDING_DURATION_S, _RECOVERY_DURATION_S = 1.0, 10.0
_MIN_CHANGED_CELL_COUNT: Final = 16  # of the ground, at 0.25 square metres each
_MIN_VISIBLE_SHARE: Final = 0.1  # of the ground, below which the camera is blind
_GROWTH_INTERVAL_S: Final = 60.0  # Each change leaves the pole's ground unobserved for a while.


class _CellLevels(NamedTuple):
    """The measurements of an image, by [row, column]."""

    has_detail: _Cells
    is_plain: _Cells
    levels: Floats  # the mean grey level
    peaks: Floats  # the highest grey level


def _convert_to_grey(image: Image) -> NDArray[np.uint8]:
    return np.asarray(cv2.cvtColor(image, cv2.COLOR_RGB2GRAY), np.uint8)


def _mark_boxes(edges: Floats) -> _Cells:
    """Return the cells that the boxes of edges [box, 4] touch."""
    is_marked = np.zeros(_GRID_SIZE[::-1], np.bool_)
    for left, top, right, bottom in edges * (_GRID_SIZE * 2):
        is_marked[int(top) : math.ceil(bottom), int(left) : math.ceil(right)] = True
    return is_marked


def _measure_cells(grey: NDArray[np.uint8]) -> _CellLevels:
    columns, rows = _GRID_SIZE
    size_px = columns * _CELL_SIZE_PX, rows * _CELL_SIZE_PX
    reduced = cv2.resize(grey.astype(np.float32), size_px, interpolation=cv2.INTER_AREA)
    smooth = cv2.blur(reduced, (3, 3))
    noise = float(np.median(np.abs(reduced - smooth)))
    shape = rows, _CELL_SIZE_PX, columns, _CELL_SIZE_PX
    details = np.abs(smooth - cv2.blur(reduced, (7, 7))).reshape(shape).max(axis=(1, 3))
    return _CellLevels(
        details >= _MIN_SNAPSHOT_DETAIL,
        details <= np.clip(_NOISE_FACTOR * noise, *_PLAIN_DETAIL_RANGE),
        reduced.reshape(shape).mean(axis=(1, 3)),
        smooth.reshape(shape).max(axis=(1, 3)),
    )


def _select_areas(is_marked: _Cells) -> NDArray[np.uint8]:
    """Return is_marked without the parts that are less than three cells wide."""
    opened = cv2.morphologyEx(is_marked.astype(np.uint8), cv2.MORPH_OPEN, _NEIGHBOURHOOD)
    return np.asarray(opened, np.uint8)


def _is_covered(is_area: _Cells, cells: _CellLevels, snapshot: _CellLevels) -> bool:
    """Return whether the connected plain cells of is_area hide what snapshot shows there."""
    is_lost, is_surface = is_area & snapshot.has_detail, is_area & snapshot.is_plain
    min_lost_count = _MIN_LOST_DETAIL_SHARE * is_area.size
    if is_surface.sum() < _MIN_SURFACE_SHARE * is_area.sum():
        return bool(is_lost.sum() >= min_lost_count)
    gains = (cells.levels + 1) / (snapshot.levels + 1)
    lit_gain, gain = np.percentile(gains[is_surface], [_LIT_PERCENTILE, 50])
    lost_count = np.sum(is_lost & (lit_gain * snapshot.peaks > _MAX_SHADOW_RATIO * cells.levels))
    hull = is_area.astype(np.uint8)
    is_near = cv2.dilate(hull, _NEIGHBOURHOOD, iterations=2) > 0
    cv2.fillConvexPoly(hull, cv2.convexHull(cv2.findNonZero(hull)), 1)
    # A shadow has a border and changes the level too, but the markings in it remain.
    kept_count = np.sum((hull > 0) & snapshot.has_detail & ~cells.is_plain)
    if lost_count < max(_MIN_MARKING_COUNT, _MIN_LOST_RATIO * kept_count):
        return False
    border_count = np.sum(is_near & snapshot.is_plain & ~cells.is_plain)
    ratio = gain / np.median(gains[~is_area]) if border_count >= _MIN_BORDER_COUNT else 1.0
    return bool(lost_count >= min_lost_count or max(ratio, 1 / ratio) > _MIN_COVER_RATIO)


class VisibilityMonitor:
    """Needs the usable images of one camera. edges has the likely road users of snapshot.

    Attributes:
        field_of_view_m: The ground that they show.
    """

    def __init__(self, snapshot: Image, edges: Floats, ground: GroundProjection) -> None:
        self._ground = ground
        grey, is_occupied = _convert_to_grey(snapshot), _mark_boxes(edges)
        cells = _measure_cells(grey)
        # The snapshot's road users may leave, so their detail is no detail of the ground.
        is_near = cv2.dilate(is_occupied.astype(np.uint8), _NEIGHBOURHOOD) > 0
        self._snapshot = cells._replace(
            has_detail=cells.has_detail & ~is_near, is_plain=cells.is_plain & ~is_occupied
        )
        self._grain = GrainMonitor(snapshot, is_occupied)
        self._is_hidden = self._find_hidden_cells(grey, cells) & ~is_occupied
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
        grey, is_occupied, self._checked_s = _convert_to_grey(image), _mark_boxes(edges), time_s
        cells = _measure_cells(grey)
        is_surface = ~(cells.has_detail | self._snapshot.has_detail)
        is_covered = self._grain.find_covers(image, is_surface, is_occupied, time_s)
        is_hidden = self._find_hidden_cells(grey, cells, is_covered)
        # The state of the cells is kept, so that the first good image has the previous field.
        self._is_blind = self._ground.sample_image(~is_hidden).mean() < _MIN_VISIBLE_SHARE
        if self._is_blind:
            return False
        # A road user says nothing about the ground behind it.
        is_hidden[is_occupied] = self._is_hidden[is_occupied]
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

    def _find_hidden_cells(
        self, grey: NDArray[np.uint8], cells: _CellLevels, is_covered: _Cells | bool = False
    ) -> _Cells:
        snapshot = self._snapshot
        count, labels = cv2.connectedComponents(_select_areas(cells.is_plain), connectivity=4)
        labels = np.asarray(labels, np.int64)
        lost_counts = np.bincount(labels[snapshot.has_detail], minlength=count)
        is_hidden = _select_areas(cells.is_plain & (cells.levels < _MAX_DARK_LEVEL))
        for label in 1 + np.flatnonzero(lost_counts[1:] >= _MIN_MARKING_COUNT):
            if _is_covered(labels == label, cells, snapshot):
                is_hidden[labels == label] = 1
        is_hidden[is_covered] = 1
        is_masked = cv2.resize(find_masks(grey), _GRID_SIZE, interpolation=cv2.INTER_AREA) > 0
        # The border of a hidden area looks like detail.
        return np.asarray(cv2.dilate(is_hidden, _NEIGHBOURHOOD), np.bool_) | is_masked
