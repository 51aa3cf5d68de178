"""The source addresses of each pole, to all of which its grants are sent.

Nothing shows whether a datagram is the original or a copy that has overtaken it. So a new address
displaces no other unless the pole has proven it, and an address expires only after it has stopped
delivering.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import nonallocating_kernel
from polefuse.sector.datagram_batch import ADDRESS_BYTES, WORD_BYTES, Address

MAX_ADDRESSES_PER_POLE: Final = 4
ADDRESS_WORDS: Final = ADDRESS_BYTES // WORD_BYTES
# An entry is an address, and then its lifetime: 0 if the entry is free.
LIFETIME_WORD: Final = ADDRESS_WORDS
# An address expires after this many new datagrams from the pole's other addresses.
_LIFETIME_DATAGRAMS: Final = 8


def create_address_table(session_count: int) -> NDArray[np.int64]:
    """Return free entries: [session, entry, word]."""
    return np.zeros((session_count, MAX_ADDRESSES_PER_POLE, ADDRESS_WORDS + 1), np.int64)


@nonallocating_kernel
def update_entries(
    entries: NDArray[np.int64], address_words: NDArray[np.int64], is_new: bool, may_add: bool
) -> None:
    """Record an authentic, current datagram. is_new is false for a duplicate.

    Entries are in order of arrival. If may_add, an unknown address is appended, or replaces the
    last entry, so copies from many addresses cannot displace an established one.
    """
    match_count = count = 0
    for index in range(MAX_ADDRESSES_PER_POLE):
        source, target = entries[index], entries[count]
        lifetime = source[LIFETIME_WORD]
        if lifetime:
            difference = source[LIFETIME_WORD] = 0
            for word in range(ADDRESS_WORDS):
                difference |= source[word] ^ address_words[word]
                target[word] = source[word]
            target[LIFETIME_WORD] = lifetime - is_new if difference else _LIFETIME_DATAGRAMS
            match_count += difference == 0
            count += target[LIFETIME_WORD] > 0
    if may_add and not match_count:
        added = entries[min(count, MAX_ADDRESSES_PER_POLE - 1)]
        added[LIFETIME_WORD] = _LIFETIME_DATAGRAMS
        for word in range(ADDRESS_WORDS):
            added[word] = address_words[word]


def record_address(
    entries: NDArray[np.int64], address: Address, is_new: bool = True, may_add: bool = True
) -> None:
    """Call update_entries with the words of address."""
    update_entries(entries, np.frombuffer(address, np.int64), is_new, may_add)


def promote_address(entries: NDArray[np.int64], address: Address) -> None:
    """Make address, which the pole has proven, the first entry. The last may be dropped."""
    others = [item.copy() for item in entries if item[:ADDRESS_WORDS].tobytes() != address]
    entries[0] = *np.frombuffer(address, np.int64), _LIFETIME_DATAGRAMS
    entries[1:] = others[: MAX_ADDRESSES_PER_POLE - 1]


def list_addresses(entries: NDArray[np.int64]) -> list[Address]:
    """Return the addresses in one session's entries."""
    return [entry[:ADDRESS_WORDS].tobytes() for entry in entries if entry[LIFETIME_WORD]]
