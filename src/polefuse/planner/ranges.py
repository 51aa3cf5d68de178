"""The range up to which a pole has to send tokens, so that they cover its intersection."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import SCORED_RADIUS_M
from polefuse.planner.hints import get_hint_headers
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
