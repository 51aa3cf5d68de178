"""Assembly of a node's status from the reports of its processes."""

import contextlib
import os
import resource
import shutil
import sys
import time
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse import __version__
from polefuse.config.site import Node
from polefuse.node_api.status import (
    ConfigurationStatus,
    CredentialStatus,
    DiskUsage,
    HostedSectorStatus,
    NodeStatus,
    ProcessUsage,
    WorkerStatus,
)
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.server.status.board import StatusBoard
from polefuse.server.status.stored_histories import StoredHistories
from polefuse.storage.file_system import compute_headroom_bytes

_MAXRSS_UNIT_BYTES: Final = 1024


class WorkerReport(msgspec.Struct, frozen=True):
    """What a worker publishes about itself."""

    site_revision: int
    access_revision: int
    configuration_checksum: str
    credentials: CredentialStatus
    worker: WorkerStatus
    sectors: list[HostedSectorStatus]
    configuration: ConfigurationStatus
    time_s: float = msgspec.field(default_factory=time.monotonic)


class _ReportHeader(msgspec.Struct):
    site_revision: int
    access_revision: int
    time_s: float

    def is_stale(self, min_time_s: float, min_revision_sum: int) -> bool:
        revision_sum = self.site_revision + self.access_revision
        return self.time_s < min_time_s or revision_sum < min_revision_sum


class _SupervisorReport(msgspec.Struct, frozen=True):
    usage: ProcessUsage
    worker_restart_count: int
    disk: DiskUsage
    last_backup_s: float


_decode_worker_report = msgspec.msgpack.Decoder(WorkerReport).decode
_decode_report_header = msgspec.msgpack.Decoder(_ReportHeader).decode
_decode_supervisor_report = msgspec.msgpack.Decoder(_SupervisorReport).decode


def measure_usage() -> ProcessUsage:
    """Return the resource use of this process, with the CPU time of its exited children."""
    own = resource.getrusage(resource.RUSAGE_SELF)
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_seconds = own.ru_utime + own.ru_stime + children.ru_utime + children.ru_stime
    return ProcessUsage(cpu_seconds, own.ru_maxrss * _MAXRSS_UNIT_BYTES)


def _count_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def _mark_unresponsive(report: WorkerReport) -> WorkerReport:
    problems = (f"worker {report.worker.index} does not respond",)
    worker = replace(report.worker, is_ready=False, problems=problems)
    return replace(report, worker=worker, sectors=[])


class StatusExchange:
    """One slot per worker of node, and a last one for the supervisor, which creates it."""

    def __init__(self, node: Node, model_hash: str, data_directory: Path) -> None:
        self._data_directory = data_directory
        self.stored_histories = StoredHistories(data_directory)
        self._disk = DiskUsage(0, 0)
        self._node, self._core_count = node, _count_cores()
        self._model_hash = model_hash
        self._start_s = time.monotonic()
        self._board = StatusBoard(node.workers + 1)
        # By worker, an eventfd(2) that is readable while a new report is requested.
        self.request_descriptors = [os.eventfd(0) for _ in range(node.workers)]
        self._worker_restart_count = 0
        self._silent_checks: dict[int, tuple[bytes, int]] = {}
        self.publish_supervisor_usage()
        # Gives the workers a complete report to fall back on while the supervisor writes.
        self._board.read_slot(node.workers)

    def publish_supervisor_usage(self) -> None:
        """Update the supervisor's report."""
        with contextlib.suppress(OSError):
            total, _, free = shutil.disk_usage(self._data_directory)
            self._disk = DiskUsage(total, max(0, free - compute_headroom_bytes(total)))
        last_backup_s = DataDirectory(self._data_directory).read_backup_time()
        report = _SupervisorReport(
            measure_usage(), self._worker_restart_count, self._disk, last_backup_s
        )
        self._board.write_slot(self._node.workers, msgspec.msgpack.encode(report))

    def record_worker_exit(self, index: int, is_failure: bool = True) -> None:
        """Withdraw the report of a worker that has exited. Called by the supervisor."""
        self._worker_restart_count += is_failure
        self._silent_checks.pop(index, None)
        self._board.write_slot(index, b"")
        self.publish_supervisor_usage()

    def count_silent_checks(self, index: int) -> int:
        """Return how many consecutive calls have found the same report of worker index."""
        payload = self._board.read_slot(index)
        previous_payload, count = self._silent_checks.get(index, (None, 0))
        self._silent_checks[index] = payload, count + 1 if payload == previous_payload else 0
        return self._silent_checks[index][1]

    def publish_report(self, report: WorkerReport) -> None:
        """Update the calling worker's report."""
        self._board.write_slot(report.worker.index, msgspec.msgpack.encode(report))

    def request_reports(self, start_s: float, stop_s: float, min_revision_sum: int) -> bool:
        """Ask to renew the stale reports since the monotonic time start_s; False without one.

        A report is stale if it predates stop_s, or if its site and access revisions add up to less
        than min_revision_sum.
        """
        payloads = map(self._board.read_slot, range(self._node.workers))
        descriptors = [
            descriptor
            for descriptor, payload in zip(self.request_descriptors, payloads, strict=True)
            if payload
            and (header := _decode_report_header(payload)).time_s >= start_s
            and header.is_stale(stop_s, min_revision_sum)
        ]
        for descriptor in descriptors:
            os.eventfd_write(descriptor, 1)
        return bool(descriptors)

    def read_node_status(self, oldest_s: float) -> NodeStatus:
        """Combine the latest reports. The calling worker must have published one.

        A worker whose report predates the monotonic time oldest_s counts as hung.
        """
        payloads = filter(None, map(self._board.read_slot, range(self._node.workers)))
        reports = [
            report if report.time_s >= oldest_s else _mark_unresponsive(report)
            for report in map(_decode_worker_report, payloads)
        ]
        supervisor = _decode_supervisor_report(self._board.read_slot(self._node.workers))
        workers = [report.worker for report in reports]
        usages = [supervisor.usage, *(worker.usage for worker in workers)]
        oldest = min(reports, key=lambda report: report.site_revision + report.access_revision)
        return NodeStatus(
            node=self._node.id,
            name=self._node.name,
            is_ready=sum(worker.is_ready for worker in workers) == self._node.workers,
            site_revision=oldest.site_revision,
            access_revision=oldest.access_revision,
            configuration_checksum=oldest.configuration_checksum,
            version=__version__,
            credentials=oldest.credentials,
            disk=supervisor.disk,
            model_hash=self._model_hash,
            uptime_seconds=time.monotonic() - self._start_s,
            cpu_seconds=sum(usage.cpu_seconds for usage in usages),
            peak_memory_bytes=sum(usage.peak_memory_bytes for usage in usages),
            worker_restart_count=supervisor.worker_restart_count
            + sum(worker.replica_failure_count for worker in workers),
            workers=workers,
            sectors=sorted((item for r in reports for item in r.sectors), key=lambda item: item.id),
            stored_histories=self.stored_histories.by_sector,
            configuration=oldest.configuration,
            last_backup_s=supervisor.last_backup_s,
            core_count=self._core_count,
        )
