"""Ranks published objects and hazards by signs of error that must not hide a road user.

Each source of false odds saturates, so objects over 0.5 would otherwise have nearly equal scores.
"""

import math
from typing import Final

from polefuse.constants import CLASS_COUNT
from polefuse.fusion.slots import NO_CLASS, Record
from polefuse.jit import internal_kernel

_PRIOR_TOKEN_COUNT: Final = 3.0
_SEEDED_TOKEN_COUNT: Final = 50.0  # that the previous owner is assumed to have had
_MAX_MISSED_DOUBT: Final = 0.5
_CORROBORATION_SCALE: Final = 3.0


@internal_kernel
def measure_doubt(slot: Record, belief: Record) -> float:
    """Return a share that grows with conflicting labels, other sensors' misses and few tokens."""
    label_count = 1.0
    for index in range(CLASS_COUNT):
        label_count += belief.label_counts[index]
    certainty = math.sqrt((belief.label_counts[slot.estimate.class_index] + 1) / label_count)
    if belief.miss_evidence:
        missed_share = 1 - math.exp(-belief.miss_evidence)
        missed_share *= math.exp(-belief.corroboration / _CORROBORATION_SCALE)
        certainty *= 1 - _MAX_MISSED_DOUBT * missed_share
    count = belief.token_count + _SEEDED_TOKEN_COUNT * (belief.seed_class_index != NO_CLASS)
    return float(1 - certainty * count / (count + _PRIOR_TOKEN_COUNT))
