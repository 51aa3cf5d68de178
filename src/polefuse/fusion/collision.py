"""How close two boxes come at constant velocity."""

import math
from typing import Final, NamedTuple

from polefuse.jit import internal_kernel
from polefuse.simd.vectors import Value, select_lanes

HAZARD_HORIZON_S: Final = 1.5


class Box(NamedTuple):
    """A rectangle in uniform motion."""

    x_m: Value
    y_m: Value
    vx_m_s: Value
    vy_m_s: Value
    cosine: Value
    sine: Value
    half_length_m: Value
    half_width_m: Value


@internal_kernel
def _project_pair(first: Box, second: Box, x: Value, y: Value) -> tuple[Value, Value, Value]:
    """Return the centre offset, its rate of change and the summed half extents along (x, y)."""
    extent_m = 0.0
    for box in (first, second):
        extent_m += box.half_length_m * abs(x * box.cosine + y * box.sine)
        extent_m += box.half_width_m * abs(y * box.cosine - x * box.sine)
    offset_m = (second.x_m - first.x_m) * x + (second.y_m - first.y_m) * y
    rate_m_s = (second.vx_m_s - first.vx_m_s) * x + (second.vy_m_s - first.vy_m_s) * y
    return offset_m, rate_m_s, extent_m


@internal_kernel
def _compute_axis_gap(first: Box, second: Box, x: Value, y: Value) -> Value:
    offset_m, rate_m_s, extent_m = _project_pair(first, second, x, y)
    half_travel_m = rate_m_s * HAZARD_HORIZON_S / 2
    return abs(offset_m + half_travel_m) - abs(half_travel_m) - extent_m


@internal_kernel
def compute_gaps(first: Box, second: Box) -> tuple[Value, Value, Value]:
    """Return the least separations within the horizon, in metres, on three kinds of axis.

    They are along either box, across either box, and across the relative velocity. By the
    separating axis theorem, the boxes overlap within the horizon if no separation is positive.
    """
    along_m = across_m = -math.inf
    for box in (first, second):
        along_m = max(along_m, _compute_axis_gap(first, second, box.cosine, box.sine))
        across_m = max(across_m, _compute_axis_gap(first, second, -box.sine, box.cosine))
    vx, vy = second.vx_m_s - first.vx_m_s, second.vy_m_s - first.vy_m_s
    vx = select_lanes(abs(vx) < 1e-9, 1e-9, vx)  # equal velocities have no direction
    scale = 1 / math.sqrt(vx * vx + vy * vy)
    return along_m, across_m, _compute_axis_gap(first, second, -vy * scale, vx * scale)


@internal_kernel
def compute_gap(first: Box, second: Box) -> Value:
    """Return the largest of compute_gaps."""
    along_m, across_m, passing_m = compute_gaps(first, second)
    return max(max(along_m, across_m), passing_m)


@internal_kernel
def estimate_time_to_collision(first: Box, second: Box) -> Value:
    """Return when the last separating axis closes, limited to the horizon.

    For boxes that collide this is the time of first contact. An axis that stays open throughout
    the horizon because the boxes pass side by side is ignored.
    """
    time_s = 0.0
    for box in (first, second):
        for x, y in ((box.cosine, box.sine), (-box.sine, box.cosine)):
            offset_m, rate_m_s, extent_m = _project_pair(first, second, x, y)
            gap_m = abs(offset_m) - extent_m
            closing_m_s = -rate_m_s * select_lanes(offset_m < 0, -1.0, 1.0)
            is_closing = (gap_m > 0) & (closing_m_s > min(1.0, gap_m / HAZARD_HORIZON_S))
            time_s = max(time_s, select_lanes(is_closing, gap_m / closing_m_s, 0.0))
    return min(time_s, HAZARD_HORIZON_S)
