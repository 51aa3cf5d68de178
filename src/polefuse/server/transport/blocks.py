"""Seals a block into packets with parity, and reassembles and opens it.

A packet holds PACKET_HEADER and one shard. Like a TCP segment under TLS, it is authenticated only
as a part of its block, and a random channel ID keeps senders off the path from corrupting blocks.
"""

import struct
from typing import Final

import numpy as np

from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import inline_kernel, kernel
from polefuse.native.ciphers import Bytes, decrypt_gcm, encrypt_gcm
from polefuse.sector.datagram_batch import write_bytes
from polefuse.server.transport.erasure_code import MAX_SHARD_COUNT, compute_parity, restore_data
from polefuse.wire.crypto import FULL_TAG_BYTES

# The channel ID, then the nonce: the block's sequence number and the size of its content.
BLOCK_HEADER: Final = struct.Struct("<QQI")
PACKET_HEADER: Final = struct.Struct(BLOCK_HEADER.format + "B")  # with the index of the shard
_HEADER_BYTES: Final = BLOCK_HEADER.size
# Added to that size if the block is split by MIN_PACKET_BYTES, instead of its channel's limit.
REDUCED_FLAG: Final = 1 << 31
# The range of a channel's limit on the UDP payload. The maximum is that of jumbo frames over IPv6.
MIN_PACKET_BYTES: Final = MAX_DATAGRAM_WIRE_BYTES - IP_UDP_HEADER_BYTES
MAX_PACKET_BYTES: Final = 8952
_PACKET_HEADER_BYTES: Final = PACKET_HEADER.size
# A protected block has two parity shards, and one more for this many data shards.
_DATA_SHARDS_PER_PARITY: Final = 32
_MAX_DATA_SHARDS: Final = 224
assert _MAX_DATA_SHARDS + _MAX_DATA_SHARDS // _DATA_SHARDS_PER_PARITY + 2 <= MAX_SHARD_COUNT
MAX_BLOCK_BYTES: Final = _MAX_DATA_SHARDS * (MIN_PACKET_BYTES - PACKET_HEADER.size) - FULL_TAG_BYTES

# An assembly holds a flag for each shard that has arrived, the block's header, and the shards.
CONTENT_OFFSET: Final = MAX_SHARD_COUNT + _HEADER_BYTES
# The results of add_packets. With the last two, the assembly holds the decrypted content.
INCOMPLETE, FORGED, COMPLETE, REPAIRED = range(4)

_PACKETS: Final = np.empty(MAX_SHARD_COUNT * MIN_PACKET_BYTES + 3 * MAX_PACKET_BYTES, np.uint8)
_PACKETS_VIEW: Final = _PACKETS.data


@inline_kernel
def _compute_layout(content_bytes: int, max_packet_bytes: int) -> tuple[int, int, int]:
    """Return the number of data shards, that of all shards if protected, and their size."""
    data_count = -(-(content_bytes + FULL_TAG_BYTES) // (max_packet_bytes - _PACKET_HEADER_BYTES))
    shard_bytes = -(-(content_bytes + FULL_TAG_BYTES) // data_count)
    return data_count, data_count + 2 + data_count // _DATA_SHARDS_PER_PARITY, shard_bytes


@kernel
def _seal_packets(
    cipher: int, block: bytes, is_protected: bool, max_packet_bytes: int, packets: Bytes
) -> tuple[int, int]:
    data_count, count, shard_bytes = _compute_layout(len(block) - _HEADER_BYTES, max_packet_bytes)
    count = count if is_protected else data_count + 1
    sealed, position = np.zeros(_HEADER_BYTES + count * shard_bytes, np.uint8), 0
    write_bytes(sealed, 0, np.frombuffer(block, np.uint8))
    encrypt_gcm(cipher, sealed[: len(block) + FULL_TAG_BYTES], _HEADER_BYTES, packets)
    shards = sealed[_HEADER_BYTES:].reshape(count, shard_bytes)
    compute_parity(shards, data_count)
    for index in range(count):
        position = write_bytes(packets, position, sealed[:_HEADER_BYTES])
        packets[position] = index
        position = write_bytes(packets, position + 1, shards[index])
    return position, position // count


def seal_block(
    cipher: int,
    channel_id: int,
    sequence: int,
    content: bytes,
    is_protected: bool,
    max_packet_bytes: int = MIN_PACKET_BYTES,
    is_reduced: bool = False,
) -> tuple[bytes, int]:
    """Return the concatenated packets of up to MAX_BLOCK_BYTES of content, and the size of each."""
    if len(content) > MAX_BLOCK_BYTES:
        raise ValueError(f"content has {len(content)} bytes, expected at most {MAX_BLOCK_BYTES}")
    block = (
        BLOCK_HEADER.pack(channel_id, sequence, len(content) | is_reduced * REDUCED_FLAG) + content
    )
    max_packet_bytes = MIN_PACKET_BYTES if is_reduced else max_packet_bytes
    size, packet_bytes = _seal_packets(cipher, block, is_protected, max_packet_bytes, _PACKETS)
    return bytes(_PACKETS_VIEW[:size]), packet_bytes


def create_assembly(content_bytes: int, max_packet_bytes: int = MIN_PACKET_BYTES) -> bytearray:
    """Return the buffer in which add_packets collects a block."""
    sealed_bytes = content_bytes + FULL_TAG_BYTES
    parity_bytes = sealed_bytes // _DATA_SHARDS_PER_PARITY + 2 * min(sealed_bytes, max_packet_bytes)
    # Rounding adds less than a byte to each shard.
    return bytearray(CONTENT_OFFSET + sealed_bytes + parity_bytes + MAX_SHARD_COUNT)


@kernel
def add_packets(
    cipher: int,
    assembly: bytearray,
    content_bytes: int,
    max_packet_bytes: int,
    buffer: bytes,
    start: int,
) -> tuple[int, int]:
    """Add the packets from start that have the same header. Return their end, and the result."""
    state, packets = np.frombuffer(assembly, np.uint8), np.frombuffer(buffer, np.uint8)
    data_count, count, shard_bytes = _compute_layout(content_bytes, max_packet_bytes)
    is_present, header = state[:count], packets[start : start + _HEADER_BYTES]
    shards = state[CONTENT_OFFSET:][: count * shard_bytes].reshape(count, shard_bytes)
    while start + _HEADER_BYTES + 1 + shard_bytes <= len(packets):
        difference, index = 0, packets[start + _HEADER_BYTES]
        for offset in range(_HEADER_BYTES):
            difference += packets[start + offset] != header[offset]
        if difference:
            break
        start += _HEADER_BYTES + 1 + shard_bytes
        if index < count:
            is_present[index] = 1
            write_bytes(shards[index], 0, packets[start - shard_bytes : start])
    if is_present.sum() < data_count:
        return start, INCOMPLETE
    result = COMPLETE
    if is_present[:data_count].sum() < data_count:
        restore_data(shards, is_present, data_count)
        result = REPAIRED
    write_bytes(state, MAX_SHARD_COUNT, header)
    sealed = state[MAX_SHARD_COUNT : CONTENT_OFFSET + content_bytes + FULL_TAG_BYTES]
    return start, result if decrypt_gcm(cipher, sealed, _HEADER_BYTES, state) else FORGED
