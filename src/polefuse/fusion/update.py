"""Adds what each assigned token measures to its slot's sums, one token per lane.

Every token is compared with the same predicted state, so no token's effect depends on another.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import XX, XY, YY
from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.deferral import DOUBTFUL_EXISTENCE, MAX_DEFERRED_EVIDENCE
from polefuse.fusion.gaussians import add_measurement
from polefuse.fusion.geometry import (
    clip_magnitude,
    invert_covariance,
    project_covariance,
    rotate_vector,
    wrap_angle,
    wrap_axis_angle,
)
from polefuse.fusion.innovations import (
    MAX_RATE_DURATION_S,
    Covariance,
    PositionInnovation,
    compute_innovation_covariance,
    compute_line_of_sight,
    compute_past_position,
    compute_position_innovation,
    get_track_age,
    predict_radial_speed,
)
from polefuse.fusion.motion import DRIVEN_DIRECTION_EVIDENCE, project_variance
from polefuse.fusion.noise_scale import MAX_SAMPLE_INTERVAL_S, update_noise_scale
from polefuse.fusion.sizes import add_size_measurement
from polefuse.fusion.slots import (
    AX,
    AY,
    HEADING,
    STATE_SIZE,
    SUM_DTYPE,
    VX,
    VY,
    YAW_RATE,
    Record,
    X,
)
from polefuse.fusion.tokens import CAMERA_MASK, MAX_VARIANCE, RADAR_MASK
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import gather_vector, get_block_rows
from polefuse.simd.blocks import (
    Block,
    add_record,
    allocate_records,
    allocate_rows,
    load_fields,
    load_records,
    store_block,
)
from polefuse.simd.functions import compute_angle, compute_direction, compute_exp
from polefuse.simd.vectors import LANE_COUNT, Value, Vector, pack_mask, select_lanes

# Bits of a sensor track's modality_mask, above those of the modalities.
_HAS_HEADING: Final = 1 << 8
_HAS_SPEED: Final = 1 << 9
# Each token moves its pole's log_error_rate by at most a few times this gain.
_ERROR_RATE_GAIN: Final = 0.008
_MAX_STEP_RATIO: Final = 4.0
_LOG_ERROR_RATE_RANGE: Final = (math.log(0.3), math.log(6.0))
_ANOMALY_RATE_GAIN: Final = 0.004  # per token
_ANOMALY_RATE_FACTOR: Final = 1.3
_ANOMALY_RATE_MARGIN: Final = 0.12
_MAX_SURPRISE_INPUT: Final = 12.0
_MANOEUVRE_SIGMA_M_S: Final = 0.6
# The outlier threshold was fitted at one image per frame. A longer interval than these is a gap.
_SLOW_IMAGE_INTERVALS_S: Final = (0.15, 0.95)
# A pedestrian may turn by about this much in one frame without being an outlier, as a variance.
_PEDESTRIAN_TURN_VARIANCE: Final = 0.3
# A detector's heading is wrong, such as mirrored, far more often than a vehicle slips this much.
_MAX_SLIP_TANGENT: Final = math.tan(math.radians(35))
_MIN_DRIVING_SPEED_M_S: Final = 2.0
_COURSE_VARIANCE: Final = 0.3  # it bounds that of the heading, and hardly resists a turn


@internal_kernel
def _add_position_summary(sums: Block, token: Block, x_m: Vector, y_m: Vector) -> None:
    xx, xy, yy = invert_covariance(token.xx_m2, token.xy_m2, token.yy_m2)
    distance = project_covariance(xx, xy, yy, x_m, y_m)
    sums.features.position_scatter = (min(distance, _MAX_SURPRISE_INPUT) - 2) / 8
    precision = sums.position_precision
    precision[XX], precision[XY], precision[YY] = xx, xy, yy
    sums.weighted_residual[0], sums.weighted_residual[1] = xx * x_m + xy * y_m, xy * x_m + yy * y_m


@internal_kernel
def _compare_step(
    slot: Block, track: Block, token: Block, innovation: PositionInnovation, parameters: Record
) -> Vector:
    """Return the relative excess of the squared change of the sensor's error, or 0 if unknown."""
    precision = invert_covariance(token.xx_m2, token.xy_m2, token.yy_m2)
    distance = project_covariance(*precision, innovation.step_x_m, innovation.step_y_m)
    expected = 4 * innovation.position_weight * parameters.step_variance_scale
    is_informative = (innovation.position_weight < 1) & (slot.estimate.along_sigma_m_s < 0.5)
    is_informative &= track.modality_mask & (CAMERA_MASK | RADAR_MASK) == token.modality_mask
    is_informative &= slot.estimate.existence > 0.5
    return is_informative * (min(distance / expected, _MAX_STEP_RATIO) - 1)


@internal_kernel
def _measure_surprise(
    innovation: PositionInnovation, covariance: Covariance, added_m2: Value
) -> Vector:
    """Return the squared Mahalanobis distance, with added_m2 more variance on each axis."""
    xx, xy, yy = covariance
    precision = invert_covariance(xx + added_m2, xy, yy + added_m2)
    return abs(project_covariance(*precision, innovation.x_m, innovation.y_m))


@internal_kernel
def _compute_manoeuvre_variance(slot: Block, interval_s: Vector) -> Vector:
    """Return the variance of the offset that a start or a stop causes between two images.

    The slot's covariance is mostly that of its current mode, for which a start is an outlier.
    """
    shortest_s, longest_s = _SLOW_IMAGE_INTERVALS_S
    is_slow = (interval_s > shortest_s) & (interval_s < longest_s)
    offset_m = is_slow * _MANOEUVRE_SIGMA_M_S * interval_s
    return offset_m * offset_m * (1 - slot.estimate.class_probabilities[PEDESTRIAN])


@internal_kernel
def _add_position(
    sums: Block, slot: Block, track: Block, token: Block, track_age_s: Vector, parameters: Record
) -> None:
    innovation = compute_position_innovation(slot, track, token, track_age_s, parameters)
    covariance = compute_innovation_covariance(slot, token, innovation)
    surprise = _measure_surprise(innovation, covariance, 0.0)
    sums.features.position_surprise = (min(surprise, _MAX_SURPRISE_INPUT) - 2) / 8
    manoeuvre_m2 = _compute_manoeuvre_variance(slot, track_age_s - token.age_s)
    surprise = _measure_surprise(innovation, covariance, parameters.reads_detections * manoeuvre_m2)
    inflation = max(1.0, surprise / parameters.position_outlier_threshold)
    noise_scale = innovation.noise_scale * inflation * inflation
    sums.step_excess = _compare_step(slot, track, token, innovation, parameters)

    # Two measurements with independent noise: x, and y minus its regression on x.
    weights, slope = allocate_rows(STATE_SIZE), token.xy_m2 / token.xx_m2
    weights[X], weights[VX] = innovation.position_weight, innovation.velocity_weight
    weights[AX] = innovation.acceleration_weight
    add_measurement(sums, weights, X, HEADING, innovation.x_m, 1 / (noise_scale * token.xx_m2))
    for first in (X, VX, AX):
        weights[first], weights[first + 1] = -slope * weights[first], weights[first]
    variance = noise_scale * (token.yy_m2 - slope * token.xy_m2)
    add_measurement(
        sums, weights, X, HEADING, innovation.y_m - slope * innovation.x_m, 1 / variance
    )

    # An outlier does not persist, so the next token is differenced against a clipped value.
    excess = 1 - 1 / inflation
    track.x_m, track.y_m = token.x_m - excess * innovation.x_m, token.y_m - excess * innovation.y_m
    track.position_variance_m2 = token.xx_m2 + token.yy_m2
    x_m = innovation.residual_x_m - excess * innovation.x_m
    y_m = innovation.residual_y_m - excess * innovation.y_m
    _add_position_summary(sums, token, x_m, y_m)
    range_m, bearing_m = rotate_vector(x_m, y_m, token.unit_x, -token.unit_y)
    # While the slot's own position is uncertain, a residual says little about the sensor.
    slot_m2 = project_variance(slot, X, token.unit_x, token.unit_y)
    gain = parameters.bias_gain * sums.features.novelty
    gain *= track.position_variance_m2 / (track.position_variance_m2 + 2 * slot_m2)
    track.range_bias_m += gain * (parameters.bias_share * range_m - track.range_bias_m)
    track.bearing_bias_m += gain * (parameters.bias_share * bearing_m - track.bearing_bias_m)


@internal_kernel
def _add_radial_speed(
    sums: Block,
    slot: Block,
    track: Block,
    token: Block,
    track_age_s: Vector,
    correlation: Vector,
    parameters: Record,
) -> None:
    has_speed = token.speed_variance < MAX_VARIANCE
    factor = correlation * token.speed_share * (track.modality_mask & _HAS_SPEED != 0)
    unit_x, unit_y = compute_line_of_sight(token, *compute_past_position(slot, token.age_s))
    past_x, past_y = compute_line_of_sight(token, *compute_past_position(slot, track_age_s))
    residual = token.radial_speed_m_s - predict_radial_speed(slot, unit_x, unit_y, token.age_s)
    past_residual = track.radial_speed_m_s - predict_radial_speed(slot, past_x, past_y, track_age_s)
    innovation = residual - factor * past_residual
    weights = allocate_rows(STATE_SIZE)
    weights[VX], weights[VY] = unit_x - factor * past_x, unit_y - factor * past_y
    lag_s = min(token.age_s, MAX_RATE_DURATION_S)
    past_lag_s = factor * min(track_age_s, MAX_RATE_DURATION_S)
    weights[AX] = past_lag_s * past_x - lag_s * unit_x
    weights[AY] = past_lag_s * past_y - lag_s * unit_y

    # The line of sight is known only as well as the slot's position.
    tangential = rotate_vector(slot.state[VX], slot.state[VY], unit_x, -unit_y)[1]
    across_m2 = project_variance(slot, X, -unit_y, unit_x) + slot.bias_variance_m2
    noise = token.speed_variance * (1 - factor * factor)
    noise += across_m2 * ((1 - factor) * tangential / (token.range_m + 0.1)) ** 2
    variance = noise + project_variance(slot, VX, weights[VX], weights[VY])
    surprise = innovation**2 / (variance + parameters.speed_jump_variance)
    inflation = max(1.0, surprise / parameters.motion_outlier_threshold)
    noise += (inflation - 1) * (variance + parameters.speed_jump_variance) * inflation
    add_measurement(sums, weights, VX, HEADING, innovation, has_speed / noise)
    track.radial_speed_m_s = token.radial_speed_m_s - (1 - 1 / inflation) * innovation

    features = sums.features
    along, across = rotate_vector(unit_x, unit_y, slot.cosine, -slot.sine)
    residual = has_speed * 2 * clip_magnitude(residual, 1.5)
    surprise = min(innovation**2 / variance, _MAX_SURPRISE_INPUT)
    features.speed_surprise = has_speed * (surprise - 1) / 8
    features.radial_speed = min(abs(token.radial_speed_m_s), 1.5)
    features.speed_residual_along = along * residual
    features.speed_residual_across = across * residual
    features.speed_weight_along = has_speed * along * along


@internal_kernel
def _replace_implausible_heading(slot: Block, token: Block) -> None:
    """Give the token the course of its driving vehicle, if its heading implies a skid."""
    cosine, sine = compute_direction(token.heading_rad)
    along, across = rotate_vector(slot.state[VX], slot.state[VY], cosine, -sine)
    is_driving = abs(slot.direction_evidence) >= DRIVEN_DIRECTION_EVIDENCE
    is_driving &= along * along + across * across > _MIN_DRIVING_SPEED_M_S**2
    is_replaced = is_driving & (abs(across) > _MAX_SLIP_TANGENT * abs(along))
    is_replaced &= token.heading_variance < MAX_VARIANCE
    course_rad = compute_angle(slot.state[VX], slot.state[VY])
    token.heading_rad = select_lanes(is_replaced, course_rad, token.heading_rad)
    token.heading_variance = select_lanes(is_replaced, _COURSE_VARIANCE, token.heading_variance)
    token.heading_share *= ~is_replaced


@internal_kernel
def _add_heading(
    sums: Block,
    slot: Block,
    track: Block,
    token: Block,
    track_age_s: Vector,
    correlation: Vector,
    parameters: Record,
) -> None:
    """Measure the axis of the body, and vote on its direction: detectors confuse front and back."""
    has_heading = token.heading_variance < MAX_VARIANCE
    factor = correlation * token.heading_share * (track.modality_mask & _HAS_HEADING != 0)
    heading_rad, yaw_rate = slot.state[HEADING], slot.state[YAW_RATE]
    lag_s, past_lag_s = min(token.age_s, MAX_RATE_DURATION_S), min(track_age_s, MAX_RATE_DURATION_S)
    turn_rad = wrap_angle(token.heading_rad - heading_rad + lag_s * yaw_rate)
    residual = wrap_axis_angle(turn_rad)
    past_residual = wrap_axis_angle(track.heading_rad - heading_rad + past_lag_s * yaw_rate)
    # The residual jumps by pi where it wraps, which is not a change of the error.
    factor *= abs(residual - past_residual) < math.pi / 2
    innovation = residual - factor * past_residual
    weights = allocate_rows(STATE_SIZE)
    weights[HEADING], weights[YAW_RATE] = 1 - factor, factor * past_lag_s - lag_s
    noise = (1 - factor * factor) * token.heading_variance
    variance = noise + slot.heading_variance
    variance += _PEDESTRIAN_TURN_VARIANCE * slot.estimate.class_probabilities[PEDESTRIAN]
    inflation = max(1.0, innovation**2 / (variance * parameters.motion_outlier_threshold))
    precision = has_heading / (noise * inflation * inflation)
    add_measurement(sums, weights, HEADING, YAW_RATE + 1, innovation, precision)
    track.heading_rad = token.heading_rad

    sums.heading_count = has_heading
    vote = clip_magnitude(3 * (1 - abs(turn_rad) / (math.pi / 2)), 1.0)
    sums.direction_evidence = has_heading * sums.features.novelty * vote
    surprise = min(residual**2 / token.heading_variance, _MAX_SURPRISE_INPUT)
    sums.features.heading_surprise = has_heading * (surprise - 1) / 8
    sums.features.heading_residual = has_heading * 2 * clip_magnitude(residual, 1.0)


@internal_kernel
def _add_evidence(
    sums: Block, track: Block, token: Block, interval_s: Vector, parameters: Record
) -> None:
    """Add class and objectness evidence, weighted by the token's worth in independent ones."""
    correlation = compute_exp(-interval_s / parameters.evidence_correlation_s)
    independence = (1 - correlation) / (1 + correlation)
    has_new_sensor = token.modality_mask & track.modality_mask != token.modality_mask
    novelty = select_lanes(has_new_sensor, math.sqrt(independence), independence)
    features, evidence = sums.features, sums.evidence
    for index in range(CLASS_COUNT):
        evidence.classes[index] = novelty * token.class_evidence[index]
        features.token_classes[index] = evidence.classes[index] / 4
    is_camera, is_radar = token.modality_mask == CAMERA_MASK, token.modality_mask == RADAR_MASK
    is_dual = ~(is_camera | is_radar)
    objectness = token.objectness_evidence + parameters.objectness_offset
    evidence.objectness = novelty * objectness
    evidence.objectness_prior = novelty * (token.objectness - token.objectness_evidence)
    evidence.camera_weight, features.camera_count = novelty * is_camera, is_camera / 2
    evidence.radar_weight, features.radar_count = novelty * is_radar, is_radar / 2
    evidence.dual_weight, features.dual_count = novelty * is_dual, is_dual / 2
    features.objectness = clip_magnitude(objectness, 3.0) / 4
    features.novelty, features.ambiguity = novelty, 2 * (1 - token.probability)
    features.new_link_count = track.modality_mask == 0


@internal_kernel
def measure_block(
    sums: Block, slot: Block, track: Block, token: Block, frame: int, parameters: Record
) -> None:
    """Fill the zeroed sums from one token per lane, and advance its sensor track."""
    track_age_s = get_track_age(track, token, frame)
    interval_s = track_age_s - token.age_s
    _add_evidence(sums, track, token, interval_s, parameters)
    # Over a longer gap, the change of the motion would hide that of the error.
    correlation = compute_exp(-interval_s / parameters.motion_correlation_s)
    correlation *= track_age_s <= MAX_RATE_DURATION_S + 0.02
    if parameters.reads_detections:
        _replace_implausible_heading(slot, token)
    _add_heading(sums, slot, track, token, track_age_s, correlation, parameters)
    _add_radial_speed(sums, slot, track, token, track_age_s, correlation, parameters)
    _add_position(sums, slot, track, token, track_age_s, parameters)
    add_size_measurement(sums, track, token)
    track.frame, track.age_s = frame, token.age_s
    track.modality_mask = token.modality_mask | _HAS_SPEED * (token.speed_variance < MAX_VARIANCE)
    track.modality_mask |= _HAS_HEADING * (token.heading_variance < MAX_VARIANCE)


@internal_kernel
def _count_anomaly(pole: Record, features: Record) -> None:
    is_anomaly = features.new_link_count + (features.position_surprise > 1) > 0
    tolerated_rate = _ANOMALY_RATE_FACTOR * pole.anomaly_rate + _ANOMALY_RATE_MARGIN
    pole.anomaly_excess = max(0.0, pole.anomaly_excess + is_anomaly - tolerated_rate)
    pole.anomaly_rate += _ANOMALY_RATE_GAIN * (is_anomaly + 1e-6 - pole.anomaly_rate)


@internal_kernel
def sum_block(workspace: Workspace, rows: NDArray[np.int32]) -> None:
    """Add at most LANE_COUNT assigned tokens to the sums, and learn their sensors' errors."""
    table, poles, tokens, terms = (
        workspace.table,
        workspace.poles,
        workspace.tokens,
        workspace.terms,
    )
    frame, parameters = table.counters[0].frame, table.parameters[0]
    token = load_records(tokens, gather_vector(rows, get_block_rows(0, len(rows))))
    slot = load_fields(table.slots, token.slot_index, "estimate", "covariance")
    track, sums = (
        load_records(table.sensor_tracks, token.track_row),
        allocate_records(SUM_DTYPE),
    )
    interval_s = get_track_age(track, token, frame) - token.age_s
    sample_mask = pack_mask((track.modality_mask != 0) & (interval_s < MAX_SAMPLE_INTERVAL_S))
    measure_block(sums, slot, track, token, frame, parameters)
    store_block(table.sensor_tracks, token.track_row, track)
    store_block(terms, get_block_rows(0, LANE_COUNT), sums)
    for lane in range(len(rows)):
        source = tokens[rows[lane]]
        add_record(table.sums[source.slot_index], terms[lane])
        pole, features = poles[source.pole_row], terms[lane].features
        _count_anomaly(pole, features)
        own_slot = table.slots[source.slot_index]
        if parameters.reads_detections:
            own_slot.is_deferred &= features.position_surprise <= 1
            if sample_mask >> lane & 1 and source.survey_variance_m2 == 0:
                distance = 8 * features.position_surprise + 2  # See _add_position.
                update_noise_scale(pole, source, own_slot, distance, frame)
        else:
            if table.sums[source.slot_index].evidence.objectness > MAX_DEFERRED_EVIDENCE:
                own_slot.is_deferred &= own_slot.estimate.existence >= DOUBTFUL_EXISTENCE
            lowest, highest = _LOG_ERROR_RATE_RANGE
            log_rate = pole.log_error_rate + _ERROR_RATE_GAIN * terms[lane].step_excess
            pole.log_error_rate = min(max(log_rate, lowest), highest)
