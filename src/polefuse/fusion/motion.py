"""The motion filter of a slot: five interacting Kalman filters, one per kind of motion.

docs/design/fusion.md has the equations, and tests/support/fusion/reference_filter.py has them in
plain NumPy.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.gaussians import (
    COVARIANCE,
    add_component,
    apply_measurement,
    factor_information,
    merge_gaussians,
    reset_component,
    rotate_components,
    scale_component,
)
from polefuse.fusion.geometry import (
    clip_magnitude,
    project_covariance,
    rotate_vector,
    wrap_angle,
    wrap_axis_angle,
)
from polefuse.fusion.parameters import MotionParameters
from polefuse.fusion.slots import (
    AX,
    AY,
    ENTRY,
    FREE_MODE,
    GAUSSIAN_WIDTH,
    HEADING,
    KINEMATIC_ENTRY_COUNT,
    MODE_COUNT,
    MODE_ROW_WIDTH,
    PROBABILITY_COLUMN,
    REST_MODE,
    STATE_SIZE,
    VX,
    VY,
    YAW_RATE,
    Record,
    SlotTable,
    X,
    Y,
    count_frames,
)
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import store_vector
from polefuse.simd.blocks import Block, allocate_records, allocate_rows, slice_columns, view_columns
from polefuse.simd.functions import compute_angle, compute_direction, compute_exp, compute_log
from polefuse.simd.vectors import LANE_COUNT, Mask, Value, Vector, convert_to_floats, select_lanes

UNKNOWN_HEADING_VARIANCE: Final = 3.0
# Above this variance the heading says too little about the direction of travel to linearize.
MAX_USABLE_HEADING_VARIANCE: Final = 0.9
# A heading is unknown after this many frames of tokens without one.
MAX_HEADING_AGE_FRAMES: Final = 30
# A vehicle's yaw rate varies most near this speed: it cannot turn at rest, nor sharply at speed.
TURNING_SPEED_M_S: Final = 5.0
MIN_YAW_NOISE_SHARE: Final = 0.01
# An object comes to rest within one frame only from about this speed, as a variance.
STOPPING_VARIANCE: Final = 0.15
MIN_MODE_PROBABILITY: Final = 1e-7
# Added to the variance of an acceleration that cancels a velocity, relative to that variance.
ROUNDING_MARGIN: Final = 1e-5
# The limit of direction_evidence for vehicles, and for pedestrians, who turn on the spot.
_MAX_DIRECTION_EVIDENCE: Final = (3.0, 0.5)
# Per frame and m/s. Objects mostly move forwards, but one camera's headings outweigh this.
_FORWARD_EVIDENCE: Final = 0.02
_MAX_FORWARD_SPEED_M_S: Final = 2.0
# A detector can reverse a vehicle's heading for a whole track. No vehicle reverses faster than the
# first speed, nor at the second one for _MAX_REVERSING_DISTANCE_M.
_MAX_REVERSING_SPEEDS_M_S: Final = (3.0, 1.0)
_MAX_REVERSING_DISTANCE_M: Final = 10.0
# Nor does it reverse without a stop. The filter's overshoot at one is shorter than this.
_MAX_OVERSHOOT_M: Final = 1.5
_MAX_STOPPED_SPEED_M_S: Final = 0.6
_MAX_SLIP_RAD: Final = math.radians(55)  # from the trailing point, which lags in a tight turn
# The direction_evidence of a vehicle that has driven forwards. Measured headings do not change it.
DRIVEN_DIRECTION_EVIDENCE: Final = 4.0
# Without measured headings, a slower vehicle faces away from a point that trails it by this far.
TRAILING_DISTANCE_M: Final = 3.0
# A longer prediction may overshoot a stop, and would pull that point past the true position.
_MAX_TRAILING_TOKEN_AGE_FRAMES: Final = 5
_MIN_COURSE_SPEED_M_S: Final = 3.0
# Below this speed, the velocity of a detected object may be noise, and need not show its heading.
MIN_HEADING_SPEED_M_S: Final = 1.5

_INITIAL_PROBABILITIES: Final = np.array([0.35, 0.35, 0.2, 0.07, 0.03])
_INITIAL_ACCELERATION_VARIANCES: Final = np.array([0.01, 0.05, 6.0, 2.0, 10.0])
_INITIAL_YAW_RATE_VARIANCES: Final = np.array([1e-4, 1e-4, 1e-4, 0.1, 0.1])

# One mode's MotionParameters for the class of each lane.
_MODEL_DTYPE: Final = np.dtype([(name, np.float32) for name in MotionParameters.__struct_fields__])


@internal_kernel
def project_variance(slot: Record | Block, first: int, x: Value, y: Value) -> Value:
    """Return the variance of x * state[first] + y * state[first + 1], for X or VX."""
    covariance, second = slot.covariance, first + 1
    xx, yy = covariance[ENTRY[first, first]], covariance[ENTRY[second, second]]
    return abs(project_covariance(xx, covariance[ENTRY[first, second]], yy, x, y))


@internal_kernel
def initialize_modes(table: SlotTable, slot_index: int, speed_scales: NDArray[np.float64]) -> None:
    """Start every mode from the slot's moments. speed_scales multiply the velocity variance."""
    slot, row = table.slots[slot_index], table.modes[slot_index]
    for column in range(0, MODE_ROW_WIDTH, LANE_COUNT):
        store_vector(row, column, 0.0)
    for mode in range(MODE_COUNT):
        gaussian = row[mode * GAUSSIAN_WIDTH :]
        for index in range(STATE_SIZE):
            gaussian[index] = slot.state[index]
        for entry in range(KINEMATIC_ENTRY_COUNT):
            gaussian[STATE_SIZE + entry] = slot.covariance[entry]
        for axis in range(2):
            gaussian[COVARIANCE[VX + axis, VX + axis]] *= speed_scales[mode]
            gaussian[COVARIANCE[AX + axis, AX + axis]] = _INITIAL_ACCELERATION_VARIANCES[mode]
        gaussian[COVARIANCE[YAW_RATE, YAW_RATE]] = _INITIAL_YAW_RATE_VARIANCES[mode]
        row[PROBABILITY_COLUMN + mode] = _INITIAL_PROBABILITIES[mode]
    if slot.state[VX] ** 2 + slot.state[VY] ** 2 > STOPPING_VARIANCE:
        row[PROBABILITY_COLUMN + REST_MODE] = MIN_MODE_PROBABILITY


@internal_kernel
def _get_mode(modes: Block, mode: int) -> Block:
    return slice_columns(modes, mode * GAUSSIAN_WIDTH)


@internal_kernel
def _interpolate(first: Value, second: Value, share: Vector) -> Vector:
    return first + share * (second - first)


@internal_kernel
def _collapse_modes(modes: Block, weights: Block, out: Block) -> Vector:
    """Write the moments of the modes' mixture to the Gaussian out. Return the sum of weights."""
    for column in range(GAUSSIAN_WIDTH):
        out[column] = modes[column]
    total = weights[0]
    for mode in range(1, MODE_COUNT):
        total += weights[mode]
        merge_gaussians(out, _get_mode(modes, mode), weights[mode] / (total + 1e-30))
    return total


@internal_kernel
def _mix_modes(modes: Block, pedestrian_share: Vector, parameters: Record) -> None:
    """Apply one frame of mode changes.

    The next mode does not depend on the one that is left, so all changes pass through one Gaussian.
    """
    vehicle, pedestrian = parameters.vehicle, parameters.pedestrian
    probabilities = slice_columns(modes, PROBABILITY_COLUMN)
    weights = view_columns(allocate_rows(MODE_COUNT))
    for mode in range(MODE_COUNT):
        weights[mode] = probabilities[mode] * _interpolate(
            vehicle.exit_probability[mode], pedestrian.exit_probability[mode], pedestrian_share
        )
        probabilities[mode] -= weights[mode]
    changing = view_columns(allocate_rows(GAUSSIAN_WIDTH))
    change_probability = _collapse_modes(modes, weights, changing)
    variance = STOPPING_VARIANCE + changing[COVARIANCE[VX, VX]] + changing[COVARIANCE[VY, VY]]
    squared_speed = changing[VX] ** 2 + changing[VY] ** 2
    slowness = math.sqrt(STOPPING_VARIANCE / variance) * compute_exp(-squared_speed / variance / 2)
    total = 0.0
    for mode in range(MODE_COUNT):
        weights[mode] = select_lanes(mode == REST_MODE, slowness, 1.0) * _interpolate(
            vehicle.entry_weight[mode], pedestrian.entry_weight[mode], pedestrian_share
        )
        total += weights[mode]
    for mode in range(MODE_COUNT):
        entering = change_probability * weights[mode] / total
        probabilities[mode] += entering
        merge_gaussians(_get_mode(modes, mode), changing, entering / (probabilities[mode] + 1e-30))


@internal_kernel
def _select_model(
    model: Block, mode: int, share: Vector, speed: Vector, parameters: Record
) -> None:
    """Fill model for objects that are pedestrians with probability share."""
    vehicle, pedestrian = parameters.vehicle, parameters.pedestrian
    model.acceleration_retention = _interpolate(
        vehicle.acceleration_retention[mode], pedestrian.acceleration_retention[mode], share
    )
    model.along_noise = _interpolate(vehicle.along_noise[mode], pedestrian.along_noise[mode], share)
    model.across_noise = _interpolate(
        vehicle.across_noise[mode], pedestrian.across_noise[mode], share
    )
    model.position_noise = _interpolate(
        vehicle.position_noise[mode], pedestrian.position_noise[mode], share
    )
    model.yaw_rate_retention = _interpolate(
        vehicle.yaw_rate_retention[mode], pedestrian.yaw_rate_retention[mode], share
    )
    ratio = (speed / TURNING_SPEED_M_S) ** 2
    yaw_noise_scale = MIN_YAW_NOISE_SHARE + 2 * ratio / (1 + ratio * ratio)
    # A pedestrian's yaw noise is thousands of times a vehicle's, so a small share must not count.
    model.yaw_rate_noise = _interpolate(
        yaw_noise_scale * vehicle.yaw_rate_noise[mode],
        pedestrian.yaw_rate_noise[mode] / (1 + 4 * ratio),
        share * share * share,
    )


@internal_kernel
def _predict_mode(gaussian: Block, mode: int, model: Block, has_heading: Mask) -> None:
    """Advance one mode by one frame.

    The acceleration and the yaw rate change first, and are then integrated. The previous frame's
    state is then a function of the new one, which measurement differencing relies on.
    """
    period_s = convert_to_floats(FRAME_PERIOD_S)
    scale_component(gaussian, YAW_RATE, model.yaw_rate_retention * has_heading)
    gaussian[COVARIANCE[YAW_RATE, YAW_RATE]] += model.yaw_rate_noise
    add_component(gaussian, HEADING, YAW_RATE, period_s)

    # Until they are rotated back, VX and AX are along the heading, and VY and AY across it.
    cosine, sine = compute_direction(gaussian[HEADING])
    for first in (VX, AX):
        rotate_components(gaussian, first, cosine, -sine)
    # At rest the acceleration cancels the velocity. With grip it cancels the sideways velocity.
    rest = convert_to_floats(mode == REST_MODE)
    grip = convert_to_floats(has_heading & (mode != REST_MODE) & (mode != FREE_MODE))
    speed, speed_variance = gaussian[VX], gaussian[COVARIANCE[VX, VX]]
    along_noise, across_noise = model.along_noise, model.across_noise
    across_noise += grip * gaussian[COVARIANCE[HEADING, HEADING]] * speed_variance / period_s**2
    # Without a heading, turning is a sideways acceleration, and a start may be in any direction.
    turning_noise = model.yaw_rate_noise * speed**2 + along_noise / (1 + speed**2)
    across_noise += select_lanes(has_heading, 0.0, turning_noise)
    for axis, cancelled, noise in ((0, rest, along_noise), (1, rest + grip, across_noise)):
        scale_component(gaussian, AX + axis, (1 - cancelled) * model.acceleration_retention)
        add_component(gaussian, AX + axis, VX + axis, -cancelled / period_s)
        gaussian[COVARIANCE[AX + axis, AX + axis]] *= 1 + ROUNDING_MARGIN
        gaussian[COVARIANCE[AX + axis, AX + axis]] += noise
    # An error of the heading turns the velocity, but leaves its mean unchanged.
    mean = gaussian[AY]
    add_component(gaussian, AY, HEADING, grip * speed / period_s)
    gaussian[AY] = mean
    for first in (VX, AX):
        rotate_components(gaussian, first, cosine, sine)

    for axis in range(2):
        add_component(gaussian, X + axis, VX + axis, period_s / 2)
        add_component(gaussian, VX + axis, AX + axis, period_s)
        add_component(gaussian, X + axis, VX + axis, period_s / 2)
        gaussian[COVARIANCE[X + axis, X + axis]] += model.position_noise


@internal_kernel
def predict_modes(modes: Block, share: Vector, has_heading: Mask, parameters: Record) -> None:
    """Advance all modes by one frame. share is the probability of being a pedestrian."""
    _mix_modes(modes, share, parameters)
    model = allocate_records(_MODEL_DTYPE)
    for mode in range(MODE_COUNT):
        gaussian = _get_mode(modes, mode)
        speed = math.sqrt(gaussian[VX] ** 2 + gaussian[VY] ** 2)
        _select_model(model, mode, share, speed, parameters)
        _predict_mode(gaussian, mode, model, has_heading)


@internal_kernel
def update_modes(modes: Block, sums: Block, reference: Block, parameters: Record) -> None:
    """Apply the measurements in sums, which are linearized at reference, to all modes."""
    matrix, vector = sums.information_matrix, sums.information_vector
    factor_information(matrix, vector)
    log_likelihoods, largest, total = allocate_rows(MODE_COUNT), -math.inf, 0.0
    determinants = allocate_rows(MODE_COUNT)
    for mode in range(MODE_COUNT):
        determinants[mode] = 1.0
    # Consecutive updates of one mode depend on each other, so the modes are the inner loop.
    for pivot in range(STATE_SIZE):
        for mode in range(MODE_COUNT):
            gaussian = _get_mode(modes, mode)
            distance, ratio = apply_measurement(gaussian, matrix, vector, pivot, reference)
            log_likelihoods[mode] -= distance / 2
            determinants[mode] *= ratio
    for mode in range(MODE_COUNT):
        log_likelihoods[mode] -= compute_log(determinants[mode]) / 2
        largest = max(largest, log_likelihoods[mode])
    probabilities = slice_columns(modes, PROBABILITY_COLUMN)
    for mode in range(MODE_COUNT):
        log_ratio = parameters.mode_likelihood_weight * (log_likelihoods[mode] - largest)
        probabilities[mode] *= compute_exp(log_ratio)
        total += probabilities[mode]
    for mode in range(MODE_COUNT):
        probabilities[mode] = max(probabilities[mode] / total, MIN_MODE_PROBABILITY)


@internal_kernel
def _prepare_headings(slot: Block, modes: Block) -> None:
    """Keep the headings near 0, and copy the slot's heading to modes that have none."""
    shift_rad = wrap_angle(slot.state[HEADING]) - slot.state[HEADING]
    slot.state[HEADING] += shift_rad
    for mode in range(MODE_COUNT):
        gaussian, is_reset = _get_mode(modes, mode), slot.has_heading == 0
        gaussian[HEADING] += shift_rad
        reset_component(gaussian, HEADING, is_reset, slot.state[HEADING], slot.heading_variance)
    slot.has_heading = slot.heading_variance <= MAX_USABLE_HEADING_VARIANCE


@internal_kernel
def _derive_heading(slot: Block, frame: int) -> tuple[Mask, Vector]:
    """Return whether the slot's motion shows its heading, and that heading.

    At a stop, a vehicle's velocity is the filter's overshoot or noise. Neither pulls the trailing
    point sideways, so the vehicle keeps the direction in which it arrived.
    """
    state, covariance, trailing_m = slot.state, slot.covariance, slot.trailing_xy_m
    squared_speed = state[VX] ** 2 + state[VY] ** 2
    velocity_variance = covariance[ENTRY[VX, VX]] + covariance[ENTRY[VY, VY]]
    is_moving = squared_speed > STOPPING_VARIANCE + 2 * velocity_variance
    x_m, y_m = state[X] - trailing_m[0], state[Y] - trailing_m[1]
    share = max(0.0, 1 - TRAILING_DISTANCE_M / math.sqrt(x_m * x_m + y_m * y_m + 1e-6))
    is_measured = count_frames(slot.update_frame, frame) <= _MAX_TRAILING_TOKEN_AGE_FRAMES
    trailing_m[0] += is_measured * share * x_m
    trailing_m[1] += is_measured * share * y_m
    has_axle = (slot.travel_m > TRAILING_DISTANCE_M) | (slot.seed_score > 0)
    has_axle &= slot.estimate.class_index != PEDESTRIAN
    is_slow = has_axle & ~(is_moving & (squared_speed > _MIN_COURSE_SPEED_M_S**2))
    x, y = select_lanes(is_slow, x_m, state[VX]), select_lanes(is_slow, y_m, state[VY])
    return has_axle & (share > 0) | ~has_axle & is_moving, compute_angle(x, y)


@internal_kernel
def _is_skidding(slot: Block, course_rad: Vector) -> Mask:
    """Return whether wrong headings have turned a driving motor vehicle across course_rad."""
    is_driving = abs(slot.direction_evidence) >= DRIVEN_DIRECTION_EVIDENCE
    is_driving &= slot.state[VX] ** 2 + slot.state[VY] ** 2 > _MAX_STOPPED_SPEED_M_S**2
    is_across = abs(wrap_axis_angle(course_rad - slot.state[HEADING])) > _MAX_SLIP_RAD
    return is_driving & is_across & (slot.estimate.class_index <= BUS)


@internal_kernel
def _limit_reversing(slot: Block, speed_m_s: Vector, variance: Vector) -> Mask:
    """Update reversed_m, and return whether the vehicle has reversed further than it can.

    A wrong heading can turn the axis through the course. The vehicle then seems to reverse without
    having stopped, so moving forwards uses up all of the distance but _MAX_OVERSHOOT_M.
    """
    forward_m_s = select_lanes(slot.direction_evidence < 0, -speed_m_s, speed_m_s)
    is_moving = speed_m_s**2 > _MAX_REVERSING_SPEEDS_M_S[1] ** 2 + 4 * variance
    is_stopped = slot.state[VX] ** 2 + slot.state[VY] ** 2 < _MAX_STOPPED_SPEED_M_S**2
    reversed_m = select_lanes(
        forward_m_s > 0,
        _MAX_REVERSING_DISTANCE_M - _MAX_OVERSHOOT_M,
        slot.reversed_m - FRAME_PERIOD_S * forward_m_s,
    )
    slot.reversed_m = ~is_stopped * select_lanes(is_moving, reversed_m, slot.reversed_m)
    return slot.reversed_m > _MAX_REVERSING_DISTANCE_M


@internal_kernel
def _apply_driving_direction(slot: Block, evidence: Vector, speed_m_s: Vector) -> Vector:
    """Return evidence, unless the vehicle's motion has shown which end is its front.

    speed_m_s is along the slot's axis. A seeded slot keeps the direction that was published.
    """
    magnitude = abs(slot.direction_evidence)
    has_driven = magnitude >= DRIVEN_DIRECTION_EVIDENCE
    is_known = has_driven | (slot.seed_score > 0.5) & (magnitude > 1)
    variance = slot.covariance[ENTRY[VX, VX]] + slot.covariance[ENTRY[VY, VY]]
    is_far = ~has_driven & (slot.travel_m > _MAX_REVERSING_DISTANCE_M)
    is_far |= has_driven & _limit_reversing(slot, speed_m_s, variance)
    is_far |= slot.has_doubtful_direction > 0
    limit_m_s = select_lanes(is_far, _MAX_REVERSING_SPEEDS_M_S[1], _MAX_REVERSING_SPEEDS_M_S[0])
    is_driving = (speed_m_s**2 > limit_m_s**2 + 4 * variance) & (slot.has_heading > 0)
    driven = select_lanes(speed_m_s < 0, -DRIVEN_DIRECTION_EVIDENCE, DRIVEN_DIRECTION_EVIDENCE)
    evidence = select_lanes(is_known, slot.direction_evidence, evidence)
    return select_lanes(is_driving, driven, evidence)


@internal_kernel
def _update_direction(slot: Block, sums: Block, frame: int, parameters: Record) -> None:
    """Decide which way the object faces. Without measured headings, it faces where it moves."""
    state = slot.state
    slot.heading_frame = select_lanes(sums.heading_count > 0, frame, slot.heading_frame)
    is_recent = count_frames(slot.heading_frame, slot.update_frame) <= MAX_HEADING_AGE_FRAMES
    has_heading = is_recent & (slot.heading_variance <= MAX_USABLE_HEADING_VARIANCE)
    is_derived, derived_rad = _derive_heading(slot, frame)
    is_skidding = is_derived & has_heading & _is_skidding(slot, derived_rad)
    state[HEADING] += is_skidding * wrap_axis_angle(derived_rad - state[HEADING])
    is_derived &= ~has_heading
    state[HEADING] = select_lanes(is_derived, derived_rad, state[HEADING])
    slot.heading_variance = select_lanes(
        has_heading, slot.heading_variance, UNKNOWN_HEADING_VARIANCE
    )
    slot.has_heading = has_heading & ~is_skidding  # the modes then adopt the slot's heading
    slot.has_axis = (slot.has_axis > 0) | has_heading | (slot.travel_m > TRAILING_DISTANCE_M)
    cosine, sine = compute_direction(state[HEADING])
    speed = rotate_vector(state[VX], state[VY], cosine, -sine)[0]
    evidence = slot.direction_evidence + sums.direction_evidence
    is_seen = has_heading & (slot.update_frame == frame)
    evidence += is_seen * _FORWARD_EVIDENCE * clip_magnitude(speed, _MAX_FORWARD_SPEED_M_S)
    limit = _interpolate(*_MAX_DIRECTION_EVIDENCE, slot.estimate.class_probabilities[PEDESTRIAN])
    evidence = clip_magnitude(evidence, limit)
    is_vehicle = (slot.estimate.class_index != PEDESTRIAN) & (parameters.reads_detections > 0)
    evidence = select_lanes(is_vehicle, _apply_driving_direction(slot, evidence, speed), evidence)
    slot.direction_evidence = select_lanes(is_derived, 0.0, evidence)
    sign = select_lanes(slot.direction_evidence < 0, -1.0, 1.0)
    slot.cosine, slot.sine = sign * cosine, sign * sine


@internal_kernel
def filter_motion(
    slot: Block, modes: Block, sums: Block, frame: int, frame_count: int, parameters: Record
) -> None:
    """Advance the modes by frame_count frames, apply sums, and set the slot's moments."""
    _prepare_headings(slot, modes)
    share = slot.estimate.class_probabilities[PEDESTRIAN]
    for _ in range(frame_count):
        predict_modes(modes, share, slot.has_heading > 0, parameters)
    update_modes(modes, sums, slot.state, parameters)
    mixture = view_columns(allocate_rows(GAUSSIAN_WIDTH))
    _collapse_modes(modes, slice_columns(modes, PROBABILITY_COLUMN), mixture)
    for index in range(STATE_SIZE):
        slot.state[index] = mixture[index]
    for entry in range(KINEMATIC_ENTRY_COUNT):
        slot.covariance[entry] = mixture[STATE_SIZE + entry]
    slot.heading_variance = abs(mixture[COVARIANCE[HEADING, HEADING]])
    _update_direction(slot, sums, frame, parameters)
