"""The definition of a true hazard. It shares no code with the service's hazard detection."""

import math

from polefuse.constants import BUS
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import Record, compute_norm, rotate_vector

HAZARD_HORIZON_S = 1.5
HAZARD_MIN_SPEED_M_S = 2.0


@internal_kernel
def _compute_half_extent(box: Record, axis_rad: float) -> float:
    along, across = rotate_vector(0.5, 0.0, axis_rad - box.heading_rad)
    return float(abs(along) * box.length_m + abs(across) * box.width_m)


@kernel
def compute_time_to_collision(first: Record, second: Record) -> float:
    """Return when two boxes first overlap at constant velocity; inf beyond HAZARD_HORIZON_S."""
    offset_x, offset_y = second.x_m - first.x_m, second.y_m - first.y_m
    velocity_x = second.velocity_x_m_s - first.velocity_x_m_s
    velocity_y = second.velocity_y_m_s - first.velocity_y_m_s
    contact_m = (first.length_m + first.width_m + second.length_m + second.width_m) / 2
    travel_m = compute_norm(velocity_x, velocity_y) * HAZARD_HORIZON_S
    if compute_norm(offset_x, offset_y) > contact_m + travel_m:
        return math.inf
    # Separating axis theorem: intersect the overlap intervals of the four edge normals.
    start_s, end_s = 0.0, HAZARD_HORIZON_S
    for axis in range(4):
        axis_rad = (first.heading_rad if axis < 2 else second.heading_rad) + axis * math.pi / 2
        extent = _compute_half_extent(first, axis_rad) + _compute_half_extent(second, axis_rad)
        offset = rotate_vector(offset_x, offset_y, -axis_rad)[0]
        velocity = rotate_vector(velocity_x, velocity_y, -axis_rad)[0]
        if abs(velocity) > 1e-9:
            start_s = max(start_s, -offset / velocity - extent / abs(velocity))
            end_s = min(end_s, -offset / velocity + extent / abs(velocity))
        elif abs(offset) > extent:
            return math.inf
        if start_s > end_s:
            return math.inf
    return start_s


@internal_kernel
def is_fast_motor_vehicle(box: Record) -> bool:
    """Return whether box can be the moving member of a hazard."""
    speed_m_s = compute_norm(box.velocity_x_m_s, box.velocity_y_m_s)
    return bool(box.object_class <= BUS and speed_m_s > HAZARD_MIN_SPEED_M_S)
