"""Scores pairs of detected objects for alarms. Their errors are not those that the pair network
was fitted on, and it dismisses some noisy collisions, although it ranks pairs better.

The score is P(a is real and well located) * P(b is) * P(their boxes meet within the horizon).
"""

import math
from typing import Final

from polefuse.fusion.geometry import compute_probability, normalize_vector, rotate_vector
from polefuse.fusion.pair_features import get_motor_probability, get_speed
from polefuse.fusion.slots import AX, AY, X, Y
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.vectors import Vector, select_lanes

_MAX_POSITION_ERROR_M: Final = 2.0
# Most of a position's error is the sensors' lasting offset, which two objects that meet have in
# common. This share of its standard deviation remains in their distance.
_RELATIVE_SIGMA_SHARE: Final = 0.4
# The motion filter's speed lags a change. A start lags further if the speed is poorly measured.
_BRAKING_LAG_S: Final = 0.2
_STARTING_LAG_S: Final = 0.1
_STARTING_LAG_S2_M: Final = 0.6  # per m/s of the speed's deviation, up to the next limit
_MAX_LAG_SIGMA_M_S: Final = 1.5
_BRAKING_SIGMA_S: Final = 1.0  # The deceleration times this adds to the speed's deviation.
# The filter's course lags in a turn and overshoots after it. Its angle from the course that the
# trailing point gives is about its error, and without measured headings partly a bias.
_COURSE_BIAS_SHARE: Final = 0.3
_MIN_TRAILING_M: Final = 2.5
_MIN_COURSE_SPEED_M_S: Final = 2.0
_MIN_COURSE_COSINE: Final = 0.36
_MAX_ACCELERATION_M_S2: Final = 3.0  # A higher one is noise.
_IMMINENCE_GAIN: Final = 0.8  # per frame, so that one noisy image starts no alarm


@internal_kernel
def _measure_turn(slot: Block, speed_m_s: Vector) -> Vector:
    """Return the sine of the angle from the trailing point's course to the velocity, or 0."""
    x_m, y_m = slot.state[X] - slot.trailing_xy_m[0], slot.state[Y] - slot.trailing_xy_m[1]
    distance_m = math.sqrt(x_m**2 + y_m**2) + 1e-6
    along, across = rotate_vector(slot.estimate.vx_m_s, slot.estimate.vy_m_s, x_m, -y_m)
    is_known = (distance_m > _MIN_TRAILING_M) & (speed_m_s > _MIN_COURSE_SPEED_M_S)
    is_known &= along > _MIN_COURSE_COSINE * distance_m * speed_m_s
    return select_lanes(is_known, across / (distance_m * speed_m_s), 0.0)


@internal_kernel
def prepare_member(slot: Block) -> None:
    """Turn the estimate in a copy of a slot into the one whose box describe_pairs samples."""
    estimate, state = slot.estimate, slot.state
    # The errors follow Student's t with 2 degrees of freedom.
    variance_m2 = estimate.along_sigma_m**2 + estimate.across_sigma_m**2
    estimate.existence /= 1 + variance_m2 / _MAX_POSITION_ERROR_M**2
    estimate.along_sigma_m *= _RELATIVE_SIGMA_SHARE
    estimate.across_sigma_m *= _RELATIVE_SIGMA_SHARE
    vx, vy, motor_probability = estimate.vx_m_s, estimate.vy_m_s, get_motor_probability(estimate)
    speed_m_s = get_speed(estimate) + 0.1
    acceleration = min((state[AX] * vx + state[AY] * vy) / speed_m_s, _MAX_ACCELERATION_M_S2)
    acceleration, turn = (
        motor_probability * acceleration,
        motor_probability * _measure_turn(slot, speed_m_s),
    )
    lag_s = _STARTING_LAG_S + _STARTING_LAG_S2_M * min(estimate.along_sigma_m_s, _MAX_LAG_SIGMA_M_S)
    lag_s = select_lanes(acceleration > 0, lag_s, _BRAKING_LAG_S)
    ratio = max(0.0, 1 + lag_s * acceleration / speed_m_s)
    rotation = normalize_vector(1.0, -_COURSE_BIAS_SHARE * turn * (slot.has_heading == 0))
    estimate.vx_m_s, estimate.vy_m_s = rotate_vector(ratio * vx, ratio * vy, *rotation)
    estimate.cosine, estimate.sine = rotate_vector(estimate.cosine, estimate.sine, *rotation)
    braking_m_s = _BRAKING_SIGMA_S * min(acceleration, 0.0)
    estimate.along_sigma_m_s = math.sqrt(estimate.along_sigma_m_s**2 + braking_m_s**2)
    estimate.across_sigma_m_s = math.sqrt(estimate.across_sigma_m_s**2 + (turn * speed_m_s) ** 2)
    estimate.heading_sigma_rad = math.sqrt(estimate.heading_sigma_rad**2 + turn**2)


@internal_kernel
def score_geometry(pair: Block, features: Block) -> None:
    """Set the probabilities of pairs that describe_pairs has described."""
    pair.score = pair.baseline
    pair.forecast = pair.is_kept * compute_probability(features.imminent_log_odds)
    change = pair.score - pair.previous_imminence
    pair.conflict = pair.imminence = pair.previous_imminence + _IMMINENCE_GAIN * change
