"""Decides which slots skip the filter and the network in a frame.

A deferred slot still takes tokens, which wait in its sums, and a moving one is extrapolated. It is
due at once if a radial speed or a detection's position contradicts it, or if it is clutter or
doubtful and gets a new sensor or evidence of a real object.
"""

from typing import Final

from polefuse.constants import BUS
from polefuse.fusion.gaussians import add_component
from polefuse.fusion.publication import MIN_OBJECT_SCORE
from polefuse.fusion.slots import (
    AX,
    GAUSSIAN_WIDTH,
    HEADING,
    MODE_COUNT,
    REST_MODE,
    VX,
    VY,
    YAW_RATE,
    Record,
    X,
    count_frames,
)
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, slice_columns
from polefuse.simd.vectors import Mask, Vector, select_lanes

# Half of all slots follow static clutter, with an existence below this.
CLUTTER_EXISTENCE: Final = 0.012
DOUBTFUL_EXISTENCE: Final = 0.1
MAX_DEFERRED_EVIDENCE: Final = 2.0  # of objectness, since the last estimate
MAX_DEFERRED_SPEED_M_S: Final = 0.7
_CONFIRMED_EXISTENCE: Final = 0.93
_MAX_TOKEN_AGE_FRAMES: Final = 2
_RESTING_PROBABILITY: Final = 0.88
# A vehicle at rest is deferred unless a moving vehicle passes it within 0.7 m, and a moving object
# unless one passes within 3 m. Any other object at rest is due within the reach of hazard scoring.
_MAX_RESTING_PROXIMITY: Final = 0.5
_MAX_STEADY_PROXIMITY: Final = 0.05
_MAX_STEADY_SIGMA_M_S: Final = 0.4
_MAX_STEADY_YAW_RATE_RAD_S: Final = 0.1
_UNPUBLISHED_DISTANCE_M: Final = 44.0  # from the centre; it doubles steady_period_frames


@internal_kernel
def choose_period(slot: Block, frame: int, parameters: Record) -> tuple[Vector, Mask]:
    """Return the frames from the slot's last estimate to its next, and whether it is static."""
    estimate, proximity = slot.estimate, slot.hazard_proximity
    is_clutter, is_vehicle = estimate.existence < CLUTTER_EXISTENCE, estimate.class_index <= BUS
    is_still = abs(slot.state[VX]) + abs(slot.state[VY]) < MAX_DEFERRED_SPEED_M_S
    is_clutter &= is_still
    is_doubtful = is_still & (max(estimate.existence, estimate.score) < DOUBTFUL_EXISTENCE)
    # A published slot that its poles have lost must count each miss.
    is_reported = count_frames(slot.alive_frame, slot.estimate_frame) <= 0
    is_doubtful &= is_reported | (estimate.score < MIN_OBJECT_SCORE)
    is_doubtful &= parameters.reads_detections == 0  # there, it may be a hidden road user
    is_confirmed = count_frames(slot.update_frame, frame) <= _MAX_TOKEN_AGE_FRAMES
    is_confirmed &= estimate.existence > _CONFIRMED_EXISTENCE
    is_resting = is_confirmed & (estimate.rest_probability > _RESTING_PROBABILITY)
    is_resting &= proximity <= is_vehicle * _MAX_RESTING_PROXIMITY
    is_steady = is_confirmed & (proximity <= _MAX_STEADY_PROXIMITY)
    is_steady &= estimate.along_sigma_m_s < _MAX_STEADY_SIGMA_M_S
    is_steady &= is_vehicle * abs(slot.state[YAW_RATE]) < _MAX_STEADY_YAW_RATE_RAD_S
    period = is_steady * parameters.steady_period_frames
    period *= 1 + (slot.centre_distance_m > _UNPUBLISHED_DISTANCE_M)
    period = select_lanes(is_resting, parameters.resting_period_frames, period)
    # A new candidate is examined again sooner, since it may be a person.
    age = count_frames(slot.birth_frame, slot.estimate_frame)
    period = select_lanes(is_doubtful, min(age / 2, parameters.doubtful_period_frames), period)
    period = select_lanes(is_clutter, min(6 + 2 * age, parameters.clutter_period_frames), period)
    return period, is_clutter | is_doubtful | is_resting


@internal_kernel
def coast_modes(modes: Block, elapsed_s: Vector) -> None:
    """Advance the moving modes by elapsed_s, without mode changes or process noise."""
    for mode in range(REST_MODE + 1, MODE_COUNT):
        gaussian = slice_columns(modes, mode * GAUSSIAN_WIDTH)
        add_component(gaussian, HEADING, YAW_RATE, 0.5 * elapsed_s)
        for axis in range(2):
            add_component(gaussian, X + axis, VX + axis, elapsed_s)
            add_component(gaussian, VX + axis, AX + axis, 0.7 * elapsed_s)
