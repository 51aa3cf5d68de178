"""Copies what the owner's fusion has learned to the standbys, for a takeover.

The detectors' statistics are two thirds of a snapshot or more, and change slowly once they have
been learned. Most messages then omit them, and name the copy that the standbys already have.
"""

import zlib
from typing import Final

import msgspec

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.fusion.sector_fusion import join_snapshot, split_snapshot
from polefuse.replication.interface import PeerMessage
from polefuse.sector.pipeline import SectorPipeline

# A relay begins with one such byte, followed by MessagePack, in which the byte is never used.
SNAPSHOT_PREFIX: Final = b"\xc1\xc1"
_PERIOD_FRAMES: Final = 3 * FRAMES_PER_SECOND
_STATISTICS_PERIOD_FRAMES: Final = 4 * _PERIOD_FRAMES
# Learning takes about 10 s of traffic. This many snapshots after a new sensor or layout are whole.
_WHOLE_SNAPSHOT_COUNT: Final = 10


class SnapshotMessage(msgspec.Struct, frozen=True, array_like=True):
    """The two results of split_snapshot. Without remainder, a standby asks for both."""

    remainder: bytes = b""
    statistics: bytes | None = None  # None if it is omitted
    statistics_checksum: int = 0


_DECODER: Final = msgspec.msgpack.Decoder(SnapshotMessage)


def _build_message(node: int, message: SnapshotMessage) -> PeerMessage:
    return PeerMessage(node, SNAPSHOT_PREFIX + msgspec.msgpack.encode(message), is_bulk=True)


class SnapshotExchange:
    """The owner's and the standby's side of one replica."""

    def __init__(self) -> None:
        self._sent = self._received = SnapshotMessage()  # the newest, with their statistics
        self._pipeline: SectorPipeline | None = None  # of _sent
        self._statistics_frame = self._snapshot_count = 0

    def build_messages(
        self, pipeline: SectorPipeline, frame: int, standby_nodes: set[int]
    ) -> list[PeerMessage]:
        """Return the messages that are due when the owner's own outcome for frame is decided."""
        if (frame + pipeline.layout.sector) % _PERIOD_FRAMES:
            return []
        remainder, statistics = split_snapshot(pipeline.fusion.pack_snapshot())
        # remainder refers to sensors by their index in statistics, to which they are only added.
        if pipeline is not self._pipeline or len(statistics) != len(self._sent.statistics or b""):
            self._pipeline, self._snapshot_count = pipeline, 0
        self._snapshot_count += 1
        is_current = 0 < frame - self._statistics_frame < _STATISTICS_PERIOD_FRAMES
        if statistics and is_current and self._snapshot_count > _WHOLE_SNAPSHOT_COUNT:
            self._sent = msgspec.structs.replace(self._sent, remainder=remainder)
            message = SnapshotMessage(remainder, None, self._sent.statistics_checksum)
        else:
            message = self._sent = SnapshotMessage(remainder, statistics, zlib.crc32(statistics))
            self._statistics_frame = frame
        return [_build_message(node, message) for node in sorted(standby_nodes)]

    def receive_message(
        self, node: int, payload: bytes, is_from_owner: bool
    ) -> tuple[bytes, list[PeerMessage]]:
        """Return the snapshot in payload, if it has one, and the answer to node."""
        try:
            message = _DECODER.decode(memoryview(payload)[len(SNAPSHOT_PREFIX) :])
            if not message.remainder:
                return b"", [_build_message(node, self._sent)] if self._sent.remainder else []
            if not is_from_owner:
                return b"", []
            if message.statistics is not None:
                self._received = message
            statistics = self._received.statistics
            if statistics is None or (
                self._received.statistics_checksum != message.statistics_checksum
            ):
                return message.remainder, [_build_message(node, SnapshotMessage())]
            return join_snapshot(message.remainder, statistics), []
        except msgspec.DecodeError:
            return b"", []
