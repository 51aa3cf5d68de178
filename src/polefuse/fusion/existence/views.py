"""Reduces each sensor's hits and misses of a slot to the statistics that the model needs."""

import math
from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.existence.sensors import (
    add_sample,
    get_detection_probability,
    get_real_mean,
    record_boxes,
    record_repeat,
    record_score,
)
from polefuse.fusion.existence.state import MAX_VIEWS, NO_TOKEN, NO_VIEW, ModelState
from polefuse.fusion.innovations import predict_position
from polefuse.fusion.interface import Coverage
from polefuse.fusion.poles import read_coverage
from polefuse.fusion.slots import NO_CLASS, SENSORS_PER_POLE, VX, VY, Record, X, Y, count_frames
from polefuse.fusion.workspace import NO_POLE, Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import prefetch_rows
from polefuse.simd.blocks import clear_record

_LOG_ODDS_RANGE: Final = (-2.0, 4.0)
# A pole gives a candidate a new index after missing it for this long.
_INDEX_RETENTION_S: Final = 0.6
_MAX_RESIDUAL_COUNT: Final = 20  # beyond it, the mean is a moving average
_USUAL_VIEW_COUNT: Final = 6
_RECENT_FRAMES: Final = 10
_NEVER_FRAMES: Final = 10_000
# A slot teaches its sensors from this probability, and with this much evidence other than scores.
_MIN_TEACHING_PROBABILITY: Final = 0.8
_MIN_TEACHING_EVIDENCE: Final = 3.0
_MAX_STANDING_SPEED_M_S: Final = 0.7
_MOVING_SPEED_M_S: Final = 4.0
# The factors on the misses of a seeded slot without tokens, if it has long stood and otherwise.
_STANDING_SEED_FACTOR: Final = 0.4
_SEED_FACTOR: Final = 2.0
_MAX_CLUTTER_TOKEN_COUNT: Final = 2
_MAX_FALSE_SCORE_WEIGHT: Final = 3.0  # of one slot
_MAX_SECOND_BOX_COUNT: Final = 10.0  # of one slot
_HIT_RATE_TIME_S: Final = 2.0
# A view's own detection probability: the weight of its sensor's, the most images that it covers,
# and the longest run of misses that counts. A longer one is an occlusion.
_PRIOR_DETECTION_COUNT: Final = 5.0
_MAX_DETECTION_COUNT: Final = 100.0
_MAX_RECOVERED_COUNT: Final = 20.0


@internal_kernel
def get_position(slot: Record) -> complex:
    return complex(slot.state[X], slot.state[Y])


@internal_kernel
def get_moving_share(slot: Record) -> float:
    """Return 0 for a standing slot, and 1 from _MOVING_SPEED_M_S."""
    return min(math.sqrt(slot.state[VX] ** 2 + slot.state[VY] ** 2) / _MOVING_SPEED_M_S, 1.0)


@internal_kernel
def prefetch_belief(workspace: Workspace, state: ModelState, index: int) -> None:
    """Start loading slot index, its belief and its first views. Any index is safe."""
    prefetch_rows(workspace.table.slots, index, 1)
    prefetch_rows(state.beliefs, index, 2)
    prefetch_rows(state.views[0], index * MAX_VIEWS, _USUAL_VIEW_COUNT)


@internal_kernel
def find_view(state: ModelState, index: int, sensor_row: int) -> int:
    """Return the index of slot index's view by sensor_row, or NO_VIEW."""
    for view_index in range(state.beliefs[index].view_count):
        if state.views[index, view_index].sensor_row == sensor_row:
            return view_index
    return NO_VIEW


@internal_kernel
def clear_view(view: Record, sensor_row: int, frame: int) -> None:
    """Make view that of a sensor that has never reported the slot."""
    clear_record(view)
    view.sensor_row, view.token_index = sensor_row, NO_TOKEN
    view.token_frame = view.hit_frame = frame - _NEVER_FRAMES


@internal_kernel
def open_view(state: ModelState, index: int, sensor_row: int, frame: int) -> Record:
    """Return slot index's view by sensor_row. A new one may replace that with the oldest hit."""
    belief, views = state.beliefs[index], state.views[index]
    view_index = find_view(state, index, sensor_row)
    if view_index != NO_VIEW:
        return views[view_index]
    view_index = belief.view_count % MAX_VIEWS
    for other in range(MAX_VIEWS if belief.view_count == MAX_VIEWS else 0):
        is_older = count_frames(views[other].hit_frame, views[view_index].hit_frame) > 0
        view_index = other if is_older else view_index
    belief.view_count = min(belief.view_count + 1, MAX_VIEWS)
    clear_view(views[view_index], sensor_row, frame)
    return views[view_index]


@internal_kernel
def open_own_views(workspace: Workspace, state: ModelState, index: int) -> None:
    """Give slot index a view by each sensor of its intersection, as far as there is room."""
    slot, frame = workspace.table.slots[index], workspace.table.counters[0].frame
    for pole_row in workspace.own_pole_rows[slot.intersection_row]:
        for sensor_index in range(SENSORS_PER_POLE * (pole_row != NO_POLE)):
            sensor_row = pole_row * SENSORS_PER_POLE + sensor_index
            if state.sensors[sensor_row].is_present and state.beliefs[index].view_count < MAX_VIEWS:
                open_view(state, index, sensor_row, frame)


@internal_kernel
def is_proven(belief: Record) -> bool:
    """Return whether the slot has other evidence than its scores."""
    return bool(belief.corroboration + belief.motion_evidence > _MIN_TEACHING_EVIDENCE)


@internal_kernel
def is_teaching(belief: Record) -> bool:
    """Return whether the slot is an example of a road user for its sensors to learn from."""
    is_likely = belief.is_confident or belief.real_probability > _MIN_TEACHING_PROBABILITY
    return bool(is_proven(belief) and is_likely)


@internal_kernel
def add_score(state: ModelState, belief: Record, view: Record, log_odds: float, frame: int) -> None:
    """Add a token's log-odds to the view's mean, with its worth in independent tokens."""
    parameters = state.parameters[0]
    log_odds = min(max(log_odds, _LOG_ODDS_RANGE[0]), _LOG_ODDS_RANGE[1])
    interval_s = count_frames(view.token_frame, frame) * FRAME_PERIOD_S
    weight = min(interval_s / parameters.score_correlation_s, 1.0)
    view.score_weight = min(view.score_weight + weight, parameters.score_memory)
    view.mean_log_odds += weight * (log_odds - view.mean_log_odds) / view.score_weight
    if is_teaching(belief):
        record_score(state.sensors[view.sensor_row].real_moments[belief.category], log_odds, weight)


@internal_kernel
def add_position(view: Record, slot: Record, token: Record) -> None:
    """Add the token's offset from the slot to the view's mean."""
    x_m, y_m = predict_position(slot, token)
    view.residual_count = min(view.residual_count + 1, _MAX_RESIDUAL_COUNT)
    step_m = complex(token.x_m - x_m, token.y_m - y_m) - view.mean_residual_m
    gain = 1 / view.residual_count
    view.mean_residual_m += step_m * gain
    view.residual_variance_m2 += gain * (step_m.real**2 + step_m.imag**2) / 2
    view.residual_variance_m2 *= 1 - gain
    view.residual_count *= token.survey_variance_m2 == 0  # Its offset shows no second road user.
    view.position_m = complex(token.x_m, token.y_m)
    view.variance_m2, view.scatter_m2 = (token.xx_m2 + token.yy_m2) / 2, token.scatter_m2 / 2


@internal_kernel
def _read_summary(
    workspace: Workspace, sensor: Record, view: Record, index: int, coverage: Coverage
) -> tuple[bool, float]:
    """Return whether the sensor's newest image has slot index, and the probability that not."""
    pole_row, frame = view.sensor_row // SENSORS_PER_POLE, workspace.table.counters[0].frame
    pole, absence = workspace.poles[pole_row], float(coverage.new_candidates[pole_row])
    if pole.weight == 0 or view.token_frame == frame:
        return bool(pole.weight > 0), 0.0
    if view.token_index == NO_TOKEN or view.missed_count * sensor.period_s >= _INDEX_RETENTION_S:
        return False, absence
    is_alive, index_absence = read_coverage(coverage, pole, pole_row, view.token_index)
    # A candidate whose newest token went to another slot does not keep this one alive.
    if is_alive and pole.slot_indices[view.token_index] == index:
        return True, 0.0
    # A candidate that returns after a miss is reported like a new one.
    return False, max(index_absence, absence * (view.missed_count >= 1))


@internal_kernel
def _update_support(state: ModelState, slot: Record, index: int) -> None:
    """Choose the owner of slot index, and update the corroboration by its other views."""
    belief, total, best_rank, best = state.beliefs[index], 0.0, 0.0, 0.0
    for view_index, view in enumerate(state.views[index, : belief.view_count]):
        total += view.support
        # Among views of equal support, the one with the most and the highest scores is the owner.
        rank = (view.score_weight > 0) * (
            view.support + 0.1 * view.score_weight + 2 + view.mean_log_odds / 2
        )
        if rank > best_rank:
            best_rank, best, belief.owner_index = rank, view.support, view_index
    # A slot can pass from a road user to a false source, which the misses of other sensors show.
    parameters, share = state.parameters[0], get_moving_share(slot)
    rate = share * parameters.switch_rate + (1 - share) * parameters.standing_switch_rate
    decay = rate * belief.presumed_evidence * FRAME_PERIOD_S
    belief.motion_evidence = max(belief.motion_evidence - decay, 0.0)
    belief.corroboration = max(belief.corroboration - decay, total - best, 0.0)


@internal_kernel
def _record_hit(view: Record) -> None:
    """Count a hit and the misses before it, which were no departure."""
    if view.missed_count < _MAX_RECOVERED_COUNT:
        image_count = view.missed_count + 1
        add_sample(view.detection_counts, 1 / image_count, image_count, _MAX_DETECTION_COUNT)


@internal_kernel
def _get_view_detection_probability(sensor: Record, view: Record) -> float:
    """Return the sensor's detection probability, or a lower one if it often misses this slot."""
    prior = get_detection_probability(sensor)
    hit_count = view.detection_counts[1] + _PRIOR_DETECTION_COUNT * prior
    image_count = view.detection_counts[0] + view.missed_count + _PRIOR_DETECTION_COUNT
    return float(min(hit_count / image_count, prior))


@internal_kernel
def update_views(workspace: Workspace, state: ModelState, index: int, coverage: Coverage) -> None:
    """Apply this frame's hits and misses to the views of slot index and to its belief."""
    belief, parameters = state.beliefs[index], state.parameters[0]
    frame = workspace.table.counters[0].frame
    departure_evidence, recent_count, has_hit = 0.0, 0, False
    belief.hit_rate *= 1 - FRAME_PERIOD_S / _HIT_RATE_TIME_S
    for view in state.views[index, : belief.view_count]:
        sensor = state.sensors[view.sensor_row]
        is_present, absence = _read_summary(workspace, sensor, view, index, coverage)
        view.hit, view.miss = sensor.has_image and is_present, sensor.has_image * absence
        if is_teaching(belief) and view.missed_count == 0 and view.support > 0:
            record_repeat(sensor, view.hit, view.hit + view.miss)
        lag_frames = count_frames(view.hit_frame, belief.hit_frame)
        if lag_frames <= _RECENT_FRAMES or belief.token_count == 0:
            # The misses of a fast sensor come in runs, so their evidence has a greatest rate.
            if view.miss > 0:
                evidence = -math.log(1 - _get_view_detection_probability(sensor, view))
                evidence = min(evidence, parameters.departure_rate * sensor.period_s)
                departure_evidence += view.miss * evidence
            recent_count += 1
        record_boxes(sensor, belief.category, view.hit * belief.real_probability, 0.0)
        view.missed_count += view.miss
        if view.hit and view.score_weight > 1:
            _record_hit(view)
        if is_present:
            view.hit_frame, view.missed_count, has_hit = frame, 0.0, True
        support = view.support + parameters.hit_support * view.hit
        support -= parameters.miss_support * absence
        view.support = min(max(support, 0.0), parameters.max_support)
        belief.hit_rate += view.hit * math.sqrt(sensor.period_s)
    if has_hit:
        belief.clutter_log_odds += belief.departure_evidence
        belief.hit_frame, belief.departure_evidence = frame, 0.0
    else:
        # Sensors that lose a road user at the same time often do so for one reason.
        departure_evidence /= math.sqrt(max(recent_count, 1))
        if belief.token_count == 0:
            # Poles seldom repeat a standing object, although a new owner has no token of it.
            slot = workspace.table.slots[index]
            is_standing = math.hypot(slot.state[VX], slot.state[VY]) < _MAX_STANDING_SPEED_M_S
            factor = _STANDING_SEED_FACTOR if is_standing and not slot.is_new_seed else _SEED_FACTOR
            departure_evidence *= factor / math.sqrt(max(recent_count, 1))
        belief.departure_evidence += departure_evidence
    _update_support(state, workspace.table.slots[index], index)


@internal_kernel
def learn_from_removal(state: ModelState, index: int) -> None:
    """Count a removed slot as second boxes, or as false if only one sensor's hits backed it."""
    belief, parameters = state.beliefs[index], state.parameters[0]
    view = state.views[index, belief.owner_index]
    if belief.token_count == 0 or belief.seed_class_index != NO_CLASS:
        return
    probability = 1 / (1 + math.exp(-belief.duplicate_log_odds))
    for other in state.views[index, : belief.view_count]:
        count = probability * min(other.joint_count, _MAX_SECOND_BOX_COUNT)
        record_boxes(state.sensors[other.sensor_row], belief.category, 0.0, count)
    sensor = state.sensors[view.sensor_row]
    weight = 1 - math.exp(-belief.departure_evidence)  # a silent pole shows no end
    weight *= math.exp(-max(belief.corroboration - parameters.hit_support, 0.0))
    weight *= math.exp(-belief.motion_evidence) * (1 - belief.peak_duplicate_probability)
    # A road user that becomes hidden ends likewise, but has the scores of a real one.
    excess = view.mean_log_odds - get_real_mean(sensor, belief.category, parameters) + 0.5
    if belief.token_count > 1:
        weight /= 1 + math.exp(3 * excess)
    score_weight = weight * min(view.score_weight, _MAX_FALSE_SCORE_WEIGHT)
    record_score(sensor.false_moments, view.mean_log_odds, score_weight)
    if belief.token_count <= _MAX_CLUTTER_TOKEN_COUNT:
        sensor.clutter_count += weight * belief.token_count
    else:
        sensor.transient_count += weight
