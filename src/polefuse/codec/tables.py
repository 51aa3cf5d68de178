"""The arrays of a bundle in the form that kernels take, and the rate lookup they share."""

from typing import NamedTuple

import numpy as np
from numba import types
from numba.experimental import structref
from numpy.typing import NDArray

from polefuse.codec.dequantizer import Dequantizer, build_dequantizer
from polefuse.codec.head import TokenHead
from polefuse.codec.quantizer import Quantizer
from polefuse.codec.readout import AffineLayer, Readout
from polefuse.jit import kernel


class CodecTables(NamedTuple):
    """A codec and its token head.

    The compact objective quantizes the head's fields, in one mode per group and most likely
    class. The dense objective quantizes the token's principal components, in a single mode.
    Tables that an objective does not use are empty.
    """

    head: TokenHead
    quantizer: Quantizer
    # Compact only.
    mode_by_group_and_class: NDArray[np.int64]  # [group, class]
    group_by_mode: NDArray[np.int64]  # [mode]
    # Dense only.
    transform: AffineLayer  # orthonormal; from the output of the readout's splines to components
    component_readout: Readout  # the rest of the readout, composed with the inverse transform
    field_variances: NDArray[np.float32]  # [rate, field], added by quantization


@structref.register
class _TablesReferenceType(types.StructRef):  # type: ignore[misc]
    pass


class TablesReference(structref.StructRefProxy):  # type: ignore[misc]
    """CodecTables behind one pointer, for kernels that are called once per pole.

    Numba inspects every array of a NamedTuple argument on each call: 9 us here, against 0.7 us.
    """

    tables: CodecTables  # readable inside kernels only
    dequantizer: Dequantizer


structref.define_proxy(TablesReference, _TablesReferenceType, ["tables", "dequantizer"])


@kernel
def _construct_reference(tables: CodecTables, dequantizer: Dequantizer) -> TablesReference:
    return TablesReference(tables, dequantizer)


def create_reference(tables: CodecTables) -> TablesReference:
    """Return a reference that shares the arrays of tables."""
    return _construct_reference(tables, build_dequantizer(tables.quantizer))


class TokenBatch(NamedTuple):
    """A subset of the tokens of one call."""

    rows: NDArray[np.int64]  # [token]
    offsets: NDArray[np.int64]  # [token], into the payload
    rate_indices: NDArray[np.int64]  # [token]


@kernel
def split_raw_tokens(
    quantized_rates: NDArray[np.int64],
    raw_rate: int,
    rows: NDArray[np.int64],
    offsets: NDArray[np.int64],
    rates: NDArray[np.int64],
    payload_length: int,
) -> tuple[TokenBatch, TokenBatch]:
    """Validate rates and offsets, and return the quantized tokens and the float16 tokens."""
    count = len(rates)
    if len(offsets) != count or len(rows) != count:
        raise ValueError("rates must have one entry per token")
    sorted_rows = np.empty(count, np.int64)
    sorted_offsets = np.empty(count, np.int64)
    indices = np.empty(count, np.int64)
    split, raw_count, rate_index = 0, 0, -1
    for token in range(count):
        if offsets[token] < 0 or offsets[token] > payload_length - rates[token]:
            raise ValueError("a token's offset and rate exceed the bounds of payload")
        if token == 0 or rates[token] != rates[token - 1]:
            rate_index = -1
            for index in range(len(quantized_rates)):
                rate_index = index if quantized_rates[index] == rates[token] else rate_index
        if rate_index >= 0:
            target = split
            split += 1
        elif rates[token] == raw_rate:
            raw_count += 1
            target = count - raw_count
        else:
            raise ValueError("rates contains a value that is not a rate of the bundle")
        sorted_rows[target], sorted_offsets[target] = rows[token], offsets[token]
        indices[target] = rate_index
    return (
        TokenBatch(sorted_rows[:split], sorted_offsets[:split], indices[:split]),
        TokenBatch(sorted_rows[split:], sorted_offsets[split:], indices[split:]),
    )
