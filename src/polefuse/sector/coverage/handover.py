"""Copies coverage maps and declarations between replicas, so that a new owner has them at once.

The owner attaches its maps in turn to another periodic message: messages of their own made frames
late in a failover. A standby that knows more answers with its maps, since the owner may be new.
"""

import zlib
from typing import Final

import msgspec

from polefuse.replication.interface import PeerMessage
from polefuse.sector.coverage.declarations import DeclarationTable, Transfer
from polefuse.sector.coverage.maps import CoverageMaps, MapSnapshot
from polefuse.sector.sessions import SessionTable

# A relay begins with the first byte, followed by a MessagePack value that is never nil.
MAP_PREFIX: Final = b"\xc1\xc0"
_MAPS_PER_MESSAGE: Final = 4


class MapMessage(msgspec.Struct, frozen=True, array_like=True):
    """Some maps, declarations, and the payload of the message to which they are attached."""

    maps: list[MapSnapshot]
    transfers: list[Transfer]
    payload: bytes = b""


_DECODER: Final = msgspec.msgpack.Decoder(MapMessage)


def _build_message(node: int, message: MapMessage) -> PeerMessage:
    return PeerMessage(node, MAP_PREFIX + msgspec.msgpack.encode(message), is_bulk=True)


def attach_maps(
    maps: CoverageMaps, declarations: DeclarationTable, messages: list[PeerMessage]
) -> list[PeerMessage]:
    """Return messages with the maps that are next in turn, and with all declarations."""
    if not messages:
        return []
    content = maps.take_next_snapshots(_MAPS_PER_MESSAGE), declarations.list_transfers()
    return [_build_message(item.node, MapMessage(*content, item.payload)) for item in messages]


def receive_maps(
    maps: CoverageMaps,
    declarations: DeclarationTable,
    sessions: SessionTable,
    frame: int,
    node: int,
    payload: bytes,
    is_owner: bool,
) -> tuple[bytes, list[PeerMessage]]:
    """Merge the payload from node, which is_owner or not. Return the inner payload, and the answer.

    A malformed message has neither.
    """
    try:
        message = _DECODER.decode(payload.removeprefix(MAP_PREFIX))
        transfers = declarations.merge_transfers(message.transfers, sessions.by_pole)
        maps.fields.set_sensors(declarations.get_sensor_sets(sessions, frame))
        rows = [maps.merge_snapshot(item, is_newer=is_owner) for item in message.maps]
    except (ValueError, zlib.error):
        return b"", []
    richer = [maps.take_snapshot(row) for row in rows if row is not None and is_owner]
    if not (is_owner and (richer or transfers)):
        return message.payload, []
    return message.payload, [_build_message(node, MapMessage(richer, transfers))]
