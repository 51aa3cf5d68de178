"""Decodes what uploads say about the tokens that they do not contain."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.interface import Coverage
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.hints import (
    HINT_HEADER,
    HINT_HEADER_BYTES,
    RANK_BY_VALUE,
    SALIENCE_QUANTILE_COUNT,
    decode_priority,
    get_summary_prefix_bytes,
)
from polefuse.planner.observations import FrameBatch
from polefuse.planner.value import Record

MAX_SUMMARY_BYTES: Final = 1 + SALIENCE_QUANTILE_COUNT + TOKENS_PER_POLE // 8
# The typical value of the first token of a real object.
_NOVELTY_VALUE: Final = 0.03


class Summaries(NamedTuple):
    """One frame's summaries of the tokens that were not sent."""

    is_valid: NDArray[np.bool_]  # [pole], a well-formed summary arrived with a complete upload
    is_sent: NDArray[np.bool_]  # [pole, TOKENS_PER_POLE], the token is in the batch
    coverage: Coverage


@internal_kernel
def _decode_summary(
    summaries: Summaries, pole: int, header: Record, content: NDArray[np.uint8]
) -> None:
    coverage, is_sent = summaries.coverage, summaries.is_sent[pole]
    bit, sent_count, reported_count = 8 * get_summary_prefix_bytes(header["ranking"]), 0, 0
    for index in range(TOKENS_PER_POLE):
        sent_count += is_sent[index]
        reported_count += header["query_mask"] >> index & (not is_sent[index])
    if len(content) != (bit + reported_count + 7) // 8:
        return
    summaries.is_valid[pole] = True
    for index in range(TOKENS_PER_POLE if reported_count else 0):
        is_reported = header["query_mask"] >> index & (not is_sent[index])
        is_alive = content[min(bit >> 3, len(content) - 1)] >> (bit & 7) & is_reported
        coverage.is_token_alive[pole, index] = is_alive
        coverage.absent_tokens[pole, index] = is_reported - is_alive
        bit += is_reported
    if header["ranking"] == RANK_BY_VALUE:
        cutoff_value = decode_priority(content[0])
        coverage.new_candidates[pole] = _NOVELTY_VALUE / (_NOVELTY_VALUE + cutoff_value)
    else:
        coverage.new_candidates[pole] = (sent_count + 1) / (sent_count + 1 + content[0])


@internal_kernel
def _mark_earlier_tokens(
    summaries: Summaries, pole: int, is_continued: bool, is_in_image: NDArray[np.bool_]
) -> None:
    is_sent, is_alive = summaries.is_sent[pole], summaries.coverage.is_token_alive[pole]
    for index in range(TOKENS_PER_POLE):
        is_earlier = is_continued & is_in_image[index] & (not is_sent[index])
        is_alive[index] |= is_earlier
        is_in_image[index] = is_earlier | is_sent[index]


@kernel
def _decode_summaries(
    hints: NDArray[np.uint8],
    pole_rows: NDArray[np.int64],
    token_indices: NDArray[np.int64],
    content: NDArray[np.uint8],
    lengths: NDArray[np.int64],
    is_complete: NDArray[np.bool_],
    is_in_image: NDArray[np.bool_],
) -> Summaries:
    shape, has_token = (len(hints), TOKENS_PER_POLE), np.zeros(len(hints), np.bool_)
    coverage = Coverage(
        np.zeros(len(hints), np.float32), np.zeros(shape, np.float32), np.zeros(shape, np.bool_)
    )
    summaries = Summaries(np.zeros(len(hints), np.bool_), np.zeros(shape, np.bool_), coverage)
    for row, pole in enumerate(pole_rows):
        summaries.is_sent[pole, token_indices[row]] = has_token[pole] = True
    for pole in range(len(hints)):
        if is_complete[pole]:
            header = hints[pole, :HINT_HEADER_BYTES].view(HINT_HEADER)[0]
            _decode_summary(summaries, pole, header, content[pole, : lengths[pole]])
        if summaries.is_valid[pole] or has_token[pole]:
            is_continued = is_complete[pole] and not summaries.is_valid[pole]
            _mark_earlier_tokens(summaries, pole, is_continued, is_in_image[pole])
    return summaries


def decode_summaries(
    hints: NDArray[np.uint8], batch: FrameBatch, is_in_image: NDArray[np.bool_]
) -> Summaries:
    """Decode the summaries of batch against the hints that they answer.

    An upload with tokens and no summary continues an image, whose earlier tokens count as alive.
    is_in_image [pole, index] holds those between frames.
    """
    tokens, summaries = (batch.pole_rows, batch.token_indices), batch.summaries
    return _decode_summaries(
        hints, *tokens, summaries, batch.summary_lengths, batch.is_complete, is_in_image
    )
