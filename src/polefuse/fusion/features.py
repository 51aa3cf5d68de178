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
    wrap_axis_angle,
)
from polefuse.fusion.motion import project_variance
from polefuse.fusion.sizes import get_measured_size
from polefuse.fusion.slots import (
    ACROSS_ERROR,
    ALONG_ERROR,
    AX,
    AY,
    CLASS_PRIOR,
    EVIDENCE_COUNT,
    HEADING,
    HEADING_ERROR,
    MODE_COUNT,
    PROBABILITY_COLUMN,
    REST_MODE,
    SPEED_ACROSS_ERROR,
    SPEED_ALONG_ERROR,
    TOKEN_FEATURE_COUNT,
    VX,
    VY,
    YAW_RATE,
    X,
    Y,
    count_frames,
)
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, view_columns
from polefuse.simd.functions import compute_log
from polefuse.simd.vectors import Vector, select_lanes

_LOG_CLASS_PRIOR: Final = np.log(CLASS_PRIOR)
# Old evidence decays by this share per independent token, so that a slot which has moved to
# another object recovers.
_EVIDENCE_DECAY: Final = 0.03
_MAX_LIFETIME_FRAMES: Final = 300
_MAX_TRAVEL_M: Final = 12.0
_MAX_MOVING_FRAMES: Final = 50.0
# A published score is an input for this long after a takeover.
_SEED_FRAMES: Final = 100
# This share of the variance of one frame's mean token is assumed to persist. The estimate of that
# variance follows the frames at this rate.
_BIAS_VARIANCE_SHARE: Final = 0.25
_BIAS_VARIANCE_GAIN: Final = 0.1


@internal_kernel
def describe_lifetime(frame_count: Vector) -> Vector:
    """Return the network input `lifetime` of a slot that has existed for frame_count frames."""
    return 2 * min(frame_count, _MAX_LIFETIME_FRAMES) / _MAX_LIFETIME_FRAMES


@internal_kernel
def _describe_history(features: Block, slot: Block, frame: int) -> None:
    slot.missed_detections += features.context.missed_near_camera
    slot.missed_detections *= slot.alive_frame != frame
    features.missed_detections = math.sqrt(slot.missed_detections) / 4
    features.skipped_frames = math.sqrt(max(count_frames(slot.estimate_frame, frame) - 1, 0))
    slot.estimate_frame = frame
    features.staleness = math.sqrt(count_frames(slot.update_frame, frame)) / 2
    features.silence = math.sqrt(count_frames(slot.alive_frame, frame)) / 2
    age = count_frames(slot.birth_frame, frame)
    features.is_new = age == 0
    features.lifetime = describe_lifetime(age)
    features.is_seeded = (slot.seed_score > 0) * max(0.0, 1 - age / _SEED_FRAMES)
    features.seed_log_odds = features.is_seeded * compute_log_odds(slot.seed_score) / 3
    x_m, y_m = slot.state[X] - slot.birth_xy_m[0], slot.state[Y] - slot.birth_xy_m[1]
    slot.travel_m = max(slot.travel_m, min(math.sqrt(x_m * x_m + y_m * y_m), _MAX_TRAVEL_M))
    features.travel = slot.travel_m / 6


@internal_kernel
def _accumulate_evidence(features: Block, slot: Block, sums: Block, frame: int) -> None:
    totals, added = view_columns(slot.evidence), view_columns(sums.evidence)
    retention = 1 / (1 + _EVIDENCE_DECAY * sums.features.novelty)
    for column in range(EVIDENCE_COUNT):
        totals[column] = retention * totals[column] + added[column]
    for axis in range(2):
        slot.size_precisions[axis] += sums.size_precisions[axis]
        slot.weighted_log_sizes[axis] += sums.weighted_log_sizes[axis]
    # The sums of a slot that was deferred cover several frames.
    inputs, added = view_columns(features.tokens), view_columns(sums.features)
    scale = 1 / math.sqrt(max(count_frames(slot.estimate_frame, frame), 1))
    for column in range(TOKEN_FEATURE_COUNT):
        inputs[column] = scale * added[column]


@internal_kernel
def _describe_classes(features: Block, baseline: Block, slot: Block) -> None:
    evidence = slot.evidence
    # Half of a camera's class noise is fixed per object, so its evidence saturates.
    scale = 2 / (1 + max(1.0, evidence.camera_weight + evidence.dual_weight))
    largest = -math.inf
    for index in range(CLASS_COUNT):
        logit = _LOG_CLASS_PRIOR[index] + scale * evidence.classes[index]
        baseline.class_logits[index] = logit
        largest = max(largest, logit)
    for index in range(CLASS_COUNT):
        features.total_classes[index] = 1 + max(baseline.class_logits[index] - largest, -12.0) / 5
    log_length, variance = get_measured_size(slot, 0)
    features.size_weight = 0.01 / (0.01 + variance)
    features.length = (variance < 1) * (log_length - 1)
    features.width = (variance < 1) * get_measured_size(slot, 1)[0]


@internal_kernel
def _describe_existence(features: Block, baseline: Block, slot: Block) -> None:
    evidence = slot.evidence
    weight = evidence.camera_weight + evidence.radar_weight + evidence.dual_weight + 0.1
    features.total_objectness = compress_value(clip_magnitude(evidence.objectness, 30.0)) / 2
    features.mean_objectness = clip_magnitude(evidence.objectness / weight, 2.0)
    features.objectness_prior = clip_magnitude(evidence.objectness_prior / weight, 4.0) / 3
    features.total_camera = math.sqrt(evidence.camera_weight) / 2
    features.total_radar = math.sqrt(evidence.radar_weight) / 2
    features.total_dual = math.sqrt(evidence.dual_weight) / 2
    support = 2 * features.context.recent_pole_count + 3 * features.is_seeded * slot.seed_score
    support += min(1.0, 2 * evidence.dual_weight) * min(features.total_motion + 0.5, 1.0)
    objectness = clip_magnitude(evidence.objectness + 0.3 * weight, 8.0)
    baseline.existence_log_odds = 3.5 * min(support, 2.6) - 6 - features.silence + objectness / 2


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
    for error in (ALONG_ERROR, ACROSS_ERROR):
        sigmas[error] = math.sqrt(sigmas[error] ** 2 + slot.bias_variance_m2)
    # Without measured headings, the heading is the direction of travel.
    squared_speed = slot.state[VX] ** 2 + slot.state[VY] ** 2
    course_variance = 1 / (1 + squared_speed / (sigmas[SPEED_ACROSS_ERROR] ** 2 + 0.01))
    variance = select_lanes(slot.has_heading > 0, slot.heading_variance, course_variance)
    sigmas[HEADING_ERROR] = math.sqrt(variance)
    features.sigma_along = 2 * math.sqrt(sigmas[ALONG_ERROR]) - 1
    features.sigma_across = 2 * math.sqrt(sigmas[ACROSS_ERROR]) - 1
    features.speed_sigma_along = 2 * math.sqrt(sigmas[SPEED_ALONG_ERROR]) - 1
    features.speed_sigma_across = 2 * math.sqrt(sigmas[SPEED_ACROSS_ERROR]) - 1
    features.heading_sigma = 3 * math.sqrt(sigmas[HEADING_ERROR]) - 1


@internal_kernel
def _describe_motion(features: Block, slot: Block, modes: Block, predicted: Block) -> None:
    state = slot.state
    for mode in range(MODE_COUNT):
        features.modes[mode] = 1 + compute_log(modes[PROBABILITY_COLUMN + mode] + 0.003) / 3
    slot.estimate.rest_probability = modes[PROBABILITY_COLUMN + REST_MODE]
    moving_frames = slot.moving_frames + (1 - slot.estimate.rest_probability) ** 8
    slot.moving_frames = min(moving_frames, _MAX_MOVING_FRAMES)
    features.total_motion = math.sqrt(slot.moving_frames) / 4
    along, across = rotate_vector(state[VX], state[VY], slot.cosine, -slot.sine)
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
    features.heading_shift = compress_value(
        10 * wrap_axis_angle(state[HEADING] - predicted[HEADING])
    )


@internal_kernel
def _describe_residual(features: Block, slot: Block, sums: Block, predicted: Block) -> None:
    """Describe the precision-weighted mean of this frame's tokens, relative to the filter."""
    precision, weighted = sums.position_precision, sums.weighted_residual
    has_tokens = precision[XX] > 0
    xx, xy, yy = invert_covariance(precision[XX], precision[XY], precision[YY])
    x_m = predicted[X] - slot.state[X] + xx * weighted[0] + xy * weighted[1]
    y_m = predicted[Y] - slot.state[Y] + xy * weighted[0] + yy * weighted[1]
    x_m, y_m = select_lanes(has_tokens, x_m, 0.0), select_lanes(has_tokens, y_m, 0.0)
    features.residual_along, features.residual_across = _resolve_vector(slot, x_m, y_m, 3.0)
    features.token_precision = select_lanes(has_tokens, compress_value(1 / math.sqrt(xx + yy)), 0.0)
    variance_m2, previous_m2 = _BIAS_VARIANCE_SHARE * (xx + yy) / 2, slot.bias_variance_m2
    previous_m2 = select_lanes(previous_m2 > 0, previous_m2, variance_m2)
    variance_m2 = 1 / ((1 - _BIAS_VARIANCE_GAIN) / previous_m2 + _BIAS_VARIANCE_GAIN / variance_m2)
    slot.bias_variance_m2 = select_lanes(has_tokens, variance_m2, slot.bias_variance_m2)
    features.bias_sigma = compress_value(3 * math.sqrt(slot.bias_variance_m2))


@internal_kernel
def describe_slots(
    features: Block,
    baseline: Block,
    slot: Block,
    modes: Block,
    sums: Block,
    predicted_state: Block,
    frame: int,
) -> None:
    """Add sums to the slot's evidence. Fill baseline, and all of features except its context."""
    _accumulate_evidence(features, slot, sums, frame)
    _describe_residual(features, slot, sums, predicted_state)
    _describe_history(features, slot, frame)
    _describe_motion(features, slot, modes, predicted_state)
    _describe_classes(features, baseline, slot)
    _describe_existence(features, baseline, slot)
    _describe_uncertainty(features, baseline, slot)
