"""Assigns tokens to slots by what they measure, one sensor at a time, with the poles in row order.

A sensor's unexplained tokens start slots before the next sensor is examined, so a slot born from
one sensor can be confirmed by another in the same frame.
"""

import math
from typing import Final

import numpy as np

from polefuse.fusion.assignment import MIN_PAIR_ODDS, assign_tokens
from polefuse.fusion.deferral import CLUTTER_EXISTENCE, MAX_DEFERRED_SPEED_M_S
from polefuse.fusion.first_steps import compute_step_odds, has_unsent_sighting, lacks_velocity
from polefuse.fusion.grid import SEARCH_SPEED_M_S, find_neighbours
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
)
from polefuse.fusion.tokens import MAX_VARIANCE, RADAR_MASK
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import get_block_rows, prefetch_rows
from polefuse.simd.blocks import load_fields, store_block
from polefuse.simd.vectors import LANE_COUNT

_SEARCH_MARGIN_M: Final = 1.0
_SEARCH_SIGMAS: Final = 4.0
_MAX_SEARCH_RADIUS_M: Final = 9.0
_LOG_ODDS_GAIN: Final = 0.25  # per token
_RADAR_SHARE_GAIN: Final = 0.005  # per token
# The votes for the direction of a seeded slot with a score of 1.
_SEEDED_DIRECTION_EVIDENCE: Final = 3.0


@internal_kernel
def _list_pairs(workspace: Workspace, pole: Record, sensor_index: int) -> int:
    """Write each token of one sensor with the slots near it, and return the number of pairs."""
    table, grid, pairs, count = workspace.table, workspace.grid, workspace.candidates, 0
    for row in range(pole.token_start, pole.token_end):
        token = workspace.tokens[row]
        if token.sensor_index != sensor_index:
            continue
        radius_m = _SEARCH_MARGIN_M + _SEARCH_SIGMAS * math.sqrt(token.xx_m2 + token.yy_m2)
        radius_m = min(radius_m, _MAX_SEARCH_RADIUS_M) + SEARCH_SPEED_M_S * abs(token.age_s)
        for neighbour in range(find_neighbours(grid, token.x_m, token.y_m, radius_m, 0.0)):
            pair, slot_index = pairs[count], grid.neighbours[neighbour]
            pair.token_row, pair.slot_index = row, slot_index
            pair.token_key = row - pole.token_start
            pair.slot_key = slot_index * SENSORS_PER_POLE + token.sensor_index
            prefetch_rows(table.slots, slot_index, 1)
            prefetch_links(table.links, slot_index)
            count += 1
    return count


@internal_kernel
def _score_pairs(table: SlotTable, pole: Record, tokens: RecordArray, pairs: RecordArray) -> int:
    """Set the odds of pairs, move the plausible ones to the front, and return their count."""
    for start in range(0, len(pairs), LANE_COUNT):
        rows = get_block_rows(start, len(pairs))
        block = load_fields(pairs, rows, "token_row", "odds")
        block.odds = compute_pair_odds(table, tokens, block)
        store_block(pairs, rows, block)
    count = 0
    for pair in pairs:
        slot_index, token = np.int64(pair.slot_index).item(), tokens[pair.token_row]
        if lacks_velocity(table.slots[slot_index]):
            pair.odds = max(pair.odds, compute_step_odds(table, slot_index, token))
        if has_unsent_sighting(table, pole, slot_index, token):
            pair.odds = 0.0
        pairs[count] = pair
        count += pair.odds > MIN_PAIR_ODDS
    return count


@internal_kernel
def _link_token(table: SlotTable, token: Record) -> None:
    """Record that the token's pole sees its slot, and set the token's track_row."""
    slot_index, frame = np.int64(token.slot_index).item(), table.counters[0].frame
    slot = table.slots[slot_index]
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
    slot.is_deferred &= not (has_new_sensor & (slot.estimate.existence < CLUTTER_EXISTENCE))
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
def _assign_slots(workspace: Workspace, pole: Record, sensor_index: int) -> None:
    table, grid, tokens = workspace.table, workspace.grid, workspace.tokens
    pairs, scratch = workspace.candidates, workspace.assignment_values
    nearby_pairs = pairs[: _list_pairs(workspace, pole, sensor_index)]
    assign_tokens(table, tokens, pairs[: _score_pairs(table, pole, tokens, nearby_pairs)], scratch)
    for token in tokens[pole.token_start : pole.token_end]:
        if token.sensor_index != sensor_index:
            continue
        if token.slot_index == NO_SLOT:
            token.slot_index, token.probability = create_token_slot(table, grid, token), 1.0
        if token.is_repeat:
            table.sums[token.slot_index].features.repeated_view_count += 0.25
        elif token.slot_index != NO_SLOT:
            _link_token(table, token)


@internal_kernel
def associate_pole(workspace: Workspace, pole: Record) -> None:
    """Assign the pole's tokens, unless its weight is 0."""
    for sensor_index in range(SENSORS_PER_POLE * (pole.weight > 0)):
        _assign_slots(workspace, pole, sensor_index)
    for token in workspace.tokens[pole.token_start : pole.token_end]:
        pole.slot_indices[token.index] = token.slot_index
        has_radar = token.modality_mask & RADAR_MASK != 0
        pole.radar_share += _RADAR_SHARE_GAIN * (has_radar + 1e-6 - pole.radar_share)
