"""Follows each vehicle's uncorrected boxes, whose steps show its axis.

The axis moves a box by up to half a vehicle's length. An axis from the slot's own motion would
therefore amplify its own error. A step does not, since one axis corrects both of its ends.
"""

import math
from typing import Final

import numpy as np

from polefuse.constants import MAX_POLES_PER_INTERSECTION
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.slots import Record
from polefuse.fusion.vehicle_boxes.boxes import get_size, get_velocity
from polefuse.fusion.vehicle_boxes.reference_points import compute_centre_offset
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import clear_record

_MIN_COURSE_SPEED_M_S: Final = 2.0
_MIN_STEP_M: Final = 1.5
_MIN_TRAVEL_M: Final = 1.0  # of the slot during a step, since noise alone can make one
_MAX_STEP_ERROR_M: Final = 2.5  # against that travel; beyond it, the box is another vehicle's
_MEMORY_M: Final = 3.5  # of travel, which is about the distance from the centre to the rear axle

# The state of one slot. A member is the index of a pole within its intersection.
TRACK_DTYPE: Final = np.dtype(
    [
        ("object_id", np.uint32),
        ("is_open", np.bool_),
        ("reference_point", np.int8),  # that the slot's position is based on
        ("member_mask", np.int16),  # bit i is set if member i has started a step
        ("doubled_axis_m", np.complex64),  # a decaying sum of the steps, at twice their angles
        # By member, its box and the slot's centre at the start of its step.
        *((name, np.complex64, MAX_POLES_PER_INTERSECTION) for name in ("boxes_m", "centres_m")),
    ],
    align=True,
)


@internal_kernel
def _get_slot_axis(slot: Record) -> complex:
    if slot.has_axis:
        return complex(slot.cosine, slot.sine)
    speed_m_s = measure_length(get_velocity(slot))
    return get_velocity(slot) * (1 / speed_m_s) if speed_m_s > _MIN_COURSE_SPEED_M_S else 0j


@internal_kernel
def open_track(track: Record, slot: Record, point: int) -> None:
    """Make track that of slot, unless it already is. point is the current reference point."""
    if not (track.is_open and track.object_id == slot.object_id):
        clear_record(track)
        track.object_id, track.is_open, track.reference_point = slot.object_id, True, point


@internal_kernel
def find_axis(track: Record, slot: Record) -> complex:
    """Return a unit vector along the slot's body, in either direction, or 0 if it is unknown."""
    doubled_m = complex(track.doubled_axis_m)
    length_m = measure_length(doubled_m)
    if slot.has_heading or length_m == 0:
        return _get_slot_axis(slot)
    sine = math.copysign(math.sqrt(abs(1 - doubled_m.real / length_m) / 2), doubled_m.imag)
    return complex(math.sqrt(abs(1 + doubled_m.real / length_m) / 2), sine)


@internal_kernel
def record_step(track: Record, slot: Record, box: Record, member: int, centre_m: complex) -> None:
    """Add the box's step to the axis. centre_m is the slot's position at the time of the box."""
    start_m, start_centre_m = complex(track.boxes_m[member]), complex(track.centres_m[member])
    if track.member_mask >> member & 1:
        travel_m = measure_length(centre_m - start_centre_m)
        if travel_m < _MIN_TRAVEL_M or measure_length(box.position_m - start_m) < _MIN_STEP_M:
            return
        point, axis, size_m = track.reference_point, find_axis(track, slot), get_size(slot)
        end_m = box.position_m
        step_m = end_m - start_m + compute_centre_offset(box, point, axis, size_m, centre_m)
        box.position_m = start_m
        step_m -= compute_centre_offset(box, point, axis, size_m, start_centre_m)
        box.position_m, length_m = end_m, measure_length(step_m) + 1e-6
        if abs(length_m - travel_m) < _MAX_STEP_ERROR_M:
            member_count = 0
            for other in range(MAX_POLES_PER_INTERSECTION):
                member_count += track.member_mask >> other & 1
            if track.doubled_axis_m == 0:
                track.doubled_axis_m = axis * axis * _MEMORY_M
            track.doubled_axis_m *= math.exp(-length_m / (_MEMORY_M * member_count))
            track.doubled_axis_m += step_m * step_m * (1 / length_m)
    track.member_mask |= 1 << member
    track.boxes_m[member], track.centres_m[member] = box.position_m, centre_m
