"""Connects one SectorReplica to real sockets, disk threads and timers."""

import asyncio
import bisect
import itertools
import math
import secrets
import time
from collections.abc import Callable
from typing import Final

from polefuse.config.access import AccessList, derive_pole_keys
from polefuse.config.site import Replica, Sector, Site
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.replication.file_system import FileSystem
from polefuse.replication.interface import Decision, Instant, ReadAnswer, ReadStatus
from polefuse.replication.limits import NEVER_NS
from polefuse.replication.storage import Storage
from polefuse.replication.storage_requests import StorageCompletion
from polefuse.replication.values import Owner
from polefuse.server.api.live_feed import LiveFeed
from polefuse.server.disk_threads import DiskThreads
from polefuse.server.logs import abort_worker
from polefuse.server.node_context import NodeContext
from polefuse.server.peer_links import PeerLinks
from polefuse.server.pole_socket import PoleSocket
from polefuse.server.sector.replica import SectorReplica
from polefuse.server.sector.settings import build_sector_settings
from polefuse.server.status import LATENCY_BOUNDS_S, HostedSectorStatus, ServingStatus

# Socket buffer per wire byte: the kernel charges about twice a datagram's size, and bursts occur.
_BUFFER_MARGIN: Final = 4
# Linux charges 832 bytes for even the smallest datagram; a pole sends up to three and a hello.
_MIN_BUFFER_BYTES_PER_POLE: Final = 4 * 832


class SectorDriver:
    """One run of a sector replica on the worker links.local."""

    def __init__(
        self,
        context: NodeContext,
        links: PeerLinks,
        pole_socket: PoleSocket,
        file_system: FileSystem,
        site: Site,
        sector: Sector,
    ) -> None:
        self.feed = LiveFeed()
        self.first_frame = site.first_frame
        self._context = context
        self._links = links
        self._pole_socket = pole_socket
        self._sector = sector
        self._loop = asyncio.get_running_loop()
        self._disk = DiskThreads(Storage(file_system), self._complete_storage)
        self._peers: dict[int, Replica] = {}  # by node ID
        self._pole_keys: dict[int, bytes] = {}
        self._reads: dict[int, asyncio.Future[ReadAnswer | None]] = {}
        self._read_ids = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_ns = NEVER_NS
        self._poll_ns = 0
        self._busy_ns = 0
        self._latency_counts = [0] * (len(LATENCY_BOUNDS_S) + 1)
        self._latency_sum_s = 0.0
        identity = Owner(context.node.id, secrets.randbits(63))
        self._settings = build_sector_settings(site, sector)
        self._revision = site.revision
        self._replica = SectorReplica(
            identity, self._settings, context.bundle, {}, self._read_clocks()
        )

    def configure_sector(self, site: Site, sector: Sector, access: AccessList) -> None:
        """Start the replica, or give it a new target configuration and new keys."""
        self._sector = sector
        self._peers.update((peer.node, peer) for peer in sector.replicas + sector.retiring)
        keys = derive_pole_keys(self._context.root_key, access, (pole.id for pole in sector.poles))
        if keys != self._pole_keys:
            self._pole_keys = keys
            self._replica.set_pole_keys(keys)
        if site.revision != self._revision:
            self._revision = site.revision
            self._replica.set_target(build_sector_settings(site, sector))
        self._run_step(self._replica.handle_timer)

    def receive_message(self, node: int, worker: int, payload: bytes) -> None:
        """Process a message from the sector's replica on node."""
        if node not in self._peers:
            self._peers[node] = Replica(node, worker)
        self._disk.deliver_completions()
        self._run_step(self._replica.receive_message, node, payload)

    async def read_outcomes(self, first_frame: int, frame_count: int) -> ReadAnswer:
        """Return up to frame_count decided outcomes from first_frame, or why there are none."""
        read_id = next(self._read_ids)
        answer = None
        if not self.feed.is_closed:
            future = self._reads[read_id] = self._loop.create_future()
            try:
                self._run_step(self._replica.read_outcomes, read_id, first_frame, frame_count)
                answer = await future
            finally:
                del self._reads[read_id]
        return answer or ReadAnswer(read_id, first_frame, ReadStatus.UNKNOWN, [])

    def get_status(self) -> HostedSectorStatus:
        """Return the replica's status and counters."""
        serving = ServingStatus(
            subscriber_count=self.feed.subscriber_count,
            skipped_event_count=self.feed.skipped_event_count,
            failed_datagram_count=self._pole_socket.send_error_count,
            busy_seconds=self._busy_ns / SECOND_NS,
            latency_counts=list(self._latency_counts),
            latency_sum_seconds=self._latency_sum_s,
        )
        status = self._replica.get_status(self._read_clocks())
        return HostedSectorStatus(self._sector.id, self._links.local.worker, status, serving)

    async def close(self) -> None:
        """Stop the replica. The UDP port is released last, as it is the lock on the directory."""
        self.feed.close()
        for future in self._reads.values():
            if not future.done():
                future.set_result(None)
        await self._disk.close()
        self._pole_socket.close()

    def _read_clocks(self) -> Instant:
        return Instant(time.monotonic_ns(), self._context.environment.read_wall_ns())

    def _complete_storage(self, completions: list[StorageCompletion]) -> None:
        for completion in completions:
            self._run_step(self._replica.complete_storage, completion)

    def _handle_timer(self) -> None:
        self._timer_ns = NEVER_NS
        self._disk.deliver_completions()
        self._run_step(self._poll_inputs)

    def _poll_inputs(self, now: Instant) -> None:
        frame_bytes = max(
            _BUFFER_MARGIN * self._sector.budget_bytes,
            _MIN_BUFFER_BYTES_PER_POLE * len(self._sector.poles),
        )
        fill_time_ns = FRAME_PERIOD_NS * self._pole_socket.buffer_bytes // frame_bytes
        self._poll_ns = now.monotonic_ns + min(fill_time_ns, SECOND_NS)
        self._replica.receive_datagrams(self._pole_socket.receive_datagrams())
        if self._replica.get_deadline_ns() <= now.monotonic_ns:
            self._replica.handle_timer(now)

    def _run_step(self, handle_input: Callable[..., None], *arguments: object) -> None:
        """Call handle_input(now, *arguments), and carry out the replica's effects."""
        if self.feed.is_closed:
            return
        now = self._read_clocks()
        try:
            handle_input(now, *arguments)
            self._apply_effects()
            deadline_ns = min(self._replica.get_deadline_ns(), self._poll_ns)
        except Exception as error:
            abort_worker(error)
        end_ns = time.monotonic_ns()
        self._busy_ns += end_ns - now.monotonic_ns
        if not 0 <= deadline_ns - self._timer_ns < MILLISECOND_NS:
            if self._timer is not None:
                self._timer.cancel()
            # uvloop rounds to the nearest millisecond, and an early timer is a wasted wake-up.
            delay_ms = math.ceil((deadline_ns - end_ns) / MILLISECOND_NS)
            self._timer = self._loop.call_later(delay_ms / 1000, self._handle_timer)
            self._timer_ns = deadline_ns

    def _apply_effects(self) -> None:
        effects = self._replica.take_effects()
        if effects.messages:
            for node, payload, is_bulk in effects.messages:
                if node in self._peers and self._context.environment.can_send_to_peer(node):
                    self._links.queue_message(self._peers[node], self._sector.id, payload, is_bulk)
            self._links.flush_messages()
        for request in effects.storage_requests:
            self._disk.submit_request(request)
        for decision in effects.decisions:
            self._publish_decision(decision)
        if datagrams := self._replica.take_datagrams():
            self._pole_socket.send_datagrams(datagrams)
        for answer in effects.read_answers:
            future = self._reads.get(answer.request_id)
            if future is not None and not future.done():
                future.set_result(answer)

    def _publish_decision(self, decision: Decision) -> None:
        self.feed.publish_outcome(decision.frame, decision.outcome)
        capture_ns = decision.frame * FRAME_PERIOD_NS + self._sector.phase_ns
        latency_s = (time.monotonic_ns() + self._replica.clock_offset_ns - capture_ns) / SECOND_NS
        self._latency_counts[bisect.bisect_left(LATENCY_BOUNDS_S, latency_s)] += 1
        self._latency_sum_s += latency_s
