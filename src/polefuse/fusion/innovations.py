"""The measurement model: what a sensor should report for a slot, and how a token differs from it.

A sensor's error for an object is a constant bias plus a first-order autoregressive process.
Subtracting the correlated part of the sensor's previous error leaves white noise (measurement
differencing), so repeated tokens sharpen the velocity without overstating the position.
"""

from typing import Final, NamedTuple

from polefuse.constants import FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.geometry import measure_surface_distance, normalize_vector, project_covariance
from polefuse.fusion.slots import AX, AY, ENTRY, VX, VY, Record, X, Y, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.functions import compute_exp
from polefuse.simd.vectors import Value, Vector

# The acceleration and the yaw rate are assumed to have held for at most this long.
MAX_RATE_DURATION_S: Final = 0.25
_MIN_INTERVAL_S: Final = 0.02
_INDEPENDENT_INTERVAL_S: Final = 5.0

Covariance = tuple[Vector, Vector, Vector]  # xx, xy, yy


class PositionInnovation(NamedTuple):
    """A token's position, compared with a slot."""

    residual_x_m: Vector  # measured minus predicted position
    residual_y_m: Vector
    step_x_m: Vector  # the residual minus that of the previous token
    step_y_m: Vector
    x_m: Vector  # the residual minus its expected value
    y_m: Vector
    # The weights of position, velocity and acceleration in the differenced measurement.
    position_weight: Vector
    velocity_weight: Vector
    acceleration_weight: Vector
    noise_scale: Vector  # its noise, as a multiple of the token's covariance


@internal_kernel
def _get_acceleration_weight(age_s: Value) -> Value:
    duration_s = min(age_s, MAX_RATE_DURATION_S)
    return duration_s * (age_s - duration_s / 2)


@internal_kernel
def compute_past_position(slot: Record | Block, age_s: Value) -> tuple[Value, Value]:
    """Return where the slot was age_s ago."""
    state, weight = slot.state, _get_acceleration_weight(age_s)
    return (
        state[X] - age_s * state[VX] + weight * state[AX],
        state[Y] - age_s * state[VY] + weight * state[AY],
    )


@internal_kernel
def compute_line_of_sight(token: Record | Block, x_m: Value, y_m: Value) -> tuple[Value, Value]:
    """Return the unit vector from the token's pole to a point."""
    offset_x = x_m - token.x_m + token.range_m * token.unit_x
    return normalize_vector(offset_x, y_m - token.y_m + token.range_m * token.unit_y)


@internal_kernel
def _predict_view(slot: Record | Block, token: Record | Block, age_s: Value) -> tuple[Value, Value]:
    x_m, y_m = compute_past_position(slot, age_s)
    unit_x, unit_y = compute_line_of_sight(token, x_m, y_m)
    shift_m = token.surface_share * measure_surface_distance(slot.estimate, unit_x, unit_y)
    return x_m - shift_m * unit_x, y_m - shift_m * unit_y


@internal_kernel
def predict_position(slot: Record | Block, token: Record | Block) -> tuple[Value, Value]:
    """Return where the token's pole sees the slot: in the past, and shifted towards the pole."""
    return _predict_view(slot, token, token.age_s)


@internal_kernel
def get_track_age(track: Record | Block, token: Record | Block, frame: int) -> Value:
    """Return the age in seconds of the sensor's previous measurement, which precedes token.

    A vehicle's token that is older than that measurement is from another camera of the pole. The
    result is then so large that their errors count as independent.
    """
    age_s = count_frames(track.frame, frame) * FRAME_PERIOD_S + track.age_s
    is_reordered = age_s < token.age_s - _MIN_INTERVAL_S / 2
    is_reordered &= token.class_ratios[PEDESTRIAN] < 1  # too slow for the order to matter
    return max(age_s, token.age_s + _MIN_INTERVAL_S) + is_reordered * _INDEPENDENT_INTERVAL_S


@internal_kernel
def compute_position_innovation(
    slot: Block, track: Block, token: Block, track_age_s: Vector, parameters: Record
) -> PositionInnovation:
    """Difference the token's position against the sensor's previous one."""
    rate = token.error_rate / parameters.position_correlation_s
    correlation = compute_exp(rate * (token.age_s - track_age_s))
    # If one of the two tokens merges more sensors, they share only the smaller variance.
    variance_ratio = track.position_variance_m2 / (token.xx_m2 + token.yy_m2)
    factor = correlation * (correlation > 0.05) * token.position_share / max(1.0, variance_ratio)
    x_m, y_m = predict_position(slot, token)
    residual_x, residual_y = token.x_m - x_m, token.y_m - y_m
    x_m, y_m = _predict_view(slot, token, track_age_s)
    bias_x = track.range_bias_m * token.unit_x - track.bearing_bias_m * token.unit_y
    bias_y = track.range_bias_m * token.unit_y + track.bearing_bias_m * token.unit_x
    bias_weight = 1 / max(1.0, variance_ratio) - factor
    variance_scale = parameters.position_variance_scale * token.noise_scale
    return PositionInnovation(
        residual_x,
        residual_y,
        residual_x - (track.x_m - x_m),
        residual_y - (track.y_m - y_m),
        residual_x - factor * (track.x_m - x_m) - bias_weight * bias_x,
        residual_y - factor * (track.y_m - y_m) - bias_weight * bias_y,
        1 - factor,
        factor * track_age_s - token.age_s,
        _get_acceleration_weight(token.age_s) - factor * _get_acceleration_weight(track_age_s),
        (1 - factor * factor * variance_ratio) * variance_scale,
    )


@internal_kernel
def compute_innovation_covariance(
    slot: Block, token: Block, innovation: PositionInnovation
) -> Covariance:
    """Return H P H' + R for a position innovation."""
    covariance, weights = slot.covariance, (innovation.position_weight, innovation.velocity_weight)
    xx = covariance[ENTRY[X, X]], covariance[ENTRY[X, VX]], covariance[ENTRY[VX, VX]]
    mixed = (covariance[ENTRY[X, VY]] + covariance[ENTRY[Y, VX]]) / 2
    xy = covariance[ENTRY[X, Y]], mixed, covariance[ENTRY[VX, VY]]
    yy = covariance[ENTRY[Y, Y]], covariance[ENTRY[Y, VY]], covariance[ENTRY[VY, VY]]
    return (
        project_covariance(*xx, *weights) + innovation.noise_scale * token.xx_m2,
        project_covariance(*xy, *weights) + innovation.noise_scale * token.xy_m2,
        project_covariance(*yy, *weights) + innovation.noise_scale * token.yy_m2,
    )


@internal_kernel
def predict_radial_speed(slot: Block, unit_x: Vector, unit_y: Vector, age_s: Vector) -> Vector:
    """Return the slot's speed along a line of sight, age_s ago."""
    state, duration_s = slot.state, min(age_s, MAX_RATE_DURATION_S)
    speed_m_s = unit_x * (state[VX] - duration_s * state[AX])
    return speed_m_s + unit_y * (state[VY] - duration_s * state[AY])
