"""The posterior of a slot's class, from the labels of its sensors.

One sensor repeats its errors for an object, so its evidence saturates. All radars count as one
sensor, because they share their weakness: many call everything a car.
"""

import math
from typing import Final

import numpy as np

from polefuse.constants import BUS, CLASS_COUNT, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.slots import (
    CLASS_PRIOR,
    LIKELY_LOG_ODDS,
    NO_CLASS,
    SENSORS_PER_POLE,
    VX,
    VY,
    Record,
    count_frames,
)
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import load_short_array, load_vector, store_short_array
from polefuse.simd.functions import compute_exp
from polefuse.simd.lanes import find_largest_lane
from polefuse.simd.vectors import (
    LANE_COUNT,
    find_lowest_bit,
    get_lane_indices,
    pack_mask,
    sum_lanes,
)

# A label's log-likelihoods count in this unit, which is their range without a fit.
_LABEL_LOG_LIKELIHOOD: Final = 3.0
_MAX_LABEL_WEIGHT_S: Final = 0.25  # so that a slow sensor's single label is soon outweighed
_LOG_PRIOR: Final = np.array(  # one class per lane
    [*0.3 * np.log(CLASS_PRIOR), *[-np.inf] * (LANE_COUNT - CLASS_COUNT)], np.float32
)
_SCORE_SLOPE: Final = 3.0  # a detector must label every candidate, also one that it doubts
_LOW_SCORE_MARGIN: Final = 0.67  # a token this far below its view's mean log-odds counts half
_MIN_STEADY_LABEL_S: Final = 0.15
_LABEL_RETENTION: Final = 0.98  # per token
_MIN_RIVAL_SHARE: Final = 0.25
_MIN_RIVAL_COUNT: Final = 1.5
# The evidence against a pedestrian per m/s above this speed, once this many tokens have shown it.
_SPEED_SLOPE: Final = 2.0
_MAX_RUNNING_SPEED_M_S: Final = 5.0
_MIN_SPEED_TOKEN_COUNT: Final = 5


@internal_kernel
def add_label(state: ModelState, view: Record, token: Record, log_odds: float, frame: int) -> None:
    """Add the token's label to the view's label_evidence, before token_frame is set."""
    parameters, evidence = state.parameters[0], view.label_evidence
    age_s = count_frames(view.token_frame, frame) * FRAME_PERIOD_S
    retention, best = math.exp(-age_s / parameters.class_memory_s), -math.inf
    weight = min(state.sensors[view.sensor_row].period_s, _MAX_LABEL_WEIGHT_S)
    weight /= 1 + math.exp(-_SCORE_SLOPE * (log_odds - view.mean_log_odds + _LOW_SCORE_MARGIN))
    for index in range(CLASS_COUNT):
        evidence[index] *= retention
        evidence[index] += weight * token.class_evidence[index] / _LABEL_LOG_LIKELIHOOD
        best = max(best, evidence[index])
    for index in range(CLASS_COUNT):
        evidence[index] = max(evidence[index] - best, -parameters.class_saturation_s)


@internal_kernel
def count_label(belief: Record, token: Record, log_odds: float) -> None:
    """Add the label of a camera's likely token to the belief's label_counts."""
    if token.sensor_index == 0 and log_odds > LIKELY_LOG_ODDS:
        label_index = 0
        for index in range(CLASS_COUNT):
            belief.label_counts[index] *= _LABEL_RETENTION
            if token.class_evidence[index] > token.class_evidence[label_index]:
                label_index = index
        belief.label_counts[label_index] += 1


@internal_kernel
def find_rival_class(slot: Record, belief: Record) -> int:
    """Return the most frequent other label, or NO_CLASS if it is rare.

    Labels that alternate at random saturate the posterior, although they decide nothing.
    """
    total, rival_index = 0.0, NO_CLASS
    for index in range(CLASS_COUNT):
        total += belief.label_counts[index]
    count = max(_MIN_RIVAL_SHARE * total, _MIN_RIVAL_COUNT)
    for index in range(CLASS_COUNT):
        if index != slot.estimate.class_index and belief.label_counts[index] > count:
            rival_index, count = index, belief.label_counts[index]
    return rival_index


@internal_kernel
def get_label(view: Record) -> int:
    """Return the class that the view has steadily reported with likely scores, or NO_CLASS."""
    label_index, rival_count = NO_CLASS, 0
    for index in range(CLASS_COUNT):
        label_index = index if view.label_evidence[index] == 0 else label_index
        rival_count += view.label_evidence[index] > -_MIN_STEADY_LABEL_S
    return label_index if rival_count == 1 and view.mean_log_odds > LIKELY_LOG_ODDS else NO_CLASS


@internal_kernel
def _compute_reliability(view: Record) -> float:
    return float(1 / (1 + math.exp(-_SCORE_SLOPE * view.mean_log_odds)))


@internal_kernel
def estimate_class(state: ModelState, slot: Record, index: int, frame: int) -> None:
    """Set the class_probabilities and the class_index of slot index."""
    belief, parameters, estimate = state.beliefs[index], state.parameters[0], slot.estimate
    views, classes = state.views[index, : belief.view_count], get_lane_indices()
    best_reliability, radar_total = 1e-6, 0.0
    for view in views:
        if view.score_weight > 0 and (view.token_frame == frame or view.reliability == 0):
            view.reliability = _compute_reliability(view)
        best_reliability = max(best_reliability, view.reliability)
        radar_total += view.sensor_row % SENSORS_PER_POLE * view.reliability
    age_s = count_frames(belief.birth_frame, frame) * FRAME_PERIOD_S
    logits = load_vector(_LOG_PRIOR, 0)
    if belief.seed_class_index != NO_CLASS:
        seed_evidence = parameters.class_evidence * math.exp(-age_s / parameters.seed_time_s)
        logits += (classes == belief.seed_class_index) * seed_evidence
    for view in views:
        if view.score_weight == 0:
            continue
        weight = view.reliability / best_reliability
        age_s = count_frames(view.token_frame, frame) * FRAME_PERIOD_S
        scale = math.exp(-age_s / parameters.class_memory_s) if age_s else 1.0
        scale /= parameters.class_saturation_s
        if view.sensor_row % SENSORS_PER_POLE:
            weight *= parameters.radar_class_weight / max(radar_total / best_reliability, 1.0)
        saturation = math.sqrt(-scale * load_short_array(view.label_evidence))
        logits -= parameters.class_evidence * weight * saturation
    speed_m_s = (
        measure_length(complex(slot.state[VX], slot.state[VY])) - 2 * estimate.along_sigma_m_s
    )
    if belief.token_count >= _MIN_SPEED_TOKEN_COUNT:
        excess_m_s = max(speed_m_s - _MAX_RUNNING_SPEED_M_S, 0.0)
        logits -= (classes == PEDESTRIAN) * (_SPEED_SLOPE * excess_m_s)
    logits -= find_largest_lane(logits)
    estimate.class_index = find_lowest_bit(pack_mask(~(logits < 0)))
    belief.category = estimate.class_index > BUS
    weights = compute_exp(logits)
    store_short_array(estimate.class_probabilities, weights / sum_lanes(weights))
