"""Finds the privacy masks that a camera draws in one colour, by the texture that they lack."""

from typing import Final

import cv2
import numpy as np
from numpy.typing import NDArray

# A pixel is constant if its neighbourhood spans at most _MAX_LEVEL_RANGE grey levels.
_NEIGHBOURHOOD, _MAX_LEVEL_RANGE = np.ones((5, 5), np.uint8), 1
_MIN_AREA_SHARE: Final = 0.004  # of the image
# An encoder also makes areas constant, but those are ragged or have a gradient.
_MIN_SOLIDITY, _MAX_LEVEL_DEVIATION = 0.85, 0.5
# Of the pixels within _MARGIN_PX around a mask, at most this share is constant.
_MARGIN_PX, _MAX_CONSTANT_SHARE = 16, 0.3
# The level changes by _MIN_STEP along _MIN_SHARP_SHARE of a mask's border, unless the mask has
# _MIN_LARGE_SHARE of the image.
_MIN_STEP, _MIN_SHARP_SHARE, _MIN_LARGE_SHARE = 6, 0.7, 0.015
_MAX_BLACK_LEVEL: Final = 4  # Dark clothes are constant too, so only a large black area counts.
_MAX_LEVEL: Final = 245  # Overexposed markings are constant too.


def find_masks(grey: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Return [row, column]: 255 where grey has a mask, and otherwise 0."""
    ranges = cv2.morphologyEx(grey, cv2.MORPH_GRADIENT, _NEIGHBOURHOOD)
    is_constant = (ranges <= _MAX_LEVEL_RANGE).astype(np.uint8)
    _, labels, statistics, _ = cv2.connectedComponentsWithStats(is_constant, connectivity=4)
    masks = np.zeros_like(grey)
    for label in 1 + np.flatnonzero(statistics[1:, 4] >= _MIN_AREA_SHARE * grey.size):
        left, top, width, height, area = statistics[label].tolist()
        window = np.s_[
            max(top - _MARGIN_PX, 0) : top + height + _MARGIN_PX,
            max(left - _MARGIN_PX, 0) : left + width + _MARGIN_PX,
        ]
        inside = (labels[window] == label).astype(np.uint8)
        level, deviation = (item.item() for item in cv2.meanStdDev(grey[window], mask=inside))
        if level > _MAX_LEVEL or deviation > _MAX_LEVEL_DEVIATION:
            continue
        hull = cv2.convexHull(cv2.findNonZero(inside))
        near = cv2.dilate(inside, _NEIGHBOURHOOD, iterations=2)
        steps = np.abs(grey[window][cv2.dilate(near, _NEIGHBOURHOOD) > near] - level)
        is_sharp = np.sum(steps >= _MIN_STEP) > _MIN_SHARP_SHARE * len(steps)
        if (
            ((is_sharp and level > _MAX_BLACK_LEVEL) or area >= _MIN_LARGE_SHARE * grey.size)
            and not inside.all()
            and area >= _MIN_SOLIDITY * cv2.contourArea(hull)
            and cv2.mean(is_constant[window], 1 - inside)[0] <= _MAX_CONSTANT_SHARE
        ):
            masks[window] |= 255 * inside
    return masks
