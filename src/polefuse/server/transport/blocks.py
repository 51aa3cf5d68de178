"""Splits a sealed block into packets with parity, and reassembles it.

A packet holds PACKET_HEADER and one shard. Like a TCP segment under TLS, it is authenticated only
as a part of its block, and a random channel ID keeps senders off the path from corrupting blocks.
"""

import struct
from typing import Final

from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES
from polefuse.server.transport.erasure_code import MAX_SHARD_COUNT, encode_packets, restore_data

# Channel ID, sequence number and size of the block; then the index of the shard.
_BLOCK_HEADER: Final = struct.Struct("<QQI")
PACKET_HEADER: Final = struct.Struct(_BLOCK_HEADER.format + "B")
_MAX_SHARD_BYTES: Final = MAX_DATAGRAM_WIRE_BYTES - IP_UDP_HEADER_BYTES - PACKET_HEADER.size
# A protected block has two parity shards, and one more for this many data shards.
_DATA_SHARDS_PER_PARITY: Final = 32
_MAX_DATA_SHARDS: Final = 224
assert _MAX_DATA_SHARDS + _MAX_DATA_SHARDS // _DATA_SHARDS_PER_PARITY + 2 <= MAX_SHARD_COUNT
MAX_BLOCK_BYTES: Final = _MAX_DATA_SHARDS * _MAX_SHARD_BYTES
# Bounds the memory that unauthenticated packets can hold.
_MAX_PARTIAL_BLOCKS: Final = 64


def compute_shard_layout(block_bytes: int) -> tuple[int, int]:
    """Return the number of data shards of a block, and their size."""
    data_count = -(-block_bytes // _MAX_SHARD_BYTES)
    return data_count, -(-block_bytes // data_count)


def split_block(
    channel_id: int, sequence: int, block: bytes, is_protected: bool
) -> tuple[bytearray, int]:
    """Return the concatenated packets of block, which include parity, and the size of each."""
    data_count, shard_bytes = compute_shard_layout(len(block))
    parity_count = 2 + data_count // _DATA_SHARDS_PER_PARITY if is_protected else 1
    packet_bytes = PACKET_HEADER.size + shard_bytes
    packets = bytearray((data_count + parity_count) * packet_bytes)
    encode_packets(
        _BLOCK_HEADER.pack(channel_id, sequence, len(block)), block, shard_bytes, packets
    )
    return packets, packet_bytes


class BlockAssembler:
    """Collects the shards of the incomplete blocks of one channel."""

    def __init__(self) -> None:
        # By sequence number: the block's size, and its shards by index.
        self._partial_blocks: dict[int, tuple[int, dict[int, bytes]]] = {}

    def add_shards(
        self, sequence: int, block_bytes: int, new_shards: dict[int, bytes]
    ) -> tuple[bytes, bool] | None:
        """Return the block if it is now complete, and whether parity replaced a lost shard."""
        known_bytes, shards = self._partial_blocks.pop(sequence, (0, new_shards))
        shards = shards | new_shards if known_bytes == block_bytes else new_shards
        data_count = -(-block_bytes // _MAX_SHARD_BYTES)
        if len(shards) < data_count:
            self._partial_blocks[sequence] = block_bytes, shards
            if len(self._partial_blocks) > _MAX_PARTIAL_BLOCKS:
                del self._partial_blocks[next(iter(self._partial_blocks))]
            return None
        indices = sorted(shards)[:data_count]
        if indices[-1] < data_count:
            return b"".join(map(shards.__getitem__, indices))[:block_bytes], False
        return restore_data({index: shards[index] for index in indices})[:block_bytes], True

    def list_shard_indices(self, sequence: int) -> bytes:
        """Return the indices of the shards that have arrived of an incomplete block."""
        return bytes(self._partial_blocks[sequence][1]) if sequence in self._partial_blocks else b""
