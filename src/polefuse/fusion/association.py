"""Assigns tokens to slots and fuses them, one pole at a time in row order.

A pole's tokens are fused before the next pole is examined, so a slot born from one pole can be
confirmed by another in the same frame. They go to distinct slots, so they can share a block.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.assignment import MIN_PAIR_ODDS, assign_tokens
from polefuse.fusion.grid import SlotGrid, find_neighbours, insert_slot
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.lifecycle import create_slot, start_frame
from polefuse.fusion.likelihoods import (
    compute_pair_odds,
    compute_repeated_view_odds,
    is_unchanged_view,
)
from polefuse.fusion.links import add_link, find_link, get_link, prefetch_links
from polefuse.fusion.slots import CLASS_PRIOR, NO_LINK, Record, RecordArray, SlotTable, count_frames
from polefuse.fusion.update import absorb_tokens, add_token_evidence
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import get_block_rows, prefetch_rows
from polefuse.simd.blocks import load_fields, store_block
from polefuse.simd.vectors import LANE_COUNT

_SEARCH_MARGIN_M: Final = 2.0
_SEARCH_SIGMAS: Final = 3.0
_MAX_SEARCH_RADIUS_M: Final = 9.0
# Indices swap only between candidates closer than vehicles can be. A token that fits its previous
# slot with these odds is therefore not compared with other slots, unless it is a pedestrian.
_DECISIVE_ODDS: Final = 500.0
_MIN_SHORTCUT_EXISTENCE: Final = 0.9


@internal_kernel
def _find_slots(grid: SlotGrid, token: Record) -> int:
    """Write the slots that token may belong to to grid.neighbours, and return their count."""
    radius_m = _SEARCH_MARGIN_M + _SEARCH_SIGMAS * math.sqrt(token.xx_m2 + token.yy_m2)
    return find_neighbours(grid, token.x_m, token.y_m, min(radius_m, _MAX_SEARCH_RADIUS_M), 0.0)


@internal_kernel
def _fill_pair(
    pair: Record, token: Record, token_row: int, slot_index: int, link_index: int
) -> None:
    pair.token_row, pair.token_index = token_row, token.index
    pair.slot_index, pair.link_index = slot_index, link_index


@internal_kernel
def _score_pairs(table: SlotTable, tokens: RecordArray, pairs: RecordArray, count: int) -> None:
    """Set the odds of the first count pairs."""
    for start in range(0, count, LANE_COUNT):
        rows = get_block_rows(start, count)
        pair = load_fields(pairs, rows, "token_row", "odds")
        pair.odds = compute_pair_odds(table, tokens, pair)
        store_block(pairs, rows, pair)


@internal_kernel
def _prefetch_previous_slots(table: SlotTable, pole: Record, tokens: RecordArray) -> None:
    """Overlap the cache misses on the slots that most of the pole's tokens will go to."""
    prefetch_rows(tokens, pole.token_end, pole.token_end - pole.token_start)
    for row in range(pole.token_start, pole.token_end):
        slot_index = max(pole.slot_indices[tokens[row].index], 0)
        prefetch_links(table.links, slot_index)
        prefetch_rows(table.slots, slot_index, 1)


@internal_kernel
def _score_shortcuts(
    table: SlotTable, pole: Record, tokens: RecordArray, pairs: RecordArray
) -> None:
    """Set the shortcut_odds of the tokens whose previous slot may take them without competition."""
    count = 0
    for row in range(pole.token_start, pole.token_end):
        token = tokens[row]
        slot_index = max(pole.slot_indices[token.index], 0)
        slot = table.slots[slot_index]
        link_index = find_link(slot, token.pole_row)
        link = get_link(table.links, slot_index, max(link_index, 0))
        is_same = slot.is_active & (link_index != NO_LINK) & (link.token_index == token.index)
        is_clutter = is_same & slot.is_dormant & is_unchanged_view(link, token)
        token.shortcut_odds = _DECISIVE_ODDS * is_clutter
        _fill_pair(pairs[count], token, row, slot_index, link_index)
        is_confirmed = slot.estimate.existence > _MIN_SHORTCUT_EXISTENCE
        count += is_same & is_confirmed & (slot.estimate.class_index != PEDESTRIAN)
    _score_pairs(table, tokens, pairs, count)
    for pair in pairs[:count]:
        tokens[pair.token_row].shortcut_odds = pair.odds


@internal_kernel
def _list_pairs(
    table: SlotTable, grid: SlotGrid, pole: Record, tokens: RecordArray, pairs: RecordArray
) -> int:
    """Write the plausible pairs of one pole's tokens, and return their count."""
    nearby_count = count = 0
    for row in range(pole.token_start, pole.token_end):
        token = tokens[row]
        if token.shortcut_odds < _DECISIVE_ODDS:
            for neighbour in range(_find_slots(grid, token)):
                slot_index = grid.neighbours[neighbour]
                link_index = find_link(table.slots[slot_index], token.pole_row)
                _fill_pair(pairs[nearby_count], token, row, slot_index, link_index)
                nearby_count += 1
    _score_pairs(table, tokens, pairs, nearby_count)
    for pair in pairs[:nearby_count]:
        pairs[count] = pair
        count += pair.odds > MIN_PAIR_ODDS
    for row in range(pole.token_start, pole.token_end):
        token = tokens[row]
        _fill_pair(pairs[count], token, row, max(pole.slot_indices[token.index], 0), NO_LINK)
        pairs[count].odds = token.shortcut_odds
        count += token.shortcut_odds >= _DECISIVE_ODDS
    return count


@internal_kernel
def _link_token(table: SlotTable, token: Record, token_row: int, pair: Record) -> bool:
    """Record that the token's pole sees its slot. Return whether the filter must absorb pair."""
    slot_index, frame = np.int64(token.slot_index).item(), table.counters[0].frame
    slot = table.slots[slot_index]
    features, link_index = slot.sums.features, find_link(slot, token.pole_row)
    if link_index == NO_LINK:
        link_index = add_link(slot, slot_index, table.links, token, frame)
        features.new_link_count += 1
    link = get_link(table.links, slot_index, link_index)
    is_same_index = link.token_index == token.index
    link.token_index, link.missed_frames = token.index, 0.0
    slot.update_frame = slot.alive_frame = link.alive_frame = frame
    if slot.is_dormant:
        if is_same_index & (link.modality_mask == token.modality_mask):
            age = count_frames(link.frame, frame)
            add_token_evidence(slot, link, token, age, table.parameters[0])
            link.x_m, link.y_m, link.frame = token.x_m, token.y_m, frame
            return False
        slot.is_dormant = False
        start_frame(slot)
    features.changed_index_count += not is_same_index
    features.ambiguity += 2 * (1 - token.probability)
    _fill_pair(pair, token, token_row, slot_index, link_index)
    return True


@internal_kernel
def _assign_unmatched_token(table: SlotTable, grid: SlotGrid, token: Record) -> None:
    """Treat an unassigned token as a repeated view of a long vehicle, or start a slot for it."""
    slots, counters, best_odds = table.slots, table.counters[0], MIN_PAIR_ODDS
    for neighbour in range(_find_slots(grid, token)):
        index = grid.neighbours[neighbour]
        link_index = find_link(slots[index], token.pole_row)
        link = get_link(table.links, index, max(link_index, 0))
        if (link_index != NO_LINK) & (link.frame == counters.frame):
            odds = compute_repeated_view_odds(slots[index], link, token, table.parameters[0])
            if odds > best_odds:
                best_odds, token.slot_index, token.is_repeat = odds, index, True
    if token.is_repeat:
        return
    index = create_slot(slots, counters, grid.centres_xy_m, token.x_m, token.y_m)
    token.slot_index, token.probability = index, 1.0
    if index != NO_SLOT:
        for class_index in range(CLASS_COUNT):
            probability = CLASS_PRIOR[class_index] * token.class_ratios[class_index]
            slots[index].estimate.class_probabilities[class_index] = probability
        insert_slot(grid.chunks, index, slots[index])


@internal_kernel
def _fuse_rows(
    table: SlotTable, tokens: RecordArray, start: int, end: int, pairs: RecordArray
) -> None:
    """Fuse the assigned tokens of tokens[start:end], which are of one pole."""
    count = 0
    for row in range(start, end):
        token = tokens[row]
        if token.is_repeat:
            table.slots[token.slot_index].sums.features.repeated_view_count += 0.25
        elif token.slot_index != NO_SLOT:
            count += _link_token(table, token, row, pairs[count])
    for first in range(0, count, LANE_COUNT):
        pair = load_fields(pairs, get_block_rows(first, count), "token_row", "link_index")
        absorb_tokens(table, tokens, pair)


@internal_kernel
def _fuse_pole(
    table: SlotTable,
    grid: SlotGrid,
    pole: Record,
    tokens: RecordArray,
    pairs: RecordArray,
    scratch: NDArray[np.float64],
) -> None:
    _score_shortcuts(table, pole, tokens, pairs)
    pair_count = _list_pairs(table, grid, pole, tokens, pairs)
    assign_tokens(table, tokens, pairs[:pair_count], scratch)
    _fuse_rows(table, tokens, pole.token_start, pole.token_end, pairs)
    for row in range(pole.token_start, pole.token_end):
        if tokens[row].slot_index == NO_SLOT:
            _assign_unmatched_token(table, grid, tokens[row])
            _fuse_rows(table, tokens, row, row + 1, pairs)


@kernel
def fuse_tokens(
    table: SlotTable,
    grid: SlotGrid,
    poles: RecordArray,
    tokens: RecordArray,
    weights: NDArray[np.float32],
    pairs: RecordArray,
    scratch: NDArray[np.float64],
) -> None:
    """Write each pole's weight to weights, and fuse its tokens unless that is 0.

    One pass does all of this, so that each token and slot is fetched from memory once. pairs and
    scratch are scratch space.
    """
    for pole_row, pole in enumerate(poles):
        _prefetch_previous_slots(table, pole, tokens)
        own_tokens = tokens[pole.token_start : pole.token_end]
        weights[pole_row] = pole.weight
        if pole.weight > 0:
            _fuse_pole(table, grid, pole, tokens, pairs, scratch)
        for token in own_tokens:
            pole.slot_indices[token.index] = token.slot_index
