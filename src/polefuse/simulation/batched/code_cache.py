"""The codes of a frame's tokens, which the sectors that share a world encode only once."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.encoding import encode_into
from polefuse.codec.tables import TablesReference
from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import kernel
from polefuse.wire.body import copy_bytes

_KEY: Final = np.dtype([("frame", "i8"), ("variant", "i8"), ("rate", "i8")])
# The keys [pole, token] and the codes [pole, token, byte].
CodeCache = tuple[NDArray[np.void], NDArray[np.uint8]]


def allocate_code_cache(pole_count: int, token_width: int) -> CodeCache:
    """Return an empty cache. The longest code is a token of float16 values."""
    shape = pole_count, TOKENS_PER_POLE
    return np.zeros(shape, _KEY), np.zeros((*shape, 2 * token_width), np.uint8)


@kernel
def encode_cached_tokens(
    cache: CodeCache,
    pole_row: int,
    frame: int,
    variant: int,
    tables: TablesReference,
    token_bits: NDArray[np.uint16],
    indices: NDArray[np.int64],
    rates: NDArray[np.int64],
) -> NDArray[np.uint8]:
    """Return the concatenated codes of token_bits[indices] at rates. variant identifies tables."""
    keys, codes = cache[0][pole_row], cache[1][pole_row]
    missing, count = np.empty((2, len(indices)), np.int64), 0
    for position, index in enumerate(indices):
        key, rate = keys[index], rates[position]
        if key["frame"] != frame or key["variant"] != variant or key["rate"] != rate:
            key["frame"], key["variant"], key["rate"] = frame, variant, rate
            missing[0, count], missing[1, count], count = index, rate, count + 1
    output, end = np.empty(rates.sum(), np.uint8), 0
    if count:
        encode_into(tables, token_bits, missing[0][:count], missing[1][:count], output, 0)
        for position in range(count):
            end += copy_bytes(output[end : end + missing[1, position]], codes[missing[0, position]])
    end = 0
    for position, index in enumerate(indices):
        end += copy_bytes(codes[index][: rates[position]], output[end:])
    return output
