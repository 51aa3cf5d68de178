"""Gives an intersection's own poles priority over those of its neighbours.

Calibration compares the poles of one intersection, so it cannot find an error that they share. A
token is foreign if it lies around another intersection than its pole's. It is first offered, with
the variance of such an error, to the slots that the other intersection's poles report. The
offsets of these matches show whether the two surveys agree (foreign_offsets.py). If they do not,
the pole's tokens on that bearing are suspect, and keep their match and the variance. Any other
token is then associated as usual, but a detection only within its lane, so a neighbour still
supplies what the own poles do not see. An offset beyond the reach of that offer is found by
survey_offsets.py, and subtracted first.
journal/foreign-tokens.md has the measurements.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.first_steps import MAX_INTERVAL_FRAMES
from polefuse.fusion.foreign_offsets import (
    has_range_errors,
    has_survey_offset,
    is_in_other_lane,
    may_be_range_error,
    measure_offset,
    record_match,
    record_offer,
)
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.grid import find_neighbours
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.links import find_link, get_link
from polefuse.fusion.poles import (
    BEARING_BIN_COUNT,
    OFFSET_BIN_COUNT,
    PRIORITY_RADIUS_M,
    find_bearing_bin,
)
from polefuse.fusion.slots import LIKELY_LOG_ODDS, NO_LINK, Record, count_frames
from polefuse.fusion.survey_offsets import (
    MAX_OFFSET_M,
    get_applied_offset,
    is_expected_offset,
    is_in_lockstep,
    is_moving,
    record_sample,
)
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

# Standard deviations of the difference between two intersections' surveys.
_SURVEY_SIGMA_M: Final = 3.0
_SURVEY_SIGMA_RAD: Final = 0.02
_CORE_RADIUS_M: Final = 35.0  # around a centre, where its own poles see most vehicles
_INITIAL_SAMPLE_COUNT: Final = 20.0  # Until then, every frame is sampled.
# Of tokens that are not suspect. It is prime, so that it meets the images of a slow detector.
_SAMPLE_PERIOD_FRAMES: Final = 7
_OWN_SLOT_DISTANCE_M: Final = 2.0  # from a token to the slot that its earlier ones have started


@internal_kernel
def _is_foreign_token(
    centres_xy_m: NDArray[np.float32], row: int, own_m2: float, token: Record
) -> bool:
    """Return whether another centre is nearer than that of row, and within PRIORITY_RADIUS_M."""
    limit_m2, is_foreign = min(own_m2, PRIORITY_RADIUS_M**2), False
    for other in range(centres_xy_m.shape[1]):
        x_m, y_m = token.x_m - centres_xy_m[0, other], token.y_m - centres_xy_m[1, other]
        is_foreign |= (x_m * x_m + y_m * y_m < limit_m2) & (other != row)
    return is_foreign


@internal_kernel
def _has_priority(workspace: Workspace, slot_index: int, token: Record) -> bool:
    """Return whether a likely slot is reported by its intersection, which is not the token's."""
    table, poles = workspace.table, workspace.poles
    slot, is_reported = table.slots[slot_index], False
    for link_index in range(slot.link_count):
        pole, link = (
            poles[slot.link_pole_rows[link_index]],
            get_link(table.links, slot_index, link_index),
        )
        is_recent = count_frames(link.alive_frame, table.counters[0].frame) <= MAX_INTERVAL_FRAMES
        is_reported |= is_recent and pole.intersection_row == slot.intersection_row
    is_likely = slot.estimate.existence > 0.5 or slot.mean_log_odds > LIKELY_LOG_ODDS
    is_foreign = poles[token.pole_row].intersection_row != slot.intersection_row
    return bool(is_reported and is_likely and is_foreign)


@internal_kernel
def is_pair_allowed(workspace: Workspace, slot_index: int, token: Record) -> bool:
    """Return whether the slot may take token, in its first offer or after it.

    A slot that has taken one token of a sensor in the first offer takes no second.
    """
    if token.survey_variance_m2 > 0:
        return _has_priority(workspace, slot_index, token)
    table, slot = workspace.table, workspace.table.slots[slot_index]
    if not token.is_suspect:
        is_beside = table.parameters[0].reads_detections > 0 and is_in_other_lane(slot, token)
        return not (is_beside and _has_priority(workspace, slot_index, token))
    link_index = find_link(slot, token.pole_row)
    if link_index == NO_LINK:
        return True
    link = get_link(table.links, slot_index, link_index)
    return not (
        link.frame == table.counters[0].frame and link.sensor_mask >> token.sensor_index & 1
    )


@internal_kernel
def _find_offset_bin(token: Record) -> int:
    """Return the bin of the token's bearing. The axes lie in the middle of their bins."""
    width = BEARING_BIN_COUNT // OFFSET_BIN_COUNT
    index = (find_bearing_bin(token.unit_x, token.unit_y) + width // 2) // width
    return int(index % OFFSET_BIN_COUNT)


@internal_kernel
def prepare_first_offer(workspace: Workspace, token: Record) -> bool:
    """Return whether token gets a first offer, and if so, set is_suspect, shift and widen it."""
    pole = workspace.poles[np.uint64(token.pole_row)]
    centres_xy_m, row = workspace.grid.centres_xy_m, pole.intersection_row
    own_m2 = (token.x_m - centres_xy_m[0, row]) ** 2 + (token.y_m - centres_xy_m[1, row]) ** 2
    if own_m2 <= pole.own_radius_m**2:
        return False
    index = _find_offset_bin(token)
    sums, offset_m = pole.offset_sums[index], get_applied_offset(pole, index)
    is_suspect = has_survey_offset(pole, index) | (offset_m != 0)
    is_sampled = workspace.table.counters[0].frame % _SAMPLE_PERIOD_FRAMES == 0
    is_offered = is_suspect | is_sampled | (sums[0] < _INITIAL_SAMPLE_COUNT)
    is_offered |= has_range_errors(pole, index)
    if not (is_offered and _is_foreign_token(centres_xy_m, row, own_m2, token)):
        return False
    token.is_suspect = is_suspect
    token.x_m, token.y_m = token.x_m - offset_m.real, token.y_m - offset_m.imag
    token.survey_variance_m2 = _SURVEY_SIGMA_M**2 + (_SURVEY_SIGMA_RAD * token.range_m) ** 2
    token.sensor_xx_m2, token.sensor_yy_m2 = token.xx_m2, token.yy_m2
    token.xx_m2 += token.survey_variance_m2
    token.yy_m2 += token.survey_variance_m2
    return True


@internal_kernel
def _search_large_offset(workspace: Workspace, token: Record, applied_m: complex) -> None:
    """Sample the offset of the token's own slot from one with priority that it repeats."""
    slots, pole = workspace.table.slots, workspace.poles[token.pole_row]
    count = find_neighbours(workspace.grid, token.x_m, token.y_m, MAX_OFFSET_M, 0.5)
    own_index, distance_m = NO_SLOT, _OWN_SLOT_DISTANCE_M
    for index in workspace.grid.neighbours[:count]:
        own_m = measure_length(measure_offset(slots[index], token))
        if own_m < distance_m:
            own_index, distance_m = np.int64(index).item(), own_m
    if own_index == NO_SLOT or _has_priority(workspace, own_index, token):
        return
    own, bin_index = slots[own_index], _find_offset_bin(token)
    best_m, object_id, distance_m = 0j, 0, math.inf
    for index in workspace.grid.neighbours[: count * is_moving(own)]:
        slot = slots[index]
        if is_in_lockstep(slot, own) and _has_priority(workspace, index, token):
            offset_m = measure_offset(slot, token) - measure_offset(own, token) + applied_m
            is_expected = is_expected_offset(pole, bin_index, token, offset_m)
            rank_m = 0.0 if is_expected else measure_length(offset_m)
            if rank_m < distance_m:
                best_m, object_id, distance_m = offset_m, slot.object_id, rank_m
    if distance_m < math.inf:
        record_sample(pole, bin_index, token, best_m, object_id)


@internal_kernel
def _sample_large_offset(workspace: Workspace, token: Record) -> None:
    pole, index = workspace.poles[token.pole_row], _find_offset_bin(token)
    applied_m = get_applied_offset(pole, index)
    if token.slot_index == NO_SLOT:
        _search_large_offset(workspace, token, applied_m)
    elif pole.offset_evidence[index] > 0 and is_moving(workspace.table.slots[token.slot_index]):
        slot = workspace.table.slots[token.slot_index]
        offset_m = measure_offset(slot, token)
        if applied_m or measure_length(offset_m) < _OWN_SLOT_DISTANCE_M:
            record_sample(pole, index, token, offset_m + applied_m, slot.object_id)
        else:  # Until a large offset is applied, the wide gate also admits other vehicles.
            _search_large_offset(workspace, token, applied_m)


@internal_kernel
def _is_isolated_match(workspace: Workspace, token: Record) -> bool:
    """Return whether the token's slot moves, and no other one with priority moves alike near it."""
    slots = workspace.table.slots
    if not is_moving(slots[token.slot_index]):
        return False
    count = find_neighbours(workspace.grid, token.x_m, token.y_m, MAX_OFFSET_M, 0.5)
    for index in workspace.grid.neighbours[:count]:
        is_alike = is_in_lockstep(slots[index], slots[token.slot_index])
        if is_alike and index != token.slot_index and _has_priority(workspace, index, token):
            return False
    return True


@internal_kernel
def conclude_first_offer(workspace: Workspace, token: Record) -> bool:
    """Learn from the token's match, which only a suspect one keeps. Return whether to link it."""
    table, pole, index = workspace.table, workspace.poles[token.pole_row], _find_offset_bin(token)
    row, centres_xy_m = pole.intersection_row, workspace.grid.centres_xy_m
    is_detection = table.parameters[0].reads_detections > 0
    if _is_foreign_token(centres_xy_m, row, _CORE_RADIUS_M**2, token):
        is_matched = token.slot_index != NO_SLOT and not token.is_repeat
        is_isolated = is_detection and is_matched and _is_isolated_match(workspace, token)
        record_offer(pole, index, is_matched, is_isolated)
    if token.slot_index != NO_SLOT:
        slot = table.slots[token.slot_index]
        if not token.is_repeat:
            record_match(pole, index, slot, token, is_detection)
        token.is_suspect |= has_range_errors(pole, index) and may_be_range_error(slot, token)
    if table.counters[0].frame % _SAMPLE_PERIOD_FRAMES == 0 and not token.is_repeat:
        _sample_large_offset(workspace, token)
    if token.slot_index == NO_SLOT or not token.is_suspect:
        token.xx_m2, token.yy_m2 = token.sensor_xx_m2, token.sensor_yy_m2
        token.slot_index, token.is_repeat, token.survey_variance_m2 = NO_SLOT, 0, 0.0
        return False
    # The added variance is correlated in time, and no part of the sensor's noise.
    share = 2 * token.survey_variance_m2 / (token.xx_m2 + token.yy_m2)
    token.position_share += share * (1 - token.position_share)
    token.noise_scale += share * (1 - token.noise_scale)
    return not token.is_repeat
