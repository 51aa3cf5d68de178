"""A node's parent process, which starts and restarts the workers and holds the configuration."""

import contextlib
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
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Final

import msgspec

from polefuse import __version__
from polefuse.codec.bundle import load_bundle
from polefuse.config.configuration import Configuration
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.votes import Proposal
from polefuse.errors import InputError
from polefuse.server.bundle_store import BundleStore
from polefuse.server.configuration_store import ConfigurationStore
from polefuse.server.control import ChangeReply, RequestKind
from polefuse.server.cores import pin_process, select_cores
from polefuse.server.credentials import InstalledCredentials
from polefuse.server.data_directory import DataDirectory
from polefuse.server.environment import NodeEnvironment
from polefuse.server.logs import configure_logging, log_error, log_info
from polefuse.server.native_calls import cache_result_types
from polefuse.server.network_warm_up import compile_network_kernels
from polefuse.server.node_context import NodeContext
from polefuse.server.sector.warm_up import compile_kernels
from polefuse.server.sockets import WorkerListeners, bind_listeners, bind_socket, get_listen_host
from polefuse.server.status_exchange import StatusExchange
from polefuse.server.worker import run_worker
from polefuse.server.worker_configuration import (
    WorkerConfiguration,
    build_worker_configurations,
    send_configuration,
)

# A worker that fails at start is restarted at this interval; any other at once.
_MIN_START_INTERVAL_S: Final = 1.0
_CHECK_INTERVAL_S: Final = 0.5
# A worker's silence is counted in checks, so that a pause of the whole node counts as one.
_MAX_SILENT_CHECKS: Final = 30
_STOP_TIMEOUT_S: Final = 3.0
_STOP_SIGNALS: Final = (signal.SIGINT, signal.SIGTERM)


@dataclass
class _WorkerProcess:
    process: BaseProcess
    connection: Connection


class _Supervisor:
    """Runs without threads, because it forks the workers from its own warmed-up memory."""

    def __init__(
        self, context: NodeContext, store: ConfigurationStore, listeners: list[WorkerListeners]
    ) -> None:
        self._context = context
        self._store = store
        self._worker_configurations = self._build_worker_configurations()
        self._listeners = listeners
        self._workers: dict[int, _WorkerProcess] = {}
        self._next_start_s = [-math.inf] * context.node.workers

    def run_workers(self) -> None:
        """Keep all workers running until an exception, such as KeyboardInterrupt, ends them."""
        try:
            while True:
                self._context.data_directory.verify_lock()
                for index, start_s in enumerate(self._next_start_s):
                    if index not in self._workers and time.monotonic() >= start_s:
                        self._start_worker(index)
                self._store.maintain_reserve()
                self._context.status.publish_supervisor_usage()
                self._handle_events()
        finally:
            for worker in self._workers.values():
                worker.process.terminate()
            for worker in self._workers.values():
                worker.process.join(_STOP_TIMEOUT_S)
                worker.process.kill()

    def _build_worker_configurations(self) -> list[WorkerConfiguration]:
        configuration, context = self._store.configuration, self._context
        credentials = context.installed_credentials.select_credentials(configuration.access)
        return build_worker_configurations(configuration, context.node, credentials)

    def _start_worker(self, index: int) -> None:
        connection, worker_connection = multiprocessing.Pipe()
        process = multiprocessing.get_context("fork").Process(
            target=self._enter_worker, args=(index, connection, worker_connection)
        )
        process.start()
        worker_connection.close()
        self._workers[index] = _WorkerProcess(process, connection)
        self._next_start_s[index] = time.monotonic() + _MIN_START_INTERVAL_S

    def _enter_worker(self, index: int, parent_end: Connection, connection: Connection) -> None:
        # A worker detects the supervisor's death as end of file, so it must hold no other end.
        parent_end.close()
        for worker in self._workers.values():
            worker.connection.close()
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if self._context.cores:
            pin_process(self._context.cores[index])
        configuration = self._worker_configurations[index]
        run_worker(self._context, index, configuration, self._listeners[index], connection)

    def _handle_events(self) -> None:
        connections = [worker.connection for worker in self._workers.values()]
        readable = wait(connections, _CHECK_INTERVAL_S)
        for index, worker in list(self._workers.items()):
            if self._context.status.count_silent_checks(index) == _MAX_SILENT_CHECKS:
                log_error("worker_unresponsive", worker=index)
                worker.process.kill()
            if worker.connection not in readable:
                continue
            try:
                kind, body = (
                    worker.connection.recv(),
                    b"".join(iter(worker.connection.recv_bytes, b"")),
                )
                worker.connection.send(self._handle_request(kind, body))
            except (EOFError, OSError):
                self._remove_worker(index)

    def _remove_worker(self, index: int) -> None:
        worker = self._workers.pop(index)
        worker.connection.close()
        worker.process.join(_STOP_TIMEOUT_S)
        self._context.status.record_worker_exit(index)
        log_error("worker_exited", worker=index, exit_code=worker.process.exitcode)

    def _handle_request(self, kind: RequestKind, body: bytes) -> ChangeReply:
        self._context.data_directory.verify_lock()
        try:
            if kind is RequestKind.PROPOSAL:
                vote = self._store.record_vote(msgspec.json.decode(body, type=Proposal))
                return ChangeReply(HTTPStatus.OK, body=msgspec.json.encode(vote))
            if self._store.adopt_configuration(msgspec.json.decode(body, type=Configuration)):
                self._distribute_configuration(self._store.configuration)
        except (msgspec.DecodeError, UnicodeError) as error:
            return ChangeReply(HTTPStatus.BAD_REQUEST, str(error))
        except InputError as error:
            return ChangeReply(HTTPStatus.CONFLICT, str(error))
        except OSError as error:
            return ChangeReply(HTTPStatus.INSUFFICIENT_STORAGE, f"{kind.value} not saved: {error}")
        return ChangeReply(HTTPStatus.OK)

    def _distribute_configuration(self, configuration: Configuration) -> None:
        self._worker_configurations = self._build_worker_configurations()
        for index, worker in self._workers.items():
            with contextlib.suppress(OSError):
                send_configuration(worker.connection, self._worker_configurations[index])
        log_info(
            "configuration_changed",
            site_revision=configuration.site.revision,
            access_revision=configuration.access.revision,
        )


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
    cache_result_types()
    directory = SiteDirectory(site_directory)
    installed = Configuration(directory.load_site(), directory.load_access())
    local_node = installed.site.get_node(node)
    configure_logging(logging.StreamHandler(), node=local_node.name)
    bundles = BundleStore(directory.resolve_bundle(installed.site), data_directory, site_directory)
    context = NodeContext(
        node=local_node,
        listen_host=get_listen_host(local_node, listen_host),
        cores=select_cores(local_node, cores),
        data_directory=DataDirectory(data_directory),
        installed_credentials=InstalledCredentials(directory, local_node),
        bundles=bundles,
        environment=environment or NodeEnvironment(),
        status=StatusExchange(local_node, bundles.site_bundle.hash, data_directory),
    )
    context.data_directory.acquire_lock()
    context.data_directory.distribute_restored_marker()
    store = ConfigurationStore(data_directory, local_node.id, installed)
    configuration = store.configuration
    listeners = bind_listeners(context.listen_host, local_node)
    _check_pole_ports(context, configuration)
    log_info(
        "node_starting",
        version=__version__,
        site_revision=configuration.site.revision,
        model=bundles.site_bundle.hash,
    )
    compile_kernels(bundles.site_bundle, configuration.site.policy)
    compile_network_kernels()
    supervisor = _Supervisor(context, store, listeners)
    # Keeps the collector from visiting, and thereby copying, the pages shared with the workers.
    gc.freeze()
    log_info("node_started", url=local_node.get_api_url(), workers=local_node.workers)
    supervisor.run_workers()


def prepare_node(site_directory: Path, node: str | int) -> None:
    """Check the node's installed files and compile its kernels. The node may be running."""
    directory = SiteDirectory(site_directory)
    site = directory.load_site()
    InstalledCredentials(directory, site.get_node(node)).select_credentials(directory.load_access())
    compile_kernels(load_bundle(directory.resolve_bundle(site)), site.policy)
    compile_network_kernels()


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
