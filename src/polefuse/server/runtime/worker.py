"""A worker process: the event loop that runs some of a node's sector replicas and their API."""

import asyncio
import contextlib
import functools
import gc
import socket
import sys
import time
from typing import Final

import uvloop

from polefuse.config.access import derive_valid_keys
from polefuse.config.configuration import derive_node_token
from polefuse.config.revisions import identify_branch
from polefuse.config.site import Replica, Sector, Site
from polefuse.constants import SECOND_NS
from polefuse.errors import InputError
from polefuse.logs import (
    BackgroundHandler,
    abort_worker,
    configure_logging,
    log_error,
    log_info,
    log_warning,
)
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.server.api.application import build_application
from polefuse.server.api.authorization import Authorizer
from polefuse.server.api.bundle_endpoints import BundleEndpoints
from polefuse.server.api.listener import serve_application
from polefuse.server.api.map_endpoints import MapEndpoints
from polefuse.server.api.node_endpoints import NodeEndpoints
from polefuse.server.api.results import ResultEndpoints
from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.configuration.gossip import GOSSIP_SECTOR, ConfigurationGossip
from polefuse.server.configuration.maps import MapSynchronizer
from polefuse.server.configuration.sync import ConfigurationSynchronizer
from polefuse.server.disk.departed_replicas import DepartedReplicas
from polefuse.server.disk.generations import claim_sector_directory
from polefuse.server.disk.run_record import (
    has_replica_time,
    read_group_ns,
    start_run_recorder,
    update_group_time,
)
from polefuse.server.history.jobs import ReplicaFiles, RequestJob, ServeJob
from polefuse.server.history.process import HistoryProcess
from polefuse.server.network.peer_identities import PeerIdentities
from polefuse.server.network.peer_links import PeerLinks
from polefuse.server.network.pole_socket import PoleSocket
from polefuse.server.network.sockets import WorkerListeners
from polefuse.server.network.tls import TlsContexts
from polefuse.server.runtime.control import SupervisorChannel
from polefuse.server.runtime.core_wait import get_core_wait_meter, read_runnable_ns
from polefuse.server.runtime.cores import CoreAffinity
from polefuse.server.runtime.heap import (
    collapse_huge_pages,
    start_heap_maintenance,
    use_single_arena,
)
from polefuse.server.runtime.node_context import NodeContext
from polefuse.server.runtime.role_balancing import BALANCING_SECTOR, RoleBalancing
from polefuse.server.runtime.scheduler import CHECK_INTERVAL_NS, Scheduler
from polefuse.server.runtime.sector_driver import SectorDriver
from polefuse.server.runtime.worker_configuration import WorkerConfiguration
from polefuse.server.status.reporter import StatusReporter
from polefuse.server.transport.channel import SectorMessage
from polefuse.storage.requests import BulkRequest, StorageCompletion

# The longest time for which a disk thread waits for the GIL; the default is 5 ms.
_SWITCH_INTERVAL_S: Final = 0.001
_START_RETRY_INTERVAL_S: Final = 0.25
_BIND_RETRY_INTERVAL_S: Final = 0.002
_RESTART_DELAY_S: Final = 1.0  # of a replica that has failed
# A change that a peer already uses normally arrives within this time, so the streams stay open.
_MAX_OUTDATED_CHECKS: Final = 2 * SECOND_NS // CHECK_INTERVAL_NS
_CHECKS_PER_CLOCK_UPDATE: Final = SECOND_NS // CHECK_INTERVAL_NS


class _Worker:
    def __init__(
        self,
        context: NodeContext,
        index: int,
        configuration: WorkerConfiguration,
        connection: socket.socket,
        history: HistoryProcess,
    ) -> None:
        self._history = history
        self._context = context
        self._affinity = CoreAffinity(context.cores, index) if len(context.cores) > 1 else None
        self._drivers: dict[int, SectorDriver] = {}
        self._failed_drivers: list[SectorDriver] = []
        self._restart_times_s: dict[int, float] = {}  # by sector ID
        self._reconfigured, self._keys_changed = asyncio.Event(), asyncio.Event()
        self._tls = TlsContexts(context.node, configuration.credentials)
        self._links = PeerLinks(
            Replica(context.node.id, index),
            self._tls,
            self._handle_messages,
            context.environment,
            identify_branch(configuration.site),
        )
        self._scheduler = Scheduler(self._drivers, self._links.flush_messages, self._run_checks)
        self._check_count = self._outdated_check_count = 0
        self._identities = identities = PeerIdentities(context.node.id, context.data_directory.path)
        self._worker_load = load = WorkerLoad(read_runnable_ns, time.process_time_ns)
        self._balancing = RoleBalancing(
            self._links, self._drivers, lambda: self._throttle.used_ns + self._read_throttle.used_ns
        )
        self._reporter = StatusReporter(
            context.status,
            self._links,
            self._drivers,
            identities.public_keys,
            history.pacer.get_fetched_bytes,
            self._balancing.balancer,
        )
        self._supervisor = SupervisorChannel(connection, self._apply_configuration)
        self._authorizer = Authorizer(
            identities.verify_proof,
            lambda: read_group_ns(context) / SECOND_NS,
            lambda: bool(context.is_time_confirmed.value),
        )
        self._throttle = BackgroundThrottle(load, lambda: load.connection_share)
        self._read_throttle = BackgroundThrottle(load, lambda: load.read_share)
        self._results = ResultEndpoints(self._drivers, self._read_throttle)
        self._node = NodeEndpoints(
            configuration,
            self._reporter,
            self._supervisor,
            self._throttle,
            lambda: context.served_access_revision.value,
            lambda: self._is_behind,
            context.data_directory.path,
            lambda: read_group_ns(context) if has_replica_time(context) else None,
        )
        self._synchronizer = ConfigurationSynchronizer(
            context, self._tls, self._supervisor, lambda: self._node.configuration
        )
        self._gossip = ConfigurationGossip(
            context,
            self._links,
            self._scheduler.finish_inputs,
            self._synchronizer,
            lambda: self._node.configuration,
        )
        self._apply_configuration(configuration)

    async def serve_forever(self, listeners: WorkerListeners) -> None:
        node, nodes = self._context.node, self._node.configuration.site.nodes
        # Peers learn the port from the TLS link. A fixed one could belong to a node on this host.
        is_host_shared = any(item.host == node.host and item.id != node.id for item in nodes)
        port = 0 if is_host_shared else node.get_peer_datagram_port(self._links.local.worker)
        await self._links.start_server(listeners.peers, port, self._serve_segment)
        # The configuration on disk may predate a revocation, so nothing is served before this.
        await self._synchronizer.poll_nodes(needs_quorum=True)
        self._outdated_check_count = _MAX_OUTDATED_CHECKS
        self._check_access_revision()
        maps = MapSynchronizer(
            self._context.maps,
            lambda: self._node.configuration,
            self._synchronizer.fetch_body,
            node.id,
        )
        application = build_application(
            self._authorizer,
            self._node,
            self._results,
            BundleEndpoints(self._context.bundles),
            self._throttle,
            self._synchronizer.is_site_current,
            MapEndpoints(maps, lambda: self._node.configuration, self._throttle),
        )
        tasks = [
            self._maintain_sectors(),
            self._maintain_pole_keys(),
            self._history.supervise_process(),
            serve_application(application, listeners.api, self._tls.api, self._throttle),
        ]
        if self._links.local.worker == 0:
            departed = DepartedReplicas(
                self._context, lambda: self._node.configuration, self._synchronizer.fetch_status
            )
            tasks += [self._synchronizer.poll_forever(), self._identities.save_forever()]
            tasks += [departed.expire_forever(), self._synchronizer.recover_vote()]
            tasks.append(maps.copy_forever(self._throttle))
        gc.freeze()
        # A full collection waits for a quarter as many new objects as the previous one counted.
        gc.collect()
        await asyncio.gather(*tasks)

    def _apply_configuration(self, configuration: WorkerConfiguration) -> None:
        self._supervisor_configuration, site = configuration, configuration.site
        self._is_outdated = self._outdated_check_count >= _MAX_OUTDATED_CHECKS and self._is_behind
        if self._is_outdated and not configuration.status.is_volume_refused:
            reason = "another node has a newer access list, which this one has not adopted"
            configuration = configuration._replace(outdated_reason=reason)
        self._node.configuration = configuration
        self._results.routes = configuration.routes
        self._results.assigned_sectors = {sector.id for sector in site.sectors}
        self._reporter.configuration = configuration
        self._tls.set_credentials(configuration.credentials)
        node_tokens = map(derive_node_token, configuration.credentials.secrets.root_keys)
        self._authorizer.set_access_list(
            configuration.access, node_tokens, is_current=not configuration.outdated_reason
        )
        self._node_ids = {node.id for node in site.nodes} - set(site.destroyed_node_ids)
        self._identities.set_members(self._node_ids, configuration.credentials.authorities_pem)
        peers = {peer for sector in site.sectors for peer in sector.replicas + sector.retiring}
        self._links.set_peers({(site.get_node(peer.node), peer.worker) for peer in peers})
        self._gossip.set_peers({peer for peer in peers if peer.node in self._node_ids})
        self._balancing.set_site(site)
        self._reconfigured.set()
        self._keys_changed.set()

    @property
    def _is_behind(self) -> bool:
        revision, context = self._supervisor_configuration.access.revision, self._context
        return revision < max(
            context.peer_access_revision.value, *context.announced_access_revisions
        )

    def _check_access_revision(self) -> None:
        """Stop using an access list whose successor does not arrive."""
        self._outdated_check_count = self._outdated_check_count + 1 if self._is_behind else 0
        if self._is_outdated != (self._outdated_check_count >= _MAX_OUTDATED_CHECKS):
            self._apply_configuration(self._supervisor_configuration)

    def _handle_messages(self, received: list[tuple[tuple[int, int], list[SectorMessage]]]) -> None:
        for (node, worker), messages in received:
            if node in self._node_ids and self._context.environment.can_receive_from_peer(node):
                for sector, payload in messages:
                    if sector in self._drivers:
                        self._drivers[sector].receive_message(node, worker, payload)
                    elif sector == GOSSIP_SECTOR:
                        self._gossip.receive_message(Replica(node, worker), payload)
                    elif sector == BALANCING_SECTOR:
                        self._balancing.receive_message(Replica(node, worker), payload)
        self._scheduler.finish_inputs(has_read_peers=True)

    async def _maintain_pole_keys(self) -> None:
        """Apply revocations without waiting for a bundle, or for the start of a replica."""
        while True:
            await self._keys_changed.wait()
            self._keys_changed.clear()
            for sector_id in list(self._drivers):
                self._set_pole_keys(sector_id)
                await self._throttle.acquire_slice()

    def _set_pole_keys(self, sector_id: int) -> None:
        configuration, driver = self._node.configuration, self._drivers.get(sector_id)
        sector = next((item for item in configuration.site.sectors if item.id == sector_id), None)
        if driver is None or sector is None:
            return
        # An outdated access list may still hold the key of a revoked pole.
        root_keys = (
            () if configuration.outdated_reason else configuration.credentials.secrets.root_keys
        )
        key_salts = {pole.id: pole.key_salt for pole in sector.poles}
        driver.set_pole_keys(derive_valid_keys(root_keys, configuration.access, key_salts))
        driver.set_can_own(bool(root_keys))

    async def _maintain_sectors(self) -> None:
        """Keep the running replicas equal to those that the configuration assigns."""
        while True:
            await self._reconfigured.wait()
            self._reconfigured.clear()
            site, problems = self._node.configuration.site, self._reporter.sector_problems
            sector_ids = {sector.id for sector in site.sectors}
            while self._failed_drivers:
                await self._failed_drivers.pop().close()
            for sector_id in self._drivers.keys() - sector_ids:
                if driver := self._drivers.pop(sector_id, None):
                    await driver.close()
                    log_info("replica_stopped", sector=sector_id)
            for sector_id in problems.keys() - sector_ids:
                del problems[sector_id]
            hashes = {item for sector in site.sectors for item in sector.bundle_hashes}
            missing_hashes = {
                item for item in hashes if not await self._synchronizer.load_bundle(item)
            }
            self._reporter.lacks_bundle = bool(missing_hashes)
            for sector in site.sectors:
                if time.monotonic() >= self._restart_times_s.get(sector.id, 0):
                    problem = ""
                    try:
                        if missing_hashes.isdisjoint(sector.bundle_hashes):
                            problem = await self._configure_replica(site, sector)
                    except Exception as error:
                        self._handle_failure(sector, error)
                    problems[sector.id] = problem or self._describe_bundle_problem(sector)
                await self._throttle.acquire_slice()
            if missing_hashes or len(self._drivers) < len(site.sectors):
                await asyncio.sleep(_START_RETRY_INTERVAL_S)
                self._reconfigured.set()

    def _describe_bundle_problem(self, sector: Sector) -> str:
        bundles = self._context.bundles
        if missing_hashes := [item for item in sector.bundle_hashes if item not in bundles]:
            return (
                f"sector {sector.name} lacks bundle {missing_hashes[0]}; repeat `site set-bundle`"
            )
        if sector.bundle_hashes and (problem := bundles.problems.get(sector.bundle_hashes[0])):
            return (
                f"sector {sector.name} keeps its previous bundle, because of {problem}; run "
                "`polefuse site revert-bundle`"
            )
        return ""

    async def _configure_replica(self, site: Site, sector: Sector) -> str:
        """Return why the replica cannot start, or an empty string."""
        if sector.id not in self._drivers:
            if problem := await self._start_replica(site, sector):
                return problem
            self._set_pole_keys(sector.id)
        self._drivers[sector.id].configure_sector(site, sector)
        return ""

    def _handle_failure(self, sector: Sector, error: Exception) -> None:
        """Replace the replica of sector with a new run, which starts from its disk."""
        log_error("replica_failed", error, sector=sector.id)
        self._reporter.record_failure(f"sector {sector.name} has failed: {error!r:.200}", sector.id)
        self._restart_times_s[sector.id] = time.monotonic() + _RESTART_DELAY_S
        if driver := self._drivers.pop(sector.id, None):
            driver.feed.close()  # It takes no further input.
            self._failed_drivers.append(driver)
        self._reconfigured.set()

    async def _start_replica(self, site: Site, sector: Sector) -> str:
        """Return a problem if the disk fails, or if another worker still runs the replica."""
        context = self._context
        path = context.data_directory.get_sector_path(sector.id)
        try:
            file_system = await asyncio.to_thread(context.environment.open_file_system, path)
            context.data_directory.verify_lock()
            await asyncio.to_thread(claim_sector_directory, path, site.generation)
            pole_socket = await self._bind_pole_socket(sector.id)
        except (InputError, OSError) as error:
            log_warning("replica_not_started", sector=sector.id, error=error)
            return f"sector {sector.name} cannot start: {error}"
        with contextlib.ExitStack() as stack:
            stack.callback(pole_socket.close)
            self._drivers[sector.id] = SectorDriver(
                context,
                self._links,
                self._scheduler,
                self._worker_load,
                pole_socket,
                file_system,
                self._execute_bulk_request,
                functools.partial(self._handle_failure, sector),
                site,
                sector,
            )
            self._drivers[sector.id].handle_live_epoch = self._results.update_streams
            stack.pop_all()
        return ""

    async def _bind_pole_socket(self, sector_id: int) -> PoleSocket:
        """At the first attempt, wait briefly for a worker that is just stopping the replica."""
        address = self._context.listen_host, self._context.node.get_pole_port(sector_id)
        deadline_s = time.monotonic() + _START_RETRY_INTERVAL_S
        while not self._reporter.sector_problems.get(sector_id) and time.monotonic() < deadline_s:
            with contextlib.suppress(InputError, OSError):
                return PoleSocket(*address)
            await asyncio.sleep(_BIND_RETRY_INTERVAL_S)
        return PoleSocket(*address)

    def _serve_segment(self, stream: socket.socket) -> None:
        replicas = {sector: driver.replica_files for sector, driver in self._drivers.items()}
        job = ServeJob(replicas, self._node_ids, self._node.configuration.credentials)
        self._history.serve_segment(job, stream)

    async def _execute_bulk_request(
        self, request: BulkRequest, replica: ReplicaFiles, peers: dict[int, Replica]
    ) -> StorageCompletion:
        configuration = self._node.configuration
        addresses = {
            node.id: (node.host, node.get_peer_port(peers[node.id].worker))
            for node in configuration.site.nodes
            if node.id in peers and node.id in self._node_ids
        }
        job = RequestJob(request, replica, addresses, configuration.credentials)
        return await self._history.execute_request(job)

    def _run_checks(self) -> None:
        self._history.pacer.set_copy_share(self._worker_load.copy_share)
        self._links.check_liveness(self._worker_load.utilization)
        self._check_count += 1
        self._gossip.run_checks(self._check_count)
        self._check_access_revision()
        self._authorizer.expire_tokens()
        self._balancing.run_checks(self._check_count)
        if self._affinity and (meter := get_core_wait_meter()):
            self._affinity.update_affinity(time.monotonic_ns(), meter.read_queue_ns())
        if self._check_count % _CHECKS_PER_CLOCK_UPDATE == 0:
            self._publish_group_clock()
            if self._links.is_peer_missing:
                self._record_sole_peers()
        self._reporter.refresh_status(self._check_count, self._worker_load.is_short_of_time)
        # A disk thread wakes at this interval of wall time, also while the loop waits for its core.
        sys.setswitchinterval(_SWITCH_INTERVAL_S * self._worker_load.meter.slowdown)

    def _record_sole_peers(self) -> None:
        """A second process of such a peer could serve with the third member at the same time."""
        for sector in self._node.configuration.site.sectors:
            if driver := self._drivers.get(sector.id):
                status = driver.get_replication_status()
                nodes = [item.node for item in status.peers if item.is_reachable]
                for peer in sector.replicas:
                    if status.is_ready and nodes == [peer.node]:
                        self._links.processes.record_sole_peer((peer.node, peer.worker))

    def _publish_group_clock(self) -> None:
        if driver := next(iter(self._drivers.values()), None):
            status = driver.get_replication_status()
            group_ns = driver.read_wall_ns() - status.clock_offset_ns
            update_group_time(self._context, group_ns, status.is_ready)


def run_worker(
    context: NodeContext,
    index: int,
    configuration: WorkerConfiguration,
    listeners: WorkerListeners,
    connection: socket.socket,
) -> None:
    """Run worker index until it is killed, or until the supervisor closes connection."""

    async def serve() -> None:
        try:
            worker = _Worker(context, index, configuration, connection, history)
            await worker.serve_forever(listeners)
        except Exception as error:
            abort_worker(error)

    use_single_arena()
    history = HistoryProcess(context.node, index, context.environment)
    collapse_huge_pages()
    configure_logging(BackgroundHandler(), node=context.node.name, worker=index)
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    start_run_recorder(context)
    start_heap_maintenance()
    uvloop.run(serve())
