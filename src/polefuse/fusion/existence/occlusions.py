"""Finds the road users that have vanished behind a truck or a bus, whose slots are kept longer."""

from typing import Final

from polefuse.constants import BUS, CAR
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.existence.views import get_position
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.slots import SENSORS_PER_POLE, Record, count_frames
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

_MIN_TOKEN_COUNT: Final = 10
_CHECKED_FRAMES: Final = (15, 20)  # after the last hit; another slot ends at about 25


@internal_kernel
def _blocks_sight(occluder: Record, pole_m: complex, position_m: complex) -> bool:
    """Return whether the occluder's box lies on the line from pole_m to position_m."""
    range_m = measure_length(position_m - pole_m) + 1e-6
    rotation = (position_m - pole_m).conjugate() * (1 / range_m)
    offset_m = (get_position(occluder) - pole_m) * rotation
    axis = complex(occluder.cosine, occluder.sine) * rotation if occluder.has_axis else 1j
    extent_m = occluder.estimate.length_m * abs(axis.imag) + occluder.estimate.width_m
    return bool(0 < offset_m.real < range_m and abs(offset_m.imag) < extent_m / 2)


@internal_kernel
def update_occlusion(workspace: Workspace, state: ModelState, index: int) -> None:
    """Set is_occluded of slot index, from 1.5 s after its last hit until its next one."""
    table, belief = workspace.table, state.beliefs[index]
    age = count_frames(belief.hit_frame, table.counters[0].frame)
    belief.is_occluded &= age > 0
    if belief.token_count < _MIN_TOKEN_COUNT or not _CHECKED_FRAMES[0] <= age < _CHECKED_FRAMES[1]:
        return
    pole = workspace.poles[state.views[index, belief.owner_index].sensor_row // SENSORS_PER_POLE]
    pole_m, position_m = complex(pole.x_m, pole.y_m), get_position(table.slots[index])
    for other in table.slots[: table.counters[0].slot_limit]:
        if other.is_active and CAR < other.estimate.class_index <= BUS:
            is_present = other.estimate.existence > 0.5
            belief.is_occluded |= is_present and _blocks_sight(other, pole_m, position_m)
