"""Finds the pairs of slots that may collide, and scores them.

A hazard is a pair, one of them a motor vehicle faster than 2 m/s, whose boxes overlap within
1.5 s at constant velocity.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.collision import HAZARD_HORIZON_S, compute_gap
from polefuse.fusion.delayed_copies import may_be_delayed_copy
from polefuse.fusion.detection_hazards import prepare_member, score_geometry
from polefuse.fusion.geometry import compress_value, compute_probability
from polefuse.fusion.networks import Networks, apply_pair_network
from polefuse.fusion.overlap import build_box
from polefuse.fusion.pair_features import (
    PAIR_FEATURE_DTYPE,
    PAIR_OUTPUT_DTYPE,
    describe_pairs,
    get_motor_probability,
    get_speed,
    predict_box,
)
from polefuse.fusion.pair_history import inherit_history
from polefuse.fusion.publication import MIN_HAZARD_SCORE
from polefuse.fusion.slots import Record, RecordArray, SlotTable
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import gather_vector, get_block_rows
from polefuse.simd.blocks import (
    Block,
    allocate_records,
    load_fields,
    load_records,
    store_block,
    view_columns,
)
from polefuse.simd.lanes import scatter_field
from polefuse.simd.vectors import (
    LANE_COUNT,
    Mask,
    Vector,
    find_lowest_bit,
    get_lane_indices,
    pack_mask,
    select_lanes,
)

_MIN_CANDIDATE_SPEED_M_S: Final = 1.2
_MIN_VEHICLE_PROBABILITY: Final = 0.05
# A pair is scored if its gap is under _GATE_M plus _GATE_SIGMAS standard deviations.
_GATE_M: Final = 0.4
_GATE_SIGMAS: Final = 2.0
_MAX_GAP_M: Final = 5.0
_MIN_BASELINE: Final = 0.001
_PROXIMITY_PREVIEW_S: Final = 0.7
_PROXIMITY_SCALE_M: Final = 0.7
_MAX_FORECAST_GAP: Final = 0.4
# In log-odds. The network cannot dismiss a clear collision course because it is an unusual one.
_MIN_CORRECTION: Final = -3.0
# That a possible delayed copy is a second vehicle. Such a score holds an alarm but starts none.
_DISTINCT_PROBABILITY: Final = 0.3


@internal_kernel
def _rank_vehicle(estimate: Record) -> float:
    """Return a positive key if the object may be a fast motor vehicle, and 0 otherwise."""
    speed_m_s, probability = get_speed(estimate), get_motor_probability(estimate)
    is_candidate = (speed_m_s > _MIN_CANDIDATE_SPEED_M_S) & (probability > _MIN_VEHICLE_PROBABILITY)
    return float(speed_m_s * probability * is_candidate)


@internal_kernel
def _is_within_reach(vehicle: Record, other: Block) -> Mask:
    """Return whether the centres come close enough for the boxes to be compared."""
    vx, vy = other.vx_m_s - vehicle.vx_m_s, other.vy_m_s - vehicle.vy_m_s
    x_m, y_m = other.x_m - vehicle.x_m, other.y_m - vehicle.y_m
    nearest_s = -(x_m * vx + y_m * vy) / (vx * vx + vy * vy + 1e-9)
    nearest_s = min(max(nearest_s, 0.0), HAZARD_HORIZON_S + _PROXIMITY_PREVIEW_S)
    reach_m = (vehicle.length_m + other.length_m) / 2 + _MAX_GAP_M
    return (x_m + nearest_s * vx) ** 2 + (y_m + nearest_s * vy) ** 2 <= reach_m**2


@internal_kernel
def _list_reachable_pairs(
    slots: RecordArray, members: NDArray[np.int32], row: int, pairs: RecordArray, count: int
) -> int:
    """Append the pairs of one intersection's members to pairs[:count]. Return the new count."""
    for start in range(0, len(members), LANE_COUNT):
        indices = gather_vector(members, get_block_rows(start, len(members)))
        others = load_fields(slots, indices, "estimate", "estimate").estimate
        is_member = start + get_lane_indices() < len(members)
        for index in members:
            vehicle = slots[index].estimate
            rank = _rank_vehicle(vehicle)
            matches = pack_mask(is_member & _is_within_reach(vehicle, others)) if rank > 0 else 0
            while matches and count < len(pairs):
                pair, other_index = pairs[count], members[start + find_lowest_bit(matches)]
                matches &= matches - 1
                pair.intersection_row = row
                pair.vehicle_index, pair.other_index = index, other_index
                other_rank = _rank_vehicle(slots[other_index].estimate)
                count += (other_rank < rank) | (other_rank == rank) & (other_index < index)
    return count


@internal_kernel
def _align_unknown_axis(first: Block, second: Block) -> None:
    """Turn the box of second, a copy of a slot, parallel to first if nothing has shown its axis."""
    vehicle, other = first.estimate, second.estimate
    is_unknown = second.has_placeholder_heading > 0
    other.cosine = select_lanes(is_unknown, vehicle.cosine, other.cosine)
    other.sine = select_lanes(is_unknown, vehicle.sine, other.sine)
    other.heading_sigma_rad = select_lanes(
        is_unknown, vehicle.heading_sigma_rad, other.heading_sigma_rad
    )


@internal_kernel
def _is_converging(features: Block) -> Mask:
    return min(features.later_gap, features.steered_gap) < _MAX_FORECAST_GAP


@internal_kernel
def _preview_gaps(features: Block, first: Block, second: Block) -> Vector:
    """Describe the gaps after _PROXIMITY_PREVIEW_S, and return the one at constant velocity."""
    vehicle, other = first.estimate, second.estimate
    later = build_box(vehicle, _PROXIMITY_PREVIEW_S), build_box(other, _PROXIMITY_PREVIEW_S)
    later_gap_m = compute_gap(*later)
    features.later_gap = compress_value(later_gap_m)
    steered = predict_box(first, _PROXIMITY_PREVIEW_S, False)
    steered_gap_m = compute_gap(steered, predict_box(second, _PROXIMITY_PREVIEW_S, False))
    features.steered_gap = compress_value(steered_gap_m)
    return later_gap_m


@internal_kernel
def _screen_pairs(pair: Block, first: Block, second: Block) -> None:
    """Set each pair's proximity, and is_kept if the pair is worth scoring."""
    vehicle, other, features = first.estimate, second.estimate, allocate_records(PAIR_FEATURE_DTYPE)
    gap_m = compute_gap(build_box(vehicle, 0.0), build_box(other, 0.0))
    least_gap_m = max(0.0, min(gap_m, _preview_gaps(features, first, second)))
    pair.proximity = 1 / (1 + (least_gap_m / _PROXIMITY_SCALE_M) ** 2)
    variance_m2 = 0.0
    for member in (vehicle, other):
        speed_sigma_m_s = max(member.along_sigma_m_s, member.across_sigma_m_s)
        variance_m2 += max(member.along_sigma_m, member.across_sigma_m) ** 2
        variance_m2 += (HAZARD_HORIZON_S * speed_sigma_m_s) ** 2
    is_near = gap_m < min(_GATE_M + _GATE_SIGMAS * math.sqrt(variance_m2), _MAX_GAP_M)
    pair.is_kept = is_near | _is_converging(features)


@kernel
def list_pairs(
    slots: RecordArray, offsets: NDArray[np.int64], members: NDArray[np.int32], pairs: RecordArray
) -> int:
    """Write the pairs to score in intersection order, and set each slot's hazard_proximity.

    The published slots of intersection row i are members[offsets[i]:offsets[i + 1]]. Return the
    number of pairs, or len(pairs) if the caller must retry with a larger array.
    """
    count = kept_count = 0
    for row in range(len(offsets) - 1):
        own_members = members[offsets[row] : offsets[row + 1]]
        count = _list_reachable_pairs(slots, own_members, row, pairs, count)
    if count == len(pairs):
        return count
    for start in range(0, count, LANE_COUNT):
        rows = get_block_rows(start, count)
        block = load_records(pairs, rows)
        first = load_fields(slots, block.vehicle_index, "birth_frame", "state")
        second = load_fields(slots, block.other_index, "birth_frame", "state")
        _align_unknown_axis(first, second)
        _screen_pairs(block, first, second)
        store_block(pairs, rows, block)
    for pair in pairs[:count]:
        vehicle, other = slots[pair.vehicle_index], slots[pair.other_index]
        for slot, partner in ((vehicle, other), (other, vehicle)):
            proximity = pair.proximity * partner.estimate.existence
            slot.hazard_proximity = max(slot.hazard_proximity, proximity)
        pairs[kept_count] = pair
        kept_count += pair.is_kept
    return kept_count


@internal_kernel
def _apply_network(pair: Block, features: Block, networks: Networks) -> None:
    output = allocate_records(PAIR_OUTPUT_DTYPE)
    apply_pair_network(networks, view_columns(features), view_columns(output))
    baseline, imminent = features.baseline_log_odds, features.imminent_log_odds
    pair.score = pair.is_kept * compute_probability(baseline + max(output.hazard, _MIN_CORRECTION))
    pair.forecast = pair.is_kept * compute_probability(imminent + output.forecast)
    pair.imminence = pair.is_kept * compute_probability(imminent + output.imminence)
    pair.conflict = pair.is_kept * compute_probability(imminent + output.conflict)


@internal_kernel
def _score_block(
    pair: Block,
    features: Block,
    table: SlotTable,
    samples: RecordArray,
    networks: Networks,
    is_geometric: bool,
) -> None:
    first = load_fields(table.slots, pair.vehicle_index, "birth_frame", "trailing_xy_m")
    second = load_fields(table.slots, pair.other_index, "birth_frame", "trailing_xy_m")
    _align_unknown_axis(first, second)
    if is_geometric:
        prepare_member(first)
        prepare_member(second)
    _preview_gaps(features, first, second)
    describe_pairs(features, pair, first, second, samples, table.counters[0].frame)
    pair.is_kept = (pair.baseline > _MIN_BASELINE) | _is_converging(features)
    if is_geometric:
        score_geometry(pair, features)
    else:
        _apply_network(pair, features, networks)
    pair.time_to_collision_s = features.time_to_collision


@kernel
def score_pairs(
    table: SlotTable,
    previous: RecordArray,
    pairs: RecordArray,
    samples: RecordArray,
    networks: Networks,
    recorded_features: RecordArray,
) -> int:
    """Score the pairs that follow previous, and set hazard_forecast. Return the hazard count.

    is_kept is cleared for pairs that the network is not fitted on. Their scores are 0.
    """
    slots, parameters, hazard_count = table.slots, table.parameters[0], 0
    inherit_history(slots, previous, pairs)
    # With detections, alarms follow the geometry. The network then scores the published pairs.
    reads_detections = parameters.reads_detections > 0
    for start in range(0, len(pairs), LANE_COUNT):
        rows = get_block_rows(start, len(pairs))
        for pass_index in range(1 + reads_detections):
            block, features = load_records(pairs, rows), allocate_records(PAIR_FEATURE_DTYPE)
            if pass_index and not pack_mask(block.score >= MIN_HAZARD_SCORE):
                break
            is_geometric = reads_detections and pass_index == 0
            _score_block(block, features, table, samples, networks, is_geometric)
            if pass_index == 0:
                store_block(pairs, rows, block)
                if len(recorded_features):
                    store_block(recorded_features, rows, features)
            scatter_field(pairs, rows, "published_score", 0, block.score)
    for pair in pairs:
        members = pair.vehicle_index, pair.other_index
        if pair.score >= MIN_HAZARD_SCORE and may_be_delayed_copy(table, *members):
            pair.score *= _DISTINCT_PROBABILITY
            pair.published_score *= _DISTINCT_PROBABILITY
        if reads_detections:
            certainty = (1 - slots[pair.vehicle_index].doubt) * (1 - slots[pair.other_index].doubt)
            pair.published_score = max(certainty * pair.published_score, MIN_HAZARD_SCORE)
        hazard_count += pair.score >= MIN_HAZARD_SCORE
        for slot in (slots[pair.vehicle_index], slots[pair.other_index]):
            slot.hazard_forecast = max(slot.hazard_forecast, pair.forecast)
    return hazard_count
