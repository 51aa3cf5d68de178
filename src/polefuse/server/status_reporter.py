"""Collection of a worker's status, and logging of the changes that matter to an operator."""

import os
import time
from collections.abc import Container, Mapping
from typing import Final

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReplicaStatus
from polefuse.server.logs import log_error, log_info, log_warning
from polefuse.server.peer_links import PeerLinks
from polefuse.server.rate_meter import RateMeter
from polefuse.server.scheduler import CHECK_INTERVAL_NS
from polefuse.server.sector_driver import SectorDriver
from polefuse.server.status import HostedSectorStatus, NodeStatus, WorkerStatus
from polefuse.server.status_exchange import StatusExchange, WorkerReport, measure_usage
from polefuse.server.worker_configuration import WorkerConfiguration

_CHECKS_PER_SECOND: Final = SECOND_NS // CHECK_INTERVAL_NS


class StatusReporter:
    """Reports on drivers, which is by sector ID."""

    configuration: WorkerConfiguration

    def __init__(
        self, exchange: StatusExchange, links: PeerLinks, drivers: Mapping[int, SectorDriver]
    ) -> None:
        self._is_ready = False
        self._exchange = exchange
        self._cpu_meter = RateMeter()
        self._links = links
        self._drivers = drivers
        self._statuses: dict[int, HostedSectorStatus] = {}

    def refresh_status(self, check_count: int) -> None:
        """Publish the status, with each sector updated once a second, in turn."""
        sector_ids = list(self._drivers)
        if self._is_ready:
            sector_ids = sector_ids[check_count % _CHECKS_PER_SECOND :: _CHECKS_PER_SECOND]
        self._publish_status(sector_ids)

    def _publish_status(self, updated_ids: Container[int]) -> None:
        """Make this worker's status visible to the whole node."""
        site, access = self.configuration.site, self.configuration.access
        statuses = {}
        for sector_id, driver in self._drivers.items():
            status = previous = self._statuses.get(sector_id)
            if status is None or sector_id in updated_ids:
                status = driver.get_status()
                _log_changes(
                    sector_id, previous.replication if previous else None, status.replication
                )
            statuses[sector_id] = status
        self._statuses, sectors = statuses, list(statuses.values())
        checksum, credentials = self.configuration.checksum, self.configuration.credentials.status
        has_credentials = not credentials.error and time.time() < credentials.expires_at.timestamp()
        usage = measure_usage()
        self._is_ready = (
            bool(checksum)
            and has_credentials
            and all(
                item.id in statuses and statuses[item.id].replication.is_ready
                for item in site.sectors
            )
        )
        worker = WorkerStatus(
            index=self._links.local.worker,
            pid=os.getpid(),
            is_ready=self._is_ready,
            usage=usage,
            cpu_share=self._cpu_meter.measure_rate(time.monotonic(), usage.cpu_seconds),
            peer_sent_bytes=self._links.sent_bytes,
            peer_dropped_message_count=self._links.dropped_message_count,
            peer_loss_count=self._links.loss_count,
            stream_only_nodes=tuple(self._links.list_stream_only_nodes()),
        )
        self._exchange.publish_report(
            WorkerReport(site.revision, access.revision, checksum, credentials, worker, sectors)
        )

    def read_node_status(self) -> NodeStatus:
        """Return this worker's current status with the other workers' last reports."""
        self._publish_status(self._drivers)
        return self._exchange.read_node_status()


def _log_changes(sector: int, previous: ReplicaStatus | None, status: ReplicaStatus) -> None:
    if previous is None or status.unready_reason != previous.unready_reason:
        if status.is_ready:
            log_info("replica_ready", sector=sector)
        else:
            log_warning("replica_not_ready", sector=sector, reason=status.unready_reason)
    if status.owner_node != (previous and previous.owner_node):
        log_info("primary_changed", sector=sector, primary=status.owner_node)
    if status.disk_error != (previous and previous.disk_error):
        if status.disk_error:
            log_error("disk_failed", sector=sector, reason=status.disk_error)
        else:
            log_info("disk_recovered", sector=sector)
