"""One frame's grants for a whole sector, as the planner writes them."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE

MAX_HINT_BYTES: Final = 56


class Plan(NamedTuple):
    """One row per pole of the sector's layout.

    A pole sends its data datagrams at send_offsets_ns after capture.
    """

    byte_limits: NDArray[np.int64]  # [pole], wire bytes without the hello; 0 is no grant
    token_rates: NDArray[np.uint16]  # [pole, TOKENS_PER_POLE], bytes; 0 for an unnamed token
    wildcard_counts: NDArray[np.int64]  # [pole], unnamed tokens that the pole may choose
    wildcard_rates: NDArray[np.int64]  # [pole], bytes
    send_offsets_ns: NDArray[np.int64]  # [pole]
    protections: NDArray[np.int64]  # [pole], a PROTECTION constant of polefuse.wire.sizes
    hints: NDArray[np.uint8]  # [pole, MAX_HINT_BYTES], passed to the pole's token selector
    hint_lengths: NDArray[np.int64]  # [pole]
    is_repeatable: NDArray[np.bool_]  # [pole], the row also suits the following frames
    bundle_tags: NDArray[np.int64]  # [pole], of the bundle that encodes and decodes its tokens
    replaces_hello: NDArray[np.bool_]  # [pole], the upload takes the place of the frame's hello
    is_long_range: NDArray[np.bool_]  # [pole], see polefuse.wire.long_range


def allocate_plan(pole_count: int) -> Plan:
    """Return a plan that grants nothing."""
    return Plan(
        byte_limits=np.zeros(pole_count, np.int64),
        token_rates=np.zeros((pole_count, TOKENS_PER_POLE), np.uint16),
        wildcard_counts=np.zeros(pole_count, np.int64),
        wildcard_rates=np.zeros(pole_count, np.int64),
        send_offsets_ns=np.zeros(pole_count, np.int64),
        protections=np.zeros(pole_count, np.int64),
        hints=np.zeros((pole_count, MAX_HINT_BYTES), np.uint8),
        hint_lengths=np.zeros(pole_count, np.int64),
        is_repeatable=np.zeros(pole_count, np.bool_),
        bundle_tags=np.zeros(pole_count, np.int64),
        replaces_hello=np.zeros(pole_count, np.bool_),
        is_long_range=np.zeros(pole_count, np.bool_),
    )


def select_grants(plan: Plan, is_selected: NDArray[np.bool_]) -> Plan:
    """Return a copy of plan that grants nothing to the poles outside the mask is_selected."""
    return Plan._make((column.T * is_selected).T for column in plan)
