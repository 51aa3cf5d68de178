"""Decides which slots skip the filter and the network in a frame.

A deferred slot still takes tokens, which wait in its sums, and a moving one is extrapolated. It is
due at once if a radial speed contradicts it, or if it is clutter and a new sensor sees it.
"""

from typing import Final

from polefuse.constants import BUS
from polefuse.fusion.gaussians import add_component
from polefuse.fusion.slots import (
    AX,
    GAUSSIAN_WIDTH,
    HEADING,
    MODE_COUNT,
    REST_MODE,
    VX,
    VY,
    YAW_RATE,
    X,
    count_frames,
)
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, slice_columns
from polefuse.simd.vectors import Mask, Vector, select_lanes

# Half of all slots follow static clutter, with an existence below this.
CLUTTER_EXISTENCE: Final = 0.012
MAX_DEFERRED_SPEED_M_S: Final = 0.7


@internal_kernel
def choose_period(slot: Block, frame: int, t) -> tuple[Vector, Mask]:
    """Return the frames from the slot's last estimate to its next, and whether it is static."""
    estimate, proximity = slot.estimate, slot.hazard_proximity
    is_clutter = estimate.existence < t[0]
    is_clutter &= abs(slot.state[VX]) + abs(slot.state[VY]) < MAX_DEFERRED_SPEED_M_S
    is_confirmed = (estimate.existence > 0.93) & (count_frames(slot.update_frame, frame) <= t[1])
    is_resting = is_confirmed & (estimate.rest_probability > t[2])
    is_resting &= proximity <= select_lanes(estimate.class_index <= BUS, t[3], t[4])
    is_steady = is_confirmed & (estimate.along_sigma_m_s < t[5]) & (proximity <= t[6])
    is_steady &= (abs(slot.state[YAW_RATE]) < t[11]) | (estimate.class_index > BUS)
    period = is_steady * select_lanes(slot.centre_distance_m > 43, t[7], t[8])
    period = select_lanes(is_resting, t[9], period)
    return select_lanes(is_clutter, t[10], period), is_clutter | is_resting


@internal_kernel
def coast_modes(modes: Block, elapsed_s: Vector) -> None:
    """Advance the moving modes by elapsed_s, without mode changes or process noise."""
    for mode in range(REST_MODE + 1, MODE_COUNT):
        gaussian = slice_columns(modes, mode * GAUSSIAN_WIDTH)
        add_component(gaussian, HEADING, YAW_RATE, 0.5 * elapsed_s)
        for axis in range(2):
            add_component(gaussian, X + axis, VX + axis, elapsed_s)
            add_component(gaussian, VX + axis, AX + axis, 0.7 * elapsed_s)
