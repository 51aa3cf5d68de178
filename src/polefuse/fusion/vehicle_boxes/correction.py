"""Rewrites the measurements of detected vehicles."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import Measurements
from polefuse.constants import CYCLIST, FRAME_PERIOD_S, MAX_POLES_PER_INTERSECTION
from polefuse.fusion.displacement import displace_slot
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import Record, RecordArray, SlotTable
from polefuse.fusion.vehicle_boxes.boxes import (
    add_variance,
    find_near_boxes,
    get_size,
    get_velocity,
    is_vehicle_slot,
    list_boxes,
    predict_centre,
    tabulate_boxes,
    write_box,
)
from polefuse.fusion.vehicle_boxes.evidence import (
    EVIDENCE_DTYPE,
    SAMPLE_DTYPE,
    add_slot_evidence,
    get_sample_gate,
    update_estimates,
)
from polefuse.fusion.vehicle_boxes.reference_points import (
    CENTRE,
    compute_centre_offset,
    move_to_centre,
)
from polefuse.fusion.vehicle_boxes.tracks import TRACK_DTYPE, find_axis, open_track, record_step
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import prefetch_rows
from polefuse.simd.reference import Reference
from polefuse.simd.vectors import LANE_COUNT

_GATE_MARGIN_M: Final = 1.0  # beyond half of a slot's length
_MAX_PARTIAL_LENGTH_SHARE: Final = 0.7
# A delay lasts for many images, which the filter would otherwise average.
_JITTER_VARIANCE_FACTOR: Final = 4.0
# The pole sends a dimension that its detector lacks as the typical one of the class.
_TYPICAL_LOG_RATIO: Final = 0.07  # which covers the quantization
_UNUSUAL_LOG_RATIO: Final = 0.15
_PREFETCH_DISTANCE: Final = 6  # slots
_USUAL_MEMBER_COUNT: Final = 4

# The evidence, the samples, the tracks, the poles, and each pole's member.
_State = tuple[RecordArray, RecordArray, RecordArray, RecordArray, NDArray[np.int64]]


@internal_kernel
def _offer_slot(
    box: Record, slot: Record, slot_index: int, track: Record, elapsed_s: float
) -> None:
    """Make slot the box's, if it explains the box better than any earlier one."""
    centre_m, point = predict_centre(slot, elapsed_s), track.reference_point
    is_comparable = (box.class_index == CYCLIST) == (slot.estimate.class_index == CYCLIST)
    if (
        is_comparable
        and measure_length(box.position_m - centre_m) < slot.estimate.length_m + _GATE_MARGIN_M
    ):
        axis = find_axis(track, slot) if point != CENTRE else 0j
        offset_m = compute_centre_offset(box, point, axis, get_size(slot), centre_m)
        distance_m = measure_length(box.position_m + offset_m - centre_m)
        if distance_m < min(box.slot_distance_m, slot.estimate.length_m / 2 + _GATE_MARGIN_M):
            box.slot_index, box.slot_distance_m = slot_index, distance_m


@internal_kernel
def _correct_box(
    box: Record,
    slots: RecordArray,
    tracks: RecordArray,
    point: int,
    jitter_s: float,
    elapsed_s: float,
) -> bool:
    """Return whether the box has changed."""
    axis, size_m, centre_m, mean_m2 = box.axis, box.typical_size_m, box.position_m, box.mean_m2
    if box.slot_index != NO_SLOT:
        slot = slots[box.slot_index]
        slot_axis = find_axis(tracks[box.slot_index], slot)
        axis = slot_axis if slot_axis != 0 else axis
        size_m, centre_m = get_size(slot), predict_centre(slot, elapsed_s)
        # A part of a vehicle can lie anywhere along its body.
        if axis != 0 and 0 < box.length_m < _MAX_PARTIAL_LENGTH_SHARE * size_m.real:
            add_variance(box, axis, (size_m.real - box.length_m) ** 2)
        speed_m_s = measure_length(get_velocity(slot))
        if speed_m_s > 0 and jitter_s > 0:
            variance_m2 = _JITTER_VARIANCE_FACTOR * (jitter_s * speed_m_s) ** 2
            add_variance(box, get_velocity(slot) / speed_m_s, variance_m2)
    if point != CENTRE and box.is_flat:
        move_to_centre(box, point, axis, size_m, centre_m)
    return bool(box.mean_m2 != mean_m2)


@internal_kernel
def _remove_placeholder(
    box: Record, measurements: Measurements, size_variances: NDArray[np.float32]
) -> None:
    """Ignore a typical width, and a typical length beside an unusual width.

    The pole may have filled it in. A measured one agrees with the prior, so little is lost.
    """
    row, typical_m = box.batch_row, box.typical_size_m
    size_m = measurements.size_m[row]
    ratios = abs(math.log(size_m[0] / typical_m.real)), abs(math.log(size_m[1] / typical_m.imag))
    if ratios[0] < _TYPICAL_LOG_RATIO and ratios[1] > _UNUSUAL_LOG_RATIO:
        size_variances[row, 0] = math.inf
    if ratios[1] < _TYPICAL_LOG_RATIO:
        size_variances[row, 1] = math.inf


@internal_kernel
def _offer_slots(
    state: _State,
    slots: RecordArray,
    frame: int,
    elapsed_s: float,
    listed: tuple[RecordArray, NDArray[np.int64]],
    columns: NDArray[np.float32],
    indices: NDArray[np.int64],
) -> None:
    """Compare each vehicle's slot with the boxes near it. columns and indices are scratch space."""
    (evidence, samples, tracks, poles, members), (boxes, offsets) = state, listed
    tabulate_boxes(boxes, poles, columns)
    for index, slot in enumerate(slots):
        prefetch_rows(slots, index + _PREFETCH_DISTANCE, 1)
        if not is_vehicle_slot(slot):
            continue
        own, gate_m = evidence[slot.intersection_row], get_sample_gate(slot)
        is_sampled = gate_m > 0
        open_track(tracks[index], slot, own.reference_point)
        prefetch_rows(samples[index], 0, is_sampled * _USUAL_MEMBER_COUNT)
        limits = offsets[slot.intersection_row], offsets[slot.intersection_row + 1]
        radius_m = max(slot.estimate.length_m + _GATE_MARGIN_M, gate_m)
        near_indices = indices[
            : find_near_boxes(columns, limits, slot, elapsed_s, radius_m, indices)
        ]
        for box_index in near_indices:
            box = boxes[box_index]
            age_s = box.age_s + poles[box.pole_row].latency_s
            _offer_slot(box, slot, index, tracks[index], elapsed_s - age_s)
        if is_sampled and len(near_indices):
            near = boxes, near_indices
            add_slot_evidence(own, samples[index], slot, near, (poles, members), frame, elapsed_s)


@internal_kernel
def _find_centre_direction(slot: Record, box: Record, axis: complex) -> complex:
    """Return axis or -axis: towards the centre, from a slot that has followed the near end.

    That end is the front until the centre passes the pole. The rear then starts another slot.
    """
    birth_m = complex(slot.birth_xy_m[0], slot.birth_xy_m[1])
    along_m = ((birth_m - box.pole_m) * axis.conjugate()).real
    if abs(along_m) < slot.estimate.length_m:
        along_m = ((box.position_m - birth_m) * axis.conjugate()).real
    return math.copysign(1.0, along_m) * axis


@internal_kernel
def _apply_reference_point(
    state: _State, table: SlotTable, boxes: RecordArray, index: int, point: int, elapsed_s: float
) -> None:
    """Move slot index to where its boxes show the centre under a new reference point.

    The filter would take that jump for a velocity, which would turn the vehicle.
    """
    slot, track, total_m, count = table.slots[index], state[2][index], 0j, 0
    for box in boxes:
        if box.slot_index == index:
            age_s = box.age_s + state[3][box.pole_row].latency_s
            centre_m, axis = predict_centre(slot, elapsed_s - age_s), find_axis(track, slot)
            expected_m = centre_m
            if track.reference_point == CENTRE:
                expected_m += _find_centre_direction(slot, box, axis) * slot.estimate.length_m / 2
            total_m += compute_centre_offset(box, point, axis, get_size(slot), expected_m)
            total_m, count = total_m + box.position_m - centre_m, count + 1
    track.reference_point, track.member_mask = point, 0
    displace_slot(table, index, total_m * (1 / count))


@internal_kernel
def _follow_boxes(
    state: _State, table: SlotTable, boxes: RecordArray, point: int, elapsed_s: float
) -> None:
    """Update the tracks with the uncorrected boxes of one intersection."""
    _, _, tracks, poles, members = state
    for box in boxes:
        if box.slot_index == NO_SLOT or not box.is_flat:
            continue
        slot, track = table.slots[box.slot_index], tracks[box.slot_index]
        if track.reference_point != point:
            _apply_reference_point(state, table, boxes, box.slot_index, point, elapsed_s)
        if point != CENTRE:
            centre_m = predict_centre(slot, elapsed_s - box.age_s - poles[box.pole_row].latency_s)
            record_step(track, slot, box, members[box.pole_row], centre_m)


@kernel
def _correct_batch(
    state: _State,
    reference: Reference,
    frame: int,
    elapsed_s: float,
    pole_rows: NDArray[np.int64],
    measurements: Measurements,
    ages_s: NDArray[np.float32],
) -> tuple[NDArray[np.float32], NDArray[np.float32], NDArray[np.float32]]:
    """Return the corrected position_xy_m, position_covariance_m2 and size_variance_m2."""
    evidence, _, tracks, poles, members = state
    table = reference.value.table
    slots = table.slots[: table.counters[0].slot_limit]
    boxes, offsets = list_boxes(poles, len(evidence), pole_rows, measurements, ages_s)
    columns = np.empty((3, len(boxes) + LANE_COUNT), np.float32)
    _offer_slots(
        state, slots, frame, elapsed_s, (boxes, offsets), columns, np.empty(len(boxes), np.int64)
    )
    xy_m, covariances = (
        measurements.position_xy_m.copy(),
        measurements.position_covariance_m2.copy(),
    )
    size_variances = measurements.size_variance_m2.copy()
    member_count = 0
    for member in members:
        member_count = max(member_count, member + 1)
    for row, own in enumerate(evidence):
        update_estimates(own, member_count)
        own_boxes = boxes[offsets[row] : offsets[row + 1]]
        _follow_boxes(state, table, own_boxes, own.reference_point, elapsed_s)
        for box in own_boxes:
            age_s = box.age_s + poles[box.pole_row].latency_s
            jitter_s = own.jitters_s[members[box.pole_row]]
            if _correct_box(box, slots, tracks, own.reference_point, jitter_s, elapsed_s - age_s):
                write_box(box, xy_m, covariances)
            if box.length_m:
                _remove_placeholder(box, measurements, size_variances)
    return xy_m, covariances, size_variances


class BoxCorrector:
    """What one sector has learned about its detectors' boxes.

    Attributes:
        evidence: [intersection], of EVIDENCE_DTYPE.
    """

    def __init__(self, poles: RecordArray, intersection_count: int, slot_count: int) -> None:
        """poles are fusion's records, whose estimated poses apply as they change."""
        rows = poles["intersection_row"]
        self._rows, self._members = rows, np.tril(rows[:, None] == rows, -1).sum(axis=1)
        self.evidence: RecordArray = np.zeros(intersection_count, EVIDENCE_DTYPE)
        samples = np.zeros((slot_count, MAX_POLES_PER_INTERSECTION), SAMPLE_DTYPE)
        tracks = np.zeros(slot_count, TRACK_DTYPE)
        self._state = self.evidence, samples, tracks, poles, self._members

    def get_jitters_s(self) -> NDArray[np.float64]:
        """Return [pole]: the standard deviation of its unreported delay, or 0 if none is seen."""
        return np.asarray(self.evidence["jitters_s"][self._rows, self._members])

    def correct_batch(
        self,
        reference: Reference,
        frames: tuple[int, int],
        pole_rows: NDArray[np.int64],
        measurements: Measurements,
        ages_s: NDArray[np.float32],
    ) -> Measurements:
        """Return measurements whose vehicles are at their centres, with honest variances.

        reference is to the workspace. frames are that of its slots and that of the batch.
        ages_s is by batch row.
        """
        elapsed_s = FRAME_PERIOD_S * (frames[1] - frames[0])
        xy_m, covariances, size_variances = _correct_batch(
            self._state, reference, frames[1], elapsed_s, pole_rows, measurements, ages_s
        )
        return measurements._replace(
            position_xy_m=xy_m, position_covariance_m2=covariances, size_variance_m2=size_variances
        )
