"""Moves a slot whose position was biased, without giving it a velocity."""

from polefuse.fusion.slots import GAUSSIAN_WIDTH, MODE_COUNT, SlotTable, X
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import clear_record


@internal_kernel
def displace_slot(table: SlotTable, index: int, shift_m: complex) -> None:
    """Add shift_m to the positions of slot index, and discard its pending tokens."""
    slot = table.slots[index]
    for axis, component_m in enumerate((shift_m.real, shift_m.imag)):
        slot.state[X + axis] += component_m
        slot.birth_xy_m[axis] += component_m
        slot.trailing_xy_m[axis] += component_m
        for mode in range(MODE_COUNT):
            table.modes[index, mode * GAUSSIAN_WIDTH + X + axis] += component_m
    # The links hold each sensor's errors for the old position.
    slot.link_count, slot.is_deferred = 0, False
    clear_record(table.sums[index])
