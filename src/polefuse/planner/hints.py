"""The hint in a grant and the summary in an upload, which the wire layer treats as opaque."""

import math
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import inline_kernel, kernel

# How the pole ranks its tokens. Except under RANK_BY_VALUE, named tokens come first.
RANK_BY_CONFIDENCE: Final = 1
RANK_BY_SALIENCE: Final = 2
RANK_BY_VALUE: Final = 3

# A hint is one header. With RANK_BY_VALUE, a 4-bit level may follow for each index in query_mask,
# in ascending order, low bits first. Level 0 means that the token's object probably does not exist.
HINT_HEADER: Final = np.dtype(
    [
        ("query_mask", "<i8"),  # the token indices that the summary reports on
        ("ranking", "u1"),
        ("upload_priority", "u1"),  # of the whole upload, for the close rule of any replica
        ("min_priority", "u1"),  # a token below it is not worth its bytes
        ("base_priority", "u1"),  # of level 0
        ("max_range_m", "u1"),
        # Of a token's value, per frame since it was sent. With RANK_BY_VALUE, see get_range_m.
        ("age_bonus_percent", "u1"),
        ("min_confidence_percent", "u1"),  # of a token that is sent
        ("refresh_frames", "u1"),  # a token unsent for this long is worth its bytes; 0: no limit
        ("skip_mask", "<u2"),  # bit frame % SKIP_PERIOD_FRAMES: the pole leaves that grant unused
        # The intersection's centre in the pole's coordinates, in CENTRE_STEP_M; both 0 if unknown.
        ("centre_x", "i1"),
        ("centre_y", "i1"),
    ]
)
HINT_HEADER_BYTES: Final = HINT_HEADER.itemsize
UNLIMITED_RANGE: Final = 255  # as max_range_m
CENTRE_STEP_M: Final = 2.0
SKIP_PERIOD_FRAMES: Final = 12  # whole rotations of 2, 3, 4 or 6 poles

# A summary starts with a prefix that depends on the ranking:
# - RANK_BY_VALUE: the highest priority among the tokens that did not fit, or 0.
# - RANK_BY_SALIENCE: the count of tokens that did not fit, then SALIENCE_QUANTILE_COUNT scores.
# - Otherwise: the count of tokens that did not fit.
# One bit follows per index in query_mask that the upload does not contain, in ascending order.
# It is set if the index still holds the candidate that the pole last sent under it.
SALIENCE_QUANTILE_COUNT: Final = 3

# A priority is a value on a logarithmic scale.
MAX_PRIORITY: Final = 255
_UNIT_VALUE_PRIORITY: Final = 160
_PRIORITIES_PER_OCTAVE: Final = 8
PRIORITIES_PER_LEVEL: Final = 5
_MAX_LEVEL: Final = 15
PRICE_LEVEL: Final = _MAX_LEVEL // 2  # of a token that is just worth sending
_MIN_VALUE: Final = 2.0 ** (-_UNIT_VALUE_PRIORITY / _PRIORITIES_PER_OCTAVE)


@inline_kernel
def encode_priority(value: float) -> int:
    """Return the priority of value, from 0 to MAX_PRIORITY."""
    octaves = math.log2(max(value, _MIN_VALUE))
    return min(int(_UNIT_VALUE_PRIORITY + _PRIORITIES_PER_OCTAVE * octaves + 0.5), MAX_PRIORITY)


@inline_kernel
def compute_log_value(priority: int) -> float:
    """Return the natural logarithm of the value that priority stands for."""
    return (int(priority) - float(_UNIT_VALUE_PRIORITY)) * math.log(2) / _PRIORITIES_PER_OCTAVE


@inline_kernel
def decode_priority(priority: int) -> float:
    """Invert encode_priority."""
    return math.exp(compute_log_value(priority))


def choose_base_priority(cutoff_value: float) -> int:
    """Return the base_priority that centres the levels on the value of a token that just fits."""
    return max(encode_priority(cutoff_value) - PRICE_LEVEL * PRIORITIES_PER_LEVEL, 0)


@inline_kernel
def write_level(hint: NDArray[np.uint8], position: int, value: float, base_priority: int) -> None:
    """Store the level of value, at least 1, as number position after the header of hint."""
    level = round((encode_priority(value) - base_priority) / PRIORITIES_PER_LEVEL)
    hint[HINT_HEADER_BYTES + position // 2] |= min(max(level, 1), _MAX_LEVEL) << position % 2 * 4


@inline_kernel
def read_level(hint: NDArray[np.uint8], position: int) -> int:
    """Return level number position of hint."""
    return int(hint[HINT_HEADER_BYTES + position // 2] >> position % 2 * 4 & _MAX_LEVEL)


@inline_kernel
def get_summary_prefix_bytes(ranking: int) -> int:
    """Return the number of summary bytes before the bitmap."""
    return 1 + SALIENCE_QUANTILE_COUNT if ranking == RANK_BY_SALIENCE else 1


@inline_kernel
def get_range_m(header: Any) -> int:
    """Return the range_m of the pole's intersection, or 0 for the default.

    It takes a field that RANK_BY_VALUE does not use, so released agents ignore it.
    """
    return int(header["age_bonus_percent"]) if header["ranking"] == RANK_BY_VALUE else 0


def get_hint_headers(hints: NDArray[np.uint8]) -> NDArray[Any]:
    """Return a writable [pole] HINT_HEADER view of hints [pole, byte]."""
    return hints[:, :HINT_HEADER_BYTES].view(HINT_HEADER)[:, 0]


@kernel
def skips_frame(hint: NDArray[np.uint8], frame: int) -> bool:
    """Return whether hint asks its pole for no upload in frame."""
    if len(hint) < HINT_HEADER_BYTES:
        return False
    header = hint[:HINT_HEADER_BYTES].view(HINT_HEADER)[0]
    return bool(header["skip_mask"] >> frame % SKIP_PERIOD_FRAMES & 1)
