"""Authenticates uplink datagrams, and files them and peers' relays under their frames."""

import bisect
from typing import Final

from polefuse.config.layout import SectorLayout
from polefuse.sector.collection import FrameCollection
from polefuse.sector.coverage.declarations import DeclarationTable
from polefuse.sector.datagram_batch import Address, unpack_entry
from polefuse.sector.downlink import Downlink
from polefuse.sector.relay import RelayMessage
from polefuse.sector.sessions import SessionTable, is_current_hello
from polefuse.sector.status import SectorCounters
from polefuse.sector.upload_opening import (
    DROP_REASONS,
    NEEDS_GRANT,
    BatchOpener,
)
from polefuse.storage.values import NO_FRAME
from polefuse.wire.address_proof import is_address_proven
from polefuse.wire.drops import DropReason
from polefuse.wire.field_of_view import Fragment, parse_fragment, verify_fragment
from polefuse.wire.hello import (
    Hello,
    parse_foreign_hello,
    parse_hello,
    read_address_proof,
    verify_hello,
)
from polefuse.wire.upload import (
    resolve_frame,
)

# An upload is late, rather than ungranted, until this many newer plans have been decided.
_RETAINED_FRAME_COUNT: Final = 12
# Several times what a pole sends in a frame with 64 float16 tokens of 128 values.
_MAX_QUEUED_DATAGRAMS_PER_POLE: Final = 64
# Wrong short tags in one run of a replica. From the first count, it asks the poles for long tags.
# From the second, which takes over a second longer, it verifies no short tag.
LONG_TAG_GUESS_COUNT: Final = 2**20
MAX_GUESS_COUNT: Final = 2**22
# Like the ciphers, it serves all replicas of a process, from one thread.
_OPENER: Final = BatchOpener()


class Ingest:
    """The uplink of one replica.

    Attributes:
        collections: By frame, for the newest decided plans.
        open_collections: Those of collections whose frames are not decided, oldest first.
        gets_uploads: Whether any of collections names this replica as its owner or a receiver.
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
        self.gets_uploads = True
        self.declarations = DeclarationTable()
        self._receiving_frame = NO_FRAME  # the newest that names this replica
        self._direct_hellos: list[Hello] = []
        self.relayed_batches_ns: dict[int, int] = {}
        self._queue: list[bytes] = []  # batches
        self._guess_count = 0
        self._node, self._get_frame = node, layout.get_frame
        self._sessions, self._downlink, self._counters = sessions, downlink, counters

    def add_collection(self, collection: FrameCollection) -> None:
        """Start accepting uploads for the frame of collection."""
        if provisional := self.collections.get(collection.frame):
            if provisional.pole_ids == collection.pole_ids:
                collection.adopt_uploads(provisional)
            self.open_collections.remove(provisional)
        elif collection.frame < next(reversed(self.collections), collection.frame):
            return
        self.collections[collection.frame] = collection
        bisect.insort(self.open_collections, collection, key=lambda item: item.frame)
        if self._node in (collection.owner_node, *collection.plan.receivers):
            self._receiving_frame = max(self._receiving_frame, collection.frame)
        self.gets_uploads = collection.frame - self._receiving_frame < _RETAINED_FRAME_COUNT
        while (oldest := next(iter(self.collections))) <= collection.frame - _RETAINED_FRAME_COUNT:
            del self.collections[oldest]

    def close_frames(self, decided_frame: int) -> None:
        """Close the collections up to decided_frame."""
        while self.open_collections and self.open_collections[0].frame <= decided_frame:
            self.open_collections.pop(0).is_closed = True

    def queue_datagrams(self, batch: bytes) -> None:
        """Keep a batch of untrusted datagrams until process_datagrams."""
        self._queue.append(batch)

    def process_datagrams(self, time_ns: int, clock_offset_ns: int) -> None:
        """Authenticate and apply the queued datagrams, at time_ns on the group clock."""
        if not self._queue:
            return
        current_frame, drop_counts = self._get_frame(time_ns), self._counters.drop_counts
        batch, self._queue = b"".join(self._queue), []
        capacity = self._batch_capacity
        count, residues, other_positions = _OPENER.index_batch(batch, capacity)
        self._counters.datagram_count += count
        if count > capacity:
            drop_counts[DropReason.OVERLOAD] += count - capacity
        for residue in residues:
            collection = self.collections.get(resolve_frame(residue, current_frame))
            if collection and not collection.is_shed:
                self._receive_uploads(collection, clock_offset_ns)
            else:
                drop_reason = DropReason.OVERLOAD if collection else DropReason.UNGRANTED
                drop_counts[drop_reason] += _OPENER.count_uploads(residue)
        if self._guess_count >= LONG_TAG_GUESS_COUNT:
            self._downlink.request_long_tags(current_frame)
        for position in other_positions:
            datagram, address, monotonic_ns = unpack_entry(batch, position)
            arrival_ns = monotonic_ns + clock_offset_ns
            if reason := self._receive_hello(arrival_ns, time_ns, datagram, address):
                drop_counts[reason] += 1

    def list_verified_hellos(self, batch: bytes) -> list[tuple[Hello, int]]:
        """Return the authentic hellos in batch with verified clocks, and their monotonic times."""
        hellos = []
        for position in _OPENER.index_batch(batch, self._batch_capacity)[2]:
            datagram, _, monotonic_ns = unpack_entry(batch, position)
            hello = parse_hello(datagram)
            session = hello and hello.is_clock_verified and self._sessions.by_pole.get(hello.pole)
            if hello and session and verify_hello(session.key, datagram, hello, self._node):
                hellos.append((hello, monotonic_ns))
        return hellos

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
                collection.add_relayed_log(node, log)
        for hello in message.hellos:
            if is_current_hello(hello, self._get_frame(time_ns)):
                self._sessions.apply_hello(hello)

    @property
    def _batch_capacity(self) -> int:
        return _MAX_QUEUED_DATAGRAMS_PER_POLE * (len(self._sessions.by_pole) or 1)

    def _receive_uploads(self, collection: FrameCollection, clock_offset_ns: int) -> None:
        """Log the new, authentic uploads of collection in the batch of _OPENER."""
        log, verdicts, guess_count = _OPENER.open_uploads(
            collection.frame,
            collection.capture_ns - clock_offset_ns,
            self._node,
            self._sessions.get_upload_keys(collection.pole_ids),
            self._sessions.addresses,
            collection.received_masks,
            MAX_GUESS_COUNT - self._guess_count,
        )
        self._guess_count += guess_count
        for verdict, row in verdicts:
            if verdict == NEEDS_GRANT:
                self._downlink.request_window(row, collection.frame)
            else:
                self._counters.drop_counts[DROP_REASONS[verdict]] += 1
        if log:
            collection.add_direct_log(log)

    def _receive_fragment(self, datagram: bytes, fragment: Fragment) -> DropReason | None:
        if (session := self._sessions.by_pole.get(fragment.pole)) is None:
            return DropReason.UNKNOWN_POLE
        if not verify_fragment(session.key, session.boot_id, datagram, fragment):
            return DropReason.UNAUTHENTICATED
        is_current = self.declarations.add_fragment(session.boot_id, fragment)
        return None if is_current else DropReason.REPLAYED

    def _receive_hello(
        self, arrival_ns: int, time_ns: int, datagram: bytes, address: Address
    ) -> DropReason | None:
        if (hello := parse_hello(datagram)) is None:
            if fragment := parse_fragment(datagram):
                return self._receive_fragment(datagram, fragment)
            if foreign := parse_foreign_hello(datagram):
                self._sessions.record_foreign_version(*foreign)
            return DropReason.MALFORMED
        if (session := self._sessions.by_pole.get(hello.pole)) is None:
            return DropReason.UNKNOWN_POLE
        if not verify_hello(session.key, datagram, hello, self._node):
            return DropReason.UNAUTHENTICATED
        current_frame, proof = self._get_frame(time_ns), read_address_proof(datagram)
        is_proven = is_address_proven(session.key, hello.boot_id, address, proof)
        # A refused hello is answered too, because a pole with a wrong clock needs the time.
        if self._sessions.claim_reply(session, address, current_frame, is_proven):
            self._downlink.queue_hello_reply(arrival_ns, time_ns, hello, address)
        if not is_proven and self._sessions.is_contested(session):
            self._downlink.queue_challenge(hello, address)
        if reason := self._sessions.accept_hello(hello, address, current_frame, is_proven):
            return reason
        self._counters.hello_count += 1
        self._direct_hellos.append(hello)
        return DropReason.WRONG_BUNDLE if session.has_wrong_bundle else None
