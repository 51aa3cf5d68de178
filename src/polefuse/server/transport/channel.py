"""Encryption, replay protection and retransmission between two workers.

The messages of one flush form a block, which is delivered as soon as it is complete, whatever is
missing before it. Every block also reports which of the peer's blocks are missing. A block is sent
again once the peer has received a later one, so recovery needs no estimate of the round trip.
"""

from typing import Final, NamedTuple

import msgspec

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.native.ciphers import NativeCipher, Operation
from polefuse.replication.limits import NEVER_NS
from polefuse.server.transport.blocks import (
    CONTENT_OFFSET,
    FORGED,
    INCOMPLETE,
    MAX_BLOCK_BYTES,
    MAX_PACKET_BYTES,
    MIN_PACKET_BYTES,
    PACKET_HEADER,
    REDUCED_FLAG,
    REPAIRED,
    add_packets,
    create_assembly,
    seal_block,
)
from polefuse.server.transport.erasure_code import MAX_SHARD_COUNT
from polefuse.wire.crypto import FULL_TAG_BYTES

# An empty block follows the last unacknowledged one, so that the peer notices its complete loss.
# The delay doubles with each probe. Endpoint chooses the first.
MIN_PROBE_DELAY_NS: Final = 4 * MILLISECOND_NS
MAX_PROBE_DELAY_NS: Final = 128 * MILLISECOND_NS
# After periodic messages alone, the peer's own periodic ones usually bring the acknowledgement.
_PERIODIC_PROBE_DELAY_NS: Final = 500 * MILLISECOND_NS
# Without an acknowledgement for this long, the channel refuses messages until a probe is answered.
_ACKNOWLEDGEMENT_TIMEOUT_NS: Final = SECOND_NS
_BLOCKED_PROBE_COUNT: Final = 12
# While packets are reduced to MIN_PACKET_BYTES, a padded block tests the path MTU at this period.
_MTU_PROBE_PERIOD_NS: Final = SECOND_NS
# Later blocks postpone a probe, but may all exceed the path MTU. A block with larger packets than
# MIN_PACKET_BYTES therefore gets a probe once it is unacknowledged for this long.
_LARGE_BLOCK_PROBE_AGE_NS: Final = 150 * MILLISECOND_NS
_MAX_UNACKNOWLEDGED_BYTES: Final = 2 << 20
# These bound a report, and the space that a block must leave for it.
_MAX_SEQUENCE_SPAN: Final = 512
_MAX_REPORT_BYTES: Final = 24 << 10
_MESSAGE_OVERHEAD_BYTES: Final = 16
# Bounds the memory that unauthenticated packets can hold.
_MAX_INCOMPLETE_BLOCKS: Final = 64

# A sector ID and a payload.
SectorMessage = tuple[int, bytes]
# Concatenated packets, and the size of each.
Burst = tuple[bytes, int]


class ChannelOffer(NamedTuple):
    """One end's parameters, which it sends over TLS. They must be random, and used only once."""

    channel_id: int  # 64 bits, in the packets that this end receives
    key: bytes  # with which this end encrypts
    max_block_bytes: int  # that its socket can buffer
    max_packet_bytes: int = MIN_PACKET_BYTES  # the UDP payload that its path carries


class _Block(msgspec.Struct, array_like=True, gc=False):
    messages: list[SectorMessage]
    oldest_sequence: int  # the sender repeats no earlier block
    received_sequence: int  # the highest that the sender has received
    missing: dict[int, bytes]  # by earlier sequence number, the indices of the shards it has
    needs_reply: bool
    has_recent_loss: bool
    padding: bytes = b""


class _SentBlock(msgspec.Struct, gc=False):
    sent_ns: int
    content: bytes
    burst: Burst
    last_sequence: int  # the highest in use when this block was last sent


_encode_block: Final = msgspec.msgpack.Encoder().encode
_decode_block: Final = msgspec.msgpack.Decoder(_Block).decode


class Channel:
    """One end of a channel. Times are monotonic.

    Attributes:
        is_confirmed: The peer has recently acknowledged a block, so the path carries datagrams.
        deadline_ns: When take_bursts is due; 0 while there is something to send.
        loss_count: Blocks that arrived only through parity, or not before a later one.
        peer_has_loss: Whether the peer has recently seen a loss on any of its channels.
    """

    def __init__(self, local: ChannelOffer, remote: ChannelOffer) -> None:
        self.is_confirmed = self.peer_has_loss = False
        self.deadline_ns = self.loss_count = 0
        self.sent_sequence = self.received_sequence = 0
        self.local_id, self._remote_id = local.channel_id, remote.channel_id
        self._local_cipher = NativeCipher(local.key, Operation.ENCRYPT_GCM)
        self._remote_cipher = NativeCipher(remote.key, Operation.DECRYPT_GCM)
        self._max_block_bytes = min(remote.max_block_bytes, MAX_BLOCK_BYTES - _MAX_REPORT_BYTES)
        path_bytes = min(local.max_packet_bytes, remote.max_packet_bytes, MAX_PACKET_BYTES)
        self._max_packet_bytes = max(path_bytes, MIN_PACKET_BYTES)
        # Whether the path MTU may have fallen, so that packets are limited to MIN_PACKET_BYTES.
        self._is_reduced = False
        self._mtu_probe_ns, self._mtu_probe_sequence = 0, -1
        self._queued_blocks: list[list[SectorMessage]] = []
        self._free_bytes = 0  # in the last of them
        self._repeated_bursts: list[Burst] = []
        self._unacknowledged: dict[int, _SentBlock] = {}  # by sequence number, oldest first
        self._unacknowledged_bytes = self._queued_bytes = 0
        self._failed_sequence = 0  # the highest in use when the channel last timed out
        self._probe_ns, self._probe_delay_ns = 0, MIN_PROBE_DELAY_NS
        self._overdue_probe_ns = 0  # the earliest time of the next one
        self._is_reply_pending = self._has_urgent_message = False
        # By sequence number, the size in the header and the assembly of each incomplete block.
        self._assemblies: dict[int, tuple[int, bytearray]] = {}
        self._missing_sequences: set[int] = set()

    @property
    def is_blocked(self) -> bool:
        """Whether about a second of probes has had no answer."""
        return not self.is_confirmed and self.sent_sequence > _BLOCKED_PROBE_COUNT

    def queue_message(self, sector: int, payload: bytes, is_periodic: bool = False) -> bool:
        """Add a message to the next take_bursts, or return False if it needs another path.

        The loss of a message that is_periodic may go unnoticed for longer.
        """
        byte_count = len(payload) + _MESSAGE_OVERHEAD_BYTES
        if (
            not self.is_confirmed
            or byte_count > self._max_block_bytes
            or self._unacknowledged_bytes + self._queued_bytes > _MAX_UNACKNOWLEDGED_BYTES
        ):
            return False
        if byte_count > self._free_bytes:
            self._queued_blocks.append([])
            self._free_bytes = self._max_block_bytes
        self._queued_blocks[-1].append((sector, payload))
        self._free_bytes -= byte_count
        self._queued_bytes += byte_count
        self._has_urgent_message |= not is_periodic
        self.deadline_ns = 0
        return True

    def take_bursts(
        self, now_ns: int, has_loss: bool, is_protected: bool, probe_delay_ns: int
    ) -> list[Burst]:
        """Return the retransmissions, the queued messages, and a reply or a probe that is due."""
        bursts, self._repeated_bursts = self._repeated_bursts, []
        is_overdue = self._expire_blocks(now_ns)
        if bursts or self._has_urgent_message or (is_protected and self._queued_blocks):
            self._probe_delay_ns = probe_delay_ns
            self._probe_ns = now_ns + self._probe_delay_ns * (not self._take_overdue_probe(now_ns))
        elif self._queued_blocks:
            self._probe_ns = min(self._probe_ns, now_ns + _PERIODIC_PROBE_DELAY_NS)
        self._has_urgent_message = False
        for messages in self._queued_blocks:
            content = _encode_block(self._create_block(messages, is_overdue, has_loss))
            sequence = self.sent_sequence
            burst = self._seal_content(sequence, content, is_protected, self._is_reduced)
            self._unacknowledged[sequence] = _SentBlock(now_ns, content, burst, sequence)
            self._unacknowledged_bytes += len(burst[0])
            bursts.append(burst)
        self._queued_blocks.clear()
        self._free_bytes = self._queued_bytes = 0
        if is_probe_due := now_ns >= self._probe_ns:
            self._probe_delay_ns = min(2 * self._probe_delay_ns, MAX_PROBE_DELAY_NS)
            self._probe_ns = now_ns + self._probe_delay_ns
        if is_probe_due or self._is_reply_pending:
            content = _encode_block(self._create_block([], is_probe_due, has_loss))
            bursts.append(self._seal_content(self.sent_sequence, content, False, self._is_reduced))
        if not self._is_reduced:
            self._mtu_probe_ns = now_ns + _MTU_PROBE_PERIOD_NS
        elif self.is_confirmed and now_ns >= self._mtu_probe_ns:
            self._mtu_probe_ns = now_ns + _MTU_PROBE_PERIOD_NS
            bursts.append(self._seal_mtu_probe(has_loss))
        self.deadline_ns = self._probe_ns
        return bursts

    def receive_packets(
        self, sequence: int, size_field: int, buffer: bytes, start: int
    ) -> tuple[int, list[SectorMessage]]:
        """Take the untrusted packets of one block from start in buffer.

        Returns their end and, exactly once, the messages of the block if they complete it.
        """
        known, content_bytes = self._assemblies.pop(sequence, None), size_field & ~REDUCED_FLAG
        max_bytes = MIN_PACKET_BYTES if size_field & REDUCED_FLAG else self._max_packet_bytes
        if known and known[0] == size_field:
            assembly = known[1]
        else:
            assembly = create_assembly(content_bytes, max_bytes)
        cipher = self._remote_cipher.handle
        end, result = add_packets(cipher, assembly, content_bytes, max_bytes, buffer, start)
        is_new = sequence > self.received_sequence or sequence in self._missing_sequences
        if result == FORGED or not is_new:
            return end, []
        if result == INCOMPLETE:
            self._assemblies[sequence] = size_field, assembly
            if len(self._assemblies) > _MAX_INCOMPLETE_BLOCKS:
                del self._assemblies[next(iter(self._assemblies))]
            return end, []
        block = _decode_block(memoryview(assembly)[CONTENT_OFFSET : CONTENT_OFFSET + content_bytes])
        self.loss_count += result == REPAIRED
        if sequence > self.received_sequence:
            self._advance_sequence(sequence, block)
            self._apply_report(block)
        else:
            self._missing_sequences.remove(sequence)
        has_output = self._is_reply_pending or self._repeated_bursts or self._queued_blocks
        self.deadline_ns = 0 if has_output else self._probe_ns
        return end, block.messages

    def _create_block(
        self, messages: list[SectorMessage], needs_reply: bool, has_loss: bool
    ) -> _Block:
        self.sent_sequence = sequence = self.sent_sequence + 1
        self._is_reply_pending, missing = False, {}
        for number in self._missing_sequences:
            flags = self._assemblies.get(number, (0, b""))[1][:MAX_SHARD_COUNT]
            missing[number] = bytes([index for index, flag in enumerate(flags) if flag])
        oldest = next(iter(self._unacknowledged), sequence)
        return _Block(messages, oldest, self.received_sequence, missing, needs_reply, has_loss)

    def _seal_content(
        self, sequence: int, content: bytes, is_protected: bool, is_reduced: bool
    ) -> Burst:
        cipher, max_bytes = self._local_cipher.handle, self._max_packet_bytes
        return seal_block(
            cipher, self._remote_id, sequence, content, is_protected, max_bytes, is_reduced
        )

    def _seal_mtu_probe(self, has_loss: bool) -> Burst:
        """Return an empty block whose packets are full, unless its report nearly fills them."""
        block = self._create_block([], True, has_loss)
        content_bytes = self._max_packet_bytes - PACKET_HEADER.size - FULL_TAG_BYTES
        # The length of the padding takes one more byte to encode.
        block.padding = bytes(max(content_bytes - len(_encode_block(block)) - 1, 0))
        burst = self._seal_content(self.sent_sequence, _encode_block(block), False, False)
        if burst[1] == self._max_packet_bytes:
            self._mtu_probe_sequence = self.sent_sequence
        return burst

    def _take_overdue_probe(self, now_ns: int) -> bool:
        """Return whether a large block needs a probe, at most once per MAX_PROBE_DELAY_NS."""
        for sent in self._unacknowledged.values() if now_ns >= self._overdue_probe_ns else ():
            if now_ns - sent.sent_ns < _LARGE_BLOCK_PROBE_AGE_NS:
                break
            if sent.burst[1] > MIN_PACKET_BYTES:
                self._overdue_probe_ns = now_ns + MAX_PROBE_DELAY_NS
                return True
        return False

    def _reduce_packets(self) -> None:
        self._is_reduced, self._mtu_probe_sequence = self._max_packet_bytes > MIN_PACKET_BYTES, -1

    def _repeat_block(self, sequence: int, sent: _SentBlock, known_indices: bytes) -> Burst:
        """Return the packets that the peer lacks, or smaller ones if the path MTU may be lower."""
        packets, size = sent.burst
        if size > MIN_PACKET_BYTES and (self._is_reduced or not known_indices):
            self._reduce_packets()
            sent.burst = self._seal_content(sequence, sent.content, True, True)
            self._unacknowledged_bytes += len(sent.burst[0]) - len(packets)
            return sent.burst
        starts = [at for at in range(0, len(packets), size) if at // size not in known_indices]
        return b"".join([packets[start : start + size] for start in starts]) or packets, size

    def _expire_blocks(self, now_ns: int) -> bool:
        """Give up on a silent peer. Return whether an acknowledgement should be requested."""
        for sequence, sent in self._unacknowledged.items():
            age_ns, span = now_ns - sent.sent_ns, self.sent_sequence - sequence
            if age_ns < _ACKNOWLEDGEMENT_TIMEOUT_NS and span < _MAX_SEQUENCE_SPAN:
                return (
                    2 * age_ns > _ACKNOWLEDGEMENT_TIMEOUT_NS
                    or 2 * span > _MAX_SEQUENCE_SPAN
                    or 2 * self._unacknowledged_bytes > _MAX_UNACKNOWLEDGED_BYTES
                )
            self.is_confirmed, self._failed_sequence = False, self.sent_sequence
            self._unacknowledged, self._unacknowledged_bytes = {}, 0
            self._reduce_packets()
            return True
        return False

    def _advance_sequence(self, sequence: int, block: _Block) -> None:
        """Record the blocks that sequence has overtaken, which need a report at once."""
        skipped = range(max(self.received_sequence + 1, block.oldest_sequence), sequence)
        if skipped or self._missing_sequences:
            numbers = (*self._missing_sequences, *skipped)
            self._missing_sequences = {item for item in numbers if item >= block.oldest_sequence}
            self.loss_count += len(skipped)
        if skipped or block.needs_reply:
            self._is_reply_pending = True
        self.received_sequence, self.peer_has_loss = sequence, block.has_recent_loss

    def _apply_report(self, report: _Block) -> None:
        if report.received_sequence == self._mtu_probe_sequence:
            self._is_reduced = False
        for sequence, sent in list(self._unacknowledged.items()):
            if sequence > report.received_sequence:
                break
            if sequence not in report.missing:
                del self._unacknowledged[sequence]
                self._unacknowledged_bytes -= len(sent.burst[0])
            elif report.received_sequence > sent.last_sequence:
                sent.last_sequence, known = self.sent_sequence, report.missing[sequence]
                self._repeated_bursts.append(self._repeat_block(sequence, sent, known))
        if report.received_sequence > self._failed_sequence:
            self.is_confirmed = True
            if not self._unacknowledged:
                self._probe_ns = NEVER_NS
