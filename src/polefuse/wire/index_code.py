"""Enumerative coding of a set of token indices: its size, then its rank among sets of that size.

The rank of indices c1 < c2 < ... < ck is C(c1, 1) + C(c2, 2) + ... + C(ck, k). It is stored
little-endian in the fewest bytes that hold C(TOKENS_PER_POLE, k) values.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import inline_kernel, kernel, nonallocating_kernel

_COUNTS: Final = range(TOKENS_PER_POLE + 1)
_BINOMIALS: Final = np.array([[math.comb(n, k) for n in _COUNTS] for k in _COUNTS])  # [k, n]
_CODE_BYTES: Final = np.array(
    [1 + ((math.comb(TOKENS_PER_POLE, k) - 1).bit_length() + 7) // 8 for k in _COUNTS]
)
MAX_INDEX_CODE_BYTES: Final = int(_CODE_BYTES.max())
INVALID_CODE: Final = -1


@inline_kernel
def get_index_code_bytes(token_count: int) -> int:
    """Return the length of the code of token_count indices."""
    return int(_CODE_BYTES[min(token_count, TOKENS_PER_POLE)])


@kernel
def write_index_code(indices: NDArray[np.int64], code: NDArray[np.uint8]) -> None:
    """Write the code of the ascending indices to the start of code."""
    rank = 0
    for position in range(len(indices)):
        rank += _BINOMIALS[position + 1, indices[position]]
    code[0] = len(indices)
    for position in range(1, get_index_code_bytes(len(indices))):
        code[position] = rank & 0xFF
        rank >>= 8


@nonallocating_kernel
def read_index_code(code: NDArray[np.uint8], indices: NDArray[np.int64]) -> int:
    """Write the ascending indices at the start of code to indices[TOKENS_PER_POLE].

    Return their count, or INVALID_CODE if code is truncated or out of range.
    """
    if len(code) == 0 or code[0] > TOKENS_PER_POLE:
        return INVALID_CODE
    count = np.int64(code[0])
    code_bytes = get_index_code_bytes(int(count))
    if len(code) < code_bytes:
        return INVALID_CODE
    rank = 0
    for position in range(code_bytes - 1, 0, -1):
        rank = rank << 8 | code[position]
    if not 0 <= rank < _BINOMIALS[count, TOKENS_PER_POLE]:
        return INVALID_CODE
    # A branch per index would be mispredicted. Both binomials that the next index may need are
    # loaded before this one is decided, so that the loads do not wait for one another.
    size, binomial = np.uint64(count), _BINOMIALS[count, TOKENS_PER_POLE - 1]
    for index in range(TOKENS_PER_POLE - 1, -1, -1):
        if size == 0:
            break
        lower_size, lower_index = size - np.uint64(1), np.uint64(max(index - 1, 0))
        kept, lowered = _BINOMIALS[size, lower_index], _BINOMIALS[lower_size, lower_index]
        indices[lower_size], skip_mask = index, rank - binomial >> 63
        rank -= binomial & ~skip_mask
        size = lower_size - np.uint64(skip_mask)
        binomial = lowered ^ (kept ^ lowered) & skip_mask
    return int(count)
