"""The range up to which a pole has to send tokens, so that they cover its intersection."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import SCORED_RADIUS_M
from polefuse.planner.hints import RANK_BY_VALUE, get_hint_headers
from polefuse.wire.long_range import MAX_LONG_RANGE_M, has_long_range_code
from polefuse.wire.plan import Plan

# Beyond the first range, a bundle's own code is coarser than the long-range code. It clips ranges
# beyond the second, which misplaces objects by tens of metres.
_MAX_FITTED_RANGE_M: Final = 100
_MAX_CODED_RANGE_M: Final = 150
_TRACKING_MARGIN_M: Final = 10.0
# It encloses the square of the coverage map. The cells beyond it follow RangeCoverage.limits_m.
_NEAR_RADIUS_M: Final = 60.0


class PoleRanges(NamedTuple):
    """The ranges in each pole's hints."""

    limits_m: NDArray[np.uint8]  # [pole], the lowest max_range_m
    published_m: NDArray[np.uint8] | None  # [pole], see get_range_m; None if all are 0


def _list_published_ranges_m(layout: SectorLayout) -> NDArray[np.float64]:
    """Return [pole]: the range_m of its intersection, or 0 for the default."""
    ranges_m = np.zeros(layout.intersection_count)
    for item in layout.ranges:
        ranges_m[item.row] = item.range_m
    return ranges_m[layout.pole_intersection_rows]


def _compute_far_edges_m(layout: SectorLayout, max_radius_m: float = np.inf) -> NDArray[np.float64]:
    offsets_xy_m = layout.pole_xy_m - layout.intersection_xy_m[layout.pole_intersection_rows]
    radii_m = np.clip(_list_published_ranges_m(layout), SCORED_RADIUS_M, max_radius_m)
    return np.asarray(np.hypot(*offsets_xy_m.T) + radii_m)


def find_long_range_poles(layout: SectorLayout, bundle: ModelBundle) -> NDArray[np.bool_]:
    """Return, per pole, whether its grants for bundle have is_long_range."""
    return (_compute_far_edges_m(layout) > _MAX_FITTED_RANGE_M) & has_long_range_code(bundle)


def compute_ranges_m(layout: SectorLayout, bundle: ModelBundle) -> PoleRanges:
    """Return the ranges with which the poles cover their intersections."""
    ranges_m = _compute_far_edges_m(layout) + _TRACKING_MARGIN_M
    limit_m = MAX_LONG_RANGE_M if has_long_range_code(bundle) else _MAX_CODED_RANGE_M
    published_m = np.ceil(_list_published_ranges_m(layout)).astype(np.uint8)
    limits_m = np.minimum(ranges_m, limit_m).astype(np.uint8)
    return PoleRanges(limits_m, published_m if layout.ranges else None)


def extend_ranges(plan: Plan, ranges: PoleRanges) -> None:
    """Store ranges in the hints of plan."""
    headers = get_hint_headers(plan.hints)
    limits_m = headers["max_range_m"]
    np.maximum(limits_m, ranges.limits_m, out=limits_m, where=plan.hint_lengths > 0)
    if ranges.published_m is not None:
        has_field = (plan.hint_lengths > 0) & (headers["ranking"] == RANK_BY_VALUE)
        np.copyto(headers["age_bonus_percent"], ranges.published_m, where=has_field)


def remove_long_ranges(plan: Plan, is_legacy: NDArray[np.bool_]) -> Plan:
    """Return plan without the long-range code for is_legacy [pole], whose agents lack it."""
    rows = np.flatnonzero(is_legacy & plan.is_long_range)
    if not len(rows):
        return plan
    hints = plan.hints.copy()
    limits_m = get_hint_headers(hints)["max_range_m"]
    limits_m[rows] = np.minimum(limits_m[rows], _MAX_CODED_RANGE_M)
    return plan._replace(hints=hints, is_long_range=plan.is_long_range & ~is_legacy)


class RangeCoverage:
    """Tracks how far each pole can code its tokens under its newest grant.

    Attributes:
        is_out_of_range: [pole], no pole of its intersection can code it up to _NEAR_RADIUS_M.
        limits_m: [pole], the range that it can code, or infinity if that covers its intersection.
            A change replaces the array.
    """

    def __init__(self, layout: SectorLayout) -> None:
        is_limited = _compute_far_edges_m(layout) > _MAX_CODED_RANGE_M
        self._rows, self._distant_poles = layout.pole_intersection_rows, np.flatnonzero(is_limited)
        self._is_near = _compute_far_edges_m(layout, _NEAR_RADIUS_M) <= _MAX_CODED_RANGE_M
        self.limits_m = np.where(is_limited, _MAX_CODED_RANGE_M, np.inf)
        self.is_out_of_range = np.zeros(layout.pole_count, np.bool_)

    def record_plan(self, plan: Plan) -> None:
        """Update the attributes with the decided grants of a frame."""
        if len(self._distant_poles):
            poles = self._distant_poles[plan.byte_limits[self._distant_poles] > 0]
            limits_m = np.where(plan.is_long_range[poles], np.inf, _MAX_CODED_RANGE_M)
            if (limits_m != self.limits_m[poles]).any():
                self.limits_m = self.limits_m.copy()
                self.limits_m[poles] = limits_m
            is_covering = self._is_near | np.isinf(self.limits_m)
            self.is_out_of_range = ~np.isin(self._rows, self._rows[is_covering])
