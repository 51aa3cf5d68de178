"""The form in which a replica takes datagrams from its runtime, and returns those to send.

A batch is the concatenation of entries: a header, and a datagram that is padded to whole words.
"""

import struct
from collections.abc import Iterator
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import inline_kernel, internal_kernel
from polefuse.wire.body import copy_bytes

# Opaque to the replica. On a real socket, it is a struct sockaddr and the local address's index.
Address = bytes
ADDRESS_BYTES: Final = 32
WORD_BYTES: Final = 8

_HEADER: Final = struct.Struct(f"=qq{ADDRESS_BYTES}s")
ENTRY_HEADER_BYTES: Final = _HEADER.size
# The words of a header: the datagram's length, its monotonic arrival time, and its address.
LENGTH_WORD, ARRIVAL_WORD = 0, 1
ADDRESS_OFFSET: Final = ENTRY_HEADER_BYTES - ADDRESS_BYTES


def pack_entry(datagram: bytes, address: Address, arrival_ns: int = 0) -> bytes:
    """Return a batch of one datagram."""
    padding = bytes(-len(datagram) % WORD_BYTES)
    return _HEADER.pack(len(datagram), arrival_ns, address) + datagram + padding


def unpack_entry(batch: bytes, position: int) -> tuple[bytes, Address, int]:
    """Return the arguments of pack_entry for the entry at position."""
    length, arrival_ns, address = _HEADER.unpack_from(batch, position)
    start = position + ENTRY_HEADER_BYTES
    return batch[start : start + length], address, arrival_ns


def iterate_entries(batch: bytes) -> Iterator[tuple[bytes, Address, int]]:
    """Yield the arguments of pack_entry for each entry."""
    position = 0
    while position < len(batch):
        yield (entry := unpack_entry(batch, position))
        position += len(pack_entry(*entry))


@inline_kernel
def compute_entry_bytes(datagram_bytes: int) -> int:
    """Return the size of the entry of a datagram."""
    return ENTRY_HEADER_BYTES + (datagram_bytes + WORD_BYTES - 1) // WORD_BYTES * WORD_BYTES


@internal_kernel
def write_bytes(target: NDArray[np.uint8], start: int, source: NDArray[np.uint8]) -> int:
    """Copy source to start in target, and return the position after it."""
    return start + copy_bytes(source, target[start:])


@inline_kernel
def write_entry(
    batch: NDArray[np.uint8],
    position: int,
    datagram: NDArray[np.uint8],
    address: NDArray[np.uint8],
    arrival_ns: int,
) -> int:
    """Write an entry at position, and return the position of the next."""
    words = batch[position : position + ADDRESS_OFFSET].view(np.int64)
    words[LENGTH_WORD], words[ARRIVAL_WORD] = len(datagram), arrival_ns
    write_bytes(batch, write_bytes(batch, position + ADDRESS_OFFSET, address), datagram)
    return position + compute_entry_bytes(len(datagram))
