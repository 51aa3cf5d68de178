"""The Kalman filter of one slot: smooth acceleration and yaw rate, and no sideslip."""

import math
from typing import Final

from polefuse.codec.measurements import XX, XY, YY
from polefuse.constants import FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.geometry import (
    invert_covariance,
    project_covariance,
    rotate_covariance,
    rotate_vector,
    wrap_angle,
)
from polefuse.fusion.slots import AX, AY, ENTRY, HEADING, STATE_SIZE, VX, VY, YAW_RATE, Record, X
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, allocate_rows
from polefuse.simd.functions import compute_angle, compute_direction
from polefuse.simd.vectors import Mask, Value, Vector, convert_to_floats, select_lanes

UNKNOWN_HEADING_VARIANCE: Final = 3.0
# Above this variance the heading says too little about the direction of travel to linearize.
_MAX_USABLE_HEADING_VARIANCE: Final = 0.6
# A vehicle's yaw rate varies most near this speed: it cannot turn at rest, nor sharply at speed.
_TURNING_SPEED_M_S: Final = 5.0
_MIN_YAW_NOISE_SHARE: Final = 0.002

# A measurement is a weighted sum of four state components.
Indices = tuple[int, int, int, int]
Weights = tuple[Vector, Vector, Vector, Vector]
# An update removes at most this share of a variance, which exceeds the rounding error of float32
# and so keeps the covariance positive definite.
_MAX_VARIANCE_REDUCTION: Final = 0.99998


@internal_kernel
def project_variance(slot: Record | Block, first: int, x: Value, y: Value) -> Value:
    """Return the variance of x * state[first] + y * state[first + 1]."""
    covariance, second = slot.covariance, first + 1
    xx, yy = covariance[ENTRY[first, first]], covariance[ENTRY[second, second]]
    return abs(project_covariance(xx, covariance[ENTRY[first, second]], yy, x, y))


@internal_kernel
def _multiply_column(covariance: Block, column: int, indices: Indices, weights: Weights) -> Vector:
    return (
        weights[0] * covariance[ENTRY[indices[0], column]]
        + weights[1] * covariance[ENTRY[indices[1], column]]
        + weights[2] * covariance[ENTRY[indices[2], column]]
        + weights[3] * covariance[ENTRY[indices[3], column]]
    )


@internal_kernel
def compute_predicted_variance(covariance: Block, indices: Indices, weights: Weights) -> Vector:
    """Return the variance of the sum of weights * state[indices]."""
    return abs(
        weights[0] * _multiply_column(covariance, indices[0], indices, weights)
        + weights[1] * _multiply_column(covariance, indices[1], indices, weights)
        + weights[2] * _multiply_column(covariance, indices[2], indices, weights)
        + weights[3] * _multiply_column(covariance, indices[3], indices, weights)
    )


@internal_kernel
def apply_measurement(
    state: Block,
    covariance: Block,
    indices: Indices,
    weights: Weights,
    innovation: Vector,
    noise_variance: Vector,
) -> None:
    """Update the filter with one scalar measurement of the sum of weights * state[indices].

    A lane whose noise_variance is infinite stays unchanged.
    """
    cross_covariance = allocate_rows(STATE_SIZE)
    for row in range(STATE_SIZE):
        cross_covariance[row] = _multiply_column(covariance, row, indices, weights)
    variance = compute_predicted_variance(covariance, indices, weights)
    precision = 1 / (variance / _MAX_VARIANCE_REDUCTION + noise_variance)
    for row in range(STATE_SIZE):
        gain = cross_covariance[row] * precision
        state[row] += gain * innovation
        for column in range(row + 1):
            covariance[ENTRY[row, column]] -= gain * cross_covariance[column]


@internal_kernel
def reset_heading(slot: Block, is_reset: Mask, heading_rad: Vector, variance: Vector) -> None:
    """Where is_reset, replace the heading with one that is independent of the other states."""
    for index in range(STATE_SIZE):
        entry = ENTRY[HEADING, index]
        replacement = variance * (index == HEADING)
        slot.covariance[entry] = select_lanes(is_reset, replacement, slot.covariance[entry])
    slot.state[HEADING] = select_lanes(is_reset, heading_rad, slot.state[HEADING])
    cosine, sine = compute_direction(heading_rad)
    slot.cosine = select_lanes(is_reset, cosine, slot.cosine)
    slot.sine = select_lanes(is_reset, sine, slot.sine)
    slot.has_heading = select_lanes(is_reset, variance < UNKNOWN_HEADING_VARIANCE, slot.has_heading)


@internal_kernel
def add_impulse_noise(covariance: Block, index: int, rate_index: int, variance: Vector) -> None:
    """Allow for a jump of state[index] during the previous frame period."""
    covariance[ENTRY[index, index]] += variance
    covariance[ENTRY[index, rate_index]] += variance / FRAME_PERIOD_S
    covariance[ENTRY[rate_index, rate_index]] += variance / FRAME_PERIOD_S**2


@internal_kernel
def _add_component(slot: Block, target: int, source: int, factor: float) -> None:
    """Apply state[target] += factor * state[source] to the mean and the covariance."""
    covariance = slot.covariance
    slot.state[target] += factor * slot.state[source]
    variance = covariance[ENTRY[target, target]] + factor * covariance[ENTRY[target, source]]
    for index in range(STATE_SIZE):
        covariance[ENTRY[target, index]] += factor * covariance[ENTRY[source, index]]
    covariance[ENTRY[target, target]] = variance + factor * covariance[ENTRY[target, source]]


@internal_kernel
def _scale_component(slot: Block, target: int, factor: Vector) -> None:
    """Apply state[target] *= factor to the mean and the covariance."""
    slot.state[target] *= factor
    slot.covariance[ENTRY[target, target]] *= factor
    for index in range(STATE_SIZE):
        slot.covariance[ENTRY[target, index]] *= factor


@internal_kernel
def _mix_by_class(slot: Block, vehicle_value: Value, pedestrian_value: float) -> Vector:
    share = slot.estimate.class_probabilities[PEDESTRIAN]
    return vehicle_value + share * (pedestrian_value - vehicle_value)


@internal_kernel
def _diffuse_acceleration(slot: Block, parameters: Record) -> None:
    retention = _mix_by_class(
        slot,
        parameters.vehicle_acceleration_retention,
        parameters.pedestrian_acceleration_retention,
    )
    for index in range(AX, AY + 1):
        _scale_component(slot, index, retention)
    along = _mix_by_class(
        slot, parameters.vehicle_acceleration_noise, parameters.pedestrian_acceleration_noise
    )
    across = _mix_by_class(
        slot, parameters.vehicle_lateral_noise, parameters.pedestrian_lateral_noise
    )
    across = select_lanes(slot.has_heading > 0, across, along)
    xx, xy, yy = rotate_covariance(along, 0.0, across, slot.cosine, slot.sine)
    slot.covariance[ENTRY[AX, AX]] += xx
    slot.covariance[ENTRY[AX, AY]] += xy
    slot.covariance[ENTRY[AY, AY]] += yy


@internal_kernel
def _diffuse_yaw_rate(slot: Block, parameters: Record) -> None:
    retention = _mix_by_class(
        slot, parameters.vehicle_yaw_rate_retention, parameters.pedestrian_yaw_rate_retention
    )
    _scale_component(slot, YAW_RATE, retention)
    ratio = (slot.state[VX] ** 2 + slot.state[VY] ** 2) / _TURNING_SPEED_M_S**2
    share = _MIN_YAW_NOISE_SHARE + 2 * ratio / (1 + ratio * ratio)
    slot.covariance[ENTRY[YAW_RATE, YAW_RATE]] += _mix_by_class(
        slot, share * parameters.vehicle_yaw_rate_noise, parameters.pedestrian_yaw_rate_noise
    )


@internal_kernel
def constrain_sideslip(slot: Block, is_selected: Mask, parameters: Record) -> None:
    """Where is_selected, apply the pseudo-measurement that the velocity across the heading is 0."""
    state, covariance = slot.state, slot.covariance
    vx, vy, heading_variance = state[VX], state[VY], covariance[ENTRY[HEADING, HEADING]]
    is_usable = is_selected & (heading_variance <= _MAX_USABLE_HEADING_VARIANCE)
    velocity_variance = covariance[ENTRY[VX, VX]] + covariance[ENTRY[VY, VY]]
    is_moving = velocity_variance < (vx * vx + vy * vy) * _MAX_USABLE_HEADING_VARIANCE / 2
    reset_heading(
        slot,
        is_selected & ~is_usable & (is_moving | (heading_variance > UNKNOWN_HEADING_VARIANCE)),
        select_lanes(is_moving, compute_angle(vx, vy), state[HEADING]),
        select_lanes(is_moving, _MAX_USABLE_HEADING_VARIANCE / 2, UNKNOWN_HEADING_VARIANCE),
    )
    cosine, sine = compute_direction(state[HEADING])
    slot.cosine = select_lanes(is_usable, cosine, slot.cosine)
    slot.sine = select_lanes(is_usable, sine, slot.sine)
    along, across = rotate_vector(vx, vy, cosine, -sine)
    linearization_variance = heading_variance * project_variance(slot, VX, cosine, sine)
    noise = select_lanes(is_usable, parameters.sideslip_variance + linearization_variance, math.inf)
    indices, weights = (VX, VY, HEADING, YAW_RATE), (-sine, cosine, -along, convert_to_floats(0.0))
    apply_measurement(state, covariance, indices, weights, -across, noise)


@internal_kernel
def predict_motion(slot: Block, parameters: Record) -> None:
    """Advance the filter by one frame.

    Noise enters only the acceleration and the yaw rate, before they are integrated. The previous
    frame's state is then a function of the new one, which measurement differencing relies on.
    """
    _diffuse_acceleration(slot, parameters)
    _diffuse_yaw_rate(slot, parameters)
    for axis in range(2):
        _add_component(slot, X + axis, VX + axis, FRAME_PERIOD_S / 2)
        _add_component(slot, VX + axis, AX + axis, FRAME_PERIOD_S)
        _add_component(slot, X + axis, VX + axis, FRAME_PERIOD_S / 2)
    _add_component(slot, HEADING, YAW_RATE, FRAME_PERIOD_S)
    slot.state[HEADING] = wrap_angle(slot.state[HEADING])


@internal_kernel
def update_rest_position(slot: Block, parameters: Record) -> None:
    """Fold this frame's tokens into the position that the object has if it is stationary."""
    frame_count = slot.update_frame - slot.rest_frame
    slot.rest_frame = slot.update_frame
    squared_speed = slot.state[VX] ** 2 + slot.state[VY] ** 2
    velocity_variance = slot.covariance[ENTRY[VX, VX]] + slot.covariance[ENTRY[VY, VY]]
    travel_m2 = max(0.0, squared_speed - 2 * velocity_variance) * FRAME_PERIOD_S**2
    noise = frame_count * (parameters.rest_noise + parameters.rest_travel_noise * travel_m2)
    covariance, precision = slot.rest_covariance_m2, slot.sums.precision
    xx, xy, yy = invert_covariance(covariance[XX] + noise, covariance[XY], covariance[YY] + noise)
    xx, xy, yy = invert_covariance(xx + precision[XX], xy + precision[XY], yy + precision[YY])
    covariance[XX], covariance[XY], covariance[YY] = xx, xy, yy
    slot.rest_xy_m[0] += xx * slot.sums.information[0] + xy * slot.sums.information[1]
    slot.rest_xy_m[1] += xy * slot.sums.information[0] + yy * slot.sums.information[1]
