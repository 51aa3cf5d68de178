"""All datagram channels of one worker."""

from collections.abc import Hashable
from typing import Final, Generic, TypeVar

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.replication.limits import NEVER_NS
from polefuse.server.transport.blocks import BLOCK_HEADER, MAX_BLOCK_BYTES, REDUCED_FLAG
from polefuse.server.transport.channel import (
    MAX_PROBE_DELAY_NS,
    MIN_PROBE_DELAY_NS,
    Burst,
    Channel,
    ChannelOffer,
    SectorMessage,
)

_LOSS_MEMORY_NS: Final = 60 * SECOND_NS
# A busy peer fuses a frame or two before it answers, so earlier probes would only add to its load.
_BUSY_PROBE_DELAY_NS: Final = 32 * MILLISECOND_NS
_HEADER_BYTES: Final = BLOCK_HEADER.size

Peer = TypeVar("Peer", bound=Hashable)


class Endpoint(Generic[Peer]):
    """The caller sends take_bursts after each input, and when its clock reaches deadline_ns.

    More parity and early probes cost wake-ups. A channel is thus protected only after a recent
    loss at either end, or while is_peer_missing, when every quorum needs the remaining links.
    While the worker is_busy, only a loss makes its probes early.
    """

    def __init__(self) -> None:
        self.channels: dict[Peer, Channel] = {}
        self.is_peer_missing = self.is_busy = False
        self.deadline_ns = NEVER_NS
        self.loss_count = 0
        self._peers: dict[int, Peer] = {}  # by local channel ID
        self._loss_expiry_ns = 0
        self._has_changes = False  # a channel's deadline may differ from that of take_bursts

    def open_channel(self, peer: Peer, local: ChannelOffer, remote: ChannelOffer) -> None:
        """Replace the channel to peer. It accepts messages once a probe has been answered."""
        self.close_channel(peer)
        self._has_changes = True
        self.channels[peer], self._peers[local.channel_id] = Channel(local, remote), peer

    def close_channel(self, peer: Peer) -> None:
        """Forget the channel to peer, if there is one."""
        if channel := self.channels.pop(peer, None):
            del self._peers[channel.local_id]

    def queue_message(
        self, peer: Peer, sector: int, payload: bytes, is_periodic: bool = False
    ) -> bool:
        """Add a message to the next take_bursts, or return False if it needs another path."""
        channel, self._has_changes = self.channels.get(peer), True
        return channel is not None and channel.queue_message(sector, payload, is_periodic)

    def take_bursts(self, now_ns: int) -> list[tuple[Peer, Burst]]:
        """Return the packets that are due, and set deadline_ns."""
        if now_ns < self.deadline_ns and not self._has_changes:
            return []
        bursts, deadline_ns, self._has_changes = [], NEVER_NS, False
        for peer, channel in self.channels.items():
            if channel.deadline_ns <= now_ns:
                has_loss = now_ns < self._loss_expiry_ns
                is_protected, delay_ns = True, MIN_PROBE_DELAY_NS
                if not (has_loss or channel.peer_has_loss):
                    if not self.is_peer_missing:
                        is_protected, delay_ns = False, MAX_PROBE_DELAY_NS
                    elif self.is_busy:
                        delay_ns = _BUSY_PROBE_DELAY_NS
                for burst in channel.take_bursts(now_ns, has_loss, is_protected, delay_ns):
                    bursts.append((peer, burst))
            if channel.deadline_ns < deadline_ns:
                deadline_ns = channel.deadline_ns
        self.deadline_ns = deadline_ns
        return bursts

    def receive_packets(
        self, now_ns: int, packets: bytes
    ) -> list[tuple[Peer, list[SectorMessage]]]:
        """Return the messages that the untrusted, concatenated packets complete."""
        received, start, end, self._has_changes = [], -1, 0, True
        while start < end < len(packets) - _HEADER_BYTES:
            channel_id, sequence, size_field = BLOCK_HEADER.unpack_from(packets, start := end)
            content_bytes = size_field & ~REDUCED_FLAG
            if channel_id not in self._peers or not 0 < content_bytes <= MAX_BLOCK_BYTES:
                break
            channel = self.channels[peer := self._peers[channel_id]]
            previous_count = channel.loss_count
            end, messages = channel.receive_packets(sequence, size_field, packets, start)
            if messages:
                received.append((peer, messages))
            if channel.loss_count != previous_count:
                self.loss_count += channel.loss_count - previous_count
                self._loss_expiry_ns = now_ns + _LOSS_MEMORY_NS
        return received
