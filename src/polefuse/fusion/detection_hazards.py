"""Scores pairs of detected objects, whose errors the pair network was not fitted on.

The score is P(a is real and well located) * P(b is) * P(their boxes meet within the horizon).
"""

from typing import Final

from polefuse.fusion.geometry import compute_probability
from polefuse.fusion.pair_features import get_motor_probability, get_speed
from polefuse.fusion.slots import AX, AY
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block

_MAX_POSITION_ERROR_M: Final = 2.0
# Most of a position's error is the sensors' lasting offset, which two objects that meet have in
# common. This share of its standard deviation remains in their distance.
_RELATIVE_SIGMA_SHARE: Final = 0.4
_SPEED_LAG_S: Final = 0.2  # of the motion filter, while a vehicle starts or brakes
_MAX_ACCELERATION_M_S2: Final = 3.0  # A higher one is noise.
_IMMINENCE_GAIN: Final = 0.8  # per frame, so that one noisy image starts no alarm


@internal_kernel
def prepare_member(slot: Block) -> None:
    """Turn the estimate in a copy of a slot into the one whose box describe_pairs samples."""
    estimate, state = slot.estimate, slot.state
    # The errors follow Student's t with 2 degrees of freedom.
    variance_m2 = estimate.along_sigma_m**2 + estimate.across_sigma_m**2
    estimate.existence /= 1 + variance_m2 / _MAX_POSITION_ERROR_M**2
    estimate.along_sigma_m *= _RELATIVE_SIGMA_SHARE
    estimate.across_sigma_m *= _RELATIVE_SIGMA_SHARE
    vx, vy = estimate.vx_m_s, estimate.vy_m_s
    speed_m_s = get_speed(estimate) + 0.1
    acceleration = min((state[AX] * vx + state[AY] * vy) / speed_m_s, _MAX_ACCELERATION_M_S2)
    ratio = max(0.0, 1 + _SPEED_LAG_S * acceleration * get_motor_probability(estimate) / speed_m_s)
    estimate.vx_m_s, estimate.vy_m_s = ratio * vx, ratio * vy


@internal_kernel
def score_geometry(pair: Block, features: Block) -> None:
    """Set the probabilities of pairs that describe_pairs has described."""
    pair.score = pair.baseline
    pair.forecast = pair.is_kept * compute_probability(features.imminent_log_odds)
    change = pair.score - pair.previous_imminence
    pair.conflict = pair.imminence = pair.previous_imminence + _IMMINENCE_GAIN * change
