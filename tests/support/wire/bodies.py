"""Shared helpers for the tests of bodies."""

import numpy as np

from polefuse.constants import TOKENS_PER_POLE
from polefuse.wire.body import assign_datagrams, write_bodies

NO_NAMED_TOKENS = np.zeros(TOKENS_PER_POLE, np.uint16)


def convert_bytes(content):
    return np.frombuffer(bytearray(content), np.uint8)


def pack_bodies(indices, token_rates, wildcards, summary=b"", protection=0, byte_limit=10**6):
    """Every byte of a token is its index."""
    ordered, ordered_rates, counts = assign_datagrams(
        np.array(indices, np.int64),
        token_rates,
        *wildcards,
        len(summary),
        protection,
        byte_limit,
        0,
    )
    codes = np.repeat(ordered, ordered_rates).astype(np.uint8)
    buffer, offsets = write_bodies(ordered, ordered_rates, counts, codes, convert_bytes(summary))
    return [part.tobytes() for part in np.split(buffer, offsets)[1:-1]]
