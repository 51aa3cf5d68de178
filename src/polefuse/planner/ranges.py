"""The range up to which a pole has to send tokens, so that they cover its intersection."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import SCORED_RADIUS_M
from polefuse.planner.hints import CENTRE_STEP_M, get_hint_headers
from polefuse.wire.plan import Plan

# The codec of detections clips longer ranges, which misplaces objects by tens of metres.
_MAX_CODED_RANGE_M: Final = 150
_TRACKING_MARGIN_M: Final = 10.0


def _compute_far_edges_m(layout: SectorLayout) -> NDArray[np.float64]:
    offsets_xy_m = layout.pole_xy_m - layout.intersection_xy_m[layout.pole_intersection_rows]
    return np.asarray(np.hypot(*offsets_xy_m.T) + SCORED_RADIUS_M)


def compute_ranges_m(layout: SectorLayout) -> NDArray[np.uint8]:
    """Return each pole's lowest max_range_m."""
    ranges_m = _compute_far_edges_m(layout) + _TRACKING_MARGIN_M
    return np.minimum(ranges_m, _MAX_CODED_RANGE_M).astype(np.uint8)


def find_uncovered_intersections(layout: SectorLayout) -> NDArray[np.bool_]:
    """Return, per intersection, whether each of its poles is too far away to code all of it."""
    rows = layout.pole_intersection_rows[_compute_far_edges_m(layout) <= _MAX_CODED_RANGE_M]
    return np.isin(np.arange(layout.intersection_count), rows, invert=True)


def extend_ranges(plan: Plan, ranges_m: NDArray[np.uint8]) -> None:
    """Raise max_range_m in the hints of plan to ranges_m."""
    limits_m = get_hint_headers(plan.hints)["max_range_m"]
    np.maximum(limits_m, ranges_m, out=limits_m, where=plan.hint_lengths > 0)


def encode_centres(layout: SectorLayout) -> NDArray[np.int8]:
    """Return [pole, 2]: centre_x and centre_y of each pole's hints."""
    offsets_xy_m = layout.intersection_xy_m[layout.pole_intersection_rows] - layout.pole_xy_m
    steps = offsets_xy_m @ [1, 1j] * np.exp(-1j * layout.pole_heading_rad) / CENTRE_STEP_M
    steps[np.abs(steps) > np.iinfo(np.int8).max] = 0
    return np.asarray(np.rint(np.column_stack([steps.real, steps.imag])), np.int8)


def write_centres(plan: Plan, centres: NDArray[np.int8]) -> None:
    """Store the result of encode_centres in the hints of plan."""
    headers = get_hint_headers(plan.hints)
    headers["centre_x"], headers["centre_y"] = centres.T
