"""Learns the bearings in which each pole's camera detects objects.

A bin's visibility is (seen + c / 2) / (seen + missed + c). `seen` counts the pole's own camera
tokens, and `missed` counts, with less weight, objects that two other poles agreed on and it lacked.
"""

import cmath
import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.state import CATEGORY_COUNT
from polefuse.fusion.poles import BEARING_BIN_COUNT, find_bearing_bin
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel

_PRIOR_COUNT: Final = 0.5
# Inside its field a camera misses about half of the objects, and outside it detects none.
_MISS_WEIGHT: Final = 0.05
# Each count decays by this fraction per observation in its bin, so an empty road changes nothing.
_DECAY: Final = 0.002
_RANGE_MARGIN_M: Final = 2.0  # beyond a bin's furthest sighting


def _list_bin_directions() -> NDArray[np.complex128]:
    """Return the middle of each bin of find_bearing_bin, which divides a diamond evenly."""
    turns = (np.arange(BEARING_BIN_COUNT) + 0.5) / BEARING_BIN_COUNT
    corners = [cmath.rect(1, index * math.pi / 2) for index in range(5)]
    return np.asarray(np.interp(4 * turns, range(5), corners), np.complex128)


_BIN_DIRECTIONS: Final = _list_bin_directions()


@internal_kernel
def add_detection(monitor: Record, direction: complex) -> None:
    """Count a camera token. direction is in the axes that the survey implies."""
    index = find_bearing_bin(direction.real, direction.imag)
    monitor.seen_counts[index] += 1 - _DECAY * monitor.seen_counts[index]
    monitor.missed_counts[index] *= 1 - 10 * _DECAY * (monitor.missed_counts[index] > 1e-3)


@internal_kernel
def extend_view(monitor: Record, sighting: Record) -> None:
    """Record that the pole sees the category of sighting as far as it, with any sensor."""
    index = find_bearing_bin(sighting.direction.real, sighting.direction.imag)
    range_m = sighting.range_m + _RANGE_MARGIN_M
    # A pole that detects a pedestrian also detects larger users there, but not the reverse.
    for category in range(sighting.category, CATEGORY_COUNT):
        seen_m = monitor.seen_ranges_m[category, index]
        monitor.seen_ranges_m[category, index] = max(seen_m, range_m)


@internal_kernel
def is_in_view(monitor: Record, offset_m: complex, category: int) -> bool:
    """Return whether the pole has seen category at offset_m, or further in that direction."""
    range_m = monitor.seen_ranges_m[category, find_bearing_bin(offset_m.real, offset_m.imag)]
    return bool(offset_m.real**2 + offset_m.imag**2 < range_m**2)


@internal_kernel
def add_miss(monitor: Record, index: int, count: float) -> None:
    """Count objects in bin index for which the pole has no token."""
    monitor.missed_counts[index] += count * (_MISS_WEIGHT - _DECAY * monitor.missed_counts[index])
    monitor.seen_counts[index] *= 1 - count * _DECAY * (monitor.seen_counts[index] > 1e-3)


@internal_kernel
def compute_visibility(monitor: Record, index: int) -> float:
    """Return the probability that bin index is in the camera's field."""
    seen, missed = monitor.seen_counts[index], monitor.missed_counts[index]
    return float((seen + _PRIOR_COUNT / 2) / (seen + missed + _PRIOR_COUNT))


@internal_kernel
def publish_visibilities(monitor: Record, pole: Record) -> None:
    """Set pole.visibilities, whose bins are in sector axes."""
    for index in range(BEARING_BIN_COUNT):
        direction = _BIN_DIRECTIONS[index] * monitor.survey_rotation
        source = find_bearing_bin(direction.real, direction.imag)
        pole.visibilities[index] = compute_visibility(monitor, source)
