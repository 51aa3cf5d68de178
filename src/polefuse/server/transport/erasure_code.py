"""A systematic Reed-Solomon code: any data_count of a block's shards restore its data.

Parity shard p is the sum over data shards d of x[d] / (x[d] + y[p]) times shard d in GF(256), with
x[d] = 255 - d and y[p] = p. That is a Cauchy matrix whose first row is scaled to plain XOR.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import inline_kernel, kernel

MAX_SHARD_COUNT: Final = 256
_FIELD_POLYNOMIAL: Final = 0x11D

Shards = NDArray[np.uint8]  # [shard, byte]


def _build_products() -> NDArray[np.uint8]:
    factors, multiples = np.arange(256)[:, None], np.arange(256)
    products = np.zeros((256, 256), np.int64)
    for bit in range(8):
        products ^= (factors >> bit & 1) * multiples
        multiples = multiples << 1 ^ (multiples >> 7) * _FIELD_POLYNOMIAL
    return products.astype(np.uint8)


_PRODUCTS: Final = _build_products()
_INVERSES: Final = (_PRODUCTS == 1).argmax(axis=1).astype(np.uint8)


@inline_kernel
def _get_coefficient(parity_index: int, data_index: int) -> np.uint8:
    x = 255 - data_index
    return np.uint8(_PRODUCTS[x, _INVERSES[x ^ parity_index]] if parity_index else 1)


@kernel
def _add_multiple(target: NDArray[np.uint8], factor: np.uint8, source: NDArray[np.uint8]) -> None:
    if factor == 1:
        for position in range(len(source)):
            target[position] ^= source[position]
    elif factor:
        products = _PRODUCTS[factor]
        for position in range(len(source)):
            target[position] ^= products[source[position]]


@kernel
def compute_parity(shards: Shards, data_count: int) -> None:
    """Fill the rows after data_count, which hold zeros."""
    for row in range(data_count, len(shards)):
        for column in range(data_count):
            _add_multiple(shards[row], _get_coefficient(row - data_count, column), shards[column])


@kernel
def restore_data(shards: Shards, is_present: NDArray[np.uint8], data_count: int) -> None:
    """Fill the missing data shards, which hold zeros. At least data_count shards are present."""
    matrix, parity_row = np.zeros((data_count, data_count), np.uint8), data_count
    for row in range(data_count):
        matrix[row, row] = 1
        if not is_present[row]:
            while not is_present[parity_row]:
                parity_row += 1
            _add_multiple(shards[row], np.uint8(1), shards[parity_row])
            for column in range(data_count):
                matrix[row, column] = _get_coefficient(parity_row - data_count, column)
            parity_row += 1
    # Gauss-Jordan elimination. No pivot is zero, since every minor of a Cauchy matrix is nonzero.
    for pivot in range(data_count):
        # Adding this multiple of a row to itself divides it by the pivot.
        scale = np.uint8(_INVERSES[matrix[pivot, pivot]] ^ 1)
        _add_multiple(shards[pivot], scale, shards[pivot])
        _add_multiple(matrix[pivot], scale, matrix[pivot])
        for row in range(data_count):
            if row != pivot:
                _add_multiple(shards[row], matrix[row, pivot], shards[pivot])
                _add_multiple(matrix[row], matrix[row, pivot], matrix[pivot])
