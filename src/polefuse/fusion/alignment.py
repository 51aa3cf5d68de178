"""Estimates each pole's true pose from its disagreement with the other poles.

A vote over rotations finds a pole that has been turned so far that its tokens no longer associate.
Least squares on the associated tokens then removes the small errors of rotation and position.
"""

import math
from typing import Final

from polefuse.fusion.geometry import (
    clip_magnitude,
    invert_covariance,
    project_covariance,
    rotate_vector,
)
from polefuse.fusion.grid import SlotGrid, find_neighbours
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.links import find_link, get_link
from polefuse.fusion.poles import PADDED_BIN_COUNT, ROTATION_BIN_COUNT
from polefuse.fusion.slots import (
    ENTRY,
    MAX_LINKS,
    NO_LINK,
    Record,
    RecordArray,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.fusion.tokens import MAX_VARIANCE
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import get_block_rows, load_vector, store_vector
from polefuse.simd.blocks import load_fields
from polefuse.simd.vectors import (
    LANE_COUNT,
    convert_to_int32,
    get_lane_indices,
    select_lanes,
    sum_lanes,
)

MISALIGNED_RAD: Final = math.radians(1.5)
_BIN_WIDTH_RAD: Final = math.radians(1)
_CENTRE_BIN: Final = ROTATION_BIN_COUNT // 2
_MIN_CORRECTION_BINS: Final = 2
_VOTING_RANGE_M: Final = (12.0, 50.0)
# A pole that agrees with the others is checked with this many tokens per frame.
_ROUTINE_VOTE_COUNT: Final = 2
_VOTE_RETENTION: Final = 0.94
# Leads of the best rotation over no rotation, in votes.
_SUSPECT_LEAD: Final = 3.0
_CORRECTION_LEAD: Final = 5.0
_MAX_REFERENCE_AGE_FRAMES: Final = 10

# Precisions of a surveyed pose, and the weight of one token, whose error lasts for many frames.
_OFFSET_PRECISION: Final = 1 / 0.1**2
_ROTATION_PRECISION: Final = 1 / math.radians(0.2) ** 2
_TOKEN_WEIGHT: Final = 0.02
_CALIBRATION_RETENTION: Final = 0.99
_MAX_RESIDUAL_M: Final = 1.0


@internal_kernel
def _count_other_poles(table: SlotTable, slot_index: int, pole_row: int) -> int:
    """Return how many poles other than pole_row have seen the slot recently."""
    slot, frame, count = table.slots[slot_index], table.counters[0].frame, 0
    for index in range(slot.link_count):
        age = count_frames(get_link(table.links, slot_index, index).alive_frame, frame)
        count += (age <= _MAX_REFERENCE_AGE_FRAMES) & (slot.link_pole_rows[index] != pole_row)
    return count


@internal_kernel
def _add_votes(pole: Record, token: Record, slot: Record) -> float:
    """Vote for the rotations that move token onto slot. Return the vote for no rotation."""
    offset_x, offset_y = slot.state[X] - token.x_m, slot.state[Y] - token.y_m
    along_m, across_m = rotate_vector(offset_x, offset_y, token.unit_x, -token.unit_y)
    along_m += across_m**2 / (2 * token.range_m)
    slot_m2 = 0.05 + (slot.covariance[ENTRY[X, X]] + slot.covariance[ENTRY[Y, Y]]) / 2
    along_m2 = project_covariance(token.xx_m2, token.xy_m2, token.yy_m2, token.unit_x, token.unit_y)
    across_m2 = token.xx_m2 + token.yy_m2 - along_m2 + slot_m2
    closeness = 1 - along_m**2 / (9 * (along_m2 + slot_m2))
    votes = pole.rotation_votes
    before = votes[_CENTRE_BIN]
    for start in range(0, PADDED_BIN_COUNT, LANE_COUNT):
        bins = start + get_lane_indices()
        error_m = across_m - (bins - _CENTRE_BIN) * _BIN_WIDTH_RAD * token.range_m
        vote = max(0.0, closeness - error_m**2 / (9 * across_m2)) ** 2
        store_vector(votes, start, load_vector(votes, start) + vote * (bins < ROTATION_BIN_COUNT))
    return float(votes[_CENTRE_BIN] - before)


@internal_kernel
def _scale_votes(pole: Record, factor: float) -> None:
    for start in range(0, PADDED_BIN_COUNT, LANE_COUNT):
        votes = load_vector(pole.rotation_votes, start) * factor
        # Decayed votes would become subnormal numbers, whose arithmetic can be slow.
        store_vector(pole.rotation_votes, start, votes * (votes > 1e-9))


@internal_kernel
def _collect_votes(table: SlotTable, grid: SlotGrid, pole: Record, tokens: RecordArray) -> None:
    """Let tokens vote, in an order that varies by frame, until enough of them agree."""
    agreeing_count = 0
    for step in range(len(tokens)):
        token = tokens[(step + 7 * table.counters[0].frame) % len(tokens)]
        is_in_range = (_VOTING_RANGE_M[0] < token.range_m) & (token.range_m < _VOTING_RANGE_M[1])
        if not is_in_range & (token.heading_variance < MAX_VARIANCE) & (token.objectness > 0):
            continue
        _scale_votes(pole, _VOTE_RETENTION)
        radius_m, agreement = token.range_m * _CENTRE_BIN * _BIN_WIDTH_RAD, 0.0
        for neighbour in range(find_neighbours(grid, token.x_m, token.y_m, radius_m, 0.5)):
            index = grid.neighbours[neighbour]
            slot = table.slots[index]
            is_similar = token.class_ratios[slot.estimate.class_index] > 0.3
            if is_similar and _count_other_poles(table, index, token.pole_row):
                agreement += _add_votes(pole, token, slot)
        agreeing_count += agreement > 0.3
        if agreeing_count == _ROUTINE_VOTE_COUNT:
            return


@internal_kernel
def _unlink_pole(table: SlotTable, pole_row: int) -> None:
    """Remove a pole's links, and the slots that no other pole supports."""
    for index in range(table.counters[0].slot_limit):
        slot, links = table.slots[index], table.links[index * MAX_LINKS :]
        link_index = find_link(slot, pole_row)
        if slot.is_active and link_index != NO_LINK:
            slot.is_active = _count_other_poles(table, index, pole_row) > 0
            slot.link_count -= 1
            slot.link_pole_rows[link_index] = slot.link_pole_rows[slot.link_count]
            links[link_index] = links[slot.link_count]


@internal_kernel
def _find_best_rotation(pole: Record) -> tuple[float, float]:
    """Return the rotation with the most votes, and its lead, which is 0 for a small rotation."""
    votes, best = pole.rotation_votes, _CENTRE_BIN
    most_votes = votes[best]
    for index in range(ROTATION_BIN_COUNT):
        if votes[index] > most_votes:
            best, most_votes = index, votes[index]
    is_large = abs(best - _CENTRE_BIN) >= _MIN_CORRECTION_BINS
    return (best - _CENTRE_BIN) * _BIN_WIDTH_RAD, is_large * (most_votes - 1.3 * votes[_CENTRE_BIN])


@internal_kernel
def weigh_pole(table: SlotTable, grid: SlotGrid, pole: Record, tokens: RecordArray) -> None:
    """Set the weight of a pole that is frozen or appears turned to 0, and otherwise to 1."""
    if not pole.is_frozen:
        _collect_votes(table, grid, pole, tokens)
    pole.best_rotation_rad, pole.rotation_lead = _find_best_rotation(pole)
    pole.weight = not pole.is_frozen and pole.rotation_lead < _SUSPECT_LEAD


@internal_kernel
def _sum_residuals(
    slots: RecordArray, contexts: RecordArray, pole: Record, tokens: RecordArray
) -> tuple[float, float, float, float, float]:
    """Return the gradients of x, y and rotation, and the information on offset and rotation."""
    sum_x = sum_y = sum_rad = offset_sum = rotation_sum = 0.0
    for start in range(pole.token_start, pole.token_end, LANE_COUNT):
        token = load_fields(
            tokens, get_block_rows(start, pole.token_end), "pole_row", "heading_rad"
        )
        indices = max(token.slot_index, 0)
        state = load_fields(slots, indices, "state", "state").state
        context = load_fields(contexts, indices, "recent_pole_count", "recent_pole_count")
        is_used = (token.slot_index != NO_SLOT) & (token.is_repeat == 0)
        is_used &= (context.recent_pole_count >= 1) & (start + get_lane_indices() < pole.token_end)
        x_m = select_lanes(is_used, clip_magnitude(state[X] - token.x_m, _MAX_RESIDUAL_M), 0.0)
        y_m = select_lanes(is_used, clip_magnitude(state[Y] - token.y_m, _MAX_RESIDUAL_M), 0.0)
        xx, xy, yy = invert_covariance(token.xx_m2, token.xy_m2, token.yy_m2)
        lever_x, lever_y = -token.unit_y * token.range_m, token.unit_x * token.range_m
        pull_x, pull_y, weight = xx * x_m + xy * y_m, xy * x_m + yy * y_m, is_used * _TOKEN_WEIGHT
        sum_x += weight * pull_x
        sum_y += weight * pull_y
        sum_rad += weight * (lever_x * pull_x + lever_y * pull_y)
        offset_sum += weight * (xx + yy) / 2
        rotation_sum += weight * project_covariance(xx, xy, yy, lever_x, lever_y)
    gradients = sum_lanes(sum_x), sum_lanes(sum_y), sum_lanes(sum_rad)
    return *gradients, sum_lanes(offset_sum), sum_lanes(rotation_sum)


@internal_kernel
def _refine_pose(pole: Record, sums: tuple[float, float, float, float, float]) -> None:
    """Take one step of recursive least squares on each pose component, with a zero-mean prior."""
    gradient_x, gradient_y, gradient_rad, offset_information, rotation_information = sums
    if offset_information == 0:
        return
    retention, decay = _CALIBRATION_RETENTION, 1 - _CALIBRATION_RETENTION
    pole.offset_information = retention * pole.offset_information + offset_information
    pole.rotation_information = retention * pole.rotation_information + rotation_information
    gain = 1 / (_OFFSET_PRECISION + pole.offset_information)
    pole.offset_x_m += gain * (gradient_x - decay * _OFFSET_PRECISION * pole.offset_x_m)
    pole.offset_y_m += gain * (gradient_y - decay * _OFFSET_PRECISION * pole.offset_y_m)
    if abs(pole.heading_error_rad) < MISALIGNED_RAD:
        gradient_rad -= decay * _ROTATION_PRECISION * pole.heading_error_rad
    pole.heading_error_rad += gradient_rad / (_ROTATION_PRECISION + pole.rotation_information)


@kernel
def align_poles(
    table: SlotTable, contexts: RecordArray, poles: RecordArray, tokens: RecordArray
) -> None:
    """Update each pole's estimated pose, after this frame's tokens are fused."""
    for pole_row, pole in enumerate(poles):
        if pole.rotation_lead < _CORRECTION_LEAD:
            _refine_pose(pole, _sum_residuals(table.slots, contexts, pole, tokens))
            continue
        pole.heading_error_rad += pole.best_rotation_rad
        pole.rotation_information = 0.0
        _scale_votes(pole, 0.0)
        _unlink_pole(table, convert_to_int32(pole_row))
