"""Puts a batch of measurements into sector coordinates, in an order that their values decide."""

import math
from typing import Final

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
from polefuse.constants import CAMERA, CLASS_COUNT, RADAR
from polefuse.fusion.geometry import clip_magnitude, rotate_covariance, rotate_vector
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import CLASS_PRIOR, RecordArray
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import (
    gather_vector,
    get_block_rows,
    load_vector,
    prefetch_rows,
    store_vector,
)
from polefuse.simd.blocks import Block, allocate_records, load_fields, load_rows, store_block
from polefuse.simd.functions import compute_exp, compute_log
from polefuse.simd.lanes import get_lane
from polefuse.simd.vectors import (
    LANE_COUNT,
    Value,
    Vector,
    convert_to_int32,
    find_lowest_bit,
    get_lane_indices,
    reinterpret_bits,
    select_lanes,
)

CAMERA_MASK: Final = 1 << CAMERA
RADAR_MASK: Final = 1 << RADAR

# Measurements beyond these limits come from corrupt tokens and are not used.
_MAX_RANGE_M: Final = 360.0  # of |x| + |y|, which admits 250 m in every direction
_MAX_SPEED_M_S: Final = 70.0
MAX_VARIANCE: Final = 400.0
_MIN_VARIANCE: Final = 1e-3
_MAX_CORRELATION: Final = 0.99

_SIZE_RANGE_M: Final = (0.1, 60.0)

NO_TRACK: Final = -1
_HASH_MULTIPLIER: Final = 0x2C1B3C6D

Batch = tuple[NDArray[np.int64], NDArray[np.int64], Measurements]  # pole rows, token indices

TOKEN_DTYPE: Final = np.dtype(
    [
        *((name, np.int32) for name in ("pole_row", "index", "slot_index")),
        ("sensor_index", np.int32),  # 1 if only the radar sees the candidate, and otherwise 0
        ("track_row", np.int32),  # of SlotTable.sensor_tracks, or NO_TRACK if it is not fused
        ("is_repeat", np.int32),  # a further view of a long vehicle from the same sensor
        ("probability", np.float32),  # that the token belongs to slot_index
        *((name, np.float32) for name in ("x_m", "y_m", "xx_m2", "xy_m2", "yy_m2")),
        *((name, np.float32) for name in ("range_m", "unit_x", "unit_y")),  # from the pole
        *((name, np.float32) for name in ("age_s", "surface_share", "error_rate")),  # of the pole
        # A heading or a speed that is not measured is 0, with MAX_VARIANCE.
        *((name, np.float32) for name in ("heading_rad", "heading_variance")),
        *((name, np.float32) for name in ("radial_speed_m_s", "speed_variance")),
        # The share of each variance that is sensor error, which unlike quantization noise is
        # correlated in time.
        *((name, np.float32) for name in ("position_share", "heading_share", "speed_share")),
        ("modality_mask", np.int32),
        ("objectness", np.float32),
        ("class_ratios", np.float32, CLASS_COUNT),  # likelihood over its mean under CLASS_PRIOR
        ("class_evidence", np.float32, CLASS_COUNT),  # log-likelihood minus its mean
        ("objectness_evidence", np.float32),
        *((name, np.float32, 2) for name in ("log_sizes", "log_size_variances")),  # length, width
        ("scatter_m2", np.float32),  # of its sensor, summed over both axes; see noise_floor.py
        ("noise_scale", np.float32),  # of its position variance in the filter; see noise_scale.py
        ("is_suspect", np.int32),  # see foreign_tokens.py
        ("survey_variance_m2", np.float32),  # the part of xx_m2 and yy_m2 that it adds
        *((name, np.float32) for name in ("sensor_xx_m2", "sensor_yy_m2")),  # before it did
    ]
)


@internal_kernel
def _rank_copy(measurements: Measurements, row: int) -> tuple[float, float, float, float]:
    """Return a key that is lowest for the most precise copy of a token."""
    return (
        measurements.quantization_variances[row, 0],
        measurements.position_xy_m[row, 0],
        measurements.position_xy_m[row, 1],
        measurements.quantization_variances[row, 1] + measurements.quantization_variances[row, 2],
    )


@internal_kernel
def index_batch(
    poles: RecordArray,
    pole_rows: NDArray[np.int64],
    token_indices: NDArray[np.int64],
    measurements: Measurements,
) -> None:
    """Set each pole's sent_mask, and its batch_rows to the best copy of each token."""
    for pole in poles:
        pole.sent_mask = 0
    for row in range(len(pole_rows)):
        pole_row, index = pole_rows[row], token_indices[row]
        pole = poles[np.uint64(pole_row)]
        is_first, other = not pole.sent_mask >> index & 1, np.int64(pole.batch_rows[index])
        if is_first or _rank_copy(measurements, row) < _rank_copy(measurements, int(other)):
            pole.batch_rows[index] = row
        pole.sent_mask |= 1 << index


@internal_kernel
def _extend_hash(value_hash: Value, value: Vector) -> Vector:
    return (value_hash ^ value_hash >> 15) * _HASH_MULTIPLIER + reinterpret_bits(value)


@internal_kernel
def _hash_tokens(measurements: Measurements, rows: Vector) -> Vector:
    """Return integers that differ between tokens with different values."""
    value_hash = reinterpret_bits(gather_vector(measurements.size_m, 2 * rows))
    for axis in range(2):
        value = gather_vector(measurements.position_xy_m, 2 * rows + axis)
        value_hash = _extend_hash(value_hash, value)
    value = gather_vector(measurements.objectness_log_ratio, rows)
    value += gather_vector(measurements.class_log_likelihood, CLASS_COUNT * rows)
    value += gather_vector(measurements.heading_rad, rows)
    value += gather_vector(measurements.radial_speed_m_s, rows)
    # The leading bits are a coarse position, so that consecutive views have a similar order.
    cell = clip_magnitude(gather_vector(measurements.position_xy_m, 2 * rows) / 2, 63.0)
    return convert_to_int32(cell) << 25 | _extend_hash(value_hash, value) >> 8 << 1


@internal_kernel
def _sort_rows(rows: NDArray[np.int32], hashes: NDArray[np.int32], out: NDArray[np.int32]) -> None:
    """Copy the first len(out) of rows to out, sorted by hashes. Both have LANE_COUNT more."""
    for start in range(0, len(out), LANE_COUNT):
        own_hashes, indices = load_vector(hashes, start), start + get_lane_indices()
        ranks = 0 * indices
        for other in range(len(out)):
            # Equal hashes keep their order. Hashes are even, so this cannot overflow.
            ranks += select_lanes(indices > other, own_hashes + 1, own_hashes) > hashes[other]
        for lane in range(min(len(out) - start, LANE_COUNT)):
            out[np.uint64(get_lane(ranks, lane))] = rows[np.uint64(start + lane)]


@internal_kernel
def sort_tokens(
    poles: RecordArray,
    measurements: Measurements,
    start: int,
    sorted_rows: NDArray[np.int32],
    scratch: NDArray[np.int32],
) -> int:
    """Append the batch rows of the tokens with a position to sorted_rows[:start]. Return its end.

    A pole's tokens are sorted_rows[pole.token_start:pole.token_end]. Their order depends on their
    values only. scratch has two rows, each with LANE_COUNT more elements than poles have tokens.
    """
    position, covariance = measurements.position_xy_m, measurements.position_covariance_m2
    rows, hashes, count = scratch[0], scratch[1], 0
    for pole in poles:
        pole.token_start, remaining_mask = start + count, pole.sent_mask
        while remaining_mask:
            index = find_lowest_bit(remaining_mask)
            remaining_mask &= remaining_mask - 1
            row = np.uint64(pole.batch_rows[index])
            rows[np.uint64(count)], pole.slot_indices[index] = row, NO_SLOT
            is_near = abs(position[row, 0]) + abs(position[row, 1]) < _MAX_RANGE_M
            count += is_near & (covariance[row, XX] + covariance[row, YY] < MAX_VARIANCE)
        pole.token_end = start + count
    for first in range(0, count, LANE_COUNT):
        block_rows = gather_vector(rows, get_block_rows(first, count))
        store_vector(hashes, first, _hash_tokens(measurements, block_rows))
    for pole in poles:
        first = pole.token_start - start
        _sort_rows(rows[first:], hashes[first:], sorted_rows[pole.token_start : pole.token_end])
    return start + count


@internal_kernel
def prefetch_measurements(measurements: Measurements, start: int, count: int) -> None:
    """Start loading count rows from start into the cache."""
    for column in literal_unroll(measurements):
        prefetch_rows(column, start, count)


@internal_kernel
def _convert_evidence(token: Block, measurements: Measurements, rows: Vector) -> None:
    modalities = measurements.modalities
    for modality in (CAMERA, RADAR):
        is_used = gather_vector(modalities, rows * modalities.shape[1] + modality)
        token.modality_mask |= is_used << modality
    token.sensor_index = token.modality_mask == RADAR_MASK
    token.objectness_evidence = gather_vector(measurements.objectness_evidence, rows)
    token.objectness = gather_vector(measurements.objectness_log_ratio, rows)
    log_likelihoods = load_rows(measurements.class_log_likelihood, rows, CLASS_COUNT)
    mean_likelihood = mean_log_likelihood = 0.0
    for index in range(CLASS_COUNT):
        token.class_ratios[index] = compute_exp(log_likelihoods[index])
        mean_likelihood += CLASS_PRIOR[index] * token.class_ratios[index]
        mean_log_likelihood += log_likelihoods[index] / CLASS_COUNT
    for index in range(CLASS_COUNT):
        token.class_ratios[index] /= mean_likelihood
        token.class_evidence[index] = log_likelihoods[index] - mean_log_likelihood


@internal_kernel
def _convert_position(token: Block, pole: Block, measurements: Measurements, rows: Vector) -> None:
    position = load_rows(measurements.position_xy_m, rows, 2)
    range_m = math.sqrt(position[0] ** 2 + position[1] ** 2 + _MIN_VARIANCE)
    token.range_m = max(pole.range_scale * range_m + pole.range_offset_m, range_m / 2)
    scale = token.range_m / range_m
    x_m, y_m = rotate_vector(scale * position[0], scale * position[1], pole.cosine, pole.sine)
    token.x_m, token.y_m = pole.x_m + x_m, pole.y_m + y_m
    token.unit_x, token.unit_y = x_m / token.range_m, y_m / token.range_m
    covariance = load_rows(measurements.position_covariance_m2, rows, 3)
    xx, yy = max(covariance[XX], _MIN_VARIANCE), max(covariance[YY], _MIN_VARIANCE)
    xy = clip_magnitude(covariance[XY], _MAX_CORRELATION * math.sqrt(xx * yy))
    quantization_m2 = gather_vector(measurements.quantization_variances, 3 * rows + POSITION_COLUMN)
    sensor_share = max(0.0, 1 - 2 * quantization_m2 / (xx + yy))
    scale = 1 + sensor_share * (pole.variance_scale - 1)
    token.position_share = sensor_share * pole.variance_scale / scale
    xx, xy, yy = rotate_covariance(xx, xy, yy, pole.cosine, pole.sine)
    token.xx_m2, token.xy_m2, token.yy_m2 = scale * xx, scale * xy, scale * yy


@internal_kernel
def _convert_motion(token: Block, pole: Block, measurements: Measurements, rows: Vector) -> None:
    heading_rad = gather_vector(measurements.heading_rad, rows)
    variance = gather_vector(measurements.heading_variance_rad2, rows) + _MIN_VARIANCE
    token.heading_rad = select_lanes(variance < MAX_VARIANCE, pole.heading_rad + heading_rad, 0.0)
    token.heading_variance = min(MAX_VARIANCE, variance)
    speed_m_s = gather_vector(measurements.radial_speed_m_s, rows)
    variance = gather_vector(measurements.radial_speed_variance_m2_s2, rows) + _MIN_VARIANCE
    has_speed = (abs(speed_m_s) < _MAX_SPEED_M_S) & (variance < MAX_VARIANCE)
    token.radial_speed_m_s = select_lanes(has_speed, speed_m_s, 0.0)
    token.speed_variance = select_lanes(has_speed, variance, MAX_VARIANCE)


@internal_kernel
def _convert_size(token: Block, measurements: Measurements, rows: Vector) -> None:
    sizes_m = load_rows(measurements.size_m, rows, 2)
    variances_m2 = load_rows(measurements.size_variance_m2, rows, 2)
    for axis in range(2):
        has_size = variances_m2[axis] < MAX_VARIANCE
        size_m = min(_SIZE_RANGE_M[1], max(_SIZE_RANGE_M[0], sizes_m[axis]))
        variance = min(1.0, variances_m2[axis] / size_m**2 + _MIN_VARIANCE)
        token.log_sizes[axis] = has_size * compute_log(size_m)
        token.log_size_variances[axis] = select_lanes(has_size, variance, MAX_VARIANCE)


@internal_kernel
def convert_block(
    poles: RecordArray,
    batch: Batch,
    lags_s: NDArray[np.float32],
    sorted_rows: NDArray[np.int32],
    start: int,
    out: RecordArray,
) -> None:
    """Convert the LANE_COUNT tokens of sorted_rows from start to the same rows of out."""
    (pole_rows, token_indices, measurements), count = batch, len(sorted_rows)
    prefetch_rows(out, start + LANE_COUNT, LANE_COUNT)
    token, token_rows = allocate_records(TOKEN_DTYPE), get_block_rows(start, count)
    rows = gather_vector(sorted_rows, token_rows)
    token.pole_row = gather_vector(pole_rows, rows)
    token.index, token.slot_index = gather_vector(token_indices, rows), NO_SLOT
    pole = load_fields(poles, token.pole_row, "x_m", "view_age_s")
    token.track_row, token.age_s = NO_TRACK, pole.view_age_s + gather_vector(lags_s, rows)
    token.surface_share, token.noise_scale = pole.surface_share, 1.0
    token.error_rate = compute_exp(pole.log_error_rate)
    _convert_size(token, measurements, rows)
    _convert_evidence(token, measurements, rows)
    _convert_position(token, pole, measurements, rows)
    _convert_motion(token, pole, measurements, rows)
    quantization = load_rows(measurements.quantization_variances, rows, 3)
    token.heading_share = max(0.0, 1 - quantization[HEADING_COLUMN] / token.heading_variance)
    token.speed_share = max(0.0, 1 - quantization[SPEED_COLUMN] / token.speed_variance)
    store_block(out, token_rows, token)
