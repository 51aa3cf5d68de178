"""Completes each slot's network inputs and baseline, after the frame's tokens are fused.

The divisors and limits here only bring inputs to about unit size. Changing one, or the meaning of
any input, requires fitting the networks again.
"""

import math
from typing import Final

import numpy as np

from polefuse.codec.measurements import XX, XY, YY
from polefuse.constants import CLASS_COUNT
from polefuse.fusion.geometry import (
    clip_magnitude,
    compress_value,
    compute_log_odds,
    invert_covariance,
    rotate_vector,
    wrap_angle,
)
from polefuse.fusion.misses import RECENT_FRAMES
from polefuse.fusion.motion import constrain_sideslip, project_variance, update_rest_position
from polefuse.fusion.slots import (
    ACROSS_ERROR,
    ALONG_ERROR,
    AX,
    AY,
    CLASS_PRIOR,
    ENTRY,
    HEADING,
    HEADING_ERROR,
    SPEED_ACROSS_ERROR,
    SPEED_ALONG_ERROR,
    VX,
    VY,
    YAW_RATE,
    Record,
    X,
    Y,
    count_frames,
)
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.vectors import Vector, pack_mask, select_lanes

_LOG_CLASS_PRIOR: Final = np.log(CLASS_PRIOR)


@internal_kernel
def _describe_history(features: Block, slot: Block, frame: int) -> None:
    slot.missed_detections += features.context.missed_near_camera
    slot.missed_detections *= slot.alive_frame != frame
    features.skipped_frames = math.sqrt(max(count_frames(slot.estimate_frame, frame) - 1, 0))
    slot.estimate_frame = frame
    features.staleness = math.sqrt(count_frames(slot.update_frame, frame)) / 2
    features.silence = math.sqrt(count_frames(slot.alive_frame, frame)) / 2
    is_recent = count_frames(slot.birth_frame, frame) < RECENT_FRAMES
    features.is_seeded = (slot.seed_score > 0) & is_recent
    features.seed_log_odds = features.is_seeded * compute_log_odds(slot.seed_score) / 3


@internal_kernel
def _describe_evidence(features: Block, baseline: Block, slot: Block) -> None:
    features.total_objectness = compress_value(slot.objectness_evidence) / 4
    features.total_camera = math.sqrt(slot.camera_weight) / 2
    features.total_radar = math.sqrt(slot.radar_weight) / 2
    features.total_dual = math.sqrt(slot.dual_weight) / 2
    # Half of a camera's class noise is fixed per object, so its evidence saturates.
    scale = 2 / (1 + max(1.0, slot.camera_weight + slot.dual_weight))
    largest = -math.inf
    for index in range(CLASS_COUNT):
        baseline.class_logits[index] = _LOG_CLASS_PRIOR[index] + scale * slot.class_evidence[index]
        largest = max(largest, baseline.class_logits[index])
    for index in range(CLASS_COUNT):
        features.total_classes[index] = 1 + max(baseline.class_logits[index] - largest, -12.0) / 5
    support = 2 * features.context.recent_pole_count + min(1.0, 2 * slot.dual_weight)
    support += 3 * features.is_seeded * slot.seed_score
    baseline.existence_log_odds = 4.5 * min(support, 2.6) - 8 - features.silence


@internal_kernel
def _resolve_vector(slot: Block, x: Vector, y: Vector, scale: float) -> tuple[Vector, Vector]:
    along, across = rotate_vector(x, y, slot.cosine, -slot.sine)
    return compress_value(scale * along), compress_value(scale * across)


@internal_kernel
def _describe_uncertainty(features: Block, baseline: Block, slot: Block) -> None:
    sigmas = baseline.sigmas
    for error, first in ((ALONG_ERROR, X), (SPEED_ALONG_ERROR, VX)):
        sigmas[error] = math.sqrt(project_variance(slot, first, slot.cosine, slot.sine))
        sigmas[error + 1] = math.sqrt(project_variance(slot, first, -slot.sine, slot.cosine))
    sigmas[HEADING_ERROR] = math.sqrt(abs(slot.covariance[ENTRY[HEADING, HEADING]]))
    features.sigma_along = 2 * math.sqrt(sigmas[ALONG_ERROR]) - 1
    features.sigma_across = 2 * math.sqrt(sigmas[ACROSS_ERROR]) - 1
    features.speed_sigma_along = 2 * math.sqrt(sigmas[SPEED_ALONG_ERROR]) - 1
    features.speed_sigma_across = 2 * math.sqrt(sigmas[SPEED_ACROSS_ERROR]) - 1
    features.heading_sigma = 3 * math.sqrt(sigmas[HEADING_ERROR]) - 1


@internal_kernel
def _describe_motion(features: Block, baseline: Block, slot: Block) -> None:
    state, predicted = slot.state, slot.predicted_state
    along, across = rotate_vector(state[VX], state[VY], slot.cosine, -slot.sine)
    baseline.along_m_s, baseline.across_m_s = along, across
    speed_m_s = math.sqrt(along * along + across * across)
    features.has_heading = slot.has_heading
    features.speed, features.slow_speed = min(speed_m_s, 16.0) / 6, 2 * min(speed_m_s, 1.0)
    features.velocity_along = compress_value(clip_magnitude(along, 4.0))
    features.velocity_across = compress_value(4 * across)
    features.yaw_rate = compress_value(6 * state[YAW_RATE])
    features.acceleration_along, features.acceleration_across = _resolve_vector(
        slot, state[AX], state[AY], 1.0
    )
    features.shift_along, features.shift_across = _resolve_vector(
        slot, state[X] - predicted[X], state[Y] - predicted[Y], 8.0
    )
    features.speed_shift_along, features.speed_shift_across = _resolve_vector(
        slot, state[VX] - predicted[VX], state[VY] - predicted[VY], 4.0
    )
    features.heading_shift = compress_value(10 * wrap_angle(state[HEADING] - predicted[HEADING]))


@internal_kernel
def _describe_residual(features: Block, slot: Block) -> None:
    """Describe the precision-weighted mean of this frame's tokens, relative to the filter."""
    precision, information = slot.sums.precision, slot.sums.information
    has_tokens = precision[XX] > 0
    xx, xy, yy = invert_covariance(precision[XX], precision[XY], precision[YY])
    x_m = slot.rest_xy_m[0] - slot.state[X] + xx * information[0] + xy * information[1]
    y_m = slot.rest_xy_m[1] - slot.state[Y] + xy * information[0] + yy * information[1]
    x_m, y_m = select_lanes(has_tokens, x_m, 0.0), select_lanes(has_tokens, y_m, 0.0)
    features.residual_along, features.residual_across = _resolve_vector(slot, x_m, y_m, 3.0)
    features.token_precision = select_lanes(has_tokens, compress_value(1 / math.sqrt(xx + yy)), 0.0)


@internal_kernel
def _describe_rest_position(features: Block, baseline: Block, slot: Block) -> None:
    x_m, y_m = slot.rest_xy_m[0] - slot.state[X], slot.rest_xy_m[1] - slot.state[Y]
    baseline.rest_along_m, baseline.rest_across_m = rotate_vector(x_m, y_m, slot.cosine, -slot.sine)
    features.rest_along, features.rest_across = _resolve_vector(slot, x_m, y_m, 2.0)
    variance = slot.rest_covariance_m2[XX] + slot.rest_covariance_m2[YY]
    features.rest_sigma = 2 * math.sqrt(math.sqrt(variance)) - 1


@internal_kernel
def describe_slots(
    features: Block, baseline: Block, slot: Block, frame: int, parameters: Record
) -> None:
    """Fill baseline, and all of features except its context."""
    is_new = slot.birth_frame == frame
    if pack_mask(is_new):
        constrain_sideslip(slot, is_new, parameters)
    features.is_new, features.tokens = is_new, slot.sums.features
    _describe_residual(features, slot)
    update_rest_position(slot, parameters)
    _describe_history(features, slot, frame)
    _describe_evidence(features, baseline, slot)
    _describe_uncertainty(features, baseline, slot)
    _describe_motion(features, baseline, slot)
    _describe_rest_position(features, baseline, slot)
