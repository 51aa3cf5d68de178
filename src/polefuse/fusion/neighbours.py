"""Relates each slot to the slots around it: removes duplicates and describes the rest."""

import math
from typing import Final

import numpy as np

from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.distant_slots import are_distinct_vehicles
from polefuse.fusion.geometry import compress_value, rotate_vector
from polefuse.fusion.grid import find_pairs
from polefuse.fusion.links import count_shared_poles
from polefuse.fusion.motion import TRAILING_DISTANCE_M
from polefuse.fusion.pair_features import get_motor_probability
from polefuse.fusion.slots import (
    CONTEXT_DTYPE,
    ENTRY,
    VX,
    VY,
    Record,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import load_vector, store_vector
from polefuse.simd.blocks import Block, load_fields, view_columns
from polefuse.simd.lanes import find_largest_lane, get_lane
from polefuse.simd.vectors import (
    LANE_COUNT,
    Mask,
    Value,
    Vector,
    convert_to_floats,
    find_lowest_bit,
    get_lane_indices,
    pack_mask,
    select_lanes,
)

_NEIGHBOUR_RADIUS_M: Final = 8.0
_MIN_EXISTENCE: Final = 0.05
_DUPLICATE_RADIUS_M: Final = 3.0
# The centres of two touching vehicles of equal size have a body distance of 2.
_MAX_DUPLICATE_BODY_DISTANCE: Final = 1.2
_MIN_VEHICLE_SPACING_M: Final = 2.7  # between the centres of a short car and a motorcycle
_MIN_DUPLICATE_PROBABILITY: Final = 0.08
_MIN_DUPLICATE_EVIDENCE: Final = -40.0
# Two road users side by side are at least this many of their mean widths apart.
_MIN_SPACING_WIDTHS: Final = 1.2
# Unlike a shared view, a distance lowers the evidence only to this.
_MIN_DISTANCE_EVIDENCE: Final = -8.0
_IMAGE_PERIOD_FRAMES: Final = 6  # of the slowest sensor, with jitter
_PARALLEL_SINE: Final = 0.25
_CONTEXT_WIDTH: Final = CONTEXT_DTYPE.itemsize // 4


@internal_kernel
def _measure_body_distance(slot: Block, other: Block) -> Vector:
    """Return the offset of slot's centre from other's, which is 1 on the edge of other's box."""
    offset_x, offset_y = slot.state[X] - other.state[X], slot.state[Y] - other.state[Y]
    along, across = rotate_vector(offset_x, offset_y, other.cosine, -other.sine)
    length_m, width_m = max(other.estimate.length_m, 0.1), max(other.estimate.width_m, 0.1)
    age = count_frames(slot.alive_frame, other.alive_frame)
    # Both are reported, and the box's orientation is unknown: use its inscribed circle.
    is_circle = (age <= _IMAGE_PERIOD_FRAMES) & (age >= -_IMAGE_PERIOD_FRAMES)
    is_circle &= (other.has_heading == 0) & (other.travel_m < TRAILING_DISTANCE_M)
    offset_m = max(abs(along) * width_m / length_m, abs(across))
    return 2 * select_lanes(is_circle, math.sqrt(along**2 + across**2), offset_m) / width_m


@internal_kernel
def _is_duplicate_vehicle(slot: Block, other: Block, body_distance: Vector) -> Mask:
    """Return whether slot lies where no vehicle other than the stronger slot can be."""
    probability = get_motor_probability(slot.estimate) * get_motor_probability(other.estimate)
    squared_limit = _MAX_DUPLICATE_BODY_DISTANCE**2 * probability * other.estimate.existence
    is_inside = (probability > _MIN_DUPLICATE_PROBABILITY) & (body_distance**2 < squared_limit)
    return is_inside & ~are_distinct_vehicles(slot, other)


@internal_kernel
def _may_be_separate(table: SlotTable, slot: Record, other: Record) -> bool:
    """Return whether only the typical length of other's class makes it enclose a detected slot.

    A pickup is a truck to a detector, and a minibus a bus. existence/duplicates.py then decides.
    """
    distance_m = math.hypot(slot.state[X] - other.state[X], slot.state[Y] - other.state[Y])
    is_assumed = table.parameters[0].reads_detections > 0 and other.size_precisions[0] == 0
    return bool(is_assumed and distance_m > _MIN_VEHICLE_SPACING_M)


@internal_kernel
def _compute_similarity(slot: Record | Block, other: Record | Block) -> Value:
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
def _describe_neighbour(
    context: Block, slot: Block, other: Block, existence: Vector, distances: tuple[Vector, Vector]
) -> Vector:
    """Add other to the slot's inputs, and return how much it resembles a duplicate, in [0, 2]."""
    similarity, (distance_m2, body_distance) = _compute_similarity(slot, other), distances
    context.crowding += existence * similarity / (2 + distance_m2 / 8)
    context.body_overlap = max(context.body_overlap, existence * max(0.0, 2 - body_distance))
    # Nearly parallel vehicles are usually exactly parallel, whatever the road's direction.
    cosine, sine = rotate_vector(other.cosine, other.sine, slot.cosine, -slot.sine)
    weight = existence * (1 - other.estimate.class_probabilities[PEDESTRIAN])
    weight *= (abs(sine) < _PARALLEL_SINE) / (1 + other.heading_variance / 0.003)
    context.flow_weight += weight / 2
    context.flow_heading += 10 * weight * select_lanes(cosine < 0, -sine, sine)
    spread_m2 = 1 + 2 * slot.bias_variance_m2
    spread_m2 += slot.covariance[ENTRY[X, X]] + slot.covariance[ENTRY[Y, Y]]
    return existence * (1 + 3 * similarity) * spread_m2 / (2 * (spread_m2 + distance_m2))


@internal_kernel
def _tabulate_neighbours(workspace: Workspace, slot: Block, indices: Vector, count: int) -> Vector:
    """Write each lane's neighbours to a column of nearby_pairs.token_keys, and count them."""
    grid, pairs = workspace.grid, workspace.nearby_pairs
    circles = slot.state[X], slot.state[Y], convert_to_floats(_NEIGHBOUR_RADIUS_M)
    counts, own_indices = pairs.sensor_rows[:LANE_COUNT], pairs.sensor_rows[LANE_COUNT:]
    store_vector(counts, 0, 0)
    store_vector(own_indices, 0, indices)
    for code in pairs.codes[: find_pairs(grid, circles, count, _MIN_EXISTENCE, pairs.codes)]:
        index, lane = code // LANE_COUNT, code & LANE_COUNT - 1
        pairs.token_keys[np.uint64(counts[lane] * LANE_COUNT + lane)] = index
        counts[lane] += (index != own_indices[lane]) & workspace.table.slots[
            np.uint64(index)
        ].is_active
    return load_vector(counts, 0)


@internal_kernel
def _compare_neighbours(
    context: Block, slot: Block, indices: Vector, workspace: Workspace, count: int
) -> tuple[Vector, Vector, Vector]:
    """Return the slot that most resembles a duplicate, the stronger one that does, and the nearest
    stronger vehicle that encloses the slot. A lane without such a slot has its own index.
    """
    counts = _tabulate_neighbours(workspace, slot, indices, count)
    nearest_indices, primary_indices, enclosing_indices = indices, indices, indices
    enclosing_m2 = math.inf
    rank, largest_proximity = slot.estimate.existence + slot.support, 0.0
    for position in range(find_largest_lane(counts)):
        is_used = position < counts
        other_indices = load_vector(workspace.nearby_pairs.token_keys, position * LANE_COUNT)
        other_indices = select_lanes(is_used, other_indices, indices)
        other = load_fields(workspace.table.slots, other_indices, "update_frame", "travel_m")
        distance_m2 = (other.state[X] - slot.state[X]) ** 2 + (other.state[Y] - slot.state[Y]) ** 2
        distances = distance_m2, _measure_body_distance(slot, other)
        existence, is_close = (
            is_used * other.estimate.existence,
            distance_m2 < _DUPLICATE_RADIUS_M**2,
        )
        proximity = _describe_neighbour(context, slot, other, existence, distances)
        is_nearest = is_close & (proximity > largest_proximity)
        nearest_indices = select_lanes(is_nearest, other_indices, nearest_indices)
        largest_proximity = select_lanes(is_nearest, proximity, largest_proximity)
        other_rank = other.estimate.existence + other.support
        is_stronger = is_used & (other_rank >= rank)
        is_primary = is_stronger & is_close & (proximity > context.stronger_proximity)
        primary_indices = select_lanes(is_primary, other_indices, primary_indices)
        context.stronger_proximity = max(context.stronger_proximity, is_stronger * proximity)
        context.weaker_proximity = max(context.weaker_proximity, ~is_stronger * proximity)
        # Of two slots with one rank, the later one stays.
        is_stronger &= (other_rank > rank) | (other_indices > indices)
        is_inside = is_stronger & _is_duplicate_vehicle(slot, other, distances[1])
        is_inside &= distance_m2 < enclosing_m2
        enclosing_indices = select_lanes(is_inside, other_indices, enclosing_indices)
        enclosing_m2 = select_lanes(is_inside, distance_m2, enclosing_m2)
    return nearest_indices, primary_indices, enclosing_indices


@internal_kernel
def relate_slots(
    context: Block, slot: Block, indices: Vector, workspace: Workspace, count: int
) -> None:
    """Describe the surroundings of the first count slots in context, and remove duplicates."""
    table, lanes = workspace.table, get_lane_indices()
    nearest, primaries, enclosing = _compare_neighbours(context, slot, indices, workspace, count)
    lane_mask = pack_mask((nearest != indices) | (enclosing != indices))
    while lane_mask:
        lane = find_lowest_bit(lane_mask)
        lane_mask &= lane_mask - 1
        index, nearest_index = get_lane(indices, lane), get_lane(nearest, lane)
        record, primary_index = table.slots[index], get_lane(primaries, lane)
        enclosing_index = get_lane(enclosing, lane)
        if enclosing_index != index:
            record.is_active &= _may_be_separate(table, record, table.slots[enclosing_index])
            record.enclosing_index = enclosing_index
        if nearest_index != index:
            shared_count = count_shared_poles(table, index, nearest_index)
            context.shared_pole_count += (lanes == lane) * shared_count / 2
        is_pair = (
            primary_index != index and record.is_active and table.slots[primary_index].is_active
        )
        if is_pair and not table.parameters[0].reads_detections:
            _check_duplicate(table, index, primary_index)
            context.duplicate_evidence += (lanes == lane) * record.duplicate_evidence
    context.duplicate_evidence = compress_value(context.duplicate_evidence) / 4
    # A padding lane must compute the same values as the lane that it copies.
    for column in range(_CONTEXT_WIDTH * (count < LANE_COUNT)):
        values = view_columns(context)[column]
        view_columns(context)[column] = select_lanes(
            lanes < count, values, get_lane(values, count - 1)
        )
