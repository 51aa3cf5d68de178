"""Chooses among the plausible (token, slot) pairs of a few poles.

Slots compete for each token in a softmax that includes the birth of a new slot. Belief propagation
adds the constraint that a slot takes one token per sensor.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.likelihoods import get_repeat_share
from polefuse.fusion.slots import SENSORS_PER_POLE, RecordArray, SlotTable
from polefuse.jit import internal_kernel
from polefuse.simd.vectors import select_lanes

MIN_PAIR_ODDS: Final = 1.0
# The tokens of this many consecutive poles can be assigned together.
MAX_GROUP_POLES: Final = 8
MAX_GROUP_TOKENS: Final = MAX_GROUP_POLES * TOKENS_PER_POLE
MAX_GROUP_SENSORS: Final = MAX_GROUP_POLES * SENSORS_PER_POLE
_PROPAGATION_ITERATIONS: Final = 3

CANDIDATE_DTYPE: Final = np.dtype(
    [
        *((name, np.uint32) for name in ("token_row", "slot_index")),
        ("token_key", np.uint32),  # below MAX_GROUP_TOKENS
        ("slot_key", np.uint32),  # identifies the slot and the sensor
        ("odds", np.float32),
        ("repeat_odds", np.float32),  # the odds if the slot also takes another token of the sensor
        ("is_repeat", np.int64),
        ("belief", np.float64),  # odds times the slot's availability to this token
        ("claim", np.float64),  # the token's message to the slot
    ]
)


@internal_kernel
def _propagate_beliefs(
    pairs: RecordArray, token_sums: NDArray[np.float64], slot_sums: NDArray[np.float64]
) -> None:
    """Set each pair's belief to its marginal probability under one-to-one assignment."""
    for iteration in range(_PROPAGATION_ITERATIONS + 1):
        for pair in pairs:
            token_sums[pair.token_key] = slot_sums[pair.slot_key] = 0.0
        for pair in pairs:
            token_sums[pair.token_key] += pair.belief
        if iteration == _PROPAGATION_ITERATIONS:
            break
        for pair in pairs:
            pair.claim = pair.odds / (1 + max(0.0, token_sums[pair.token_key] - pair.belief))
            slot_sums[pair.slot_key] += pair.claim
        for pair in pairs:
            belief = pair.odds / (1 + max(0.0, slot_sums[pair.slot_key] - pair.claim))
            pair.belief = max(belief, pair.repeat_odds)
    for pair in pairs:
        pair.belief /= 1 + token_sums[pair.token_key]


@internal_kernel
def _select_pairs(
    pairs: RecordArray,
    tokens: RecordArray,
    token_best: NDArray[np.float64],
    slot_best: NDArray[np.float64],
) -> None:
    """Assign pairs greedily by belief, by repeatedly accepting those that both members prefer."""
    count = len(pairs)
    while count:
        for pair in pairs[:count]:
            token_best[pair.token_key] = slot_best[pair.slot_key] = 0.0
        for pair in pairs[:count]:
            token_best[pair.token_key] = max(token_best[pair.token_key], pair.belief)
            slot_best[pair.slot_key] = max(slot_best[pair.slot_key], pair.belief)
        for pair in pairs[:count]:
            if not pair.belief < max(token_best[pair.token_key], slot_best[pair.slot_key]):
                token = tokens[pair.token_row]
                token.slot_index, token.probability = pair.slot_index, pair.belief
                token.is_repeat = pair.is_repeat
                token_best[pair.token_key] = slot_best[pair.slot_key] = math.inf
        remaining_count = 0
        for pair in pairs[:count]:
            pair.is_repeat |= slot_best[pair.slot_key] == math.inf
            is_possible = not pair.is_repeat or pair.repeat_odds > MIN_PAIR_ODDS
            if is_possible and token_best[pair.token_key] < math.inf:
                pairs[remaining_count] = pair
                remaining_count += 1
        count = remaining_count


@internal_kernel
def _accept_uncontested_pairs(
    pairs: RecordArray,
    tokens: RecordArray,
    token_counts: NDArray[np.float64],
    slot_counts: NDArray[np.float64],
) -> int:
    """Assign the pairs that share no member. Move the others to the front and count them."""
    for pair in pairs:
        token_counts[pair.token_key] = slot_counts[pair.slot_key] = 0.0
    for pair in pairs:
        token_counts[pair.token_key] += 1
        slot_counts[pair.slot_key] += 1
    count = np.uint64(0)
    for pair in pairs:
        is_contested = token_counts[pair.token_key] + slot_counts[pair.slot_key] > 2
        token = tokens[pair.token_row]
        token.slot_index = select_lanes(is_contested, NO_SLOT, np.int64(pair.slot_index))
        token.probability = pair.odds / (np.float32(1) + pair.odds)
        kept = pairs[count]
        kept.token_row, kept.slot_index, kept.odds = pair.token_row, pair.slot_index, pair.odds
        kept.token_key, kept.slot_key = pair.token_key, pair.slot_key
        count += np.uint64(is_contested)
    return np.int64(count).item()


@internal_kernel
def assign_tokens(
    table: SlotTable, tokens: RecordArray, pairs: RecordArray, scratch: NDArray[np.float64]
) -> None:
    """Set slot_index, probability and is_repeat of the tokens that win a pair.

    scratch has one element per token_key and one per slot_key.
    """
    token_values, slot_values = scratch[:MAX_GROUP_TOKENS], scratch[MAX_GROUP_TOKENS:]
    contested = pairs[: _accept_uncontested_pairs(pairs, tokens, token_values, slot_values)]
    for pair in contested:
        share = get_repeat_share(table.slots[pair.slot_index], table.parameters[0])
        pair.belief, pair.repeat_odds, pair.is_repeat = pair.odds, pair.odds * share, False
    _propagate_beliefs(contested, token_values, slot_values)
    _select_pairs(contested, tokens, token_values, slot_values)
