"""Spreads the configuration over the peer links, which may work while the API port does not."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from typing import Annotated, Final

import msgspec

from polefuse.config.site import Replica
from polefuse.constants import SECOND_NS
from polefuse.server.api.node_endpoints import format_configuration_tag
from polefuse.server.configuration.sync import ConfigurationSynchronizer, ConfigurationVersion
from polefuse.server.network.peer_links import PeerLinks
from polefuse.server.runtime.node_context import NodeContext
from polefuse.server.runtime.scheduler import CHECK_INTERVAL_NS
from polefuse.server.runtime.worker_configuration import WorkerConfiguration
from polefuse.server.transport.channel import SectorMessage

# Replaces the sector ID in the messages of this module.
GOSSIP_SECTOR: Final = 2**32 - 2
_ANNOUNCEMENT_INTERVAL_S: Final = 1
_CHECKS_PER_ANNOUNCEMENT: Final = _ANNOUNCEMENT_INTERVAL_S * SECOND_NS // CHECK_INTERVAL_NS
# The administrator's own request normally arrives within this time.
_FETCH_DELAY_S: Final = 0.5
_FETCH_INTERVAL_S: Final = 2.0  # after a failure, and only for the source that failed
# A chunk fits into one block of a datagram channel, so the transfer needs no TCP.
_CHUNK_BYTES: Final = 16 << 10
_CHUNK_TIMEOUT_S: Final = 1.0
_CHUNK_ATTEMPT_COUNT: Final = 2
# A transfer that gets no chunk for this time no longer delays those from other sources.
_CHUNK_LEASE_NS: Final = SECOND_NS // 4
# Covers the supervisor's usual time to adopt a configuration.
_ADOPTION_LEASE_NS: Final = 3 * SECOND_NS
_LEASE_POLL_INTERVAL_S: Final = 0.05


class Announcement(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """The configuration that the sender uses, and the newer ones that it has heard of."""

    site_identity: int
    site_revision: int
    access_revision: int
    checksum: str
    missed_decisions: list[ConfigurationVersion]
    revocations_checksum: str = ""
    # In decimal, since it can exceed the 64 bits of a MessagePack integer.
    revocations_rank: Annotated[str, msgspec.Meta(pattern="^[0-9]{1,40}$")] = "0"


class ChunkRequest(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """Asks for the Chunk that starts at offset."""

    offset: int


class Chunk(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """A part of the JSON of the configuration with checksum, which is byte_count bytes long."""

    checksum: str
    byte_count: int
    offset: int
    content: bytes


GossipMessage = Announcement | ChunkRequest | Chunk
_decode_message: Final = msgspec.msgpack.Decoder(GossipMessage).decode
# A peer, or the missed decisions that this node's own vote may hold.
_Source = Replica | frozenset[ConfigurationVersion]


class ConfigurationGossip:
    """Announces this node's revisions to the worker's peers, and fetches newer ones from them.

    It also sets this worker's item of context.announced_access_revisions.
    """

    def __init__(
        self,
        context: NodeContext,
        links: PeerLinks,
        flush_messages: Callable[[], None],
        synchronizer: ConfigurationSynchronizer,
        get_configuration: Callable[[], WorkerConfiguration],
    ) -> None:
        self._context = context
        self._links = links
        self._flush_messages = flush_messages
        self._synchronizer = synchronizer
        self._get_configuration = get_configuration
        self._peers: set[Replica] = set()
        # The latest of each peer, and its monotonic arrival time.
        self._announcements: dict[Replica, tuple[Announcement, float]] = {}
        self._is_announcement_due = True
        self._fetch_s = 0.0  # the earliest time of the next one
        self._announced_decisions = frozenset[ConfigurationVersion]()
        self._fetch_tasks: dict[_Source, asyncio.Task[None]] = {}
        self._pending_chunks: dict[tuple[Replica, int], asyncio.Future[Chunk]] = {}  # by offset
        links.build_initial_messages = self._build_initial_messages

    def set_peers(self, peers: set[Replica]) -> None:
        """Announce the current revisions to peers with the next run_checks, and forget others."""
        self._peers = {peer for peer in peers if peer.node != self._context.node.id}
        self._announcements = {
            peer: item for peer, item in self._announcements.items() if peer in peers
        }
        self._is_announcement_due = True

    def receive_message(self, peer: Replica, payload: bytes) -> None:
        """Handle a message from a member of the site. A call of flush_messages must follow."""
        try:
            message = _decode_message(payload)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return
        configuration = self._get_configuration()
        if isinstance(message, Announcement):
            if message.site_identity == configuration.site.compute_identity():
                self._announcements[peer] = message, time.monotonic()
                decision = ConfigurationVersion(
                    message.site_revision, message.access_revision, message.checksum
                )
                self._synchronizer.record_decisions([decision, *message.missed_decisions])
                if self._has_newer_revision(peer):  # The next request must already wait for it.
                    self._publish_revision()
        elif isinstance(message, ChunkRequest):
            if configuration.is_placeholder:
                return
            document, offset = configuration.configuration_json, message.offset
            content = bytes(document[offset : offset + _CHUNK_BYTES])
            self._queue_message(peer, Chunk(configuration.checksum, len(document), offset, content))
        elif (future := self._pending_chunks.get((peer, message.offset))) and not future.done():
            future.set_result(message)

    def run_checks(self, check_count: int) -> None:
        """Queue the announcements and start the fetch that are due, once per CHECK_INTERVAL_NS."""
        now_s, missed_decisions = time.monotonic(), self._synchronizer.list_missed_decisions()
        if self._announced_decisions != frozenset(missed_decisions):
            self._announced_decisions, self._is_announcement_due = frozenset(missed_decisions), True
        # A repetition shares its packets, and the peer's wake-up, with the balancer's report.
        is_due = self._is_announcement_due or check_count % _CHECKS_PER_ANNOUNCEMENT == 0
        if is_due and (announcement := self._build_announcement()):
            for peer in filter(self._links.is_connected, self._peers):
                self._queue_message(peer, announcement, is_periodic=not self._is_announcement_due)
            self._is_announcement_due = False
        self._publish_revision()
        sources: list[_Source] = [frozenset(missed_decisions)] if missed_decisions else []
        sources += self._list_source_peers()
        if not sources:
            self._fetch_s = now_s + _FETCH_DELAY_S
        elif now_s >= self._fetch_s:
            for source in sources:
                if source not in self._fetch_tasks:
                    task = asyncio.create_task(self._adopt_newer_configuration(source))
                    self._fetch_tasks[source] = task

    def _build_announcement(self) -> Announcement | None:
        configuration = self._get_configuration()
        if not configuration.checksum:
            return None
        return Announcement(
            configuration.site.compute_identity(),
            configuration.site.revision,
            configuration.access.revision,
            configuration.checksum,
            self._synchronizer.list_missed_decisions(),
            configuration.revocations_checksum,
            str(0 if configuration.is_placeholder else configuration.revocations_rank),
        )

    def _build_initial_messages(self, peer: Replica) -> list[SectorMessage]:
        """Begin each link with an announcement, so that a linked peer knows if it is behind."""
        can_send = peer in self._peers and self._context.environment.can_send_to_peer(peer.node)
        if not can_send or not (announcement := self._build_announcement()):
            return []
        return [(GOSSIP_SECTOR, msgspec.msgpack.encode(announcement))]

    def _list_source_peers(self) -> list[Replica]:
        """Return the peers that have recently announced a newer revision."""
        oldest_s = time.monotonic() - 3 * _ANNOUNCEMENT_INTERVAL_S
        return [
            peer
            for peer, (_, received_s) in self._announcements.items()
            if received_s > oldest_s and self._has_newer_revision(peer)
        ]

    def _publish_revision(self) -> None:
        configuration = self._get_configuration()
        next_revision = configuration.access.revision + 1
        # By node ID. A node without peer links learns of a missing revocation only from its polls.
        revisions = dict.fromkeys(self._synchronizer.list_revocation_sources(), next_revision)
        for peer, (item, _) in self._announcements.items():
            revisions[peer.node] = max(revisions.get(peer.node, 0), item.access_revision)
        for peer in self._list_source_peers():
            # A missing revocation counts as a missing revision, while peer can supply it.
            if int(self._announcements[peer][0].revocations_rank) > configuration.revocations_rank:
                revisions[peer.node] = max(revisions[peer.node], next_revision)
        self._context.announced_access_revisions[self._links.local.worker] = (
            self._synchronizer.select_revision(revisions)
        )

    def _has_newer_revision(self, peer: Replica) -> bool:
        if peer not in self._announcements:
            return False
        item, configuration = self._announcements[peer][0], self._get_configuration()
        return (
            item.access_revision > configuration.access.revision
            or item.site_revision > configuration.site.revision
            or item.revocations_checksum not in ("", configuration.revocations_checksum)
        )

    def _queue_message(
        self, peer: Replica, message: GossipMessage, is_periodic: bool = False
    ) -> None:
        if self._context.environment.can_send_to_peer(peer.node):
            payload = msgspec.msgpack.encode(message)
            self._links.queue_message(
                peer, GOSSIP_SECTOR, payload, is_bulk=False, is_periodic=is_periodic
            )

    def _renew_lease(self, duration_ns: int) -> None:
        """Make the node's other fetches wait. A race only costs a second transfer."""
        expiry_ns = self._context.fetch_lease_expiry_ns
        expiry_ns.value = max(expiry_ns.value, time.monotonic_ns() + duration_ns)

    async def _wait_for_lease(self) -> None:
        while time.monotonic_ns() < self._context.fetch_lease_expiry_ns.value:
            await asyncio.sleep(_LEASE_POLL_INTERVAL_S)

    @contextlib.contextmanager
    def _hold_adoption_lease(self) -> Iterator[None]:
        self._renew_lease(_ADOPTION_LEASE_NS)
        try:
            yield
        finally:
            self._context.fetch_lease_expiry_ns.value = 0

    async def _adopt_newer_configuration(self, source: _Source) -> None:
        """Fetch from source. Each source has its own task, so a silent one delays no other."""
        tag = format_configuration_tag(self._get_configuration())
        try:
            if isinstance(source, frozenset):
                await self._wait_for_lease()
                if not source.isdisjoint(self._synchronizer.list_missed_decisions()):
                    with self._hold_adoption_lease():
                        await self._synchronizer.adopt_accepted_proposal()
            elif content := await self._fetch_configuration(source):
                with self._hold_adoption_lease():
                    await self._synchronizer.adopt_configuration(source.node, content)
            if tag == format_configuration_tag(self._get_configuration()):
                await asyncio.sleep(_FETCH_INTERVAL_S)
        finally:
            del self._fetch_tasks[source]

    async def _fetch_configuration(self, peer: Replica) -> bytes:
        """Return the JSON of peer's configuration, or no bytes if it is silent or not newer."""
        content, checksum = bytearray(), ""
        while (chunk := await self._fetch_chunk(peer, len(content))) and chunk.checksum:
            if not checksum:  # Only a peer that has answered competes for the lease.
                await self._wait_for_lease()
            if not self._has_newer_revision(peer):
                break
            self._renew_lease(_CHUNK_LEASE_NS)
            if content and chunk.checksum != checksum:
                content.clear()  # The peer has adopted another configuration.
                continue
            content += chunk.content
            checksum = chunk.checksum
            if len(content) >= chunk.byte_count:
                return bytes(content)
        return b""

    async def _fetch_chunk(self, peer: Replica, offset: int) -> Chunk | None:
        for _ in range(_CHUNK_ATTEMPT_COUNT):
            future = self._pending_chunks[peer, offset] = asyncio.Future[Chunk]()
            self._queue_message(peer, ChunkRequest(offset))
            self._flush_messages()
            try:
                with contextlib.suppress(TimeoutError):
                    return await asyncio.wait_for(future, _CHUNK_TIMEOUT_S)
            finally:
                del self._pending_chunks[peer, offset]
        return None
