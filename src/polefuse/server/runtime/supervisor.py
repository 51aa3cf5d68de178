"""A node's parent process, which starts and restarts the workers and holds the configuration."""

import contextlib
import functools
import gc
import logging
import math
import multiprocessing
import resource
import signal
import socket
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from http import HTTPStatus
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Final

import msgspec

from polefuse import __version__
from polefuse.bundles.store import BundleStore
from polefuse.codec.bundle import load_bundle
from polefuse.config.configuration import Configuration, RestoreRequest, SharedConfiguration
from polefuse.config.revisions import identify_branch
from polefuse.config.site import Node, describe_generation
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.votes import Proposal, Vote
from polefuse.errors import InputError
from polefuse.logs import configure_logging, log_error, log_info
from polefuse.server.configuration.maps import MapFiles
from polefuse.server.configuration.saver import BackgroundSaver
from polefuse.server.configuration.store import ConfigurationStore
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.server.disk.run_record import (
    initialize_group_time,
    read_group_ns,
    record_run_end,
    start_exit_recorder,
)
from polefuse.server.network.credentials import InstalledCredentials
from polefuse.server.network.sockets import (
    WorkerListeners,
    bind_listeners,
    bind_socket,
    get_listen_host,
)
from polefuse.server.runtime.compilation import load_node_kernels
from polefuse.server.runtime.control import ChangeReply, RequestKind, WorkerChannel
from polefuse.server.runtime.cores import pin_process, select_cores
from polefuse.server.runtime.environment import NodeEnvironment, get_host_directory
from polefuse.server.runtime.heap import release_free_pages
from polefuse.server.runtime.node_context import NodeContext
from polefuse.server.runtime.worker import run_worker
from polefuse.server.runtime.worker_configuration import (
    WorkerConfiguration,
    build_worker_configurations,
)
from polefuse.server.status.exchange import StatusExchange

# A worker that fails at start is restarted at this interval; any other at once.
_MIN_START_INTERVAL_S: Final = 1.0
_CHECK_INTERVAL_S: Final = 0.5
# A worker's silence is counted in checks, so that a pause of the whole node counts as one.
_MAX_SILENT_CHECKS: Final = 30
_SAVE_RETRY_INTERVAL_S: Final = 5.0
_STOP_TIMEOUT_S: Final = 3.0
_STOP_SIGNALS: Final = (signal.SIGINT, signal.SIGTERM)
_UNVERIFIED_REASON: Final = (
    "its configuration.json is damaged; it waits for its peers or `site pull`"
)
_REFUSED_VOLUME_REASON: Final = (
    "its data directory is of {found}, but a restore has moved the site to {expected}. Stop the "
    "node, move the directory's content elsewhere, and start the node; `polefuse import-volume` "
    "can add its results later. If all nodes hold backups, run `polefuse site restore` instead"
)


@dataclass
class _WorkerProcess:
    process: BaseProcess
    channel: WorkerChannel


class _Supervisor:
    """Forks the workers from its own warmed-up memory, and only while it has no other thread."""

    def __init__(
        self, context: NodeContext, store: ConfigurationStore, listeners: list[WorkerListeners]
    ) -> None:
        self._context = context
        self._store = store
        self._saver = BackgroundSaver(store)
        self._distributed_state = _get_distributed_state(store)
        self._worker_configurations = self._build_worker_configurations()
        self._listeners = listeners
        self._workers: dict[int, _WorkerProcess] = {}
        self._next_start_s = [-math.inf] * context.node.workers
        self._next_check_s = self._next_save_s = -math.inf
        self._fixed_settings = _get_fixed_settings(store.configuration, context.node)

    def run_workers(self) -> None:
        """Keep all workers running until an exception, such as KeyboardInterrupt, ends them."""
        try:
            while True:
                self._context.data_directory.verify_lock()
                for index, start_s in enumerate(self._next_start_s):
                    is_due = index not in self._workers and time.monotonic() >= start_s
                    if is_due and not self._saver.is_running:
                        self._start_worker(index)
                if time.monotonic() >= self._next_check_s:
                    self._run_checks()
                self._saver.start_save()
                self._handle_requests()
        finally:
            end_ns = read_group_ns(self._context)
            for worker in self._workers.values():
                worker.process.terminate()
            for worker in self._workers.values():
                worker.process.join(_STOP_TIMEOUT_S)
                worker.process.kill()
            record_run_end(self._context, end_ns, is_final=True)

    def _build_worker_configurations(self) -> list[WorkerConfiguration]:
        configuration, context = self._store.configuration, self._context
        credentials = context.installed_credentials.select_credentials(configuration.access)
        reason = "" if self._store.is_verified else _UNVERIFIED_REASON
        if self._store.is_volume_refused and not self._store.is_placeholder:
            generation = configuration.site.generation
            reason = _REFUSED_VOLUME_REASON.format(
                found=describe_generation(min(self._store.volume.generations - {generation})),
                expected=describe_generation(generation),
            )
            log_error("data_directory_refused", reason=reason)
        workers = build_worker_configurations(
            configuration, context.node, credentials, self._store.revocations, self._store.volume
        )
        return [
            worker._replace(
                outdated_reason=reason,
                host_problem=self._store.files.host_problem,
                added_sector_ids=self._store.added_sector_ids,
                is_placeholder=self._store.is_placeholder,
                lacks_earlier_votes=self._store.get_vote().lacks_earlier_votes,
            )
            for worker in workers
        ]

    def _start_worker(self, index: int) -> None:
        channel = WorkerChannel()
        process = multiprocessing.get_context("fork").Process(
            target=self._enter_worker, args=(index, channel)
        )
        process.start()
        channel.worker_socket.close()
        self._workers[index] = _WorkerProcess(process, channel)
        self._next_start_s[index] = time.monotonic() + _MIN_START_INTERVAL_S

    def _enter_worker(self, index: int, channel: WorkerChannel) -> None:
        # A worker detects the supervisor's death as end of file, so it must hold no other end.
        channel.socket.close()
        for worker in self._workers.values():
            worker.channel.socket.close()
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if self._context.cores:
            pin_process(self._context.cores[index])
        configuration, listeners = self._worker_configurations[index], self._listeners[index]
        run_worker(self._context, index, configuration, listeners, channel.worker_socket)

    def _run_checks(self) -> None:
        self._next_check_s = time.monotonic() + _CHECK_INTERVAL_S
        if time.monotonic() >= self._next_save_s:
            self._next_save_s = time.monotonic() + _SAVE_RETRY_INTERVAL_S
            self._saver.request_save()
        if not self._saver.is_running:
            self._store.maintain_reserve()
        self._context.status.publish_supervisor_usage()
        for index, worker in self._workers.items():
            worker.channel.flush_messages()
            if self._context.status.count_silent_checks(index) == _MAX_SILENT_CHECKS:
                log_error("worker_unresponsive", worker=index)
                worker.process.kill()

    def _handle_requests(self) -> None:
        sockets = [worker.channel.socket for worker in self._workers.values()]
        timeout_s = max(self._next_check_s - time.monotonic(), 0)
        readable = wait([*sockets, self._saver.descriptor], timeout_s)
        if self._saver.descriptor in readable:
            self._saver.finish_save()
            self._distribute_changes()
        for index, worker in list(self._workers.items()):
            if worker.channel.socket not in readable or index not in self._workers:
                continue
            try:
                kind, body = worker.channel.receive_request()
            except OSError:
                self._remove_worker(index)
            else:
                reply = self._handle_request(kind, body)
                self._saver.request_save(functools.partial(_send_reply, worker.channel, reply))

    def _remove_worker(self, index: int) -> None:
        worker = self._workers.pop(index)
        worker.channel.socket.close()
        worker.process.join(_STOP_TIMEOUT_S)
        self._context.status.record_worker_exit(index)
        log_error("worker_exited", worker=index, exit_code=worker.process.exitcode)

    def _handle_request(self, kind: RequestKind, body: bytes) -> ChangeReply:
        """Apply a request in memory, and return the reply that is due once that is saved."""
        self._context.data_directory.verify_lock()
        store = self._store
        branch = identify_branch(store.configuration.site)
        try:
            if kind is RequestKind.PROPOSAL:
                vote = store.record_vote(msgspec.json.decode(body, type=Proposal))
                return ChangeReply(HTTPStatus.OK, body=msgspec.json.encode(vote))
            if kind is RequestKind.VOTE:
                return ChangeReply(HTTPStatus.OK, body=msgspec.json.encode(store.get_vote()))
            if kind is RequestKind.PEER_VOTES:
                store.recover_vote(msgspec.json.decode(body, type=dict[int, Vote]))
            elif kind is RequestKind.DECISIONS:
                store.adopt_accepted_proposal(msgspec.json.decode(body, type=set[str]))
            elif kind is RequestKind.RESTORE:
                if store.adopt_restore(msgspec.json.decode(body, type=RestoreRequest)):
                    self._change_generation(is_restore=True)
                    branch = identify_branch(store.configuration.site)
            else:
                offered = msgspec.json.decode(body, type=SharedConfiguration)
                store.adopt_shared_configuration(offered)
        except (msgspec.DecodeError, UnicodeError) as error:
            return ChangeReply(HTTPStatus.BAD_REQUEST, str(error))
        except InputError as error:
            return ChangeReply(HTTPStatus.CONFLICT, str(error))
        except OSError as error:
            return ChangeReply(HTTPStatus.INSUFFICIENT_STORAGE, f"{kind.value} failed: {error}")
        finally:
            if identify_branch(store.configuration.site) != branch:
                self._change_generation(is_restore=False)
            # A revocation takes effect before it is saved, since the disk may fail or stall.
            self._distribute_changes()
        return ChangeReply(HTTPStatus.OK)

    def _change_generation(self, is_restore: bool) -> None:
        """End the workers, so that no replica or peer link outlives its generation."""
        for worker in self._workers.values():
            worker.process.kill()
        for index in list(self._workers):
            worker = self._workers.pop(index)
            worker.channel.socket.close()
            worker.process.join()
            self._context.status.record_worker_exit(index, is_failure=False)
        self._next_start_s = [-math.inf] * self._context.node.workers
        self._context.clear_peer_revisions()
        self._saver.finish_save()
        self._store.enter_generation(is_restore)
        log_info("generation_changed", generation=self._store.configuration.site.generation)

    def _distribute_changes(self) -> None:
        if (state := _get_distributed_state(self._store)) == self._distributed_state:
            return
        self._distributed_state, configuration = state, self._store.configuration
        if _get_fixed_settings(configuration, self._context.node) != self._fixed_settings:
            self._saver.finish_save()
            self._store.save_configuration()
            raise SystemExit(
                "error: the node started with the host, port, workers or bundle of an edited "
                "site.toml; its next start uses the configuration that it has now fetched"
            )
        self._worker_configurations = self._build_worker_configurations()
        for index, worker in self._workers.items():
            worker.channel.send_message(self._worker_configurations[index])
        log_info(
            "configuration_changed",
            site_revision=configuration.site.revision,
            access_revision=configuration.access.revision,
        )


def _send_reply(channel: WorkerChannel, reply: ChangeReply, error: OSError | None) -> None:
    if error:
        reply = ChangeReply(HTTPStatus.INSUFFICIENT_STORAGE, f"the request is not saved: {error}")
    channel.send_message(reply)


def _get_distributed_state(store: ConfigurationStore) -> tuple[object, ...]:
    """Return the values of store on which the workers' configurations depend."""
    lacks_earlier_votes = store.get_vote().lacks_earlier_votes
    return (
        store.configuration,
        store.revocations,
        store.is_verified,
        store.volume,
        store.files.host_problem,
        lacks_earlier_votes,
    )


def _select_node(configuration: Configuration, installed: Node) -> Node:
    """Return the entry of the node installed in configuration, unless it has been removed."""
    return next((node for node in configuration.site.nodes if node.id == installed.id), installed)


def _get_fixed_settings(configuration: Configuration, installed: Node) -> tuple[str | int, ...]:
    """Return the settings that a node reads only when it starts."""
    node = _select_node(configuration, installed)
    return node.host, node.port, node.workers, configuration.site.bundle


def run_node(
    site_directory: Path,
    node: str | int,
    data_directory: Path,
    environment: NodeEnvironment | None = None,
    listen_host: str | None = None,
    cores: Sequence[int] = (),
) -> None:
    """Run the node with that name or ID. SIGINT and SIGTERM end it with SystemExit(0).

    Call it from a process without other threads. listen_host defaults to the node's host if that
    is a loopback address, and to all interfaces otherwise. Worker i is pinned to cores[i].
    """
    for stop_signal in _STOP_SIGNALS:
        signal.signal(stop_signal, lambda *_: sys.exit(0))
    raise_descriptor_limit()
    host_directory = get_host_directory()
    directory = SiteDirectory(site_directory)
    installed = Configuration(directory.load_site(), directory.load_access())
    installed_node = installed.site.get_node(node)
    configure_logging(logging.StreamHandler(), node=installed_node.name)
    installed_credentials = InstalledCredentials(directory, installed_node)
    locked_directory = DataDirectory(data_directory)
    locked_directory.acquire_lock()
    store = ConfigurationStore(data_directory, installed_node.id, installed, host_directory)
    locked_directory.distribute_restored_marker()  # The store has read it.
    configuration = store.configuration
    local_node = _select_node(configuration, installed_node)
    site_bundle = directory.resolve_bundle(configuration.site)
    bundles = BundleStore(
        site_bundle, data_directory, site_directory, store.files.host_bundle_directory
    )
    context = NodeContext(
        node=local_node,
        listen_host=get_listen_host(local_node, listen_host),
        cores=select_cores(local_node, configuration.site.nodes, cores),
        data_directory=locked_directory,
        installed_credentials=installed_credentials,
        bundles=bundles,
        maps=MapFiles(data_directory, store.files.host_bundle_directory, site_directory),
        environment=environment or NodeEnvironment(),
        status=StatusExchange(local_node, bundles.site_bundle.hash, data_directory),
    )
    initialize_group_time(context)
    listeners = bind_listeners(context.listen_host, local_node)
    _check_pole_ports(context, configuration)
    log_info(
        "node_starting",
        version=__version__,
        site_revision=configuration.site.revision,
        model=bundles.site_bundle.hash,
    )
    load_node_kernels(bundles.site_bundle, configuration.site.policy, _log_compilation)
    supervisor = _Supervisor(context, store, listeners)
    # Keeps the collector from visiting, and thereby copying, the pages shared with the workers.
    gc.collect()
    gc.freeze()
    release_free_pages()
    start_exit_recorder(context)
    log_info("node_started", url=local_node.get_api_url(), workers=local_node.workers)
    supervisor.run_workers()


def prepare_node(site_directory: Path, node: str | int) -> None:
    """Check the node's installed files and compile its kernels. The node may be running."""
    directory = SiteDirectory(site_directory)
    site = directory.load_site()
    InstalledCredentials(directory, site.get_node(node)).select_credentials(directory.load_access())
    configure_logging(logging.StreamHandler(), node=site.get_node(node).name)
    load_node_kernels(load_bundle(directory.resolve_bundle(site)), site.policy, _log_compilation)


def _log_compilation(fraction: float) -> None:
    log_info("compiling_kernels", percent=round(100 * fraction))


def raise_descriptor_limit() -> None:
    """Allow more subscribers than the usual soft limit of 1,024 descriptors."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def _check_pole_ports(context: NodeContext, configuration: Configuration) -> None:
    for sector in configuration.site.sectors:
        if any(replica.node == context.node.id for replica in sector.replicas):
            port = context.node.get_pole_port(sector.id)
            bind_socket(context.listen_host, port, socket.SOCK_DGRAM).close()
