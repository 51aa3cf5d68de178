"""Relates each slot to the slots around it: removes duplicates and describes the rest."""

import math
from typing import Final

from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.geometry import compress_value, rotate_vector
from polefuse.fusion.grid import SlotGrid, find_neighbours
from polefuse.fusion.links import count_shared_poles
from polefuse.fusion.motion import TRAILING_DISTANCE_M
from polefuse.fusion.pair_features import get_motor_probability
from polefuse.fusion.slots import (
    ENTRY,
    VX,
    VY,
    Record,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.jit import internal_kernel

_NEIGHBOUR_RADIUS_M: Final = 8.0
_MIN_EXISTENCE: Final = 0.05
_DUPLICATE_RADIUS_M: Final = 3.0
# The centres of two touching vehicles of equal size have a body distance of 2.
_MAX_DUPLICATE_BODY_DISTANCE: Final = 1.2
_MIN_DUPLICATE_PROBABILITY: Final = 0.08
_MIN_DUPLICATE_EVIDENCE: Final = -40.0
# Two road users side by side are at least this many of their mean widths apart.
_MIN_SPACING_WIDTHS: Final = 1.2
# Unlike a shared view, a distance lowers the evidence only to this.
_MIN_DISTANCE_EVIDENCE: Final = -8.0
_IMAGE_PERIOD_FRAMES: Final = 6  # of the slowest sensor, with jitter
_PARALLEL_SINE: Final = 0.25


@internal_kernel
def _rank_slot(slot: Record) -> float:
    return float(slot.estimate.existence + slot.support)


@internal_kernel
def _measure_body_distance(slot: Record, other: Record) -> float:
    """Return the offset of slot's centre from other's, which is 1 on the edge of other's box."""
    offset_x, offset_y = slot.state[X] - other.state[X], slot.state[Y] - other.state[Y]
    along, across = rotate_vector(offset_x, offset_y, other.cosine, -other.sine)
    length_m, width_m = max(other.estimate.length_m, 0.1), max(other.estimate.width_m, 0.1)
    is_concurrent = abs(count_frames(slot.alive_frame, other.alive_frame)) <= _IMAGE_PERIOD_FRAMES
    if is_concurrent and other.has_heading == 0 and other.travel_m < TRAILING_DISTANCE_M:
        # Both are reported, and the box's orientation is unknown: use its inscribed circle.
        return float(2 * math.sqrt(along**2 + across**2) / width_m)
    return float(2 * max(abs(along) / length_m, abs(across) / width_m))


@internal_kernel
def _is_duplicate_vehicle(slot: Record, other: Record) -> bool:
    """Return whether slot lies where no vehicle other than the stronger slot can be."""
    probability: float = get_motor_probability(slot.estimate) * get_motor_probability(
        other.estimate
    )
    limit = _MAX_DUPLICATE_BODY_DISTANCE * math.sqrt(probability * other.estimate.existence)
    return probability > _MIN_DUPLICATE_PROBABILITY and _measure_body_distance(slot, other) < limit


@internal_kernel
def _compute_similarity(slot: Record, other: Record) -> float:
    """Return the probability that both slots have the same class."""
    similarity = 0.0
    for index in range(CLASS_COUNT):
        probability = slot.estimate.class_probabilities[index]
        similarity += probability * other.estimate.class_probabilities[index]
    return similarity


@internal_kernel
def _weigh_single_view(table: SlotTable, index: int, primary_index: int) -> float:
    """Return the evidence for a duplicate from one pole that sees only one of two slots."""
    slot, primary, parameters = table.slots[index], table.slots[primary_index], table.parameters[0]
    offset_m2 = (slot.state[X] - primary.state[X]) ** 2 + (slot.state[Y] - primary.state[Y]) ** 2
    scale_m2 = parameters.duplicate_distance_m**2 + 4 * slot.bias_variance_m2
    min_spacing_m = _MIN_SPACING_WIDTHS * (slot.estimate.width_m + primary.estimate.width_m) / 2
    margin = parameters.duplicate_view_margin * (offset_m2 > min_spacing_m**2)
    for component in (VX, VY):  # a difference of 1 m/s counts like 1 m
        offset_m2 += (slot.state[component] - primary.state[component]) ** 2
    weight = _compute_similarity(slot, primary) / (1 + (offset_m2 / scale_m2) ** 2)
    return float(weight - margin * (1 - weight))


@internal_kernel
def _check_duplicate(table: SlotTable, index: int, primary_index: int) -> None:
    """Remove a slot if the poles that see it and those that see a stronger one stay disjoint.

    Poles that disagree about an object's position would otherwise each keep their own slot.
    """
    slot, primary, parameters = table.slots[index], table.slots[primary_index], table.parameters[0]
    shared_count = count_shared_poles(table, index, primary_index)
    single_count = count_shared_poles(table, index, index) - 2 * shared_count
    single_count += count_shared_poles(table, primary_index, primary_index)
    weight = _weigh_single_view(table, index, primary_index)
    # A slot without tokens may be hidden behind the other.
    weight *= primary.estimate.existence * (slot.alive_frame == table.counters[0].frame)
    evidence = slot.duplicate_evidence * (slot.primary_index == primary_index)
    evidence = max(evidence + weight * single_count, min(evidence, _MIN_DISTANCE_EVIDENCE))
    evidence -= parameters.shared_view_weight * shared_count
    slot.primary_index, slot.duplicate_evidence = (
        primary_index,
        max(evidence, _MIN_DUPLICATE_EVIDENCE),
    )
    slot.is_active &= evidence < parameters.duplicate_view_count
    # The older of the two IDs is the one that consumers know.
    is_older = count_frames(slot.birth_frame, primary.birth_frame) > 0
    if not slot.is_active and is_older and slot.estimate.existence > 0.5:
        primary.object_id = slot.object_id


@internal_kernel
def _describe_neighbour(context: Record, slot: Record, other: Record, distance_m2: float) -> float:
    """Add other to the slot's inputs, and return how much it resembles a duplicate, in [0, 1]."""
    similarity, existence = _compute_similarity(slot, other), other.estimate.existence
    context.crowding += existence * similarity / (2 + distance_m2 / 8)
    overlap = existence * max(0.0, 2 - _measure_body_distance(slot, other))
    context.body_overlap = max(context.body_overlap, overlap)
    # Nearly parallel vehicles are usually exactly parallel, whatever the road's direction.
    cosine, sine = rotate_vector(other.cosine, other.sine, slot.cosine, -slot.sine)
    if abs(sine) < _PARALLEL_SINE:
        weight = existence * (1 - other.estimate.class_probabilities[PEDESTRIAN])
        weight /= 1 + other.heading_variance / 0.003
        context.flow_weight += weight / 2
        context.flow_heading += 10 * weight * sine * math.copysign(1.0, cosine)
    spread_m2 = (
        1 + 2 * slot.bias_variance_m2 + slot.covariance[ENTRY[X, X]] + slot.covariance[ENTRY[Y, Y]]
    )
    return float(existence * (1 + 3 * similarity) / 4 / (1 + distance_m2 / spread_m2))


@internal_kernel
def relate_slot(context: Record, table: SlotTable, grid: SlotGrid, index: int) -> None:
    """Describe the surroundings of slot index in context, and remove it if it is a duplicate."""
    slots, slot = table.slots, table.slots[index]
    x_m, y_m = slot.state[X], slot.state[Y]
    nearest_index, primary_index, largest_proximity = index, index, 0.0
    for neighbour in range(find_neighbours(grid, x_m, y_m, _NEIGHBOUR_RADIUS_M, _MIN_EXISTENCE)):
        other_index = grid.neighbours[neighbour]
        other = slots[other_index]
        if other_index == index or not other.is_active:
            continue
        distance_m2 = (other.state[X] - x_m) ** 2 + (other.state[Y] - y_m) ** 2
        proximity = 2 * _describe_neighbour(context, slot, other, distance_m2)
        if _rank_slot(other) >= _rank_slot(slot):
            if proximity > context.stronger_proximity and distance_m2 < _DUPLICATE_RADIUS_M**2:
                primary_index = other_index
            context.stronger_proximity = max(context.stronger_proximity, proximity)
            slot.is_active &= not _is_duplicate_vehicle(slot, other)
        else:
            context.weaker_proximity = max(context.weaker_proximity, proximity)
        if proximity > largest_proximity and distance_m2 < _DUPLICATE_RADIUS_M**2:
            nearest_index, largest_proximity = other_index, proximity
    if nearest_index != index:
        context.shared_pole_count = count_shared_poles(table, index, nearest_index) / 2
    if primary_index != index and slot.is_active and not table.parameters[0].reads_detections:
        _check_duplicate(table, index, primary_index)
        context.duplicate_evidence = compress_value(slot.duplicate_evidence) / 4
