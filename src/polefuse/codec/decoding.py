"""Bytes or unquantized tokens to measurements."""

from typing import Any, Final

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.dequantizer import decode_components
from polefuse.codec.head import (
    BEARING_FIELD,
    FIELD_COUNT,
    RANGE_FIELD,
    SPEED_FIELD,
    TokenFields,
    allocate_measurements,
    build_measurements,
    fill_measurements,
    read_fields,
)
from polefuse.codec.measurements import Measurements
from polefuse.codec.readout import SPEED_SCORE, convert_float16_bits
from polefuse.codec.tables import CodecTables, TablesReference, split_raw_tokens
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import prefetch_rows
from polefuse.simd.vectors import LANE_COUNT

_MIN_SQUARED_RANGE_M2 = 1e-4
# Tokens are decoded in chunks of this many values, so intermediate arrays stay in the cache.
_CHUNK_VALUE_COUNT: Final = 4096


@internal_kernel
def _add_dense_variances(
    tables: CodecTables,
    rate_indices: NDArray[np.int64],
    component_variances: NDArray[np.float32],
    fields: TokenFields,
) -> None:
    added, readout = fields.quantization_variances, tables.component_readout
    for row in range(len(rate_indices)):
        for field in range(FIELD_COUNT):
            added[row, field] = tables.field_variances[rate_indices[row], field]
        if not len(readout.hidden.bias):
            # A fast object's components lie in wider cells, so its speed has ten times the error
            # variance of a standing one. A hidden layer leaves only the mean over all tokens.
            total = np.float32(0)
            for column in range(component_variances.shape[1]):
                weight = readout.linear.weights[SPEED_SCORE, column]
                total += weight * weight * component_variances[row, column]
            added[row, SPEED_FIELD] = total
        if tables.head.is_measured[fields.groups[row], RANGE_FIELD]:
            # The position error of a dense code is isotropic.
            squared_range = max(fields.values[row, RANGE_FIELD] ** 2, _MIN_SQUARED_RANGE_M2)
            added[row, BEARING_FIELD] = added[row, RANGE_FIELD] / squared_range


@kernel
def _read_raw_tokens(
    payload: NDArray[np.uint8], offsets: NDArray[np.int64], width: int
) -> NDArray[np.float32]:
    token_bits = np.empty((len(offsets), width), np.uint16)
    for row in range(len(offsets)):
        for column in range(width):
            offset = np.uint64(offsets[row] + 2 * column)
            token_bits[row, column] = payload[offset] | payload[offset + np.uint64(1)] << 8
    return convert_float16_bits(token_bits, np.arange(len(offsets)))


@kernel
def decode_payload(
    reference: TablesReference,
    payload: NDArray[np.uint8],
    offsets: NDArray[np.int64],
    rates: NDArray[np.int64],
) -> Measurements:
    """The kernel behind decode_measurements."""
    tables = reference.tables
    raw_rate = 2 * tables.head.readout.linear.weights.shape[1]
    quantized, raw = split_raw_tokens(
        tables.quantizer.rates, raw_rate, np.arange(len(rates)), offsets, rates, len(payload)
    )
    head, measurements = tables.head, allocate_measurements(len(rates))
    prefetch_rows(reference.dequantizer.segments, 0, len(reference.dequantizer.segments))
    chunk_size = max(_CHUNK_VALUE_COUNT // reference.dequantizer.component_count, LANE_COUNT)
    for start in range(0, len(quantized.rows), chunk_size):
        chunk = slice(start, start + chunk_size)
        rate_indices, rows = quantized.rate_indices[chunk], quantized.rows[chunk]
        groups, values, variances = decode_components(
            reference.dequantizer, rate_indices, payload, quantized.offsets[chunk]
        )
        if len(tables.transform.bias):
            fields = read_fields(head, tables.component_readout, values)
            _add_dense_variances(tables, rate_indices, variances, fields)
        else:
            for row, mode in enumerate(groups):
                groups[row] = tables.group_by_mode[mode]
            fields = TokenFields(groups, values, variances)
        fill_measurements(head, fields, rows, measurements)
    if len(raw.rows):
        tokens = _read_raw_tokens(payload, raw.offsets, raw_rate // 2)
        fill_measurements(head, read_fields(head, head.readout, tokens), raw.rows, measurements)
    return measurements


@kernel
def measure_tokens(
    reference: TablesReference, token_bits: NDArray[np.uint16], token_indices: NDArray[np.int64]
) -> Measurements:
    """Apply the token head to the unquantized tokens token_bits[token_indices]."""
    head = reference.tables.head
    if token_bits.shape[1] != head.readout.linear.weights.shape[1]:
        raise ValueError("the width of token_bits differs from the bundle's token_width")
    tokens = convert_float16_bits(token_bits, token_indices)
    return build_measurements(head, read_fields(head, head.readout, tokens))


def require_array(values: ArrayLike, dtype: DTypeLike) -> NDArray[Any]:
    """Return values as a writable contiguous array. Any other would compile a kernel again."""
    array = np.asarray(values, dtype)
    return array if array.flags.carray else array.copy()


def decode_measurements(
    bundle: ModelBundle, payload: NDArray[np.uint8], offsets: ArrayLike, rates: ArrayLike
) -> Measurements:
    """Decode the tokens payload[offsets[i] : offsets[i] + rates[i]]. Any bytes decode."""
    return decode_payload(
        bundle.reference,
        require_array(payload, np.uint8),
        require_array(offsets, np.int64),
        require_array(rates, np.int64),
    )


def read_measurements(bundle: ModelBundle, tokens: NDArray[np.float16]) -> Measurements:
    """Apply the token head to unquantized tokens [token, token_width]."""
    return measure_tokens(bundle.reference, bundle.get_token_bits(tokens), np.arange(len(tokens)))
