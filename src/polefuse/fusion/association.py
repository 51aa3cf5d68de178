"""Assigns tokens to slots by what they measure.

Unexplained tokens start slots one sensor at a time, with the poles in row order, so a slot born
from one sensor can be confirmed by another in the same frame.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.assignment import (
    MAX_GROUP_POLES,
    MIN_PAIR_ODDS,
    assign_tokens,
)
from polefuse.fusion.deferral import DOUBTFUL_EXISTENCE, MAX_DEFERRED_SPEED_M_S
from polefuse.fusion.first_steps import compute_step_odds, has_unsent_sighting, lacks_velocity
from polefuse.fusion.foreign_tokens import (
    conclude_first_offer,
    is_pair_allowed,
    prepare_first_offer,
)
from polefuse.fusion.grid import SEARCH_SPEED_M_S, find_pairs
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.lifecycle import create_token_slot
from polefuse.fusion.likelihoods import compute_pair_odds
from polefuse.fusion.links import (
    add_link,
    find_link,
    get_link,
    get_track_row,
    prefetch_links,
    record_sensor,
    record_sighting,
)
from polefuse.fusion.motion import MAX_USABLE_HEADING_VARIANCE
from polefuse.fusion.slots import (
    HEADING,
    NO_LINK,
    SENSORS_PER_POLE,
    VX,
    VY,
    Record,
    RecordArray,
    SlotTable,
    count_frames,
    prefetch_moments,
)
from polefuse.fusion.tokens import MAX_VARIANCE, RADAR_MASK
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import (
    gather_vector,
    get_block_rows,
    load_vector,
    prefetch_rows,
    store_vector,
)
from polefuse.simd.blocks import load_fields
from polefuse.simd.lanes import get_lane
from polefuse.simd.vectors import (
    LANE_COUNT,
    Vector,
    find_lowest_bit,
    get_lane_indices,
    pack_mask,
    select_lanes,
)

_LANE_BITS: Final = LANE_COUNT.bit_length() - 1
_ANY_ID: Final = -1
_SEARCH_MARGIN_M: Final = 1.0
_SEARCH_SIGMAS: Final = 4.0
_MAX_SEARCH_RADIUS_M: Final = 9.0
_LOG_ODDS_GAIN: Final = 0.25  # per token
_RADAR_SHARE_GAIN: Final = 0.005  # per token
# The votes for the direction of a seeded slot with a score of 1.
_SEEDED_DIRECTION_EVIDENCE: Final = 3.0


@internal_kernel
def _list_pairs(workspace: Workspace, rows: NDArray[np.int32]) -> int:
    """Write each token of rows with the slots near it to nearby_pairs, and count the pairs."""
    pairs, count = workspace.nearby_pairs, 0
    for start in range(0, len(rows), LANE_COUNT):
        token_rows = gather_vector(rows, get_block_rows(start, len(rows)))
        token = load_fields(workspace.tokens, token_rows, "x_m", "age_s")
        radius_m = _SEARCH_MARGIN_M + _SEARCH_SIGMAS * math.sqrt(token.xx_m2 + token.yy_m2)
        radius_m = min(radius_m, _MAX_SEARCH_RADIUS_M) + SEARCH_SPEED_M_S * abs(token.age_s)
        circles, lane_count = (token.x_m, token.y_m, radius_m), min(len(rows) - start, LANE_COUNT)
        end = count + find_pairs(workspace.grid, circles, lane_count, 0.0, pairs.codes[count:])
        for first in range(count, end, LANE_COUNT):
            lanes = load_vector(pairs.codes, first) & LANE_COUNT - 1
            store_vector(pairs.token_keys, first, start + lanes)
        count = end
    return count


@internal_kernel
def _apply_step_rules(workspace: Workspace, slot_index: int, token: Record, odds: float) -> float:
    table = workspace.table
    if lacks_velocity(table.slots[slot_index]):
        odds = max(odds, compute_step_odds(table, slot_index, token))
    is_unsent = has_unsent_sighting(table, workspace.poles[token.pole_row], slot_index, token)
    return 0.0 if is_unsent else odds


@internal_kernel
def _score_block(workspace: Workspace, slot_indices: Vector, rows: Vector, count: int) -> Vector:
    """Return the odds of count pairs, followed by zeros."""
    table, tokens, lanes = workspace.table, workspace.tokens, get_lane_indices()
    slot = load_fields(table.slots, slot_indices, "estimate", "mean_log_odds")
    token = load_fields(tokens, rows, "x_m", "class_ratios")
    odds = select_lanes(lanes < count, compute_pair_odds(slot, token, table.parameters[0]), 0.0)
    has_rules = (odds > MIN_PAIR_ODDS) & (table.parameters[0].reads_detections > 0)
    has_rules |= lacks_velocity(slot)
    lane_mask = pack_mask(has_rules & (lanes < count))
    while lane_mask:
        lane = find_lowest_bit(lane_mask)
        lane_mask &= lane_mask - 1
        pair = get_lane(slot_indices, lane), tokens[get_lane(rows, lane)], get_lane(odds, lane)
        odds = select_lanes(lanes == lane, _apply_step_rules(workspace, *pair), odds)
    return odds


@internal_kernel
def _score_pairs(workspace: Workspace, rows: NDArray[np.int32], pair_count: int) -> int:
    """Write the plausible pairs among pair_count nearby_pairs to candidates, and count them."""
    pairs, count = workspace.nearby_pairs, 0
    for start in range(0, pair_count, LANE_COUNT):
        first = start + LANE_COUNT * (start > 0)
        for code in pairs.codes[first : min(start + 2 * LANE_COUNT, pair_count)]:
            prefetch_moments(workspace.table.slots, code >> _LANE_BITS)
        is_used = start + get_lane_indices() < pair_count
        codes, keys = load_vector(pairs.codes, start), load_vector(pairs.token_keys, start)
        slot_indices = select_lanes(is_used, codes, get_lane(codes, 0)) >> _LANE_BITS
        token_rows = gather_vector(rows, is_used * keys)
        odds = _score_block(workspace, slot_indices, token_rows, pair_count - start)
        store_vector(pairs.odds, 0, odds)
        lane_mask = pack_mask(odds > MIN_PAIR_ODDS)
        while lane_mask:
            lane = find_lowest_bit(lane_mask)
            lane_mask &= lane_mask - 1
            pair, source = workspace.candidates[np.uint64(count)], np.uint64(start + lane)
            pair.slot_index, pair.odds = pairs.codes[source] >> _LANE_BITS, pairs.odds[lane]
            pair.token_key = pairs.token_keys[source]
            pair.token_row = rows[pair.token_key]
            pairs.slot_numbers[pair.slot_index] = count
            prefetch_links(workspace.table.links, np.int64(pair.slot_index).item())
            count += 1
    return count


@internal_kernel
def _match_tokens(workspace: Workspace, rows: NDArray[np.int32], first_id: int) -> None:
    """Set slot_index of those tokens of rows that a slot explains.

    Unless first_id is _ANY_ID, only slots count that this frame has started from that ID on.
    """
    table, tokens, count = workspace.table, workspace.tokens, 0
    pairs = workspace.candidates[: _score_pairs(workspace, rows, _list_pairs(workspace, rows))]
    has_foreign_token, reads_detections = False, table.parameters[0].reads_detections > 0
    for pair in pairs:
        token = tokens[pair.token_row]
        has_foreign_token |= (token.is_suspect != 0) | (token.survey_variance_m2 > 0)
        if reads_detections:
            own_row = workspace.poles[token.pole_row].intersection_row
            has_foreign_token |= table.slots[pair.slot_index].intersection_row != own_row
        sensor = (token.pole_row & MAX_GROUP_POLES - 1) * SENSORS_PER_POLE + token.sensor_index
        pair.slot_key = sensor * len(pairs) + workspace.nearby_pairs.slot_numbers[pair.slot_index]
    if first_id != _ANY_ID:
        for pair in pairs:
            slot, pairs[count] = table.slots[pair.slot_index], pair
            is_new = slot.birth_frame == table.counters[0].frame
            count += is_new and count_frames(first_id, slot.object_id) >= 0
        pairs = pairs[:count]
    elif has_foreign_token:
        for pair in pairs:
            pairs[count], slot_index = pair, np.int64(pair.slot_index).item()
            count += is_pair_allowed(workspace, slot_index, tokens[pair.token_row])
        pairs = pairs[:count]
    assign_tokens(table, tokens, pairs, workspace.assignment_values)


@internal_kernel
def _link_token(table: SlotTable, token: Record) -> None:
    """Record that the token's pole sees its slot, and set the token's track_row."""
    slot_index, frame = np.int64(token.slot_index).item(), table.counters[0].frame
    slot = table.slots[np.uint64(slot_index)]
    link_index = find_link(slot, token.pole_row)
    if link_index == NO_LINK:
        link_index = add_link(table, slot_index, token.pole_row)
        if link_index == NO_LINK:
            return
    link = get_link(table.links, slot_index, link_index)
    slot.update_frame = slot.alive_frame = frame
    record_sensor(link, token.sensor_index, frame)
    record_sighting(link, frame)
    log_odds = token.objectness + table.parameters[0].object_log_odds
    slot.mean_log_odds += _LOG_ODDS_GAIN * (log_odds - slot.mean_log_odds)
    link.token_index = token.index
    token.track_row = get_track_row(slot_index, link_index, token.sensor_index)
    prefetch_rows(table.sensor_tracks, token.track_row, 1)
    prefetch_rows(table.sums, slot_index, 1)
    has_new_sensor = token.modality_mask & ~link.modality_mask != 0
    link.modality_mask |= token.modality_mask
    slot.is_deferred &= not (has_new_sensor & (slot.estimate.existence < DOUBTFUL_EXISTENCE))
    speed_m_s = slot.state[VX] * token.unit_x + slot.state[VY] * token.unit_y
    is_expected = abs(token.radial_speed_m_s - speed_m_s) < MAX_DEFERRED_SPEED_M_S
    slot.is_deferred &= is_expected | (token.speed_variance == MAX_VARIANCE)
    has_heading = token.heading_variance < MAX_VARIANCE
    if has_heading & (slot.heading_variance > MAX_USABLE_HEADING_VARIANCE):
        # The variance is widened because the token will also be applied as a measurement.
        slot.heading_variance = min(3 * token.heading_variance, MAX_USABLE_HEADING_VARIANCE - 0.01)
        slot.state[HEADING], slot.has_heading = token.heading_rad, 0
        cosine, sine = math.cos(token.heading_rad), math.sin(token.heading_rad)
        # The token may confuse front and back, so a seeded slot takes only its axis.
        weight = _SEEDED_DIRECTION_EVIDENCE * slot.seed_score * table.parameters[0].reads_detections
        slot.direction_evidence = weight * (cosine * slot.cosine + sine * slot.sine)
        sign = -1.0 if slot.direction_evidence < 0 else 1.0
        slot.cosine, slot.sine = sign * cosine, sign * sine


@internal_kernel
def _assign_slots(
    workspace: Workspace, rows: NDArray[np.int32], first_id: int, may_start: bool
) -> int:
    """Link the tokens of rows to their slots. Move the others to the front, and count them.

    If may_start, the tokens are of one sensor, and the unexplained ones start slots.
    """
    table, count = workspace.table, 0
    if first_id != table.counters[0].next_object_id:
        _match_tokens(workspace, rows, first_id)
    for row in rows:
        token = workspace.tokens[np.uint64(row)]
        if token.slot_index == NO_SLOT and may_start:
            token.slot_index = create_token_slot(table, workspace.grid, token)
            token.probability = 1.0
        if token.slot_index == NO_SLOT:
            rows[count] = row
            count += 1
        elif token.is_repeat:
            table.sums[token.slot_index].features.repeated_view_count += 0.25
        else:
            _link_token(table, token)
    return count


@internal_kernel
def _assign_foreign_tokens(workspace: Workspace, rows: NDArray[np.int32]) -> int:
    """Link suspect tokens to slots with priority. Move the other rows to the front; count them."""
    tokens, foreign_rows, count = workspace.tokens, workspace.nearby_pairs.foreign_rows, 0
    for row in rows:
        foreign_rows[count] = row
        count += prepare_first_offer(workspace, tokens[np.uint64(row)])
    if count == 0:
        return len(rows)
    _match_tokens(workspace, foreign_rows[:count], _ANY_ID)
    for row in foreign_rows[:count]:
        if conclude_first_offer(workspace, tokens[row]):
            _link_token(workspace.table, tokens[row])
    count = 0
    for row in rows:
        rows[count] = row
        count += tokens[np.uint64(row)].slot_index == NO_SLOT
    return count


@internal_kernel
def _take_next_sensor(tokens: RecordArray, rows: NDArray[np.int32], out: NDArray[np.int32]) -> int:
    """Move the rows of the first pole's first sensor to out, and the others to the end of rows."""
    pole_row, sensor_index, end = tokens[rows[0]].pole_row, SENSORS_PER_POLE, 0
    while end < len(rows) and tokens[rows[end]].pole_row == pole_row:
        sensor_index, end = min(sensor_index, tokens[rows[end]].sensor_index), end + 1
    count = 0
    for row in rows[:end]:
        out[count] = row
        count += tokens[row].sensor_index == sensor_index
    for row in rows[:end][::-1]:
        rows[end - 1] = row
        end -= tokens[row].sensor_index != sensor_index
    return count


@internal_kernel
def _record_assignments(pole: Record, tokens: RecordArray) -> None:
    radar_count = 0
    for token in tokens:
        pole.slot_indices[np.uint64(token.index)] = token.slot_index
        radar_count += token.modality_mask & RADAR_MASK != 0
    pole.radar_share += _RADAR_SHARE_GAIN * (radar_count + len(tokens) * (1e-6 - pole.radar_share))


@internal_kernel
def associate_poles(workspace: Workspace, poles: RecordArray) -> None:
    """Assign the tokens of at most MAX_GROUP_POLES consecutive poles, unless their weight is 0."""
    table, tokens, count = workspace.table, workspace.tokens, 0
    rows, sensor_rows = workspace.nearby_pairs.group_rows, workspace.nearby_pairs.sensor_rows
    for pole in poles:
        for row in range(pole.token_start, pole.token_end if pole.weight > 0 else 0):
            rows[np.uint64(count)], count = row, count + 1
    count = _assign_foreign_tokens(workspace, rows[:count])
    # Existing slots explain nearly all tokens, so the sensors are first matched with them together.
    # The rules for detections depend on the previous sensor's links, and need one at a time.
    rows, first_id, is_sequential = rows[:count], _ANY_ID, table.parameters[0].reads_detections > 0
    while len(rows):
        count = _take_next_sensor(tokens, rows, sensor_rows) if is_sequential else 0
        selected = sensor_rows[:count] if is_sequential else rows
        unassigned_count = _assign_slots(workspace, selected, first_id, is_sequential)
        if is_sequential:
            rows = rows[count:]
        else:
            rows, is_sequential = rows[:unassigned_count], True
            first_id = table.counters[0].next_object_id
    for pole in poles:
        _record_assignments(pole, tokens[pole.token_start : pole.token_end])
