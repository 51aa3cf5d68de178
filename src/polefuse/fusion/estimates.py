"""Combines the filter with the slot network's corrections."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.deferral import coast_modes
from polefuse.fusion.features import describe_lifetime, describe_slots
from polefuse.fusion.geometry import (
    clip_magnitude,
    compute_log_odds,
    compute_probability,
    rotate_vector,
    saturate_value,
    wrap_angle,
)
from polefuse.fusion.misses import describe_age, describe_misses
from polefuse.fusion.motion import MIN_HEADING_SPEED_M_S, filter_motion
from polefuse.fusion.neighbours import relate_slots
from polefuse.fusion.networks import MEMORY_WIDTH, apply_slot_network
from polefuse.fusion.pair_features import get_motor_probability, get_speed
from polefuse.fusion.sizes import estimate_size
from polefuse.fusion.slots import (
    ACROSS_ERROR,
    ALONG_ERROR,
    BASELINE_DTYPE,
    FEATURE_DTYPE,
    HEADING,
    HEADING_ERROR,
    MODE_ROW_WIDTH,
    OUTPUT_DTYPE,
    SPEED_ACROSS_ERROR,
    SPEED_ALONG_ERROR,
    STATE_SIZE,
    VX,
    VY,
    Record,
    X,
    Y,
    count_frames,
)
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import gather_vector, get_block_rows
from polefuse.simd.blocks import (
    Block,
    allocate_records,
    allocate_rows,
    clear_record,
    load_fields,
    load_records,
    load_rows,
    store_block,
    view_columns,
)
from polefuse.simd.functions import compute_direction, compute_exp
from polefuse.simd.vectors import Vector, select_lanes

# With zero network outputs, a position is probably within 1 m.
PRECISE_BASE_LOG_ODDS: Final = 3.0
MAX_LOG_SIGMA_RATIO: Final = 3.0
# The network cannot move a state by more than this many of the filter's standard deviations, nor
# a class logit by more than this.
MAX_CORRECTION_SIGMAS: Final = 2.5
MAX_CLASS_CORRECTION: Final = 4.0
_MAX_TURN_RAD: Final = 0.05  # of a heading that no sensor measures
_PEAK_SPEED_DECAY_M_S: Final = 0.05  # per estimate

# Objectness evidence averages 0 over all tokens, most of which are real. With this offset it is
# about a log-likelihood ratio.
_OBJECTNESS_OFFSET: Final = 0.2
_SAMPLES_PER_WEIGHT: Final = 1.6  # independent samples of objectness, after the first token
_FLOOR_PRIOR_LOG_ODDS: Final = -1.3
_MIN_FLOOR_WEIGHT: Final = 1.05  # more than one token
_MAX_TENTATIVE_LOG_ODDS: Final = -1.8
_CONFIRMATION_EVIDENCE: Final = 3.2  # at which the floor on existence is 0.5
_MAX_FLOOR_LOG_ODDS: Final = 2.0
_CONFIRMED_SCORE: Final = 0.6
_SEEDED_AGE_FRAMES: Final = 40  # a result does not store an object's age
# Log-odds against a motor vehicle, per contradiction, per unit of proximity to a stronger slot,
# per four silent frames, and per miss.
_MOTOR_VEHICLE_WEIGHT: Final = 1.2
_CONTRADICTION_WEIGHT: Final = 0.7
_PROXIMITY_WEIGHT: Final = 12.0
_SILENCE_WEIGHT: Final = 0.2
_MISS_WEIGHT: Final = 0.08
_MIN_COASTING_EXISTENCE: Final = 0.85
_SURVIVAL_PROBABILITY: Final = 0.995  # per frame
# Whatever the network says, an unreported object is withdrawn after this many expected misses.
_MAX_MISSED_DETECTIONS: Final = 36.0


@internal_kernel
def _estimate_class(slot: Block, baseline: Block, output: Block) -> Vector:
    """Return the probability of the most probable class."""
    estimate = slot.estimate
    probabilities, best, largest_logit, total = estimate.class_probabilities, 0, -math.inf, 0.0
    for index in range(CLASS_COUNT):
        probabilities[index] = baseline.class_logits[index] + saturate_value(
            output.class_logits[index], MAX_CLASS_CORRECTION
        )
    for index in range(CLASS_COUNT):
        best = select_lanes(probabilities[index] > largest_logit, index, best)
        largest_logit = max(largest_logit, probabilities[index])
    for index in range(CLASS_COUNT):
        probabilities[index] = compute_exp(probabilities[index] - largest_logit)
        total += probabilities[index]
    for index in range(CLASS_COUNT):
        probabilities[index] /= total
    estimate.class_index = best
    return 1 / total


@internal_kernel
def _correct_error(baseline: Block, output: Block, error: int) -> tuple[Vector, Vector]:
    """Return the correction of one component, and the standard deviation that remains."""
    log_ratio = clip_magnitude(output.log_sigma_ratios[error], MAX_LOG_SIGMA_RATIO)
    sigma = baseline.sigmas[error]
    correction = saturate_value(output.corrections[error], MAX_CORRECTION_SIGMAS)
    return sigma * correction, sigma * compute_exp(log_ratio)


@internal_kernel
def _estimate_motion(slot: Block, baseline: Block, output: Block) -> None:
    estimate, state = slot.estimate, slot.state
    along, estimate.along_sigma_m = _correct_error(baseline, output, ALONG_ERROR)
    across, estimate.across_sigma_m = _correct_error(baseline, output, ACROSS_ERROR)
    x, y = rotate_vector(along, across, slot.cosine, slot.sine)
    estimate.x_m, estimate.y_m = state[X] + x, state[Y] + y

    along, estimate.along_sigma_m_s = _correct_error(baseline, output, SPEED_ALONG_ERROR)
    across, estimate.across_sigma_m_s = _correct_error(baseline, output, SPEED_ACROSS_ERROR)
    x, y = rotate_vector(along, across, slot.cosine, slot.sine)
    estimate.vx_m_s, estimate.vy_m_s = state[VX] + x, state[VY] + y
    speed_m_s = math.sqrt(estimate.vx_m_s**2 + estimate.vy_m_s**2) - estimate.along_sigma_m_s
    slot.peak_speed_m_s = max(speed_m_s, slot.peak_speed_m_s - _PEAK_SPEED_DECAY_M_S)

    turn_rad, estimate.heading_sigma_rad = _correct_error(baseline, output, HEADING_ERROR)
    # A heading that is derived from motion has a wide deviation at rest, which no token corrects.
    turn_rad = clip_magnitude(turn_rad, select_lanes(slot.has_heading > 0, math.pi, _MAX_TURN_RAD))
    turn_rad += math.pi * (slot.direction_evidence < 0)
    estimate.heading_rad = wrap_angle(state[HEADING] + turn_rad)
    estimate.cosine, estimate.sine = compute_direction(estimate.heading_rad)


@internal_kernel
def _mark_placeholder_heading(slot: Block, parameters: Record) -> None:
    """Mark a standing vehicle from detections whose axis is unknown. Its published heading is 0."""
    is_unknown = (slot.has_axis == 0) & (get_speed(slot.estimate) < MIN_HEADING_SPEED_M_S)
    is_unknown &= slot.estimate.class_index != PEDESTRIAN
    slot.has_placeholder_heading = is_unknown & (parameters.reads_detections > 0)


@internal_kernel
def _compute_duplicate_penalty(context: Block) -> Vector:
    """Return the log-odds against a slot that may follow the object of a stronger one."""
    # Two slots that one pole sees at the same time are not duplicates.
    proximity = context.stronger_proximity * (context.shared_pole_count == 0) + context.body_overlap
    return _PROXIMITY_WEIGHT * proximity


@internal_kernel
def _compute_camera_floors(slot: Block, features: Block) -> tuple[Vector, Vector]:
    """Return the least log-odds for the existence and the score of an object of one camera.

    The network takes such a candidate for clutter, as it nearly always is in the fitting traffic.
    This sequential likelihood ratio test publishes it until its objectness refutes it.
    """
    evidence, context = slot.evidence, features.context
    weight = evidence.camera_weight + evidence.dual_weight
    sample_count = 1 + _SAMPLES_PER_WEIGHT * (weight - 1)
    mean_log_ratio = evidence.objectness / max(weight, 1.0) + _OBJECTNESS_OFFSET
    log_odds = _FLOOR_PRIOR_LOG_ODDS + sample_count * mean_log_ratio
    prior_penalty = _MOTOR_VEHICLE_WEIGHT * get_motor_probability(slot.estimate)
    prior_penalty += _CONTRADICTION_WEIGHT * slot.contradictions
    # Poles send their most confident tokens first, so existence gets a more cautious sum.
    evidence_sum = evidence.objectness + _OBJECTNESS_OFFSET * evidence.camera_weight
    # A seeded slot's evidence is unknown, so the previous owner's confirmation replaces it.
    margin = _CONFIRMATION_EVIDENCE * (slot.seed_score < _CONFIRMED_SCORE)
    penalty = _compute_duplicate_penalty(context) + _SILENCE_WEIGHT * features.silence**2
    penalty += _MISS_WEIGHT * slot.missed_detections
    penalty = select_lanes(weight > _MIN_FLOOR_WEIGHT, penalty, math.inf)
    return (
        min(evidence_sum - margin, _MAX_FLOOR_LOG_ODDS) - penalty,
        min(log_odds - prior_penalty, _MAX_TENTATIVE_LOG_ODDS) - penalty,
    )


@internal_kernel
def _compute_coasting_floor(slot: Block, frame: int) -> Vector:
    """Return the least log-odds of a confirmed object that no pole has reported or missed."""
    is_unreported = (slot.update_frame != frame) & (slot.missed_detections == 0)
    is_coasting = is_unreported & (slot.estimate.existence > _MIN_COASTING_EXISTENCE)
    log_odds = compute_log_odds(_SURVIVAL_PROBABILITY * slot.estimate.existence)
    return select_lanes(is_coasting, log_odds, -math.inf)


@internal_kernel
def _estimate_score(
    slot: Block, features: Block, baseline: Block, output: Block, frame: int
) -> None:
    """Set the class, existence and score of slots from feature tokens.

    The score is the probability that the object exists, has the most probable class, and lies
    within a distance threshold, averaged over the thresholds 1 m and 2 m.
    """
    estimate, class_probability = slot.estimate, _estimate_class(slot, baseline, output)
    existence_floor, score_floor = _compute_camera_floors(slot, features)
    log_odds = max(baseline.existence_log_odds + output.existence_log_odds, existence_floor)
    log_odds = max(log_odds, _compute_coasting_floor(slot, frame))
    log_odds = min(log_odds, (_MAX_MISSED_DETECTIONS - slot.missed_detections) / 2)
    estimate.existence = compute_probability(log_odds)
    precise = compute_probability(PRECISE_BASE_LOG_ODDS + output.precise_log_odds)
    probability = max(estimate.existence, compute_probability(score_floor))
    estimate.score = probability * class_probability * (1 + precise) / 2


@internal_kernel
def _add_earlier_age(features: Block, slot: Block, frame: int) -> None:
    """Keep the network from widening the deviations of an established object after a takeover."""
    is_established = (slot.seed_score > _CONFIRMED_SCORE) & (slot.is_new_seed == 0)
    age = count_frames(slot.birth_frame, frame) + is_established * _SEEDED_AGE_FRAMES
    features.context.age, features.lifetime = describe_age(age), describe_lifetime(age)


@internal_kernel
def estimate_block(workspace: Workspace, slot_indices: NDArray[np.int32], frame_count: int) -> None:
    """Apply the sums of at most LANE_COUNT slots, and update their estimates and memories."""
    table, memories, recording = workspace.table, workspace.memories, workspace.recording
    networks, lanes = workspace.networks, get_block_rows(0, len(slot_indices))
    frame, parameters = table.counters[0].frame, table.parameters[0]
    indices = gather_vector(slot_indices, lanes)
    slot = load_fields(table.slots, indices, "intersection_row", "is_new_seed")
    features, baseline = allocate_records(FEATURE_DTYPE), allocate_records(BASELINE_DTYPE)
    describe_misses(features.context, slot, indices, workspace)
    relate_slots(features.context, slot, indices, workspace, len(slot_indices))
    sums = load_records(table.sums, indices)
    modes, predicted_state = (
        load_rows(table.modes, indices, MODE_ROW_WIDTH),
        allocate_rows(STATE_SIZE),
    )
    for column in range(STATE_SIZE):
        predicted_state[column] = slot.state[column]
    for index in slot_indices:
        clear_record(table.sums[index])
    # coasted_s includes this frame if a token has ended the deferral, but the filter predicts it.
    skipped_s = FRAME_PERIOD_S * max(count_frames(slot.estimate_frame, frame) - frame_count, 0)
    coast_modes(view_columns(modes), min(slot.coasted_s, skipped_s))
    slot.coasted_s = 0.0
    filter_motion(slot, view_columns(modes), sums, frame, frame_count, parameters)
    store_block(table.modes, indices, modes)
    describe_slots(features, baseline, slot, modes, sums, predicted_state, frame)
    if parameters.reads_detections:
        # The network would widen a seeded slot's deviations for 10 s, and weaken its alarms.
        features.is_seeded = features.seed_log_odds = 0.0
        _add_earlier_age(features, slot, frame)
    memory = load_rows(memories, indices, MEMORY_WIDTH)
    for column in range(MEMORY_WIDTH):
        memory[column] = select_lanes(features.is_new > 0, 0.0, memory[column])
    output = allocate_records(OUTPUT_DTYPE)
    apply_slot_network(networks, view_columns(features), memory, view_columns(output))
    _estimate_motion(slot, baseline, output)
    if not parameters.reads_detections:
        _estimate_score(slot, features, baseline, output, frame)
    _mark_placeholder_heading(slot, parameters)
    estimate_size(slot)
    store_block(table.slots, indices, slot)
    store_block(memories, indices, memory)
    if len(recording.features):
        store_block(recording.features, indices, features)
        store_block(recording.baselines, indices, baseline)
