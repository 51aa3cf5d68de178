"""Authenticates uplink datagrams, and files them and peers' relays under their frames."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Final

from polefuse.config.layout import SectorLayout
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.downlink import Downlink
from polefuse.server.sector.relay import RelayMessage
from polefuse.server.sector.sessions import Address, SessionTable, is_current_hello
from polefuse.server.sector.status import SectorCounters
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import Hello, parse_foreign_hello, parse_hello, verify_hello
from polefuse.wire.reassembly import ENTRY_HEADER
from polefuse.wire.upload import (
    MAX_ORDINAL,
    NEEDS_GRANT_FLAG,
    NOT_AN_UPLOAD,
    ROW_MASK,
    UPLOAD_HEADER,
    encode_destination,
    encode_nonce_prefix,
    get_frame_residue,
    open_upload,
    resolve_frame,
)

# An upload is late, rather than ungranted, until this many newer plans have been decided.
_RETAINED_FRAME_COUNT: Final = 12
# Several times what a pole sends in a frame with 64 float16 tokens of 128 values.
_MAX_QUEUED_DATAGRAMS_PER_POLE: Final = 64

# A datagram, its source address, and its arrival time on the monotonic clock.
ReceivedDatagram = tuple[bytes, Address, int]


class Ingest:
    """The uplink of one replica.

    Attributes:
        collections: By frame, for the newest decided plans.
        open_collections: Those of collections whose frames are not decided, oldest first.
        relayed_batches_ns: By node, the time of its newest relayed batch.
    """

    def __init__(
        self,
        node: int,
        layout: SectorLayout,
        sessions: SessionTable,
        downlink: Downlink,
        counters: SectorCounters,
    ) -> None:
        self.collections: dict[int, FrameCollection] = {}
        self.open_collections: list[FrameCollection] = []
        self._direct_hellos: list[Hello] = []
        self.relayed_batches_ns: dict[int, int] = {}
        self._queue: list[ReceivedDatagram] = []
        self._node, self._get_frame = node, layout.get_frame
        self._destination = encode_destination(node)
        self._sessions, self._downlink, self._counters = sessions, downlink, counters

    def add_collection(self, collection: FrameCollection) -> None:
        """Start accepting uploads for the frame of collection."""
        self.collections[collection.frame] = collection
        self.open_collections.append(collection)
        while (oldest := next(iter(self.collections))) <= collection.frame - _RETAINED_FRAME_COUNT:
            del self.collections[oldest]

    def close_frames(self, decided_frame: int) -> None:
        """Close the collections up to decided_frame."""
        while self.open_collections and self.open_collections[0].frame <= decided_frame:
            self.open_collections.pop(0).is_closed = True

    def queue_datagrams(self, datagrams: Sequence[ReceivedDatagram]) -> None:
        """Keep untrusted datagrams until process_datagrams."""
        capacity = _MAX_QUEUED_DATAGRAMS_PER_POLE * max(len(self._sessions.by_pole), 1)
        self._counters.datagram_count += len(datagrams)
        self._queue += datagrams
        if len(self._queue) > capacity:
            self._counters.drop_counts[DropReason.OVERLOAD] += len(self._queue) - capacity
            del self._queue[capacity:]

    def process_datagrams(self, time_ns: int, clock_offset_ns: int) -> None:
        """Authenticate and apply the queued datagrams, at time_ns on the group clock."""
        if not self._queue:
            return
        current_frame, drop_counts = self._get_frame(time_ns), self._counters.drop_counts
        groups: dict[int, list[ReceivedDatagram]] = defaultdict(list)
        for received in self._queue:
            groups[get_frame_residue(received[0])].append(received)
        self._queue.clear()
        others = groups.pop(NOT_AN_UPLOAD, ())
        request_frames: dict[int, int] = {}  # by the row of each pole that lacks its next grant
        for residue, uploads in groups.items():
            if collection := self.collections.get(resolve_frame(residue, current_frame)):
                self._receive_uploads(collection, uploads, clock_offset_ns, request_frames)
            else:
                drop_counts[DropReason.UNGRANTED] += len(uploads)
        for datagram, address, monotonic_ns in others:
            arrival_ns = monotonic_ns + clock_offset_ns
            if reason := self._receive_hello(arrival_ns, time_ns, datagram, address):
                drop_counts[reason] += 1
        for row, frame in request_frames.items():
            self._downlink.repeat_window(row, frame)

    def take_direct_hellos(self) -> list[Hello]:
        """Return the hellos that were accepted from poles since the previous call."""
        hellos, self._direct_hellos = self._direct_hellos, []
        return hellos

    def receive_relay(self, time_ns: int, node: int, message: RelayMessage) -> None:
        """Apply message, whose uploads and hellos the replica on node has authenticated."""
        if message.batch_ns > self.relayed_batches_ns.get(node, 0):
            self.relayed_batches_ns[node] = message.batch_ns
        for frame, log in message.logs.items():
            if log and (collection := self.collections.get(frame)):
                collection.relaying_nodes.add(node)
                collection.log += log
        for hello in message.hellos:
            if is_current_hello(hello, self._get_frame(time_ns)):
                self._sessions.apply_hello(hello)

    def _receive_uploads(
        self,
        collection: FrameCollection,
        uploads: list[ReceivedDatagram],
        clock_offset_ns: int,
        request_frames: dict[int, int],
    ) -> None:
        """Log the new, authentic ones of uploads, and add their requests to request_frames."""
        sessions = self._sessions.get_row_sessions(collection.pole_ids)
        masks, drop_counts = collection.received_masks, self._counters.drop_counts
        nonce_prefix, destination = encode_nonce_prefix(collection.frame), self._destination
        capture_ns, pole_count = collection.capture_ns - clock_offset_ns, len(sessions)
        unpack_header, pack_entry = UPLOAD_HEADER.unpack_from, ENTRY_HEADER.pack
        parts: list[bytes] = []
        for datagram, address, monotonic_ns in uploads:
            word, flags, _ = unpack_header(datagram)
            row, bit = word & ROW_MASK, 1 << (flags & MAX_ORDINAL)
            if row >= pole_count or (session := sessions[row]) is None:
                drop_counts[DropReason.UNKNOWN_POLE] += 1
            elif (cipher := session.upload_cipher) is None:
                drop_counts[DropReason.UNGRANTED] += 1
            elif (body := open_upload(cipher, datagram, nonce_prefix, destination)) is None and (
                (cipher := session.get_previous_cipher(collection.frame)) is None
                or (body := open_upload(cipher, datagram, nonce_prefix, destination)) is None
            ):
                drop_counts[DropReason.UNAUTHENTICATED] += 1
            elif masks[row] & bit:
                drop_counts[DropReason.REPLAYED] += 1
            else:
                masks[row] |= bit
                session.address = address
                parts += pack_entry(datagram, monotonic_ns - capture_ns, len(body)), body
                if flags & NEEDS_GRANT_FLAG:
                    request_frames[row] = collection.frame
        if log := b"".join(parts):
            collection.direct_logs.append(log)
            collection.log += log

    def _receive_hello(
        self, arrival_ns: int, time_ns: int, datagram: bytes, address: Address
    ) -> DropReason | None:
        if (hello := parse_hello(datagram)) is None:
            if foreign := parse_foreign_hello(datagram):
                self._sessions.record_foreign_version(*foreign)
            return DropReason.MALFORMED
        if (session := self._sessions.by_pole.get(hello.pole)) is None:
            return DropReason.UNKNOWN_POLE
        if not verify_hello(session.key, datagram, hello, self._node):
            return DropReason.UNAUTHENTICATED
        current_frame = self._get_frame(time_ns)
        # A refused hello is answered too, because a pole with a wrong clock needs the time. One
        # answer per frame keeps replays from being amplified.
        if session.reply_frame != current_frame:
            session.reply_frame = current_frame
            self._downlink.queue_hello_reply(arrival_ns, time_ns, hello, address)
        if reason := self._sessions.accept_hello(hello, address, current_frame):
            return reason
        self._counters.hello_count += 1
        self._direct_hellos.append(hello)
        return DropReason.WRONG_BUNDLE if session.has_wrong_bundle else None
