"""Tests whether a pedestrian or cyclist beside an older one is another road user.

A detector's second box, a noisy position or a wrong label can start a second slot for one body. One
image cannot tell that from a neighbour in a crowd, so the evidence of several is summed.
"""

import math
from typing import Final

from polefuse.constants import PEDESTRIAN
from polefuse.fusion.delayed_copies import has_shared_view
from polefuse.fusion.grid import SlotGrid, find_neighbours
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.links import (
    MAX_SILENT_LINK_FRAMES,
    count_shared_poles,
    find_link,
    get_link,
    is_reporting,
)
from polefuse.fusion.pair_features import get_motor_probability
from polefuse.fusion.separation import are_separated, sum_variances
from polefuse.fusion.slots import NO_LINK, SlotTable, X, Y, count_frames
from polefuse.fusion.unanimity import QUANTIZATION_MARGIN, has_other_label
from polefuse.jit import internal_kernel

_RADIUS_M: Final = 2.0
# An image with both slots counts from -1 to 1, as their distance exceeds that of touching bodies.
_MIN_SPACING_M: Final = 0.35
_SPACING_SCALE_M: Final = 0.15
_MAX_BOX_OFFSET_M: Final = 1.0  # beyond it and the slots' uncertainty, one such image suffices
# An image with one of them counts this much: against a second road user if its pole reports both.
_SINGLE_VIEW_EVIDENCE: Final = 0.5
_MIN_STEADY_BALANCE: Final = 4.0  # with such a link, the misses of other images do not count
_CYCLIST_LOG_ODDS: Final = 1.0  # a detector may also report the rider as a pedestrian
_PUBLISHED_SCORE: Final = 0.55  # it stays over 0.5 when it is discounted for publication
_MAX_IMAGE_WEIGHT: Final = 3.0  # in frames since the previous image
_REQUIRED_EVIDENCE: Final = 2.0  # its negative removes the slot
MAX_DISTINCT_EVIDENCE: Final = 20.0


@internal_kernel
def _rank_label(table: SlotTable, index: int) -> float:
    """Return the mean log-odds of the slot's poles, with an advantage for a cyclist."""
    slot, total = table.slots[index], 0.0
    for link_index in range(slot.link_count):
        total += get_link(table.links, index, link_index).mean_log_odds / slot.link_count
    return float(total + _CYCLIST_LOG_ODDS * (slot.estimate.class_probabilities[PEDESTRIAN] < 0.5))


@internal_kernel
def _has_steady_votes(table: SlotTable, index: int) -> bool:
    """Return whether a pole reports the slot in most images, with a mean score from 0.5."""
    has_votes = False
    for link_index in range(table.slots[index].link_count):
        link = get_link(table.links, index, link_index)
        is_steady = link.image_balance > 0 and is_reporting(link, table.counters[0].frame)
        has_votes |= is_steady and link.mean_log_odds > -QUANTIZATION_MARGIN
    return has_votes


@internal_kernel
def _has_precedence(table: SlotTable, index: int, other_index: int) -> bool:
    """Return whether slot index is the older one or, of two labels in one image, the likelier."""
    slot, other = table.slots[index], table.slots[other_index]
    is_pedestrian = slot.estimate.class_probabilities[PEDESTRIAN] > 0.5
    has_two_labels = has_other_label(other, is_pedestrian, table.parameters[0])
    if has_two_labels and has_shared_view(table, index, other_index):
        if is_pedestrian and _has_steady_votes(table, other_index):
            return False  # a rider's box is true, so its score is no evidence against the cyclist
        return _rank_label(table, index) > _rank_label(table, other_index)
    lead_frames = count_frames(slot.birth_frame, other.birth_frame)
    return bool(lead_frames > 0 or (lead_frames == 0 and index < other_index))


@internal_kernel
def _find_original(table: SlotTable, grid: SlotGrid, index: int) -> tuple[int, float]:
    """Return the nearest slot that slot index may duplicate, or NO_SLOT, and its distance."""
    slot, nearest_index, nearest_m = table.slots[index], NO_SLOT, _RADIUS_M
    if get_motor_probability(slot.estimate) > 0.5:
        return nearest_index, nearest_m
    for neighbour in range(find_neighbours(grid, slot.state[X], slot.state[Y], _RADIUS_M, 0.0)):
        other_index = grid.neighbours[neighbour]
        other = table.slots[other_index]
        distance_m = math.hypot(other.state[X] - slot.state[X], other.state[Y] - slot.state[Y])
        is_likely = other.existence_votes > 0 or other.birth_frame == table.counters[0].frame
        is_candidate = other.is_active and get_motor_probability(other.estimate) <= 0.5
        is_candidate &= is_likely and distance_m < nearest_m
        if is_candidate and _has_precedence(table, other_index, index):
            nearest_index, nearest_m = other_index, distance_m
    return nearest_index, nearest_m


@internal_kernel
def _weigh_views(table: SlotTable, index: int, original_index: int, distance_m: float) -> float:
    """Return this frame's evidence for two road users."""
    slot, frame = table.slots[index], table.counters[0].frame
    common_count, is_steady = 0, False
    for link_index in range(slot.link_count):
        link = get_link(table.links, index, link_index)
        original_link_index = find_link(
            table.slots[original_index], slot.link_pole_rows[link_index]
        )
        if count_frames(link.alive_frame, frame) <= MAX_SILENT_LINK_FRAMES:
            is_steady |= link.image_balance >= _MIN_STEADY_BALANCE
            if original_link_index != NO_LINK:
                original_link = get_link(table.links, original_index, original_link_index)
                common_count += is_reporting(original_link, frame)
    if common_count == 0:
        return float(_SINGLE_VIEW_EVIDENCE * (slot.alive_frame == frame))
    if slot.alive_frame != frame and table.slots[original_index].alive_frame != frame:
        return 0.0  # an image that lacks both says nothing about their number
    shared_count = count_shared_poles(table, index, original_index)
    sigma_m = math.sqrt(sum_variances(slot, X) + sum_variances(table.slots[original_index], X))
    if shared_count and distance_m > _MAX_BOX_OFFSET_M + sigma_m:
        return _REQUIRED_EVIDENCE
    evidence = min(max((distance_m - _MIN_SPACING_M) / _SPACING_SCALE_M, -1.0), 1.0)
    if is_steady:
        return float(min(evidence, shared_count) * (slot.alive_frame == frame))
    single_count = common_count - shared_count
    return (shared_count * evidence - single_count * _SINGLE_VIEW_EVIDENCE) / common_count


@internal_kernel
def check_second_slot(table: SlotTable, grid: SlotGrid, index: int, is_missed: bool) -> None:
    """Update distinct_evidence and is_second_slot. is_missed is whether an image lacks the slot."""
    slot, frame = table.slots[index], table.counters[0].frame
    original_index, distance_m = _find_original(table, grid, index)
    is_seen, has_original = slot.alive_frame == frame, False
    evidence = _REQUIRED_EVIDENCE * is_seen
    if original_index != NO_SLOT and (
        count_shared_poles(table, index, original_index) > 0
        or not are_separated(table, index, original_index)
    ):
        original = table.slots[original_index]
        has_original = original.is_confirmed > 0 or original.estimate.score > _PUBLISHED_SCORE
        evidence = _weigh_views(table, index, original_index, distance_m)
    if is_seen or is_missed:
        evidence *= min(max(count_frames(slot.distinct_frame, frame), 1), _MAX_IMAGE_WEIGHT)
        slot.distinct_evidence = min(slot.distinct_evidence + evidence, MAX_DISTINCT_EVIDENCE)
        slot.distinct_frame = frame
    slot.is_second_slot = has_original and slot.distinct_evidence < _REQUIRED_EVIDENCE
    slot.is_active &= not (has_original and slot.distinct_evidence <= -_REQUIRED_EVIDENCE)
