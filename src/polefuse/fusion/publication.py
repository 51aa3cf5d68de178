"""Selects each intersection's objects, hazards and tokens from the sector's slots."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import (
    CLASS_COUNT,
    CONFIDENT_OBJECT_SCORE,
    CYCLIST,
    PEDESTRIAN,
    SCORED_RADIUS_M,
)
from polefuse.fusion.geometry import rotate_covariance, rotate_vector
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import (
    NO_CLASS,
    Record,
    RecordArray,
    SlotTable,
    prefetch_estimate,
)
from polefuse.jit import internal_kernel, kernel
from polefuse.results.tables import (
    NO_ALTERNATIVE_CLASS,
    NO_DUPLICATE,
    HazardKind,
    HazardTable,
    ObjectTable,
)
from polefuse.simd.arrays import load_vector, store_vector
from polefuse.simd.vectors import LANE_COUNT, find_lowest_bit, pack_mask

# A result covers 40 m around the centre, plus a margin for position error. A long vehicle is listed
# from further away, as soon as its body may reach those 40 m.
PUBLISHED_RADIUS_M: Final = 41.0
MIN_OBJECT_SCORE: Final = 0.03
MIN_HAZARD_SCORE: Final = 0.01
_MAX_WALKING_SPEED_M_S: Final = 2.0
_MIN_ALTERNATIVE_PROBABILITY: Final = 0.2
_NO_ROW: Final = -1


@kernel
def select_objects(
    slots: RecordArray,
    indices: NDArray[np.int32],
    centres_xy_m: NDArray[np.float32],
    result_count: int,
) -> tuple[NDArray[np.int64], NDArray[np.int32]]:
    """Return the offsets and slot indices of all results. Close intersections share objects."""
    candidates, candidate_count = np.empty(len(indices), np.int32), 0
    columns = np.empty((3, len(indices) + LANE_COUNT), np.float32)
    x_m, y_m, radii_m = columns[0], columns[1], columns[2]
    for position, index in enumerate(indices):
        prefetch_estimate(slots, indices[np.uint64(min(position + LANE_COUNT, len(indices) - 1))])
        slot, end = slots[np.uint64(index)], np.uint64(candidate_count)
        candidates[end], x_m[end], y_m[end] = index, slot.estimate.x_m, slot.estimate.y_m
        diagonal_m = math.sqrt(slot.estimate.length_m**2 + slot.estimate.width_m**2)
        radii_m[end] = max(PUBLISHED_RADIUS_M, SCORED_RADIUS_M + diagonal_m / 2)
        candidate_count += slot.is_active & (slot.estimate.score >= MIN_OBJECT_SCORE)
    store_vector(x_m, candidate_count, math.inf)
    store_vector(radii_m, candidate_count, 0.0)
    offsets = np.empty(result_count + 1, np.int64)
    slot_indices = np.empty(candidate_count * result_count, np.int32)
    offsets[0] = count = 0
    for row in range(result_count):
        for start in range(0, candidate_count, LANE_COUNT):
            offset_x = load_vector(x_m, start) - centres_xy_m[0, row]
            offset_y = load_vector(y_m, start) - centres_xy_m[1, row]
            matches = pack_mask(offset_x**2 + offset_y**2 <= load_vector(radii_m, start) ** 2)
            while matches:
                slot_indices[count] = candidates[start + find_lowest_bit(matches)]
                matches &= matches - 1
                count += 1
        offsets[row + 1] = count
    return offsets, slot_indices[:count]


@internal_kernel
def _discount_score(slot: Record, parameters: Record) -> float:
    """Return the score, whose part above 0.5 is multiplied by P(error < distance_m).

    That ranks objects by their precision, and changes no decision at the threshold of 0.5. The
    error has Student's t distribution with 2 degrees of freedom. The slot's doubt ranks them on
    each side of CONFIDENT_OBJECT_SCORE, so it delays no count and no priority request.
    """
    estimate, distance_m = slot.estimate, parameters.published_score_distance_m
    if distance_m == 0 or estimate.score <= 0.5:
        return float(estimate.score)
    variance_m2 = estimate.along_sigma_m**2 + estimate.across_sigma_m**2
    excess = (estimate.score - 0.5) / (1 + variance_m2 / distance_m**2)
    if not parameters.reads_detections:  # only their slots have a doubt
        return float(0.5 + excess)
    floor = CONFIDENT_OBJECT_SCORE if 0.5 + excess >= CONFIDENT_OBJECT_SCORE else 0.5
    return float(floor + 2 * (1 - floor) * excess * (1 - slot.doubt))


@internal_kernel
def _find_alternative_class(slot: Record, reads_detections: bool) -> int:
    """Return the class that the slot may hide, or its second class if that is probable enough."""
    estimate, alternative_index = slot.estimate, NO_ALTERNATIVE_CLASS
    is_slow = estimate.vx_m_s**2 + estimate.vy_m_s**2 < _MAX_WALKING_SPEED_M_S**2
    if reads_detections and estimate.class_index == CYCLIST and is_slow:
        return PEDESTRIAN  # A detector cannot tell a rider from a person beside the bicycle.
    probability = _MIN_ALTERNATIVE_PROBABILITY
    for index in range(CLASS_COUNT):
        if index != estimate.class_index and estimate.class_probabilities[index] > probability:
            alternative_index, probability = index, estimate.class_probabilities[index]
    if reads_detections and slot.hidden_class_index != NO_CLASS:
        return int(slot.hidden_class_index)
    return alternative_index


@internal_kernel
def _fill_objects(
    table: SlotTable,
    slot_indices: NDArray[np.int32],
    centres_xy_m: NDArray[np.float32],
    objects: ObjectTable,
) -> None:
    slots, parameters = table.slots, table.parameters[0]
    scale, floor_m2 = parameters.published_covariance_scale, parameters.published_variance_floor_m2
    for intersection_row in range(len(objects.offsets) - 1):
        start, end = objects.offsets[intersection_row], objects.offsets[intersection_row + 1]
        for row in range(np.uint64(start), np.uint64(end)):
            later_row = min(row + np.uint64(LANE_COUNT), np.uint64(len(slot_indices) - 1))
            prefetch_estimate(slots, slot_indices[later_row])
            slot = slots[np.uint64(slot_indices[row])]
            estimate = slot.estimate
            objects.object_ids[row] = slot.object_id
            objects.scores[row] = _discount_score(slot, parameters)
            objects.class_indices[row] = estimate.class_index
            objects.alternative_class_indices[row] = _find_alternative_class(
                slot, parameters.reads_detections != 0
            )
            objects.duplicate_ids[row] = NO_DUPLICATE
            if parameters.reads_detections and slot.duplicate_index != NO_SLOT:
                objects.duplicate_ids[row] = slots[slot.duplicate_index].object_id
            objects.position_xy_m[row, 0] = estimate.x_m - centres_xy_m[0, intersection_row]
            objects.position_xy_m[row, 1] = estimate.y_m - centres_xy_m[1, intersection_row]
            objects.velocity_xy_m_s[row, 0] = estimate.vx_m_s
            objects.velocity_xy_m_s[row, 1] = estimate.vy_m_s
            objects.heading_rad[row] = 0.0 if slot.has_placeholder_heading else estimate.heading_rad
            objects.size_m[row, 0], objects.size_m[row, 1] = estimate.length_m, estimate.width_m
            along_m2 = scale * estimate.along_sigma_m**2 + floor_m2
            across_m2 = scale * estimate.across_sigma_m**2 + floor_m2
            covariance = rotate_covariance(along_m2, 0.0, across_m2, estimate.cosine, estimate.sine)
            x_m = parameters.published_latency_sigma_s * estimate.vx_m_s
            y_m = parameters.published_latency_sigma_s * estimate.vy_m_s
            for entry, latency_m2 in enumerate((x_m * x_m, x_m * y_m, y_m * y_m)):
                objects.position_covariance_m2[row, entry] = covariance[entry] + latency_m2


@kernel
def build_object_table(
    table: SlotTable,
    offsets: NDArray[np.int64],
    slot_indices: NDArray[np.int32],
    centres_xy_m: NDArray[np.float32],
) -> ObjectTable:
    """Return the objects that select_objects chose."""
    count = len(slot_indices)
    objects = ObjectTable(
        offsets=offsets,
        object_ids=np.empty(count, np.uint32),
        class_indices=np.empty(count, np.uint8),
        scores=np.empty(count, np.float32),
        position_xy_m=np.empty((count, 2), np.float32),
        velocity_xy_m_s=np.empty((count, 2), np.float32),
        heading_rad=np.empty(count, np.float32),
        size_m=np.empty((count, 2), np.float32),
        position_covariance_m2=np.empty((count, 3), np.float32),
        duplicate_ids=np.empty(count, np.int64),
        alternative_class_indices=np.empty(count, np.int8),
    )
    _fill_objects(table, slot_indices, centres_xy_m, objects)
    return objects


@internal_kernel
def _classify_hazard(vehicle: Record, other: Record) -> int:
    if other.class_index == PEDESTRIAN:
        return HazardKind.PEDESTRIAN.value
    if other.class_index == CYCLIST:
        return HazardKind.CYCLIST.value
    axis = vehicle.cosine, -vehicle.sine
    cosine = rotate_vector(other.cosine, other.sine, *axis)[0]
    across_m = rotate_vector(other.x_m - vehicle.x_m, other.y_m - vehicle.y_m, *axis)[1]
    if abs(cosine) < math.cos(math.radians(30)):
        return HazardKind.CROSSING.value
    if cosine < 0:
        return HazardKind.HEAD_ON.value
    is_in_line = abs(across_m) < (vehicle.width_m + other.width_m) / 2
    return HazardKind.REAR_END.value if is_in_line else HazardKind.SIDESWIPE.value


@internal_kernel
def _fill_hazards(slots: RecordArray, pairs: RecordArray, hazards: HazardTable) -> None:
    row = 0
    for pair in pairs:
        if pair.score >= MIN_HAZARD_SCORE:
            vehicle, other = slots[pair.vehicle_index], slots[pair.other_index]
            hazards.object_ids[row, 0] = vehicle.object_id
            hazards.object_ids[row, 1] = other.object_id
            hazards.kinds[row] = _classify_hazard(vehicle.estimate, other.estimate)
            hazards.scores[row] = pair.published_score
            hazards.is_alarm[row] = pair.is_alarm
            hazards.time_to_collision_s[row] = pair.time_to_collision_s
            hazards.offsets[pair.intersection_row + 1] += 1
            row += 1
    for row in range(1, len(hazards.offsets)):
        hazards.offsets[row] += hazards.offsets[row - 1]


@kernel
def build_hazard_table(
    slots: RecordArray, pairs: RecordArray, count: int, intersection_count: int
) -> HazardTable:
    """Return the count pairs whose score is at least MIN_HAZARD_SCORE."""
    hazards = HazardTable(
        offsets=np.zeros(intersection_count + 1, np.int64),
        object_ids=np.empty((count, 2), np.uint32),
        kinds=np.empty(count, np.uint8),
        scores=np.empty(count, np.float32),
        time_to_collision_s=np.empty(count, np.float32),
        is_alarm=np.empty(count, np.bool_),
    )
    _fill_hazards(slots, pairs, hazards)
    return hazards


@kernel
def list_token_slots(
    poles: RecordArray, pole_rows: NDArray[np.int64], token_indices: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the slot of each batch row, or NO_SLOT."""
    token_slots = np.empty(len(pole_rows), np.int64)
    for row in range(len(pole_rows)):
        token_slots[row] = poles[pole_rows[row]].slot_indices[token_indices[row]]
    return token_slots


@internal_kernel
def _list_entries(
    poles: RecordArray,
    pole_order: NDArray[np.int64],
    publications: tuple[NDArray[np.int32], ...],
    entries: NDArray[np.uint32],
) -> int:
    """Write each (result, batch row) that is listed to entries [entry, 2], and count them."""
    (first_objects, next_objects, object_results), count = publications, 0
    for pole_row in pole_order:
        pole = poles[pole_row]
        own_result, remaining_mask = pole.intersection_row, pole.sent_mask
        while remaining_mask:
            index = find_lowest_bit(remaining_mask)
            remaining_mask &= remaining_mask - 1
            entries[count, 0], entries[count, 1] = own_result, pole.batch_rows[index]
            count, row = count + 1, first_objects[pole.slot_indices[index]]
            while True:
                result, row = object_results[row], next_objects[row]
                entries[count, 0], entries[count, 1] = result, pole.batch_rows[index]
                count += (result != own_result) & (result != _NO_ROW)
                if row == _NO_ROW:
                    break
    return count


@kernel
def list_result_tokens(
    slot_count: int,
    poles: RecordArray,
    pole_order: NDArray[np.int64],
    object_offsets: NDArray[np.int64],
    slot_indices: NDArray[np.int32],
    entries: NDArray[np.uint32],
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return FusedFrame's result_token_offsets and result_token_rows.

    pole_order sorts the poles by ID, and entries is scratch space.
    """
    # A linked list per slot of the object rows that publish it. Index -1 is an extra element.
    first_objects = np.full(slot_count + 1, _NO_ROW, np.int32)
    next_objects = np.full(len(slot_indices) + 1, _NO_ROW, np.int32)
    object_results = np.full(len(slot_indices) + 1, _NO_ROW, np.int32)
    for result in range(len(object_offsets) - 1):
        for row in range(object_offsets[result], object_offsets[result + 1]):
            next_objects[row], object_results[row] = first_objects[slot_indices[row]], result
            first_objects[slot_indices[row]] = row
    count = _list_entries(poles, pole_order, (first_objects, next_objects, object_results), entries)
    # A counting sort by result.
    offsets, rows = np.full(len(object_offsets), 0, np.int64), np.empty(count, np.int64)
    for entry in range(count):
        offsets[entries[entry, 0] + 1] += 1
    total = 0
    for result in range(len(offsets)):
        offsets[result], total = total, total + offsets[result]
    for entry in range(count):
        rows[offsets[entries[entry, 0] + 1]] = entries[entry, 1]
        offsets[entries[entry, 0] + 1] += 1
    return offsets, rows
