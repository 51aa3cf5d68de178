"""Folds tokens into their slots, one token per lane.

A pole's error for an object is a first-order autoregressive process. Subtracting the correlated
part of that pole's previous measurement leaves a measurement with white noise (measurement
differencing), so repeated tokens sharpen the velocity without overstating the position.
"""

import math
from typing import Final

from polefuse.codec.measurements import XX, XY, YY
from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.geometry import (
    clip_magnitude,
    invert_covariance,
    project_covariance,
    rotate_vector,
    wrap_angle,
)
from polefuse.fusion.links import MAX_LINK_AGE
from polefuse.fusion.motion import (
    add_impulse_noise,
    apply_measurement,
    compute_predicted_variance,
    reset_heading,
)
from polefuse.fusion.slots import (
    AX,
    AY,
    ENTRY,
    HEADING,
    MAX_LINKS,
    VX,
    VY,
    YAW_RATE,
    Record,
    RecordArray,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.fusion.tokens import CAMERA_MASK, MAX_VARIANCE, RADAR_MASK
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, load_fields, load_records, store_block
from polefuse.simd.vectors import Value, Vector, convert_to_floats, pack_mask, select_lanes

# Errors further apart than this are treated as independent.
_CORRELATED_FRAME_BITS: Final = 3
_MAX_CORRELATED_FRAMES: Final = 1 << _CORRELATED_FRAME_BITS
# Old class evidence decays by this share per independent token, so that a slot which has moved
# to another object recovers.
_EVIDENCE_DECAY: Final = 0.03
_MAX_SPEED_JUMP_VARIANCE: Final = 0.25
_MAX_HEADING_JUMP_VARIANCE: Final = 0.002

PositionInnovation = tuple[Vector, Vector, Vector, Vector, Vector]


@internal_kernel
def _compute_correlation(per_frame: float, frame_count: Value) -> Value:
    """Return per_frame ** frame_count, or 0 if frame_count is above _MAX_CORRELATED_FRAMES."""
    correlation = power = per_frame
    for bit in range(_CORRELATED_FRAME_BITS):
        correlation = select_lanes(
            frame_count - 1 & 1 << bit != 0, correlation * power, correlation
        )
        power *= power
    return select_lanes(frame_count > _MAX_CORRELATED_FRAMES, 0.0, correlation)


@internal_kernel
def compute_position_innovation(
    state: Block, link: Block, token: Block, frame_count: Vector, parameters: Record
) -> PositionInnovation:
    """Difference the token's position against link, which is frame_count frames old.

    Return the innovation's x and y, the weights of position and velocity in the differenced
    measurement, and its noise as a multiple of the token's covariance.
    """
    correlation = _compute_correlation(parameters.position_correlation, frame_count)
    correlation *= link.modality_mask & token.modality_mask != 0
    # If one of the two tokens merges more sensors, they share only the smaller variance.
    variance_ratio = link.position_variance_m2 / (token.xx_m2 + token.yy_m2)
    factor = correlation * token.position_share / max(1.0, variance_ratio)
    elapsed_s = frame_count * FRAME_PERIOD_S
    previous_x = state[X] - elapsed_s * (state[VX] - state[AX] * elapsed_s / 2)
    previous_y = state[Y] - elapsed_s * (state[VY] - state[AY] * elapsed_s / 2)
    return (
        token.x_m - state[X] - factor * (link.x_m - previous_x),
        token.y_m - state[Y] - factor * (link.y_m - previous_y),
        1 - factor,
        factor * elapsed_s,
        (1 - factor * factor * variance_ratio) * parameters.position_variance_scale,
    )


@internal_kernel
def compute_innovation_covariance(
    covariance: Block, token: Block, innovation: PositionInnovation
) -> tuple[Vector, Vector, Vector]:
    """Return xx, xy and yy of the covariance of innovation."""
    _, _, position_weight, velocity_weight, noise_scale = innovation
    weights = position_weight, velocity_weight
    xx = covariance[ENTRY[X, X]], covariance[ENTRY[X, VX]], covariance[ENTRY[VX, VX]]
    mixed = (covariance[ENTRY[X, VY]] + covariance[ENTRY[Y, VX]]) / 2
    xy = covariance[ENTRY[X, Y]], mixed, covariance[ENTRY[VX, VY]]
    yy = covariance[ENTRY[Y, Y]], covariance[ENTRY[Y, VY]], covariance[ENTRY[VY, VY]]
    return (
        project_covariance(*xx, *weights) + noise_scale * token.xx_m2,
        project_covariance(*xy, *weights) + noise_scale * token.xy_m2,
        project_covariance(*yy, *weights) + noise_scale * token.yy_m2,
    )


@internal_kernel
def _update_position(
    slot: Block, link: Block, token: Block, age: Vector, parameters: Record
) -> None:
    state, covariance = slot.state, slot.covariance
    innovation = compute_position_innovation(state, link, token, age, parameters)
    x, y, position_weight, velocity_weight, noise_scale = innovation
    xx, xy, yy = invert_covariance(*compute_innovation_covariance(covariance, token, innovation))
    surprise = project_covariance(xx, xy, yy, x, y)
    slot.sums.features.position_surprise += (min(surprise, 12.0) - 2) / 8
    inflation = max(1.0, surprise / parameters.outlier_threshold)
    noise_scale *= inflation * inflation

    # Measure x, then the part of y whose noise is independent of x.
    indices, zero, slope = (X, VX, Y, VY), convert_to_floats(0.0), token.xy_m2 / token.xx_m2
    prior_x, prior_vx, prior_y, prior_vy = state[X], state[VX], state[Y], state[VY]
    weights = (position_weight, velocity_weight, zero, zero)
    apply_measurement(state, covariance, indices, weights, x, noise_scale * token.xx_m2)
    residual = y - slope * x
    residual -= position_weight * (state[Y] - prior_y - slope * (state[X] - prior_x))
    residual -= velocity_weight * (state[VY] - prior_vy - slope * (state[VX] - prior_vx))
    weights = (-slope * position_weight, -slope * velocity_weight, position_weight, velocity_weight)
    variance = noise_scale * (token.yy_m2 - slope * token.xy_m2)
    apply_measurement(state, covariance, indices, weights, residual, variance)

    # An outlier does not persist, so the next token is differenced against a clipped value.
    excess = 1 - 1 / inflation
    link.x_m, link.y_m = token.x_m - excess * x, token.y_m - excess * y
    link.position_variance_m2, link.modality_mask = token.xx_m2 + token.yy_m2, token.modality_mask


@internal_kernel
def _compute_jump_variance(innovation: Vector, variance: Vector, parameters: Record) -> Vector:
    """Return the process noise that explains an innovation beyond the manoeuvre threshold."""
    excess = innovation * innovation - parameters.manoeuvre_threshold * variance
    return parameters.manoeuvre_gain * max(0.0, excess)


@internal_kernel
def _update_radial_speed(
    slot: Block, link: Block, token: Block, frame: int, parameters: Record
) -> None:
    state, covariance, unit_x, unit_y = slot.state, slot.covariance, token.unit_x, token.unit_y
    has_speed = token.speed_variance < MAX_VARIANCE
    frame_count = min(count_frames(link.speed_frame, frame), MAX_LINK_AGE)
    # The square shortens the correlation, because acceleration is not constant over a gap.
    factor = token.speed_share * _compute_correlation(parameters.motion_correlation, frame_count**2)
    elapsed_s = frame_count * FRAME_PERIOD_S
    radial, tangential = rotate_vector(state[VX], state[VY], unit_x, -unit_y)
    change_rate = unit_x * state[AX] + unit_y * state[AY] + tangential**2 / (token.range_m + 1)
    residual = has_speed * (token.radial_speed_m_s - radial)
    innovation = residual - factor * (link.radial_speed_m_s - radial + change_rate * elapsed_s)
    # The line of sight is known only as well as the token's bearing.
    across_m2 = project_covariance(token.xx_m2, token.xy_m2, token.yy_m2, -unit_y, unit_x)
    noise = token.speed_variance + across_m2 * (tangential / token.range_m) ** 2
    noise = select_lanes(has_speed, noise * (1 - factor * factor), math.inf)
    indices, lag_s = (VX, VY, AX, AY), factor * elapsed_s
    weights = ((1 - factor) * unit_x, (1 - factor) * unit_y, lag_s * unit_x, lag_s * unit_y)
    variance = noise + compute_predicted_variance(covariance, indices, weights)
    jump_variance = _compute_jump_variance(innovation, variance, parameters)
    accepted_variance = min(jump_variance, _MAX_SPEED_JUMP_VARIANCE)
    for axis in range(2):
        add_impulse_noise(covariance, VX + axis, AX + axis, accepted_variance)
    noise += jump_variance - accepted_variance
    apply_measurement(state, covariance, indices, weights, innovation, noise)
    link.radial_speed_m_s = select_lanes(has_speed, token.radial_speed_m_s, link.radial_speed_m_s)
    link.speed_frame = select_lanes(has_speed, frame, link.speed_frame)

    features = slot.sums.features
    along, across = rotate_vector(unit_x, unit_y, slot.cosine, -slot.sine)
    features.speed_surprise += has_speed * (min(innovation * innovation / variance, 12.0) - 1) / 8
    features.radial_speed += min(abs(token.radial_speed_m_s), 1.5)
    features.speed_residual_along += 2 * along * clip_magnitude(residual, 1.5)
    features.speed_residual_across += 2 * across * clip_magnitude(residual, 1.5)
    features.speed_weight_along += has_speed * along * along


@internal_kernel
def _update_heading(slot: Block, link: Block, token: Block, frame: int, parameters: Record) -> None:
    state, covariance, features = slot.state, slot.covariance, slot.sums.features
    has_heading = token.heading_variance < MAX_VARIANCE
    is_update = has_heading & (slot.has_heading > 0)
    frame_count, zero = count_frames(link.heading_frame, frame), convert_to_floats(0.0)
    correlation = _compute_correlation(parameters.motion_correlation, frame_count)
    factor, elapsed_s = token.heading_share * correlation, frame_count * FRAME_PERIOD_S
    previous_rad = state[HEADING] - elapsed_s * state[YAW_RATE]
    residual = wrap_angle(token.heading_rad - state[HEADING])
    innovation = wrap_angle(residual - factor * wrap_angle(link.heading_rad - previous_rad))
    indices, weights = (HEADING, YAW_RATE, X, Y), (1 - factor, factor * elapsed_s, zero, zero)
    noise = select_lanes(is_update, (1 - factor * factor) * token.heading_variance, math.inf)
    variance = noise + compute_predicted_variance(covariance, indices, weights)
    jump_variance = _compute_jump_variance(innovation, variance, parameters)
    # Only a pedestrian can turn on the spot.
    limit = _MAX_HEADING_JUMP_VARIANCE + slot.estimate.class_probabilities[PEDESTRIAN]
    add_impulse_noise(covariance, HEADING, YAW_RATE, min(jump_variance, limit))
    noise += max(0.0, jump_variance - limit)
    apply_measurement(state, covariance, indices, weights, innovation, noise)
    surprise = min(residual**2 / token.heading_variance, 12.0)
    features.heading_surprise += is_update * (surprise - 1) / 8
    features.heading_residual += is_update * 2 * clip_magnitude(residual, 1.0)
    is_first = has_heading & ~is_update
    if pack_mask(is_first):
        reset_heading(slot, is_first, wrap_angle(token.heading_rad), token.heading_variance)
    link.heading_rad = select_lanes(has_heading, token.heading_rad, link.heading_rad)
    link.heading_frame = select_lanes(has_heading, frame, link.heading_frame)


@internal_kernel
def add_token_evidence(
    slot: Record | Block,
    link: Record | Block,
    token: Record | Block,
    age: Value,
    parameters: Record,
) -> Value:
    """Add class and objectness evidence. Return the token's worth in independent measurements."""
    correlation = _compute_correlation(parameters.evidence_correlation, age)
    independence = (1 - correlation) / (1 + correlation)
    has_new_sensor = token.modality_mask & link.modality_mask != token.modality_mask
    novelty = select_lanes(has_new_sensor, math.sqrt(independence), independence)
    retention, features = 1 - _EVIDENCE_DECAY * novelty, slot.sums.features
    for index in range(CLASS_COUNT):
        evidence = novelty * token.class_evidence[index]
        slot.class_evidence[index] = retention * slot.class_evidence[index] + evidence
        features.token_classes[index] += evidence / 4
    is_camera, is_radar = token.modality_mask == CAMERA_MASK, token.modality_mask == RADAR_MASK
    is_dual = ~(is_camera | is_radar)
    slot.objectness_evidence = retention * slot.objectness_evidence + novelty * token.objectness
    slot.camera_weight = retention * slot.camera_weight + novelty * is_camera
    slot.radar_weight = retention * slot.radar_weight + novelty * is_radar
    slot.dual_weight = retention * slot.dual_weight + novelty * is_dual
    features.camera_count += is_camera / 2
    features.radar_count += is_radar / 2
    features.dual_count += is_dual / 2
    features.objectness += clip_magnitude(token.objectness, 3.0) / 4
    features.novelty += novelty
    return independence


@internal_kernel
def _add_rest_information(slot: Block, token: Block, weight: Vector) -> None:
    xx, xy, yy = invert_covariance(token.xx_m2, token.xy_m2, token.yy_m2)
    offset_x, offset_y = token.x_m - slot.rest_xy_m[0], token.y_m - slot.rest_xy_m[1]
    slot.sums.precision[XX] += weight * xx
    slot.sums.precision[XY] += weight * xy
    slot.sums.precision[YY] += weight * yy
    slot.sums.information[0] += weight * (xx * offset_x + xy * offset_y)
    slot.sums.information[1] += weight * (xy * offset_x + yy * offset_y)


@internal_kernel
def absorb_tokens(table: SlotTable, tokens: RecordArray, pair: Block) -> None:
    """Update each pair's slot, its link to the token's pole, and its network inputs."""
    frame, parameters = table.counters[0].frame, table.parameters[0]
    link_rows = pair.slot_index * MAX_LINKS + pair.link_index
    token = load_fields(tokens, pair.token_row, "x_m", "class_ratios")
    slot = load_fields(table.slots, pair.slot_index, "estimate", "rest_xy_m")
    link = load_records(table.links, link_rows)
    age = count_frames(link.frame, frame)
    _add_rest_information(slot, token, add_token_evidence(slot, link, token, age, parameters))
    _update_heading(slot, link, token, frame, parameters)
    _update_radial_speed(slot, link, token, frame, parameters)
    _update_position(slot, link, token, age, parameters)
    link.frame = frame
    store_block(table.links, link_rows, link)
    store_block(table.slots, pair.slot_index, slot)
