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
def encode_packets(header: bytes, content: bytes, shard_bytes: int, output: bytearray) -> None:
    """Fill output, which holds zeros, with packets: header, the shard's index, and the shard."""
    prefix, data = np.frombuffer(header, np.uint8), np.frombuffer(content, np.uint8)
    packets, packet_bytes = np.frombuffer(output, np.uint8), len(prefix) + 1 + shard_bytes
    data_count, one = -(-len(data) // shard_bytes), np.uint8(1)
    for index in range(len(packets) // packet_bytes):
        packet = packets[index * packet_bytes : (index + 1) * packet_bytes]
        _add_multiple(packet, one, prefix)
        packet[len(prefix)] = index
        is_data = index < data_count
        for source in range(index if is_data else 0, index + 1 if is_data else data_count):
            factor = one if is_data else _get_coefficient(index - data_count, source)
            shard = data[source * shard_bytes : (source + 1) * shard_bytes]
            _add_multiple(packet[len(prefix) + 1 :], factor, shard)


@kernel
def _solve_missing_rows(shards: Shards, indices: NDArray[np.int64]) -> None:
    """Replace each parity shard by the data shard of its row. indices names each row's shard."""
    count = len(indices)
    matrix = np.zeros((count, count), np.uint8)
    for row in range(count):
        matrix[row, row] = 1
        for column in range(count if indices[row] != row else 0):
            matrix[row, column] = _get_coefficient(indices[row] - count, column)
    # Gauss-Jordan elimination. No pivot is zero, since every minor of a Cauchy matrix is nonzero.
    for pivot in range(count):
        # Adding this multiple of a row to itself divides it by the pivot.
        scale = np.uint8(_INVERSES[matrix[pivot, pivot]] ^ 1)
        _add_multiple(shards[pivot], scale, shards[pivot])
        _add_multiple(matrix[pivot], scale, matrix[pivot])
        for row in range(count):
            if row != pivot:
                _add_multiple(shards[row], matrix[row, pivot], shards[pivot])
                _add_multiple(matrix[row], matrix[row, pivot], matrix[pivot])


def restore_data(shards: dict[int, bytes]) -> bytes:
    """Return the padded data of a block, given exactly data_count of its shards by index."""
    parity_indices = (index for index in shards if index >= len(shards))
    indices = [row if row in shards else next(parity_indices) for row in range(len(shards))]
    data = bytearray().join([shards[index] for index in indices])
    _solve_missing_rows(np.frombuffer(data, np.uint8).reshape(len(shards), -1), np.array(indices))
    return bytes(data)


def compile_erasure_code() -> None:
    """Compile the kernels, or load them from the cache."""
    encode_packets(b"h", b"c", 1, bytearray(6))
    restore_data({1: b"c"})
