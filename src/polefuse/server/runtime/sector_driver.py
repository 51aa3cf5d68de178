"""Connects one SectorReplica to real sockets, its disk and the worker's scheduler."""

import asyncio
import bisect
import itertools
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import Final

from msgspec.structs import replace

from polefuse.config.pole_edits import fill_empty_sector
from polefuse.config.site import Replica, Sector, Site
from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.node_api.status import LATENCY_BOUNDS_S, HostedSectorStatus, ServingStatus
from polefuse.replication.interface import (
    Decision,
    Instant,
    Permit,
    ReadAnswer,
    ReadStatus,
    ReplicaStatus,
)
from polefuse.replication.limits import NEVER_NS
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.sector.replica import SectorReplica
from polefuse.sector.settings import build_sector_settings
from polefuse.sector.trace import TraceRing
from polefuse.server.api.live_feed import LiveFeed
from polefuse.server.disk.disk_queue import DiskQueue
from polefuse.server.history.jobs import ReplicaFiles
from polefuse.server.network.peer_links import PeerLinks
from polefuse.server.network.pole_socket import PoleSocket
from polefuse.server.runtime.core_wait import MAX_STEAL_AGE_NS, get_core_wait_meter
from polefuse.server.runtime.heap import release_in_thread, start_allocation, start_population
from polefuse.server.runtime.node_context import NodeContext
from polefuse.server.runtime.rate_meter import RateMeter
from polefuse.server.runtime.scheduler import Scheduler
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.replica_directory import ReplicaLocation
from polefuse.storage.requests import BulkRequest, StorageCompletion, StorageRequest
from polefuse.storage.values import Epoch, Owner

# Socket buffer per wire byte: the kernel charges about twice a datagram's size, and bursts occur.
_BUFFER_MARGIN: Final = 4
# Linux charges 832 bytes for even the smallest datagram; a pole sends up to three and a hello.
_MIN_BUFFER_BYTES_PER_POLE: Final = 4 * 832

# Executes a request on a replica's files, given its peers by node ID.
BulkExecutor = Callable[
    [BulkRequest, ReplicaFiles, dict[int, Replica]], Awaitable[StorageCompletion]
]


class SectorDriver:
    """One run of a sector replica on the worker links.local.

    An unexpected exception ends the run, but not those of the worker's other replicas. It is passed
    to report_failure, after which only close may be called.
    """

    def __init__(
        self,
        context: NodeContext,
        links: PeerLinks,
        scheduler: Scheduler,
        worker_load: WorkerLoad,
        pole_socket: PoleSocket,
        file_system: LocalFileSystem,
        execute_bulk_request: BulkExecutor,
        report_failure: Callable[[Exception], None],
        site: Site,
        sector: Sector,
    ) -> None:
        self.feed = LiveFeed()
        self.live_epoch: Epoch | None = None  # of the frame that feed publishes next
        self.handle_live_epoch: Callable[[], None] = lambda: None  # called when it has changed
        self.deadline_ns = NEVER_NS
        self._context = context
        self._environment = context.environment
        self._read_wall_ns = context.environment.read_wall_ns
        self._links = links
        self._scheduler = scheduler
        self._load = worker_load
        self._pole_socket = pole_socket
        self._sector = sector
        self._loop = asyncio.get_running_loop()
        self._settings = build_sector_settings(site, fill_empty_sector(sector))
        self._location = location = ReplicaLocation(
            site.compute_identity(), sector.id, context.node.id
        )
        self._execute_bulk_request = execute_bulk_request
        self._report_failure = report_failure
        self._bulk_tasks: set[asyncio.Task[None]] = set()
        self._storage = storage = Storage(file_system, location, self._settings.owns_epochs)
        self._disk = DiskQueue(
            storage,
            file_system.create_direct_writer(),
            self._complete_storage,
            scheduler.finish_inputs,
        )
        self._peers: dict[int, Replica] = {}  # by node ID
        self._pole_keys: dict[int, list[bytes]] = {}
        self._reads: dict[int, asyncio.Future[ReadAnswer | None]] = {}
        self._read_ids = itertools.count()
        # The effects that apply_effects has yet to carry out.
        self._decisions: list[Decision] = []
        self._read_answers: list[ReadAnswer] = []
        self._storage_requests: list[StorageRequest] = []
        self._poll_ns = self._poll_interval_ns = self._step_ns = 0
        self._work_start_ns = 0  # of the first step whose effects are unapplied
        self._busy_ns, self._busy_meter = 0, RateMeter()
        self._latency_counts = [0] * (len(LATENCY_BOUNDS_S) + 1)
        self._latency_sum_s = 0.0
        self._outcome_bytes = 0
        identity = Owner(context.node.id, secrets.randbits(63))
        self._revision = site.revision
        self._replica = SectorReplica(
            identity,
            self._settings,
            context.bundles.site_bundle,
            {},
            self._read_clocks(),
            worker_load,
            context.bundles.loaded,
        )
        self._replica.inherit_vote_bound(context.vote_bounds.take_bound(sector.id))
        start_population(self._replica.list_working_arrays())
        self._replica.set_discard_handler(release_in_thread)
        self._trace = TraceRing(context.node.id, sector.phase_ns)
        self._replica.outcomes.observe_abstains = self._trace.record_abstains

    def set_pole_keys(self, keys: dict[int, list[bytes]]) -> None:
        """Accept exactly keys, which is by pole ID with the current key first."""
        if keys != self._pole_keys:
            self._pole_keys = keys
            self._replica.set_pole_keys(
                {pole: valid[0] for pole, valid in keys.items()},
                {pole: valid[1:] for pole, valid in keys.items()},
            )

    def set_can_own(self, can_own: bool) -> None:
        """State whether the node has the credentials that an owner needs."""
        self._replica.set_can_own(can_own)

    def set_priorities(self, nodes: tuple[int, ...]) -> None:
        """Prefer the members as owner and standby in this order; if empty, in the epoch's."""
        self._replica.set_priorities(nodes)

    def list_role_orders(self) -> list[tuple[int, ...]]:
        """Return the members' roles, and then the other orders that would take effect."""
        return self._replica.list_role_orders(self._read_clocks())

    @property
    def busy_ns(self) -> int:
        """The total duration of this replica's work."""
        return self._busy_ns

    def configure_sector(self, site: Site, sector: Sector) -> None:
        """Start the replica, or give it a new target configuration."""
        self._sector = sector
        self.feed.set_retention(site.retention_frames)
        self._peers.update((peer.node, peer) for peer in sector.replicas + sector.retiring)
        if site.revision != self._revision:
            self._revision = site.revision
            target = build_sector_settings(site, fill_empty_sector(sector))
            self._replica.set_target(target)
            if build := self._replica.start_pipeline_build(target):
                start_allocation(build.run)
        frame_bytes = max(
            _BUFFER_MARGIN * sector.total_budget_bytes,
            _MIN_BUFFER_BYTES_PER_POLE * len(sector.poles),
        )
        # With a buffer of more than a frame, the replica's own timers read the socket in time.
        self._poll_interval_ns = FRAME_PERIOD_NS * self._pole_socket.buffer_bytes // frame_bytes
        self._run_step(self._replica.handle_timer)
        self._scheduler.finish_inputs()

    @property
    def intersection_ids(self) -> list[int]:
        return [intersection.id for intersection in self._sector.intersections]

    @property
    def replica_files(self) -> ReplicaFiles:
        path = self._context.data_directory.get_sector_path(self._sector.id)
        return ReplicaFiles(path, self._location, self._storage.history_id)

    def get_timer_rank(self, now_ns: int) -> int:
        """Return SectorReplica.get_timer_rank."""
        return self._replica.get_timer_rank(now_ns)

    def handle_timer(self) -> None:
        """Read the poles' datagrams, and do the work that is due."""
        start_ns, replica = time.monotonic_ns(), self._replica
        self._trace.record_timer_lag(start_ns - max(self.deadline_ns, self._step_ns))
        previous = replica.proposed_collection
        if self._disk.pending_count:
            self._disk.deliver_completions()
        self._run_step(self._poll_inputs)
        if (collection := replica.proposed_collection) and collection is not previous:
            offset_ns, end_ns = replica.clock_offset_ns, time.monotonic_ns()
            self._trace.record_proposal(collection, collection.close_ns, end_ns + offset_ns)

    def get_trace(self) -> TraceRing:
        """Return the trace of this replica's recent frames."""
        self._replica.outcomes.read_outcomes()
        return self._trace

    def receive_message(self, node: int, worker: int, payload: bytes) -> None:
        """Process a message from the replica on node. Scheduler.finish_inputs must follow."""
        if node not in self._peers:
            self._peers[node] = Replica(node, worker)
        if self._disk.pending_count:
            self._disk.deliver_completions()
        self._run_step(self._replica.receive_message, node, payload)

    def apply_permit(self, permit: Permit) -> None:
        """Pass an administrator's permit to the replica."""
        self._run_step(self._replica.apply_permit, permit)
        self._scheduler.finish_inputs()

    async def read_outcomes(self, first_frame: int, frame_count: int) -> ReadAnswer:
        """Return up to frame_count decided outcomes from first_frame, or why there are none."""
        read_id = next(self._read_ids)
        answer = None
        if not self.feed.is_closed:
            future = self._reads[read_id] = self._loop.create_future()
            try:
                self._run_step(self._replica.read_outcomes, read_id, first_frame, frame_count)
                self._scheduler.finish_inputs()
                answer = await future
            finally:
                del self._reads[read_id]
        return answer or ReadAnswer(read_id, first_frame, ReadStatus.UNKNOWN, [])

    def read_wall_ns(self) -> int:
        """Return this node's wall clock, to which ReplicaStatus.clock_offset_ns refers."""
        return self._environment.read_wall_ns()

    def find_slow_member(self) -> int | None:
        """Return the member whose live streams subscribers should avoid, if there is one."""
        return self._replica.find_slow_member(self._read_clocks())

    def get_epoch(self, frame: int) -> Epoch | None:
        """Return the epoch of frame."""
        return self._replica.get_epoch(frame)

    def knows_stale_frames(self, last_frame: int) -> bool:
        """Return whether is_frame_stale is reliable up to last_frame or the live frames."""
        return self._replica.knows_stale_frames(self._read_clocks(), last_frame)

    def is_frame_stale(self, frame: int) -> bool:
        """Return whether frame may have been decided with the settings of an earlier epoch."""
        return self._replica.is_frame_stale(frame)

    def get_replication_status(self) -> ReplicaStatus:
        """Return the part of get_status that is cheap."""
        return self._replica.get_replication_status(self._read_clocks())

    def get_status(self) -> HostedSectorStatus:
        """Return the replica's status and counters."""
        serving = ServingStatus(
            subscriber_count=self.feed.subscriber_count,
            skipped_event_count=self.feed.skipped_event_count,
            failed_datagram_count=self._pole_socket.send_error_count,
            busy_seconds=self._busy_ns / SECOND_NS,
            busy_share=self._busy_meter.measure_rate(time.monotonic(), self._busy_ns / SECOND_NS),
            latency_counts=list(self._latency_counts),
            latency_sum_seconds=self._latency_sum_s,
            outcome_bytes=self._outcome_bytes,
        )
        status = self._replica.get_status(self._read_clocks())
        if not self._sector.intersections:
            status = replace(status, intersections=(), silent_poles=())
        return HostedSectorStatus(self._sector.id, self._links.local.worker, status, serving)

    async def close(self) -> None:
        """Stop the replica. The UDP port is released last, as it is the lock on the directory."""
        if not self.feed.is_closed:  # A run that has failed may have an inconsistent state.
            self._context.vote_bounds.store_bound(self._sector.id, self._replica.vote_bound)
        self.feed.close()
        for future in self._reads.values():
            if not future.done():
                future.set_result(None)
        for task in self._bulk_tasks:
            task.cancel()
        await self._disk.close()
        self._pole_socket.close()

    def _read_clocks(self) -> Instant:
        return Instant(time.monotonic_ns(), self._environment.read_wall_ns())

    def _complete_storage(self, completions: list[StorageCompletion]) -> None:
        for completion in completions:
            self._run_step(self._replica.complete_storage, completion)

    async def _run_bulk_request(self, request: BulkRequest) -> None:
        completion = await self._execute_bulk_request(request, self.replica_files, self._peers)
        self._disk.deliver_completions()
        self._complete_storage([completion])
        self._scheduler.finish_inputs()

    def _poll_inputs(self, now: Instant) -> None:
        self._poll_ns = now.monotonic_ns + self._poll_interval_ns
        self._replica.receive_datagrams(self._pole_socket.receive_batch())
        if self._replica.get_deadline_ns() <= now.monotonic_ns:
            self._replica.handle_timer(now)

    def _run_step(self, handle_input: Callable[..., None], *arguments: object) -> None:
        """Call handle_input(now, *arguments), queue its messages and keep its other effects."""
        if self.feed.is_closed:
            return
        start_ns, replica = time.monotonic_ns(), self._replica
        try:
            # The constructor of a NamedTuple is an interpreted function.
            handle_input(tuple.__new__(Instant, (start_ns, self._read_wall_ns())), *arguments)
            effects = replica.take_effects()
            for node, payload, is_bulk in effects.messages:
                if node in self._peers and self._environment.can_send_to_peer(node):
                    self._links.queue_message(self._peers[node], self._sector.id, payload, is_bulk)
            deadline_ns = replica.get_deadline_ns()
        except Exception as error:
            self._abort_run(error)
            return
        self.deadline_ns = deadline_ns if deadline_ns < self._poll_ns else self._poll_ns
        if effects.decisions or effects.storage_requests or effects.read_answers:
            self._decisions += effects.decisions
            self._storage_requests += effects.storage_requests
            self._read_answers += effects.read_answers
        self._scheduler.unapplied[self] = None
        self._step_ns = time.monotonic_ns()
        self._busy_ns += self._step_ns - start_ns
        self._work_start_ns = self._work_start_ns or start_ns

    def _abort_run(self, error: Exception) -> None:
        """A replica that was interrupted within a state change must not cast another vote."""
        self.feed.close()
        self.deadline_ns = NEVER_NS
        self._report_failure(error)

    def apply_effects(self) -> None:
        """Send results and grants, answer reads and, last, start the storage requests.

        A disk thread that starts earlier competes with this one for the GIL at each socket call.
        """
        if self.feed.is_closed:
            return
        start_ns = time.monotonic_ns()
        if decisions := self._decisions:
            self._decisions = []
            for decision in decisions:
                self._publish_decision(decision, decision is not decisions[-1])
        if datagrams := self._replica.take_datagrams():
            self._pole_socket.send_batch(datagrams)
        if self._read_answers:
            self._answer_reads()
        if self._storage_requests:
            self._start_storage_requests()
        end_ns = time.monotonic_ns()
        self._busy_ns += end_ns - start_ns
        self._load.record_work(self._work_start_ns, end_ns)
        self._work_start_ns = 0

    def _answer_reads(self) -> None:
        answers, self._read_answers = self._read_answers, []
        for answer in answers:
            future = self._reads.get(answer.request_id)
            if future is not None and not future.done():
                future.set_result(answer)

    def _start_storage_requests(self) -> None:
        requests, self._storage_requests = self._storage_requests, []
        local_requests: list[StorageRequest] = []
        for request in requests:
            if isinstance(request, BulkRequest):
                task = self._loop.create_task(self._run_bulk_request(request))
                self._bulk_tasks.add(task)
                task.add_done_callback(self._bulk_tasks.discard)
            else:
                local_requests.append(request)
        if local_requests:
            self._disk.submit_requests(local_requests)

    def _publish_decision(self, decision: Decision, has_more: bool) -> None:
        if (epoch := self.get_epoch(decision.frame)) != self.live_epoch:
            self.live_epoch = epoch
            self.handle_live_epoch()
        self.feed.publish_outcome(decision.frame, decision.outcome, has_more)
        offset_ns = self._replica.clock_offset_ns
        end_ns, collection = (
            time.monotonic_ns() + offset_ns,
            self._replica.get_collection(decision.frame),
        )
        self._trace.record_vote_write(self._disk.take_vote_write_ns(end_ns - offset_ns))
        latency_ns = end_ns - decision.frame * FRAME_PERIOD_NS - self._sector.phase_ns
        if meter := get_core_wait_meter():
            # A prompt frame takes the steal time that the load meter reads once per frame period.
            max_age_ns = 2 * FRAME_PERIOD_NS if latency_ns < FRAME_PERIOD_NS else MAX_STEAL_AGE_NS
            total_ns = meter.read_total_ns(end_ns - offset_ns, max_age_ns)
            self._trace.record_core_wait(end_ns, total_ns)
        self._trace.record_publication(decision, collection, self._step_ns + offset_ns, end_ns)
        latency_s = latency_ns / SECOND_NS
        self._latency_counts[bisect.bisect_left(LATENCY_BOUNDS_S, latency_s)] += 1
        self._latency_sum_s += latency_s
        self._outcome_bytes += len(decision.outcome)
