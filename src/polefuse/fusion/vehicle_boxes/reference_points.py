"""The point of a vehicle that a camera reports, and the offset from there to its centre.

Projecting the bottom of a 2-D box to the ground gives a point on the vehicle's near side. Two
poles on opposite sides then report one car up to 5 m apart.
"""

import math
from typing import Final

from polefuse.fusion.geometry import measure_length
from polefuse.fusion.slots import Record
from polefuse.fusion.vehicle_boxes.boxes import add_variance
from polefuse.jit import internal_kernel

REFERENCE_POINT_NAMES: Final = ("centre", "near_edge", "near_corner")
# NEAR_EDGE has the bearing of the centre, and the range of the nearest corner.
CENTRE, NEAR_EDGE, NEAR_CORNER = range(len(REFERENCE_POINT_NAMES))
REFERENCE_POINT_COUNT: Final = len(REFERENCE_POINT_NAMES)
# The errors of an offset along and across the line of sight, as shares of the vehicle's length.
_SIGMA_SHARES: Final = (0.08, 0.05)
_UNKNOWN_AXIS_SIGMA_SHARES: Final = (0.15, 0.1)
# An error of the axis moves a corner sideways, so it replaces the second of those.
_CORNER_SIGMA_SHARE: Final = 0.15
_UNKNOWN_AXIS_CORNER_SIGMA_SHARE: Final = 0.3


@internal_kernel
def _choose_side(sight_m: float, half_size_m: float, expected_m: float) -> float:
    """Return the offset from a corner to the centre on one axis. sight_m is from the pole.

    Beside the pole either end can be the nearer one, so the expected offset decides.
    """
    return math.copysign(half_size_m, sight_m if abs(sight_m) > 1.2 * half_size_m else expected_m)


@internal_kernel
def compute_centre_offset(
    box: Record, point: int, axis: complex, size_m: complex, centre_m: complex
) -> complex:
    """Return the centre minus the box's position, if the box is at the reference point `point`.

    axis is 0 if it is unknown. size_m is length + i width, and centre_m the expected centre.
    """
    if point == CENTRE or not box.is_flat:
        return 0j
    sight_m: complex = box.position_m - box.pole_m
    direction = sight_m * (1 / (measure_length(sight_m) + 1e-6))
    if axis == 0:
        return direction * (size_m.real + size_m.imag) / math.pi  # the mean over all axes
    if point == NEAR_EDGE:
        aspect = direction * axis.conjugate()
        return direction * (size_m.real * abs(aspect.real) + size_m.imag * abs(aspect.imag)) / 2
    sight_m, expected_m = sight_m * axis.conjugate(), (centre_m - box.position_m) * axis.conjugate()
    along_m = _choose_side(sight_m.real, size_m.real / 2, expected_m.real)
    return axis * complex(along_m, _choose_side(sight_m.imag, size_m.imag / 2, expected_m.imag))


@internal_kernel
def move_to_centre(
    box: Record, point: int, axis: complex, size_m: complex, centre_m: complex
) -> None:
    """Add compute_centre_offset to the box's position, and its error to the covariance."""
    along, across = _SIGMA_SHARES if axis != 0 else _UNKNOWN_AXIS_SIGMA_SHARES
    if point == NEAR_CORNER:
        across = _CORNER_SIGMA_SHARE if axis != 0 else _UNKNOWN_AXIS_CORNER_SIGMA_SHARE
    direction = (box.position_m - box.pole_m) / (measure_length(box.position_m - box.pole_m) + 1e-6)
    box.position_m += compute_centre_offset(box, point, axis, size_m, centre_m)
    add_variance(box, direction, (along * size_m.real) ** 2)
    add_variance(box, 1j * direction, (across * size_m.real) ** 2)
