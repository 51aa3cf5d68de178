"""Learns an intersection's reference point, and each pole's delay jitter, from moving vehicles.

Both come from the difference between two poles' boxes of one car. Each pole's nearest box counts,
whichever slot fusion gave it to, because these errors split a car into several slots. Standing cars
do not count: two that hide each other look like the two ends of one. Trucks and buses show only the
reference point.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CAR, CYCLIST, FRAME_PERIOD_S, MAX_POLES_PER_INTERSECTION
from polefuse.fusion.geometry import measure_length, measure_square
from polefuse.fusion.slots import Record, RecordArray
from polefuse.fusion.vehicle_boxes.boxes import get_velocity, predict_centre
from polefuse.fusion.vehicle_boxes.reference_points import (
    CENTRE,
    REFERENCE_POINT_COUNT,
    compute_centre_offset,
)
from polefuse.jit import internal_kernel

_MIN_SPEED_M_S: Final = 4.0
_SAMPLE_GATE_M: Final = 6.0  # for a car
_LONG_GATE_MARGIN_M: Final = 1.5  # beyond the length of a truck or a bus
_LONG_LENGTH_SIGMA_SHARE: Final = 0.2
_MAX_INTERVAL_FRAMES: Final = 5  # between the two boxes of a pair
_ERROR_FLOOR_M2: Final = 0.1  # per axis and pair: errors of the poses and of the typical size
_SPEED_VARIANCE_M2_S2: Final = 1.0
_DELAY_SIGMA_S: Final = 0.25
# A pair is of one car with this probability, and otherwise uniform over this area.
_MATCH_PROBABILITY: Final = 0.7
_CLUTTER_AREA_M2: Final = 60.0
# Errors persist, so the pairs of a car count as one sample per this distance.
_SAMPLE_DISTANCE_M: Final = 3.0
_MEMORY_SAMPLES: Final = 300.0
# The lead in log-likelihood that changes the reference point: a constant, and a part per sample.
_MIN_LEAD: Final = 8.0
_MIN_LEAD_PER_SAMPLE: Final = 0.15
_MIN_NEAR_SIDE_LEAD: Final = 2.0  # of one point on the near side over the other
# Poles that differ by this much across the road may watch adjacent lanes. They must then also
# differ along it, by this share of what the reference point predicts.
_MAX_SIDE_DIFFERENCE_M: Final = 2.4
_MIN_ALONG_SLOPE: Final = 0.6
_PRIOR_ALONG_M2: Final = 10.0  # of a slope of 0

_MAX_ACROSS_M: Final = 1.5  # of a pair that shows a delay
_MAX_DELAY_S: Final = 0.5
_DELAY_MEMORY_SAMPLES: Final = 100.0
_MIN_DELAY_SAMPLES: Final = 2.0
_MIN_JITTER_S: Final = 0.04

# The newest box of one pole near one slot.
SAMPLE_DTYPE: Final = np.dtype(
    [
        *((name, np.int64) for name in ("object_id", "frame")),
        *((name, np.float32) for name in ("distance_m", "age_s", "latency_s", "mean_m2")),
        ("anisotropy_m2", np.complex64),
        ("centres_m", np.complex64, REFERENCE_POINT_COUNT),
    ],
    align=True,
)
_PAIR_COUNT: Final = MAX_POLES_PER_INTERSECTION**2
# The evidence of one intersection. A member is the index of a pole within it.
EVIDENCE_DTYPE: Final = np.dtype(
    [
        ("reference_point", np.int64),
        ("sample_count", np.float64),
        # Against the hypothesis that the poles see different cars.
        ("log_likelihoods", np.float64, REFERENCE_POINT_COUNT),
        ("delayed_log_likelihood", np.float64),  # of centres, one of which has an unknown delay
        # Sums of p * d, for the predicted and the measured difference along + i across the motion.
        ("products_m2", np.complex128, REFERENCE_POINT_COUNT),
        ("along_m2", np.float64, REFERENCE_POINT_COUNT),  # of p * p
        ("across_m", np.float64, REFERENCE_POINT_COUNT),  # of |p|
        # By _get_pair: weighted sums of how much the lower member lags behind the higher one.
        *((name, np.float64, _PAIR_COUNT) for name in ("delay_counts", "delays_s", "delays_s2")),
        ("jitters_s", np.float64, MAX_POLES_PER_INTERSECTION),  # standard deviations
    ],
    align=True,
)


@internal_kernel
def _get_pair(first: int, second: int) -> int:
    return min(first, second) * MAX_POLES_PER_INTERSECTION + max(first, second)


@internal_kernel
def get_sample_gate(slot: Record) -> float:
    """Return the distance in metres within which the boxes near slot are evidence, or 0."""
    is_moving = measure_square(get_velocity(slot)) >= _MIN_SPEED_M_S**2
    if not is_moving or slot.estimate.class_index > BUS:
        return 0.0
    is_car = slot.estimate.class_index == CAR
    return _SAMPLE_GATE_M if is_car else float(slot.estimate.length_m + _LONG_GATE_MARGIN_M)


@internal_kernel
def _record_sample(
    sample: Record, slot: Record, box: Record, pole: Record, frame: int, elapsed_s: float
) -> None:
    centre_m = predict_centre(slot, elapsed_s - box.age_s - pole.latency_s)
    distance_m, velocity_m_s = measure_length(box.position_m - centre_m), get_velocity(slot)
    if distance_m < (sample.distance_m if sample.frame == frame else get_sample_gate(slot)):
        sample.object_id, sample.frame, sample.distance_m = slot.object_id, frame, distance_m
        sample.age_s, sample.latency_s = box.age_s, pole.latency_s
        sample.mean_m2, sample.anisotropy_m2 = box.mean_m2, box.anisotropy_m2
        axis = velocity_m_s / measure_length(velocity_m_s)
        for point in range(REFERENCE_POINT_COUNT):
            offset_m = compute_centre_offset(box, point, axis, box.typical_size_m, centre_m)
            sample.centres_m[point] = box.position_m + offset_m


@internal_kernel
def _compute_log_likelihood(error_m: complex, mean_m2: float, anisotropy_m2: complex) -> float:
    determinant = mean_m2**2 - measure_square(anisotropy_m2)
    distance = (
        mean_m2 * measure_square(error_m) - (anisotropy_m2.conjugate() * error_m * error_m).real
    )
    density = math.exp(-distance / (2 * determinant)) / (math.tau * math.sqrt(determinant))
    return math.log(1 - _MATCH_PROBABILITY + _MATCH_PROBABILITY * density * _CLUTTER_AREA_M2)


@internal_kernel
def _add_difference(
    evidence: Record, point: int, measured_m: complex, predicted_m: complex, weight: float
) -> None:
    retention = 1 - weight / _MEMORY_SAMPLES
    product_m2 = complex(measured_m.real * predicted_m.real, measured_m.imag * predicted_m.imag)
    evidence.products_m2[point] = retention * evidence.products_m2[point] + weight * product_m2
    evidence.along_m2[point] = retention * evidence.along_m2[point] + weight * predicted_m.real**2
    evidence.across_m[point] = retention * evidence.across_m[point] + weight * abs(predicted_m.imag)


@internal_kernel
def _add_delay(
    evidence: Record, pair: int, error_m: complex, speed_m_s: float, weight: float
) -> None:
    """error_m is along + i across the motion. The part across it estimates the sensors' noise."""
    delay_s = -error_m.real / speed_m_s
    if abs(error_m.imag) < _MAX_ACROSS_M and abs(delay_s) < _MAX_DELAY_S:
        retention = 1 - weight / _DELAY_MEMORY_SAMPLES
        square_s2 = delay_s**2 - (error_m.imag / speed_m_s) ** 2
        evidence.delay_counts[pair] = retention * evidence.delay_counts[pair] + weight
        evidence.delays_s[pair] = retention * evidence.delays_s[pair] + weight * delay_s
        evidence.delays_s2[pair] = retention * evidence.delays_s2[pair] + weight * square_s2


@internal_kernel
def _compare_samples(
    evidence: Record, samples: RecordArray, members: tuple[int, int], slot: Record
) -> None:
    velocity_m_s, is_car = get_velocity(slot), slot.estimate.class_index == CAR
    first, second, speed_m_s = (
        samples[members[0]],
        samples[members[1]],
        measure_length(velocity_m_s),
    )
    interval_s = FRAME_PERIOD_S * (first.frame - second.frame) - first.age_s + second.age_s
    mean_m2 = first.mean_m2 + second.mean_m2 + _ERROR_FLOOR_M2
    mean_m2 += _SPEED_VARIANCE_M2_S2 * interval_s**2
    weight = min(speed_m_s * FRAME_PERIOD_S / _SAMPLE_DISTANCE_M, 1.0)
    retention = 1 - weight / _MEMORY_SAMPLES
    evidence.sample_count = retention * evidence.sample_count + weight
    inverse_axis = velocity_m_s.conjugate() / speed_m_s
    lag_m = (first.latency_s - second.latency_s) * velocity_m_s
    measured_m = first.centres_m[CENTRE] - second.centres_m[CENTRE] - interval_s * velocity_m_s
    anisotropy_m2 = first.anisotropy_m2 + second.anisotropy_m2
    delay_m2 = (_DELAY_SIGMA_S * velocity_m_s) ** 2 / 2
    value = _compute_log_likelihood(
        measured_m + lag_m, mean_m2 + measure_length(delay_m2), anisotropy_m2 + delay_m2
    )
    evidence.delayed_log_likelihood = retention * evidence.delayed_log_likelihood + weight * value
    for point in range(REFERENCE_POINT_COUNT):
        error_m = first.centres_m[point] - second.centres_m[point] - interval_s * velocity_m_s
        if point == evidence.reference_point and is_car:
            _add_delay(evidence, _get_pair(*members), error_m * inverse_axis, speed_m_s, weight)
        predicted_m = (measured_m - error_m) * inverse_axis
        # A truck or a bus is nearly as wide as a lane, and its length is less certain.
        predicted_m = complex(predicted_m.real, is_car * predicted_m.imag)
        _add_difference(evidence, point, (measured_m + lag_m) * inverse_axis, predicted_m, weight)
        sigma_m = (not is_car) * _LONG_LENGTH_SIGMA_SHARE * predicted_m.real
        length_m2 = (sigma_m * inverse_axis.conjugate()) ** 2 / 2
        value = _compute_log_likelihood(
            error_m + lag_m, mean_m2 + sigma_m**2 / 2, anisotropy_m2 + length_m2
        )
        evidence.log_likelihoods[point] = (
            retention * evidence.log_likelihoods[point] + weight * value
        )


@internal_kernel
def _is_recent(sample: Record, slot: Record, frame: int) -> bool:
    return bool(sample.object_id == slot.object_id and frame - sample.frame <= _MAX_INTERVAL_FRAMES)


@internal_kernel
def add_slot_evidence(
    evidence: Record,
    samples: RecordArray,
    slot: Record,
    near: tuple[RecordArray, NDArray[np.int64]],
    poles: tuple[RecordArray, RecordArray],
    frame: int,
    elapsed_s: float,
) -> None:
    """Compare the poles' boxes near one slot, whose state is elapsed_s older than frame.

    samples is the slot's, by member. near has all boxes, and the indices of those within
    get_sample_gate. poles has the pole records, and each pole's member.
    """
    (records, members), (boxes, indices) = poles, near
    for index in indices:
        box = boxes[index]
        is_comparable = (
            slot.estimate.class_index == CAR or slot.estimate.class_index == box.class_index
        )
        if records[box.pole_row].weight > 0 and box.class_index != CYCLIST and is_comparable:
            sample = samples[members[box.pole_row]]
            _record_sample(sample, slot, box, records[box.pole_row], frame, elapsed_s)
    for second in range(MAX_POLES_PER_INTERSECTION):
        for first in range(second if _is_recent(samples[second], slot, frame) else 0):
            is_new = max(samples[first].frame, samples[second].frame) == frame
            if is_new and _is_recent(samples[first], slot, frame):
                _compare_samples(evidence, samples, (first, second), slot)


@internal_kernel
def _may_be_adjacent_lanes(evidence: Record, point: int) -> bool:
    products_m2 = evidence.products_m2[point]
    is_lane_apart = products_m2.imag >= _MAX_SIDE_DIFFERENCE_M * evidence.across_m[point]
    slope = products_m2.real / (evidence.along_m2[point] + _PRIOR_ALONG_M2)
    return bool(is_lane_apart and slope < _MIN_ALONG_SLOPE)


@internal_kernel
def _choose_reference_point(evidence: Record) -> int:
    current: int = evidence.reference_point
    values, best = evidence.log_likelihoods, current
    for point in range(REFERENCE_POINT_COUNT):
        if values[point] > values[best] and not _may_be_adjacent_lanes(evidence, point):
            best = point
    # Poles that see different cars agree by chance under some offset, but not consistently.
    floor = max(evidence.delayed_log_likelihood, 0.0)
    lead = values[best] - max(values[current], floor)
    min_lead = _MIN_LEAD + _MIN_LEAD_PER_SAMPLE * evidence.sample_count * (current == CENTRE)
    if lead > (min_lead if current == CENTRE or best == CENTRE else _MIN_NEAR_SIDE_LEAD):
        return best
    return current if values[current] > max(values[CENTRE], floor) else CENTRE


@internal_kernel
def _estimate_jitter(evidence: Record, member: int, member_count: int) -> float:
    """Return the least jitter against any other pole. A delay is positive, so its pole lags."""
    jitter_s = math.inf
    for other in range(member_count):
        pair = _get_pair(member, other)
        count = evidence.delay_counts[pair]
        if count > _MIN_DELAY_SAMPLES:
            mean_s = evidence.delays_s[pair] / count * math.copysign(1.0, other - member)
            sigma_s = math.sqrt(max(evidence.delays_s2[pair] / count - mean_s**2, 0.0))
            jitter_s = min(jitter_s, sigma_s, mean_s)
    return jitter_s if _MIN_JITTER_S < jitter_s < math.inf else 0.0


@internal_kernel
def update_estimates(evidence: Record, member_count: int) -> None:
    """Set reference_point and jitters_s from the sums of at most member_count poles."""
    point = _choose_reference_point(evidence)
    if point != evidence.reference_point:
        evidence.reference_point = point
        for pair in range(_PAIR_COUNT):
            evidence.delay_counts[pair] = evidence.delays_s[pair] = evidence.delays_s2[pair] = 0.0
    for member in range(member_count):
        evidence.jitters_s[member] = _estimate_jitter(evidence, member, member_count)
