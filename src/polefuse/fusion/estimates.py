"""Combines the filter with the slot network's corrections."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT
from polefuse.fusion.features import describe_slots
from polefuse.fusion.geometry import (
    CLASS_LENGTHS_M,
    CLASS_WIDTHS_M,
    clip_magnitude,
    compute_probability,
    rotate_vector,
    wrap_angle,
)
from polefuse.fusion.misses import MAX_AGE_FRAMES
from polefuse.fusion.networks import MEMORY_WIDTH, OUTPUT_COUNT, Networks, apply_slot_network
from polefuse.fusion.slots import (
    ACROSS_ERROR,
    ALONG_ERROR,
    BASELINE_DTYPE,
    FEATURE_DTYPE,
    HEADING,
    HEADING_ERROR,
    OUTPUT_DTYPE,
    SPEED_ACROSS_ERROR,
    SPEED_ALONG_ERROR,
    VX,
    VY,
    RecordArray,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import gather_vector, get_block_rows, prefetch_rows
from polefuse.simd.blocks import (
    Block,
    allocate_records,
    load_records,
    load_rows,
    store_block,
    view_columns,
)
from polefuse.simd.functions import compute_direction, compute_exp
from polefuse.simd.vectors import LANE_COUNT, Vector, select_lanes

# With zero network outputs, a position is probably within 1 m and the object is not at rest.
PRECISE_BASE_LOG_ODDS: Final = 3.0
REST_BASE_LOG_ODDS: Final = -4.0
MAX_LOG_SIGMA_RATIO: Final = 3.0
# The existence floor is 0.5 at this mean objectness, where 1 token in 290 is false.
_CERTAIN_OBJECTNESS: Final = 4.0
# False candidates are short-lived. That objectness falls to 0 over this many frames, starting at
# the age where the network's input saturates.
_PERSISTENCE_FRAMES: Final = 120
_MAX_MARGIN: Final = 2.0
_CONFIRMED_SCORE: Final = 0.5
# About 1.5 s of one pole's tokens. Duplicates of other slots rarely live that long.
_MIN_EVIDENCE_WEIGHT: Final = 4.0
# Log-odds per unit of mean objectness, silence and proximity to a stronger slot.
_OBJECTNESS_WEIGHT: Final = 3.0
_SILENCE_WEIGHT: Final = 3.0
_PROXIMITY_WEIGHT: Final = 12.0


class SlotRecording(NamedTuple):
    """The slot network's inputs, for fitting. Both arrays are empty in the service."""

    features: RecordArray  # [slot] of FEATURE_DTYPE
    baselines: RecordArray  # [slot] of BASELINE_DTYPE


@internal_kernel
def _estimate_class(estimate: Block, baseline: Block, output: Block) -> Vector:
    """Return the probability of the most probable class."""
    probabilities, best, largest_logit, total = estimate.class_probabilities, 0, -math.inf, 0.0
    for index in range(CLASS_COUNT):
        probabilities[index] = baseline.class_logits[index] + output.class_logits[index]
        best = select_lanes(probabilities[index] > largest_logit, index, best)
        largest_logit = max(largest_logit, probabilities[index])
    for index in range(CLASS_COUNT):
        probabilities[index] = compute_exp(probabilities[index] - largest_logit)
        total += probabilities[index]
    for index in range(CLASS_COUNT):
        probabilities[index] /= total
    estimate.class_index = best
    estimate.length_m = gather_vector(CLASS_LENGTHS_M, best)
    estimate.width_m = gather_vector(CLASS_WIDTHS_M, best)
    return 1 / total


@internal_kernel
def _correct_error(baseline: Block, output: Block, error: int) -> tuple[Vector, Vector]:
    """Return the correction of one component, and the standard deviation that remains."""
    log_ratio = clip_magnitude(output.log_sigma_ratios[error], MAX_LOG_SIGMA_RATIO)
    sigma = baseline.sigmas[error]
    return sigma * output.corrections[error], sigma * compute_exp(log_ratio)


@internal_kernel
def _estimate_motion(slot: Block, baseline: Block, output: Block) -> None:
    estimate, state = slot.estimate, slot.state
    rest_weight = compute_probability(REST_BASE_LOG_ODDS + output.rest_log_odds)
    estimate.rest_weight = rest_weight

    along, estimate.along_sigma_m = _correct_error(baseline, output, ALONG_ERROR)
    across, estimate.across_sigma_m = _correct_error(baseline, output, ACROSS_ERROR)
    along += rest_weight * baseline.rest_along_m
    across += rest_weight * baseline.rest_across_m
    x, y = rotate_vector(along, across, slot.cosine, slot.sine)
    estimate.x_m, estimate.y_m = state[X] + x, state[Y] + y

    along, estimate.along_sigma_m_s = _correct_error(baseline, output, SPEED_ALONG_ERROR)
    across, estimate.across_sigma_m_s = _correct_error(baseline, output, SPEED_ACROSS_ERROR)
    x, y = rotate_vector(along, across, slot.cosine, slot.sine)
    estimate.vx_m_s = (1 - rest_weight) * (state[VX] + x)
    estimate.vy_m_s = (1 - rest_weight) * (state[VY] + y)

    turn_rad, estimate.heading_sigma_rad = _correct_error(baseline, output, HEADING_ERROR)
    estimate.heading_rad = wrap_angle(state[HEADING] + turn_rad)
    estimate.cosine, estimate.sine = compute_direction(estimate.heading_rad)


@internal_kernel
def _compute_existence_floor(slot: Block, features: Block) -> Vector:
    """Return the least log-odds of existence that the slot's objectness and lifetime imply.

    The network takes a stationary candidate that one sensor of one pole sees for clutter. That is
    wrong for an encoder that makes almost no false candidates, and for a long-lived candidate.
    """
    weight = slot.camera_weight + slot.radar_weight + slot.dual_weight
    objectness = slot.objectness_evidence / max(weight, _MIN_EVIDENCE_WEIGHT)
    excess_frames = max(count_frames(slot.birth_frame, slot.alive_frame) - MAX_AGE_FRAMES, 0)
    required_objectness = _CERTAIN_OBJECTNESS * max(1 - excess_frames / _PERSISTENCE_FRAMES, 0.0)
    # A seeded slot's lifetime is unknown, so the previous owner's confirmation replaces it.
    required_objectness *= slot.seed_score < _CONFIRMED_SCORE
    margin = min(objectness - required_objectness, _MAX_MARGIN)
    # Two slots that one pole sees at the same time are not duplicates.
    proximity = features.context.stronger_proximity * (features.context.shared_pole_count == 0)
    proximity += features.context.body_overlap
    penalty = _SILENCE_WEIGHT * features.silence + _PROXIMITY_WEIGHT * proximity
    floor = _OBJECTNESS_WEIGHT * margin - penalty - slot.missed_detections
    return select_lanes(slot.dual_weight == 0, floor, -math.inf)


@internal_kernel
def _apply_existence_floor(floor: Vector, baseline: Block, output: Block) -> None:
    """Where floor binds, use the filter alone: no other output is fitted on apparent clutter."""
    correction, columns = floor - baseline.existence_log_odds, view_columns(output)
    is_binding = correction > output.existence_log_odds
    for column in range(OUTPUT_COUNT):
        columns[column] = select_lanes(is_binding, 0.0, columns[column])
    output.existence_log_odds = select_lanes(is_binding, correction, output.existence_log_odds)


@kernel
def estimate_slots(
    table: SlotTable,
    contexts: RecordArray,
    slot_indices: NDArray[np.int32],
    networks: Networks,
    memories: NDArray[np.float32],
    recording: SlotRecording,
) -> None:
    """Set the estimate of each of slot_indices, and update its row of memories.

    The score is the probability that the object exists, has the most probable class, and lies
    within a distance threshold, averaged over the thresholds 1 m and 2 m.
    """
    for start in range(0, len(slot_indices), LANE_COUNT):
        indices = gather_vector(slot_indices, get_block_rows(start, len(slot_indices)))
        slot = load_records(table.slots, indices)
        memory = load_rows(memories, indices, MEMORY_WIDTH)
        features, baseline = allocate_records(FEATURE_DTYPE), allocate_records(BASELINE_DTYPE)
        features.context = load_records(contexts, indices)
        describe_slots(features, baseline, slot, table.counters[0].frame, table.parameters[0])
        for column in range(MEMORY_WIDTH):
            memory[column] = select_lanes(features.is_new > 0, 0.0, memory[column])
        estimate, output = slot.estimate, allocate_records(OUTPUT_DTYPE)
        for index in slot_indices[start + LANE_COUNT : start + 2 * LANE_COUNT]:
            prefetch_rows(table.slots, index, 1)
            prefetch_rows(memories, index, 1)
        apply_slot_network(networks, view_columns(features), memory, view_columns(output))
        _apply_existence_floor(_compute_existence_floor(slot, features), baseline, output)
        _estimate_motion(slot, baseline, output)
        log_odds = baseline.existence_log_odds + output.existence_log_odds
        estimate.existence = compute_probability(log_odds)
        precise = compute_probability(PRECISE_BASE_LOG_ODDS + output.precise_log_odds)
        class_probability = _estimate_class(estimate, baseline, output)
        estimate.score = estimate.existence * class_probability * (1 + precise) / 2
        store_block(table.slots, indices, slot)
        store_block(memories, indices, memory)
        if len(recording.features):
            store_block(recording.features, indices, features)
            store_block(recording.baselines, indices, baseline)
