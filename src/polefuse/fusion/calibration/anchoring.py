"""Decides the motion that all poles of a group share, which their own pairs cannot show.

When several poles are displaced, the search may move the healthy ones to agree with a faulty one.
Each member is therefore tried as the anchor that was surveyed correctly. The choice rests on the
prior, and on the objects that poles of neighbouring intersections see too. Only poles that shared
road users connect with the anchor move with it.
"""

import cmath
import math
from typing import Final

from polefuse.fusion.calibration.continuity import MOVED_EVIDENCE
from polefuse.fusion.calibration.health import is_confirmed
from polefuse.fusion.calibration.history import find_component
from polefuse.fusion.calibration.least_squares import reset_estimate
from polefuse.fusion.calibration.matching import (
    get_origin,
    list_rows,
    match_sightings,
    measure_novelty,
    measure_speed,
    project_sightings,
    score_row,
)
from polefuse.fusion.calibration.pooling import score_heading
from polefuse.fusion.calibration.priors import (
    MIN_LATENCY_DEVIATION_S,
    Errors,
    compute_prior_cost,
    find_corrected_members,
)
from polefuse.fusion.calibration.search import copy_errors, move_pole
from polefuse.fusion.calibration.state import (
    COMMON,
    ERROR_COUNT,
    HEADING,
    LATENCY,
    MAX_MEMBERS,
    CalibrationState,
)
from polefuse.fusion.geometry import wrap_angle
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

# Anchors are tried only if a pole is displaced by this much, and the errors are this improbable.
_MIN_OFFSET_M: Final = 0.45
_MIN_COMMON_HEADING_RAD: Final = math.radians(2.0)
_MIN_COST: Final = 7.0
# An anchor is adopted if it raises the log-probability by this much.
_MIN_GAIN: Final = 1.3
# The prior takes poles as independent, but where one survey is wrong, others are likely to be too.
_PRIOR_WEIGHT: Final = 0.55
# A group is ambiguous while an anchor that moves its poles this far is less than this much behind.
_AMBIGUOUS_SHIFT_M: Final = 1.0
_DECISIVE_LOG_ODDS: Final = 3.0
# On that margin, if no second pole confirms the survey: the neighbours' evidence drifts by chance.
_SINGLE_ANCHOR_FACTOR: Final = 3
# A standing object adds evidence as if it had this speed.
_REST_SPEED_M_S: Final = 1.0
_EVIDENCE_RETENTION: Final = 0.98


@internal_kernel
def _count_members(mask: int) -> int:
    count = 0
    for member in range(MAX_MEMBERS):
        count += mask >> member & 1
    return count


@kernel
def _select_component(state: CalibrationState, group: Record) -> int:
    """Return the mask of the connected members whose errors are least probable, or 0."""
    best_mask, best_cost, visited_mask = 0, -math.inf, 0
    for member in range(group.member_count):
        if not visited_mask >> member & 1:
            mask = find_component(state, group, member)
            visited_mask |= mask
            cost = compute_prior_cost(group, group.current.errors, mask)
            is_corrected = find_corrected_members(group, group.current.errors) & mask != 0
            is_whole_group = _count_members(mask) == group.member_count
            if cost > best_cost and (is_whole_group or (is_corrected and mask != 1 << member)):
                best_mask, best_cost = mask, cost
    return best_mask


@internal_kernel
def _fit_group_to_anchor(group: Record, errors: Errors, anchor: int, mask: int) -> None:
    """Move the members in mask rigidly until anchor is at its prior pose.

    An anchor of member_count instead fits all positions, and leaves a common heading error.
    """
    count = group.member_count
    source_m = target_m = moment = heading_sum = 0j
    for member in range(count):
        weight = (mask >> member & 1) / _count_members(mask)
        weight = weight if anchor == count else 1.0 * (member == anchor)
        source_m += weight * get_origin(group, errors, member)
        target_m += weight * get_origin(group, group.priors, member)
        heading_sum += cmath.rect(weight, errors[member, HEADING] - group.priors[member, HEADING])
    for member in range(count):
        lever_m = get_origin(group, errors, member) - source_m
        lever_m *= mask >> member & 1
        moment += (get_origin(group, group.priors, member) - target_m) * lever_m.conjugate()
    turn = cmath.phase(moment) if anchor == count else -cmath.phase(heading_sum)
    errors[COMMON, HEADING] = wrap_angle(cmath.phase(heading_sum) + turn)
    for member in range(count):
        lever_m = get_origin(group, errors, member) - source_m
        if mask >> member & 1:
            move_pole(group, errors, member, target_m + lever_m * cmath.rect(1.0, turn), turn)


@internal_kernel
def _add_neighbours(bridge: Record, state: CalibrationState, group: Record) -> None:
    """Make bridge a group of the members of group, followed by its trusted neighbours."""
    count = 0
    for index in range(group.member_count + group.neighbour_count):
        source, member = state.groups[group.bridge_groups[index]], group.bridge_members[index]
        bridge.pole_rows[count] = source.pole_rows[member]
        bridge.origins_m[count] = source.origins_m[member]
        for column in range(ERROR_COUNT):
            bridge.current.errors[count, column] = source.current.errors[member, column]
        is_trusted = not state.monitors[source.pole_rows[member]].is_excluded
        count += index < group.member_count or is_trusted
    bridge.member_count = count


@internal_kernel
def _score_neighbours(state: CalibrationState, own_count: int, elapsed_s: float) -> float:
    """Return the log-likelihood ratio of neighbours' moving objects under the bridge's errors."""
    scene, bridge, score = state.scene[0], state.bridge[0], 0.0
    all_mask = (1 << bridge.member_count) - 1
    project_sightings(scene, bridge, state.sightings, bridge.current.errors, all_mask)
    match_sightings(scene, bridge, (1 << own_count) - 1)
    for row in range(scene.starts[own_count], scene.starts[bridge.member_count]):
        novelty = measure_novelty(measure_speed(scene, row) + _REST_SPEED_M_S, elapsed_s)
        score += novelty * score_row(scene, bridge, row)
    return score


@internal_kernel
def _anchor_latencies(group: Record, monitors: RecordArray) -> None:
    """Shift all latencies until the lowest is near its prior, since only differences show."""
    errors, least_s = group.current.errors, math.inf
    for member in range(group.member_count):
        deviation_s = errors[member, LATENCY] - group.priors[member, LATENCY]
        is_negative = deviation_s < MIN_LATENCY_DEVIATION_S
        if is_negative and not is_confirmed(monitors[group.pole_rows[member]]):
            errors[member, LATENCY], deviation_s = group.priors[member, LATENCY], 0.0
        least_s = min(least_s, deviation_s)
    if abs(least_s) > abs(MIN_LATENCY_DEVIATION_S):
        for member in range(group.member_count):
            errors[member, LATENCY] -= least_s


@kernel
def anchor_group(state: CalibrationState, group: Record, frame: int, elapsed_s: float) -> None:
    """Move connected members as one if their errors get more probable. Overwrites the scene."""
    errors, count, bridge = group.current.errors, group.member_count, state.bridge[0]
    _anchor_latencies(group, state.monitors)
    largest_m, surveyed_count = 0.0, 0
    for member in range(count):
        offset_m = get_origin(group, errors, member) - get_origin(group, group.priors, member)
        largest_m = max(largest_m, abs(offset_m))
        surveyed_count += abs(offset_m) < _AMBIGUOUS_SHIFT_M
    all_mask, moved = (1 << count) - 1, bridge.current.errors
    # A heading error of only two poles equals a shift of one of them.
    is_partly_turned = abs(errors[COMMON, HEADING]) > _MIN_COMMON_HEADING_RAD
    is_partly_turned &= find_corrected_members(group, errors) != all_mask
    is_displaced = largest_m > _MIN_OFFSET_M or is_partly_turned
    cost = compute_prior_cost(group, errors, all_mask) if is_displaced else 0.0
    # If most members are displaced, the anchor may be too, so the mean offset is uncertain.
    all_moved_log_odds = group.movement_log_odds[:count].min()
    has_all_moved = all_moved_log_odds > MOVED_EVIDENCE
    group.is_ambiguous = surveyed_count < (count if has_all_moved else count / 2)
    # A turn of both poles may be a shift of either, unless other groups have it too.
    is_turned_pair = count == 2 and find_corrected_members(group, errors) == all_mask
    is_shared = score_heading(state.sector[0], errors[COMMON, HEADING]) > 0
    group.is_ambiguous |= is_turned_pair and not (has_all_moved or is_shared)
    if cost < _MIN_COST and not group.is_ambiguous:
        return
    mask = _select_component(state, group)
    if mask != group.anchored_mask:
        group.anchored_mask, group.anchor_evidence[:] = mask, 0.0
    if not mask:
        return
    moved_count, cost = _count_members(mask), compute_prior_cost(group, errors, mask) * is_displaced
    _add_neighbours(bridge, state, group)
    list_rows(state.scene[0], bridge, state.monitors, frame)
    score = _score_neighbours(state, count, elapsed_s)
    sector = state.sector[0]
    heading_score = score_heading(sector, errors[COMMON, HEADING])
    best_anchor, best_gain, alternative_gain = -1, _MIN_GAIN, -math.inf
    for anchor in range(count + 1):
        if anchor < count and not mask >> anchor & 1:
            continue
        copy_errors(moved, errors, all_mask | 1 << COMMON)
        _fit_group_to_anchor(group, moved, anchor, mask)
        group.anchor_evidence[anchor] *= _EVIDENCE_RETENTION
        group.anchor_evidence[anchor] += _score_neighbours(state, count, elapsed_s) - score
        gain = group.anchor_evidence[anchor]
        gain += _PRIOR_WEIGHT * (cost - compute_prior_cost(group, moved, mask))
        gain += score_heading(sector, moved[COMMON, HEADING]) - heading_score
        # If every member was seen to move, the measured motions are better than the survey.
        gain -= all_moved_log_odds
        shift_m = 0.0
        for member in range(count):
            shift_m += abs(get_origin(group, moved, member) - get_origin(group, errors, member))
        is_trusted = anchor == count or is_confirmed(state.monitors[group.pole_rows[anchor]])
        if is_trusted and gain > best_gain and shift_m > moved_count * _MIN_OFFSET_M / 2:
            best_anchor, best_gain = anchor, gain
        if shift_m > moved_count * _AMBIGUOUS_SHIFT_M:
            alternative_gain = max(alternative_gain, gain)
    log_odds = _DECISIVE_LOG_ODDS * (1 if surveyed_count > 1 else _SINGLE_ANCHOR_FACTOR)
    group.is_ambiguous |= alternative_gain > -log_odds
    if best_anchor >= 0:
        _fit_group_to_anchor(group, errors, best_anchor, mask)
        reset_estimate(group.current, group)
        evidence = group.anchor_evidence[best_anchor]
        for anchor in range(count + 1):
            group.anchor_evidence[anchor] -= evidence
