"""Detects poles that repeat one view.

Two tests run side by side: tokens that repeat exactly, which sensor noise makes improbable, and
tokens that report a radial speed but stay where they are. Neither needs a second pole, so a
healthy pole is never outvoted by frozen neighbours.
"""

import math
from typing import Final

import numpy as np

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel

# Both tests are cumulative sums of approximate log-likelihood ratios.
_MAX_EVIDENCE: Final = 36.0
_FROZEN_EVIDENCE: Final = 24.0
_RECOVERED_EVIDENCE: Final = 6.0
_DECISIVE_EVIDENCE: Final = 4.0
# A frozen token that is sent at another rate changes by about its quantization noise.
_REQUANTIZED_EVIDENCE: Final = -0.6
_QUANTIZATION_SIGMAS: Final = 4.0
_MIN_SPEED_M_S: Final = 1.0
_MIN_TRAVEL_M: Final = 2.0

# [pole, TOKENS_PER_POLE]
TOKEN_HISTORY_DTYPE: Final = np.dtype(
    [
        ("frame", np.int64),
        ("signature", np.int32),
        ("range_m", np.float32),
        ("quantization_m2", np.float32),
        ("anchor_range_m", np.float32),
        ("expected_travel_m", np.float32),  # radial speed integrated since the anchor
    ]
)


@internal_kernel
def _test_repetition(token: Record, previous: Record, has_dense_codes: bool) -> float:
    quantization_m2 = (1 - token.position_share) * (token.xx_m2 + token.yy_m2)
    tolerance_m2 = _QUANTIZATION_SIGMAS**2 * abs(quantization_m2 - previous.quantization_m2)
    previous.quantization_m2 = quantization_m2
    if token.signature == previous.signature:
        # The coarser the rate, the more often a live token repeats by chance. A dense code
        # does not, because it has several bits for every value of the token.
        chance = 0.0 if has_dense_codes else 2 * (1 - token.position_share)
        return -math.log(min(0.7, 0.01 + chance))
    has_moved = (token.range_m - previous.range_m) ** 2 > tolerance_m2
    return -_DECISIVE_EVIDENCE if has_moved else _REQUANTIZED_EVIDENCE


@internal_kernel
def _test_travel(token: Record, previous: Record, frame: int) -> float:
    evidence = 0.0
    if abs(token.radial_speed_m_s) > _MIN_SPEED_M_S:
        elapsed_s = min((frame - previous.frame) * FRAME_PERIOD_S, 1.0)
        previous.expected_travel_m += token.radial_speed_m_s * elapsed_s
        if abs(previous.expected_travel_m) < _MIN_TRAVEL_M:
            return 0.0
        travel_ratio = (token.range_m - previous.anchor_range_m) / previous.expected_travel_m
        evidence = _DECISIVE_EVIDENCE / 2 if abs(travel_ratio) < 0.25 else -_DECISIVE_EVIDENCE
    previous.anchor_range_m, previous.expected_travel_m = token.range_m, 0.0
    return evidence


@internal_kernel
def _add_evidence(total: float, evidence: float) -> float:
    return min(max(total + evidence, 0.0), _MAX_EVIDENCE)


@internal_kernel
def detect_frozen_pole(pole: Record, tokens: RecordArray, history: RecordArray, frame: int) -> None:
    """Update the pole's is_frozen from its tokens of this frame."""
    for token in tokens:
        previous = history[token.pole_row, token.index]
        evidence = _test_repetition(token, previous, pole.has_dense_codes)
        # A token that was last sent before the pole froze differs, although it is frozen now.
        if not pole.is_frozen or previous.frame >= pole.live_frame:
            pole.repetition_evidence = _add_evidence(pole.repetition_evidence, evidence)
        evidence = _test_travel(token, previous, frame)
        pole.standstill_evidence = _add_evidence(pole.standstill_evidence, evidence)
        previous.frame, previous.signature = frame, token.signature
        previous.range_m = token.range_m
    if not pole.is_frozen:
        pole.live_frame = frame
    # The test of travel has no data in a scene without motion, so its evidence expires.
    pole.standstill_evidence *= 0.99 if len(tokens) else 1.0
    threshold = _RECOVERED_EVIDENCE if pole.is_frozen else _FROZEN_EVIDENCE
    pole.is_frozen = max(pole.repetition_evidence, pole.standstill_evidence) > threshold
