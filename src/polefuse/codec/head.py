"""The token head: scores to calibrated fields, and fields to measurements with covariance."""

import math
from typing import Final, NamedTuple

import numpy as np
from numba import literal_unroll
from numpy.typing import NDArray

from polefuse.codec.measurements import (
    HEADING_COLUMN,
    POSITION_COLUMN,
    SPEED_COLUMN,
    XX,
    XY,
    YY,
    Measurements,
)
from polefuse.codec.readout import (
    BEARING_COS_SCORE,
    BEARING_SIN_SCORE,
    FIRST_CLASS_SCORE,
    FIRST_FLAG_SCORE,
    FLAG_COUNT,
    HEADING_COS_SCORE,
    HEADING_SIN_SCORE,
    LENGTH_SCORE,
    MODALITY_COUNT,
    OBJECTNESS_SCORE,
    RADIAL_NOISE_SCORE,
    SCORE_COUNT,
    SPEED_SCORE,
    TANGENTIAL_NOISE_SCORE,
    WIDTH_SCORE,
    X_SCORE,
    Y_SCORE,
    Readout,
    compute_scores,
)
from polefuse.constants import CLASS_COUNT
from polefuse.jit import inline_kernel, internal_kernel, kernel
from polefuse.simd.arrays import (
    gather_vector,
    get_block_rows,
    load_vector,
    prefetch_rows,
    scatter_vector,
    store_vector,
)
from polefuse.simd.blocks import Block, allocate_rows, load_rows, store_block
from polefuse.simd.functions import compute_angle, compute_direction, compute_exp
from polefuse.simd.vectors import LANE_COUNT, Mask, Vector, convert_to_int32, select_lanes

# A group is a set of flags, as a bit mask. Calibration and noise are fitted per group.
GROUP_COUNT: Final = 1 << FLAG_COUNT
UNUSED_GROUP: Final = 0

# Columns of the field matrix: m, rad, rad, m/s, two logarithms of metres, two logarithms of a
# factor on range_noise, then log-likelihood ratios. Sensor errors are independent along these
# axes, so each field can be quantized alone.
RANGE_FIELD, BEARING_FIELD, HEADING_FIELD, SPEED_FIELD, LENGTH_FIELD, WIDTH_FIELD = range(6)
RADIAL_NOISE_FIELD, TANGENTIAL_NOISE_FIELD, OBJECTNESS_FIELD, FIRST_CLASS_FIELD = range(6, 10)
FIELD_COUNT: Final = FIRST_CLASS_FIELD + CLASS_COUNT

RADIAL_AXIS, TANGENTIAL_AXIS = range(2)
LONGITUDINAL_NOISE, LATERAL_NOISE, HEADING_NOISE, SPEED_NOISE, BEARING_NOISE = range(5)
LENGTH_NOISE, WIDTH_NOISE = range(5, 7)
CLASS_NOISE_COUNT: Final = 7
_CLASS_NOISE_WIDTH: Final = CLASS_COUNT * CLASS_NOISE_COUNT
_RANGE_NOISE_WIDTH: Final = 2 * 3

RANGE_KNOT_SPACING_M: Final = 4.0
RANGE_KNOT_COUNT: Final = 32
# No label file is large enough to support stronger evidence from one token.
MAX_OBJECTNESS_LOG_RATIO: Final = 6.0
MIN_CLASS_LOG_LIKELIHOOD: Final = -16.0
MIN_LOG_NOISE_FACTOR: Final = -7.0
MAX_LOG_NOISE_FACTOR: Final = 4.0
MIN_LOG_SIZE: Final = math.log(0.1)
MAX_LOG_SIZE: Final = math.log(50.0)
# A coarser code gives the typical size of the class. It would repeat in every frame, so fusion
# must not accumulate it as a measurement.
_MAX_SIZE_QUANTIZATION_VARIANCE: Final = 0.18**2


class TokenHead(NamedTuple):
    """Everything that is fitted to turn a token into a measurement."""

    readout: Readout
    is_measured: NDArray[np.bool_]  # [group, field]; all false for a group absent from the labels
    calibration: NDArray[np.float32]  # [group, score + 1, score]: an affine map, bias last
    objectness_by_range: NDArray[np.float32]  # [group, knot], piecewise linear
    class_prior: NDArray[np.float32]  # [group, class]
    range_noise: NDArray[np.float32]  # [group, axis, 3]: variance = c0 + c1 range + c2 range^2
    class_noise: NDArray[np.float32]  # [group, class, CLASS_NOISE_COUNT], variances
    modality_masks: NDArray[np.int64]  # [group], one bit per modality


class TokenFields(NamedTuple):
    """The part of each token that fusion needs. A field that is not measured is 0."""

    groups: NDArray[np.int64]  # [token]
    values: NDArray[np.float32]  # [token, field]
    quantization_variances: NDArray[np.float32]  # [token, field]


@internal_kernel
def _classify_group(scores: NDArray[np.float32], row: int, tolerance: NDArray[np.float32]) -> int:
    group = 0
    is_valid = True
    for index in range(FLAG_COUNT):
        score = scores[row, FIRST_FLAG_SCORE + index]
        flag = int(score > 0.5)
        group |= flag << index
        is_valid &= abs(score - flag) <= tolerance[index]
    return group if is_valid else UNUSED_GROUP


@internal_kernel
def _calibrate_scores(calibration: NDArray[np.float32], scores: NDArray[np.float32]) -> None:
    """Apply one group's calibration to one token's scores. Those before the flags fit a vector."""
    total = load_vector(calibration, SCORE_COUNT * SCORE_COUNT)
    for score in range(FIRST_FLAG_SCORE):
        total += load_vector(calibration, score * SCORE_COUNT) * scores[score]
    store_vector(scores, 0, total)


@internal_kernel
def _is_measured(is_measured: NDArray[np.bool_], groups: Vector, field: int) -> Mask:
    group_mask = 0
    for group in range(GROUP_COUNT):
        group_mask |= is_measured[group, field] << group
    return group_mask >> groups & 1 != 0


@internal_kernel
def _convert_scores(
    is_measured: NDArray[np.bool_], groups: Vector, scores: Block, values: Block
) -> None:
    x_m, y_m = scores[X_SCORE], scores[Y_SCORE]
    has_range = _is_measured(is_measured, groups, RANGE_FIELD)
    values[RANGE_FIELD] = math.sqrt(x_m * x_m + y_m * y_m)
    values[BEARING_FIELD] = compute_angle(
        select_lanes(has_range, x_m, scores[BEARING_COS_SCORE]),
        select_lanes(has_range, y_m, scores[BEARING_SIN_SCORE]),
    )
    values[HEADING_FIELD] = compute_angle(scores[HEADING_COS_SCORE], scores[HEADING_SIN_SCORE])
    values[SPEED_FIELD], values[OBJECTNESS_FIELD] = scores[SPEED_SCORE], scores[OBJECTNESS_SCORE]
    values[LENGTH_FIELD], values[WIDTH_FIELD] = scores[LENGTH_SCORE], scores[WIDTH_SCORE]
    values[RADIAL_NOISE_FIELD] = scores[RADIAL_NOISE_SCORE]
    values[TANGENTIAL_NOISE_FIELD] = scores[TANGENTIAL_NOISE_SCORE]
    largest_logit = scores[FIRST_CLASS_SCORE]
    for class_index in range(CLASS_COUNT):
        largest_logit = max(largest_logit, scores[FIRST_CLASS_SCORE + class_index])
    for class_index in range(CLASS_COUNT):
        margin = scores[FIRST_CLASS_SCORE + class_index] - largest_logit
        values[FIRST_CLASS_FIELD + class_index] = max(margin, MIN_CLASS_LOG_LIKELIHOOD)
    for field in range(FIELD_COUNT):
        values[field] = select_lanes(_is_measured(is_measured, groups, field), values[field], 0.0)


@kernel
def read_fields(head: TokenHead, readout: Readout, inputs: NDArray[np.float32]) -> TokenFields:
    """Apply readout to inputs [token, width] and calibrate the scores."""
    scores, count = compute_scores(readout, inputs), len(inputs)
    groups, values = np.empty(count, np.int64), np.empty((count, FIELD_COUNT), np.float32)
    variances = np.empty((count, FIELD_COUNT), np.float32)
    _fill_fields(head, readout.modality_tolerance, scores, TokenFields(groups, values, variances))
    return TokenFields(groups, values, variances)


@internal_kernel
def _fill_fields(
    head: TokenHead,
    tolerance: NDArray[np.float32],
    scores: NDArray[np.float32],
    fields: TokenFields,
) -> None:
    for row in range(len(scores)):
        group = _classify_group(scores, row, tolerance)
        fields.groups[row] = group if head.is_measured[group, OBJECTNESS_FIELD] else UNUSED_GROUP
        _calibrate_scores(head.calibration[group], scores[row])
    for start in range(0, len(scores), LANE_COUNT):
        rows, values = get_block_rows(start, len(scores)), allocate_rows(FIELD_COUNT)
        store_block(fields.quantization_variances, rows, values)
        groups = gather_vector(fields.groups, rows)
        _convert_scores(head.is_measured, groups, load_rows(scores, rows, SCORE_COUNT), values)
        store_block(fields.values, rows, values)


@kernel
def allocate_measurements(token_count: int) -> Measurements:
    """Return token_count undefined rows."""
    return Measurements(
        np.empty(token_count, np.float32),
        np.empty((token_count, MODALITY_COUNT), np.bool_),
        np.empty((token_count, CLASS_COUNT), np.float32),
        np.empty((token_count, 2), np.float32),
        np.empty((token_count, 3), np.float32),
        np.empty(token_count, np.float32),
        np.empty(token_count, np.float32),
        np.empty(token_count, np.float32),
        np.empty(token_count, np.float32),
        np.empty(token_count, np.float32),
        np.empty(token_count, np.float32),
        np.empty((token_count, 3), np.float32),
        np.empty((token_count, 2), np.float32),
        np.empty((token_count, 2), np.float32),
        np.empty(token_count, np.float32),
    )


@internal_kernel
def _clip_objectness(log_ratios: Vector) -> Vector:
    return min(max(log_ratios, -MAX_OBJECTNESS_LOG_RATIO), MAX_OBJECTNESS_LOG_RATIO)


@internal_kernel
def _compute_objectness(table: NDArray[np.float32], groups: Vector, values: Block) -> Vector:
    """Add the range term after decoding, so that no bits are spent on it."""
    coordinate = min(max(0.0, values[RANGE_FIELD] / RANGE_KNOT_SPACING_M), RANGE_KNOT_COUNT - 1.0)
    knot = min(convert_to_int32(coordinate), RANGE_KNOT_COUNT - 2)
    lower = gather_vector(table, groups * RANGE_KNOT_COUNT + knot)
    upper = gather_vector(table, groups * RANGE_KNOT_COUNT + knot + 1)
    range_term = lower + (coordinate - knot) * (upper - lower)
    return _clip_objectness(values[OBJECTNESS_FIELD] + range_term)


@internal_kernel
def _average_class_noise(prior: Block, class_noise: Block, values: Block, noise: Block) -> None:
    """Average the class-dependent variances over each token's class posterior."""
    weight_sum = 0.0
    for class_index in range(CLASS_COUNT):
        weight = prior[class_index] * compute_exp(values[FIRST_CLASS_FIELD + class_index])
        weight_sum += weight
        for column in range(CLASS_NOISE_COUNT):
            noise[column] += weight * class_noise[class_index * CLASS_NOISE_COUNT + column]
    for column in range(CLASS_NOISE_COUNT):
        noise[column] /= weight_sum


@internal_kernel
def _add_covariance(covariance: Block, along: Vector, across: Vector, angle_rad: Vector) -> None:
    """Add the variances along and across a direction to xx, xy and yy."""
    cosine, sine = compute_direction(angle_rad)
    covariance[XX] += along * cosine * cosine + across * sine * sine
    covariance[XY] += (along - across) * cosine * sine
    covariance[YY] += along * sine * sine + across * cosine * cosine


@internal_kernel
def _compute_covariance(
    range_noise: Block, noise: Block, values: Block, added: Block, covariance: Block
) -> None:
    range_m, variances = values[RANGE_FIELD], allocate_rows(2)
    variances[RADIAL_AXIS] = added[RANGE_FIELD]
    variances[TANGENTIAL_AXIS] = added[BEARING_FIELD] * range_m * range_m
    for axis in range(2):
        slope = range_noise[3 * axis + 1] + range_noise[3 * axis + 2] * range_m
        log_factor = values[RADIAL_NOISE_FIELD + axis]
        factor = compute_exp(min(max(log_factor, MIN_LOG_NOISE_FACTOR), MAX_LOG_NOISE_FACTOR))
        variances[axis] += factor * (range_noise[3 * axis] + slope * range_m)
    radial, tangential = variances[RADIAL_AXIS], variances[TANGENTIAL_AXIS]
    _add_covariance(covariance, radial, tangential, values[BEARING_FIELD])
    along, across = noise[LONGITUDINAL_NOISE], noise[LATERAL_NOISE]
    _add_covariance(covariance, along, across, values[HEADING_FIELD])


@internal_kernel
def _store_values(out: Measurements, rows: Vector, masks: Vector, values: Block) -> None:
    for modality in range(MODALITY_COUNT):
        scatter_vector(out.modalities, rows * MODALITY_COUNT + modality, masks >> modality & 1 != 0)
    position, classes = allocate_rows(2), allocate_rows(CLASS_COUNT)
    for class_index in range(CLASS_COUNT):
        classes[class_index] = values[FIRST_CLASS_FIELD + class_index]
    store_block(out.class_log_likelihood, rows, classes)
    cosine, sine = compute_direction(values[BEARING_FIELD])
    position[0], position[1] = values[RANGE_FIELD] * cosine, values[RANGE_FIELD] * sine
    store_block(out.position_xy_m, rows, position)
    scatter_vector(out.heading_rad, rows, values[HEADING_FIELD])
    scatter_vector(out.bearing_rad, rows, values[BEARING_FIELD])
    scatter_vector(out.radial_speed_m_s, rows, values[SPEED_FIELD])


@internal_kernel
def _store_variance_rows(
    out: Measurements, rows: Vector, covariance: Block, range_m: Vector, added: Block, floors: Block
) -> None:
    covariance[XX] += floors[RANGE_FIELD]
    covariance[XY] *= floors[RANGE_FIELD] == 0
    covariance[YY] += floors[RANGE_FIELD]
    store_block(out.position_covariance_m2, rows, covariance)
    variances = allocate_rows(3)
    variances[POSITION_COLUMN] = (added[RANGE_FIELD] + added[BEARING_FIELD] * range_m**2) / 2
    variances[HEADING_COLUMN], variances[SPEED_COLUMN] = added[HEADING_FIELD], added[SPEED_FIELD]
    store_block(out.quantization_variances, rows, variances)


@internal_kernel
def _store_sizes(
    out: Measurements, rows: Vector, values: Block, noise: Block, added: Block, floors: Block
) -> None:
    sizes, variances = allocate_rows(2), allocate_rows(2)
    for axis in range(2):
        field = LENGTH_FIELD + axis
        sizes[axis] = compute_exp(min(max(values[field], MIN_LOG_SIZE), MAX_LOG_SIZE))
        variance = (floors[field] + noise[LENGTH_NOISE + axis] + added[field]) * sizes[axis] ** 2
        is_resolved = added[field] < _MAX_SIZE_QUANTIZATION_VARIANCE
        variances[axis] = select_lanes(is_resolved, variance, math.inf)
    store_block(out.size_m, rows, sizes)
    store_block(out.size_variance_m2, rows, variances)


@internal_kernel
def _prefetch_measurements(out: Measurements, start: int) -> None:
    """Stores retire in order, so without this they would miss the cache one at a time."""
    for column in literal_unroll(out):
        prefetch_rows(column, start, LANE_COUNT)


@internal_kernel
def fill_measurements(
    head: TokenHead, fields: TokenFields, out_rows: NDArray[np.int64], out: Measurements
) -> None:
    """Write Cartesian measurements, whose variances are sensor noise plus quantization noise."""
    for start in range(0, len(out_rows), LANE_COUNT):
        _prefetch_measurements(out, out_rows[start] + LANE_COUNT)
        sources = get_block_rows(start, len(out_rows))
        rows, groups = gather_vector(out_rows, sources), gather_vector(fields.groups, sources)
        values = load_rows(fields.values, sources, FIELD_COUNT)
        added = load_rows(fields.quantization_variances, sources, FIELD_COUNT)
        floors = allocate_rows(FIELD_COUNT)  # of each field's variance
        for field in range(OBJECTNESS_FIELD):
            is_measured = _is_measured(head.is_measured, groups, field)
            added[field] = select_lanes(is_measured, added[field], 0.0)
            floors[field] = select_lanes(is_measured, 0.0, math.inf)
        has_range = floors[RANGE_FIELD] == 0
        values[RANGE_FIELD] *= has_range
        _store_values(out, rows, gather_vector(head.modality_masks, groups), values)
        objectness = _compute_objectness(head.objectness_by_range, groups, values)
        scatter_vector(out.objectness_log_ratio, rows, objectness)
        scatter_vector(out.objectness_evidence, rows, _clip_objectness(values[OBJECTNESS_FIELD]))

        noise = allocate_rows(CLASS_NOISE_COUNT)
        prior = load_rows(head.class_prior, groups, CLASS_COUNT)
        class_noise = load_rows(head.class_noise, groups, _CLASS_NOISE_WIDTH)
        _average_class_noise(prior, class_noise, values, noise)
        range_noise = load_rows(head.range_noise, groups, _RANGE_NOISE_WIDTH)
        covariance = allocate_rows(3)
        _compute_covariance(range_noise, noise, values, added, covariance)
        _store_variance_rows(out, rows, covariance, values[RANGE_FIELD], added, floors)
        _store_sizes(out, rows, values, noise, added, floors)
        floors[BEARING_FIELD] = select_lanes(has_range, math.inf, floors[BEARING_FIELD])
        for variances, column, field in (
            (out.heading_variance_rad2, HEADING_NOISE, HEADING_FIELD),
            (out.radial_speed_variance_m2_s2, SPEED_NOISE, SPEED_FIELD),
            (out.bearing_variance_rad2, BEARING_NOISE, BEARING_FIELD),
        ):
            scatter_vector(variances, rows, floors[field] + noise[column] + added[field])


@inline_kernel
def build_measurements(head: TokenHead, fields: TokenFields) -> Measurements:
    """Return the measurements of fields."""
    measurements = allocate_measurements(len(fields.groups))
    fill_measurements(head, fields, np.arange(len(fields.groups)), measurements)
    return measurements
