"""The odds of each explanation of a slot's detections, against that of a road user."""

import math
from typing import Final

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S
from polefuse.fusion.existence.mispairing import compute_mispairing_odds
from polefuse.fusion.existence.sensors import (
    compare_scores,
    get_clutter_count,
    get_false_mean,
    get_initial_birth_rate,
    get_real_mean,
    get_transient_rate,
)
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.existence.views import get_position
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.innovations import predict_position
from polefuse.fusion.slots import (
    ENTRY,
    NO_CLASS,
    SENSORS_PER_POLE,
    VX,
    VY,
    Record,
    X,
    Y,
    count_frames,
)
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

_MAX_LOG_ODDS: Final = 30.0
MIN_CLUTTER_LOG_ODDS: Final = -20.0
_MAX_CLUTTER_LOG_ODDS: Final = 5.0
_MIN_CLASS_RATIO: Final = 0.1
_MIN_SHARED_SUPPORT: Final = 3.0
# Noise can move a false source by this much plus two standard deviations, or give it a velocity
# with this much variance.
_STILL_DISTANCE_M: Final = 0.5
_STILL_VARIANCE_M2_S2: Final = 0.3
_CLASS_SCORE_SHARE: Final = 0.1  # of a score, which ranks objects by the certainty of their class
_MIN_MISSED_EVIDENCE: Final = 0.5
# These keep a slot: that of a false source, so that its tokens start no new ones, and for 2.5 s
# that of a hidden road user, with its ID. Behind a truck or a bus, that is 5 s.
_SOURCE_EXISTENCE: Final = 0.02
_HIDDEN_EXISTENCE: Final = 0.03
_OCCLUDED_EXISTENCE: Final = 0.08


@internal_kernel
def _convert_to_odds(log_odds: float) -> float:
    return math.exp(min(log_odds, _MAX_LOG_ODDS))


@internal_kernel
def _get_lifetime_s(belief: Record) -> float:
    """Return the time from the slot's first hit to its newest, under any owner."""
    frame_count = count_frames(belief.birth_frame, belief.hit_frame)
    return float(belief.inherited_age_s + frame_count * FRAME_PERIOD_S)


@internal_kernel
def add_coincidence(state: ModelState, slot: Record, belief: Record, token: Record) -> None:
    """Update clutter_log_odds with the chance that an unrelated detection lies where token does."""
    sensor = state.sensors[token.pole_row * SENSORS_PER_POLE + token.sensor_index]
    parameters = state.parameters[0]
    birth_rate = parameters.birth_rate + get_initial_birth_rate(sensor, parameters)
    birth_count, clutter_count = birth_rate * sensor.period_s, get_clutter_count(sensor, parameters)
    if belief.token_count == 0 and belief.seed_class_index == NO_CLASS:
        belief.clutter_log_odds = math.log(clutter_count / birth_count)
        return
    if belief.clutter_log_odds == MIN_CLUTTER_LOG_ODDS and not belief.departure_evidence:
        return  # The token can only lower it.
    x_m, y_m = predict_position(slot, token)
    xx, yy = token.xx_m2 + slot.covariance[ENTRY[X, X]], token.yy_m2 + slot.covariance[ENTRY[Y, Y]]
    distance = (token.x_m - x_m) ** 2 / xx + (token.y_m - y_m) ** 2 / yy
    density = 1 / (2 * math.pi * math.sqrt(xx * yy) * (1 + distance / 4) ** 3)
    class_ratio = _MIN_CLASS_RATIO
    for index in range(CLASS_COUNT):
        class_ratio += slot.estimate.class_probabilities[index] * token.class_ratios[index]
    ratio = (clutter_count + birth_count) / (parameters.field_area_m2 * density * class_ratio)
    # After misses, the token may also be clutter where a road user has left.
    if belief.departure_evidence:
        departure_odds = parameters.departure_odds * (1 - math.exp(-belief.departure_evidence))
        belief.clutter_log_odds = math.log(math.exp(belief.clutter_log_odds) + departure_odds)
    log_odds = min(belief.clutter_log_odds, _MAX_CLUTTER_LOG_ODDS) + min(math.log(ratio), 0.0)
    belief.clutter_log_odds = max(log_odds, MIN_CLUTTER_LOG_ODDS)


@internal_kernel
def _update_motion(state: ModelState, slot: Record, belief: Record, view: Record) -> None:
    """Update the evidence that the slot has moved, which a false source seldom does."""
    parameters = state.parameters[0]
    travel_m = measure_length(get_position(slot) - complex(slot.birth_xy_m[0], slot.birth_xy_m[1]))
    travel_m -= _STILL_DISTANCE_M + 2 * math.sqrt(view.variance_m2)
    variance_m2_s2 = slot.covariance[ENTRY[VX, VX]] + slot.covariance[ENTRY[VY, VY]]
    speed_m2_s2 = slot.state[VX] ** 2 + slot.state[VY] ** 2
    evidence = speed_m2_s2 / (variance_m2_s2 + _STILL_VARIANCE_M2_S2) - 2
    evidence = max(evidence, parameters.motion_slope * travel_m)
    evidence = min(evidence, parameters.max_motion_evidence, belief.token_count - 1.0)
    belief.motion_evidence = max(belief.motion_evidence, evidence)


@internal_kernel
def _weigh_score(view: Record, threshold: float, parameters: Record) -> float:
    """Return the evidence against a permanent source, which needs a score below threshold."""
    evidence = parameters.score_slope * (view.mean_log_odds - threshold)
    evidence *= view.score_weight / (view.score_weight + parameters.score_shrinkage)
    return float(min(evidence, parameters.max_score_evidence))


@internal_kernel
def _compute_threshold_shift(state: ModelState, belief: Record, view: Record) -> float:
    """Return how much higher than usual the scores of the sensor's permanent sources can be.

    It is 0 where no other sensor has seen such road users, so a person there needs only 0.5.
    """
    if not belief.familiar_evidence:
        return 0.0
    sensor, parameters = state.sensors[view.sensor_row], state.parameters[0]
    middle = get_real_mean(sensor, belief.category, parameters) + get_false_mean(sensor, parameters)
    weight = sensor.false_moments[0] / (sensor.false_moments[0] + parameters.threshold_false_count)
    weight *= 1 - math.exp(-belief.familiar_evidence / parameters.threshold_miss_evidence)
    return float(weight * min(max(middle / 2, 0.0), parameters.max_threshold_shift))


@internal_kernel
def _compute_brief_odds(state: ModelState, belief: Record, owner: Record) -> float:
    """Return the odds of clutter or of a transient source, whose scores are like the false ones."""
    sensor, parameters = state.sensors[owner.sensor_row], state.parameters[0]
    # Misses only delay a slot here, so they also count where a sensor's view is unknown.
    miss_evidence = belief.presumed_evidence
    evidence = compare_scores(sensor, belief.category, owner, parameters) + miss_evidence
    # Clutter can have any score, so a high one is no evidence against it.
    clutter_odds = _convert_to_odds(belief.clutter_log_odds + max(evidence, miss_evidence))
    birth_rate = parameters.standing_birth_rate
    birth_rate += get_initial_birth_rate(sensor, parameters) / parameters.transient_lifetime_s
    evidence -= belief.corroboration + belief.motion_evidence
    evidence -= (
        belief.is_confident * (_get_lifetime_s(belief) / parameters.confident_lifetime_s) ** 2
    )
    ratio = _convert_to_odds(evidence - _get_lifetime_s(belief) / parameters.transient_lifetime_s)
    return float(clutter_odds + ratio * get_transient_rate(sensor, parameters) / birth_rate)


@internal_kernel
def _compute_permanent_odds(state: ModelState, belief: Record, owner: Record) -> float:
    """Return the odds of a permanent source of one sensor, such as a sign or a reflection."""
    sensor, parameters = state.sensors[owner.sensor_row], state.parameters[0]
    threshold = get_real_mean(sensor, belief.category, parameters) - parameters.threshold_margin
    threshold = min(max(threshold, parameters.shared_threshold), 0.0)
    threshold += _compute_threshold_shift(state, belief, owner)
    evidence = _weigh_score(owner, threshold, parameters) + belief.corroboration
    if owner.sensor_row % SENSORS_PER_POLE == 0:  # a radar's multipath echo moves like a vehicle
        motion_share = belief.motion_evidence / parameters.max_motion_evidence
        evidence += parameters.reflection_evidence * motion_share
    return _convert_to_odds(parameters.permanent_log_odds + belief.miss_evidence - evidence)


@internal_kernel
def _compute_shared_odds(state: ModelState, index: int) -> float:
    """Return the odds of a thing that several sensors may detect, but none with a high score."""
    belief, parameters, evidence = state.beliefs[index], state.parameters[0], -_MAX_LOG_ODDS
    for view_index, view in enumerate(state.views[index, : belief.view_count]):
        if view.support >= _MIN_SHARED_SUPPORT or view_index == belief.owner_index:
            share = _compute_threshold_shift(state, belief, view) / parameters.max_threshold_shift
            threshold = parameters.shared_threshold
            threshold += share * (parameters.max_threshold_shift - threshold)
            evidence = max(evidence, _weigh_score(view, threshold, parameters))
    motion_share = belief.motion_evidence / parameters.max_motion_evidence
    evidence += parameters.shared_motion_evidence * motion_share
    return _convert_to_odds(belief.miss_evidence - evidence)


@internal_kernel
def _compute_false_odds(state: ModelState, slot: Record, index: int, frame: int) -> float:
    """Return the odds of clutter or of any false source."""
    belief = state.beliefs[index]
    owner = state.views[index, belief.owner_index]
    odds = seed_odds = (1.001 - slot.seed_score) / (slot.seed_score + 1e-3)
    if belief.token_count:
        if belief.hit_frame == frame:
            _update_motion(state, slot, belief, owner)
        odds = _compute_brief_odds(state, belief, owner) + _compute_shared_odds(state, index)
        odds += _compute_permanent_odds(state, belief, owner)
        if belief.is_echo:
            odds += _convert_to_odds(state.parameters[0].echo_log_odds + belief.miss_evidence)
    if belief.seed_class_index != NO_CLASS and belief.inherited_age_s == 0:
        # The previous owner's conclusion stands until this one has evidence of its own.
        age_s = count_frames(belief.birth_frame, frame) * FRAME_PERIOD_S
        weight = math.exp(-age_s / state.parameters[0].seed_time_s)
        odds = (odds + 1e-3) ** (1 - weight) * seed_odds**weight
    return float(odds)


@internal_kernel
def estimate_existence(workspace: Workspace, state: ModelState, index: int) -> None:
    """Set the existence and the score of slot index."""
    slot, frame = workspace.table.slots[index], workspace.table.counters[0].frame
    belief, parameters, estimate = state.beliefs[index], state.parameters[0], slot.estimate
    odds = _compute_false_odds(state, slot, index, frame)
    odds += _convert_to_odds(belief.duplicate_log_odds)
    departure_odds = 0.0
    if belief.departure_evidence:
        # A source that has lasted seldom ends in a given image.
        departure_odds = parameters.false_departure_share * odds
        departure_odds /= 1 + (_get_lifetime_s(belief) / parameters.source_lifetime_s) ** 2
        departure_odds += parameters.departure_odds
        departure_odds += _convert_to_odds(belief.clutter_log_odds) * (belief.token_count > 0)
        departure_odds *= _convert_to_odds(belief.departure_evidence) - 1
    belief.real_probability = 1 / (1 + odds + departure_odds)
    floor = _SOURCE_EXISTENCE * (belief.token_count > 1 or belief.departure_evidence < 1)
    hidden_existence = _OCCLUDED_EXISTENCE if belief.is_occluded else _HIDDEN_EXISTENCE
    floor += hidden_existence / (1 + odds) * (belief.token_count > 2)
    estimate.existence = max(belief.real_probability, floor)

    misplaced_odds = compute_mispairing_odds(workspace, state, index)
    if belief.token_count == 1 and belief.seed_class_index == NO_CLASS:
        misplaced_odds += parameters.single_token_odds  # it shows no velocity
    if belief.departure_evidence > _MIN_MISSED_EVIDENCE:
        variance_m2 = estimate.along_sigma_m**2 + estimate.across_sigma_m**2
        misplaced_odds += (variance_m2 / parameters.coasting_distance_m**2) ** 2
    class_doubt = _CLASS_SCORE_SHARE * (1 - estimate.class_probabilities[estimate.class_index])
    estimate.score = belief.real_probability * (1 - class_doubt) / (1 + misplaced_odds)
