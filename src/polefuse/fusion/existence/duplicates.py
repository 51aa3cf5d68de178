"""The odds that a slot follows the road user of a stronger neighbour.

Two terms decide: whether one body can explain both positions, and whether images have both slots.
"""

import math
from typing import Final

import numpy as np

from polefuse.constants import BUS, CAR, CYCLIST, PEDESTRIAN
from polefuse.fusion.existence.bodies import Body, are_unshared, compare_bodies
from polefuse.fusion.existence.sensors import (
    get_bias_variance,
    get_detection_probability,
    get_second_box_probability,
)
from polefuse.fusion.existence.state import NO_VIEW, ModelState
from polefuse.fusion.existence.views import find_view, get_position
from polefuse.fusion.geometry import measure_length, measure_square
from polefuse.fusion.grid import find_neighbours
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import (
    ENTRY,
    NO_CLASS,
    SENSORS_PER_POLE,
    VX,
    VY,
    Record,
    RecordArray,
    X,
    Y,
    count_frames,
)
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

_SEARCH_RADIUS_M: Final = 9.0
_MIN_EXISTENCE: Final = 0.3
_NO_DUPLICATE_LOG_ODDS: Final = -20.0
_MIN_BODY_LOG_ODDS: Final = -4.0  # below it, the positions show two road users
_RECENT_FRAMES: Final = 15
# For this long, every image that lacks a new slot counts against it, with this share.
_NEW_FRAMES: Final = 3
_NEW_SINGLE_SHARE: Final = 0.5
_SETTLED_FRAMES: Final = 12  # before that, a slot's velocity is mostly the noise of its tokens
_MAX_AVERAGED_COUNT: Final = 8  # tokens, whose errors a slot's position averages
_STRONGER_FACTOR: Final = 1.5  # of the hit rate, with which a slot outranks an older one
# An image with both slots counts for two bodies beyond this share of their width, and fully from
# this much more.
_MIN_SPACING_SHARE: Final = 0.55
_SPACING_SHARE_RANGE: Final = 0.25
_SINGLE_WEIGHT: Final = 0.6  # misses are not independent
_MAX_SINGLE_PROBABILITY: Final = 0.7
_MIN_FLAGGED_LOG_ODDS: Final = -2.0
# Per frame, for slots whose log-odds of one body are above the first limit, or below the second.
_OVERLAP_LOG_ODDS, _GAP_LOG_ODDS = 1.8, 0.5
_OVERLAP_EVIDENCE, _GAP_EVIDENCE = 0.7, 0.2
_MIN_QUEUE_SPACING_M: Final = 5.0  # between the centres of a car and the shortest bus


@internal_kernel
def _sum_variances(slot: Record, first: int) -> float:
    covariance = slot.covariance
    return float(covariance[ENTRY[first, first]] + covariance[ENTRY[first + 1, first + 1]])


@internal_kernel
def _get_body(state: ModelState, slot: Record, index: int) -> Body:
    belief, estimate = state.beliefs[index], slot.estimate
    view = state.views[index, belief.owner_index]
    variance_m2 = view.scatter_m2 / min(max(belief.token_count, 1), _MAX_AVERAGED_COUNT)
    variance_m2 += get_bias_variance(state.sensors[view.sensor_row], state.parameters[0])
    variance_m2 += state.parameters[0].filter_variance_share * _sum_variances(slot, X)
    return Body(
        get_position(slot), variance_m2, estimate.class_index, estimate.length_m, estimate.width_m
    )


@internal_kernel
def _are_pedestrian_and_cyclist(slot: Record, other: Record) -> bool:
    """Return whether the slots have those classes, which a few decimetres tell from one body."""
    classes = slot.estimate.class_index, other.estimate.class_index
    return bool(min(classes) == CYCLIST and max(classes) == PEDESTRIAN)


@internal_kernel
def _compare_slots(workspace: Workspace, state: ModelState, index: int, other_index: int) -> float:
    """Return the log-odds, from their positions and velocities, that two slots have one body."""
    slot, other = workspace.table.slots[index], workspace.table.slots[other_index]
    first, second = _get_body(state, slot, index), _get_body(state, other, other_index)
    difference_m_s = complex(slot.state[VX] - other.state[VX], slot.state[VY] - other.state[VY])
    variance_m2_s2 = 1 + 2 * (_sum_variances(slot, VX) + _sum_variances(other, VX))
    belief = state.beliefs[index]
    parameters = state.parameters[0]
    sensor_rows = (
        state.views[index, belief.owner_index].sensor_row,
        state.views[other_index, state.beliefs[other_index].owner_index].sensor_row,
    )
    is_unshared = are_unshared(state.fields, workspace.poles, sensor_rows, first, second)
    log_odds = compare_bodies(first, second, other, 0.0, is_unshared, parameters)
    is_young = belief.token_count < _MAX_AVERAGED_COUNT and belief.seed_class_index == NO_CLASS
    # A new slot's larger variance excuses a gap, but must not weaken the evidence of an overlap.
    if (
        is_young
        and _are_pedestrian_and_cyclist(slot, other)
        and log_odds < parameters.one_body_log_odds
    ):
        share = parameters.young_variance_share * (1 - belief.token_count / _MAX_AVERAGED_COUNT)
        variance_m2 = first.variance_m2 + share * _sum_variances(slot, X)
        first = Body(
            first.position_m, variance_m2, first.class_index, first.length_m, first.width_m
        )
        log_odds = compare_bodies(first, second, other, 0.0, is_unshared, parameters)
    age = count_frames(belief.birth_frame, belief.hit_frame) + 1
    weight = min(age / _SETTLED_FRAMES, 1.0)
    return float(log_odds - weight * measure_square(difference_m_s) / variance_m2_s2)


@internal_kernel
def _compare_images(workspace: Workspace, state: ModelState, index: int, other_index: int) -> float:
    """Return the evidence of this frame's images for two bodies."""
    slot, other_slot = workspace.table.slots[index], workspace.table.slots[other_index]
    parameters, frame, evidence = state.parameters[0], workspace.table.counters[0].frame, 0.0
    is_new = count_frames(state.beliefs[index].birth_frame, frame) <= _NEW_FRAMES
    distance_m = measure_length(get_position(slot) - get_position(other_slot))
    width_m = (slot.estimate.width_m + other_slot.estimate.width_m) / 2 + 1e-3
    for view in state.views[index, : state.beliefs[index].view_count]:
        view_index = find_view(state, other_index, view.sensor_row)
        if view_index == NO_VIEW:
            continue
        other, sensor = state.views[other_index, view_index], state.sensors[view.sensor_row]
        joint = view.hit * other.hit
        if joint:
            spacing_m = distance_m
            if view.token_frame == other.token_frame == frame:
                # Association sorts the boxes of one body, which moves their slots apart.
                spacing_m = measure_length(view.position_m - other.position_m)
            weight = (spacing_m / width_m - _MIN_SPACING_SHARE) / _SPACING_SHARE_RANGE
            weight = min(max(weight, -1.0), 1.0)
            category = state.beliefs[other_index].category
            share = get_second_box_probability(sensor, category, parameters)
            ratio = parameters.joint_weight * math.log(get_detection_probability(sensor) / share)
            ratio = min(max(ratio, 0.0), parameters.max_joint_evidence)
            evidence += joint * (ratio - parameters.spacing_evidence * (1 - weight))
            view.joint_count += joint
        # A sensor that has long lacked one of the two may be unable to see it.
        age = max(count_frames(view.hit_frame, frame), count_frames(other.hit_frame, frame))
        single = view.hit * other.miss + view.miss * other.hit
        single *= 1.0 if age <= _RECENT_FRAMES else is_new * _NEW_SINGLE_SHARE
        if single:  # A sensor that misses much often has only one of two road users.
            miss_probability = 1 - get_detection_probability(sensor)
            ratio = -_SINGLE_WEIGHT * math.log(min(2 * miss_probability, _MAX_SINGLE_PROBABILITY))
            evidence -= single * min(ratio, parameters.single_evidence)
    return evidence


@internal_kernel
def _is_stronger(state: ModelState, index: int, other_index: int) -> bool:
    """Return whether slot index has clearly more hits than other_index, or else is older."""
    belief, other = state.beliefs[index], state.beliefs[other_index]
    lead_frames = count_frames(belief.birth_frame, other.birth_frame)
    is_older = (lead_frames > 0) | (lead_frames == 0) & (index < other_index)
    is_comparable = _STRONGER_FACTOR * belief.hit_rate >= other.hit_rate
    return bool(is_older & is_comparable | (belief.hit_rate > _STRONGER_FACTOR * other.hit_rate))


@internal_kernel
def _may_be_other_end(slot: Record, other: Record) -> bool:
    """Return whether two motor vehicles may be the ends of one, whose axis is unknown."""
    if other.has_axis or max(slot.estimate.class_index, other.estimate.class_index) > BUS:
        return False
    return bool(measure_length(get_position(slot) - get_position(other)) < other.estimate.length_m)


@internal_kernel
def _has_common_sensor(state: ModelState, index: int, other_index: int) -> bool:
    """Return whether a sensor follows both slots."""
    has_sensor = False
    for view in state.views[index, : state.beliefs[index].view_count]:
        view_index = find_view(state, other_index, view.sensor_row)
        if view_index != NO_VIEW:
            support = min(view.support, state.views[other_index, view_index].support)
            has_sensor |= support > state.parameters[0].hit_support
    return has_sensor


@internal_kernel
def _may_be_queued(slots: RecordArray, state: ModelState, index: int, other_index: int) -> bool:
    """Return whether a camera's car may wait beyond a short bus or truck that it does not see.

    A radar calls the end of a bus a car, too. A sensor that follows both shows it in its images.
    """
    slot, other = slots[index], slots[other_index]
    if not CAR == slot.estimate.class_index < other.estimate.class_index <= BUS:
        return False
    owner = state.views[index, state.beliefs[index].owner_index]
    is_possible = other.size_precisions[0] == 0 and owner.sensor_row % SENSORS_PER_POLE == 0
    is_possible &= measure_length(get_position(slot) - get_position(other)) > _MIN_QUEUE_SPACING_M
    view_index = find_view(state, other_index, owner.sensor_row)
    is_followed = view_index != NO_VIEW and state.views[other_index, view_index].support > 0
    return bool(is_possible and owner.support > 0 and not is_followed)


@internal_kernel
def remove_if_enclosed(workspace: Workspace, state: ModelState, index: int) -> None:
    """Remove slot index if it has an enclosing_index, unless recent images have a box for each."""
    slot, belief = workspace.table.slots[index], state.beliefs[index]
    other_index, slot.enclosing_index = np.int64(slot.enclosing_index).item(), NO_SLOT
    if other_index == NO_SLOT or _may_be_queued(workspace.table.slots, state, index, other_index):
        return
    frame, is_followed = workspace.table.counters[0].frame, False
    for view in state.views[index, : belief.view_count]:
        view_index = find_view(state, other_index, view.sensor_row)
        if view_index != NO_VIEW and view.support > 0:
            other = state.views[other_index, view_index]
            is_followed |= other.support > 0
            if view.hit_frame == other.hit_frame:
                belief.joint_frame = view.hit_frame
    slot.is_active &= is_followed and 0 <= count_frames(belief.joint_frame, frame) <= _RECENT_FRAMES


@internal_kernel
def _review_split(slot: Record, other: Record, belief: Record, body_log_odds: float) -> float:
    """Return the evidence of their positions for a pedestrian and a cyclist that no sensor shares.

    Noise can split one mislabelled road user, and no image would ever contradict that.
    """
    if not _are_pedestrian_and_cyclist(slot, other):
        return 0.0
    if body_log_odds > _OVERLAP_LOG_ODDS:
        return -_OVERLAP_EVIDENCE
    return _GAP_EVIDENCE if body_log_odds < _GAP_LOG_ODDS and belief.distinct_evidence > 0 else 0.0


@internal_kernel
def update_duplicate(workspace: Workspace, state: ModelState, index: int) -> int:
    """Set slot index's duplicate_log_odds and duplicate_index. Return its likeliest original."""
    slots, grid, frame = workspace.table.slots, workspace.grid, workspace.table.counters[0].frame
    slot, belief, parameters = slots[index], state.beliefs[index], state.parameters[0]
    original_index, log_odds, slot.duplicate_index = NO_SLOT, _MIN_BODY_LOG_ODDS, NO_SLOT
    count = find_neighbours(grid, slot.state[X], slot.state[Y], _SEARCH_RADIUS_M, 0.0)
    for neighbour in range(count):
        other_index = np.int64(grid.neighbours[neighbour]).item()
        other = slots[other_index]
        is_rival = (
            (other_index != index) & other.is_active & _is_stronger(state, other_index, index)
        )
        if is_rival & (other.estimate.existence >= _MIN_EXISTENCE):
            is_queued = _may_be_queued(slots, state, index, other_index)
            if is_queued or _may_be_queued(slots, state, other_index, index):
                continue
            candidate = _compare_slots(workspace, state, index, other_index)
            if candidate > log_odds:
                original_index, log_odds = other_index, candidate
            is_possible = candidate > _MIN_BODY_LOG_ODDS or _may_be_other_end(slot, other)
            if is_possible and not _has_common_sensor(state, index, other_index):
                slot.duplicate_index = other_index
    evidence = parameters.separate_evidence * (belief.hit_frame == frame)
    if original_index != NO_SLOT:
        evidence = _compare_images(workspace, state, index, original_index)
        if not _has_common_sensor(state, index, original_index):
            original = slots[original_index]
            evidence += _review_split(slot, original, belief, log_odds)
            # Two vehicles cannot overlap, however far apart their slots once were.
            if (
                max(slot.estimate.class_index, original.estimate.class_index) <= BUS
                and log_odds > 0
            ):
                belief.distinct_evidence = min(belief.distinct_evidence, 0.0)
    evidence = max(belief.distinct_evidence + evidence, parameters.min_distinct_evidence)
    belief.distinct_evidence = min(evidence, parameters.max_distinct_evidence)
    log_odds -= belief.distinct_evidence
    belief.duplicate_log_odds = _NO_DUPLICATE_LOG_ODDS if original_index == NO_SLOT else log_odds
    if belief.duplicate_log_odds > _MIN_FLAGGED_LOG_ODDS:
        slot.duplicate_index = original_index
    if original_index != NO_SLOT:
        probability = 1 / (1 + math.exp(-belief.duplicate_log_odds))
        belief.peak_duplicate_probability = max(belief.peak_duplicate_probability, probability)
    return original_index
