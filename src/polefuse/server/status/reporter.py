"""Collection of a worker's status, and logging of the changes that matter to an operator."""

import asyncio
import os
import time
from collections.abc import Callable, Mapping
from operator import attrgetter
from typing import Final

from msgspec.structs import replace

from polefuse.balancing.balancer import Balancer
from polefuse.constants import SECOND_NS
from polefuse.logs import log_error, log_info, log_warning
from polefuse.node_api.status import HostedSectorStatus, NodeStatus, ReplicaWork, WorkerStatus
from polefuse.replication.interface import ReplicaStatus
from polefuse.server.network.peer_links import PeerLinks
from polefuse.server.runtime.cores import CoreUsageMeter
from polefuse.server.runtime.scheduler import CHECK_INTERVAL_NS
from polefuse.server.runtime.sector_driver import SectorDriver
from polefuse.server.runtime.worker_configuration import WorkerConfiguration
from polefuse.server.status.exchange import StatusExchange, WorkerReport, measure_usage

_CHECKS_PER_SECOND: Final = SECOND_NS // CHECK_INTERVAL_NS
# An unrequested report shows the supervisor that the worker runs, and gives rates their samples.
_CHECKS_PER_REPORT: Final = 5 * _CHECKS_PER_SECOND
_FAILURE_REPORT_DURATION_S: Final = 60.0
_MAX_REPORT_AGE_S: Final = 1.0
# A reader waits for other workers' reports for this many intervals, and then takes them for hung.
_POLL_COUNT, _POLL_INTERVAL_S = 200, 0.005
_UNKNOWN_VOTES_PROBLEM: Final = (
    "it has no record of its earlier votes on changes, and waits for the other nodes to answer"
)
_get_logged_fields: Final = attrgetter("unready_reason", "owner_node", "disk_error")


class StatusReporter:
    """Reports on drivers, which is by sector ID. peer_public_keys is by node ID."""

    configuration: WorkerConfiguration

    def __init__(
        self,
        exchange: StatusExchange,
        links: PeerLinks,
        drivers: Mapping[int, SectorDriver],
        peer_public_keys: dict[int, bytes],
        get_fetched_bytes: Callable[[], int],
        balancer: Balancer,
    ) -> None:
        self._balancer = balancer
        self._get_fetched_bytes = get_fetched_bytes
        self._peer_public_keys = peer_public_keys
        self.sector_problems: dict[int, str] = {}  # by sector ID
        self._failures: dict[int, tuple[float, str]] = {}  # time and description, by sector ID
        self.lacks_bundle = False  # A running replica continues, but could not start again.
        self._failure_count = 0
        self._is_ready = False
        self._expired_s = 0.0  # The workers with earlier reports have left a request unanswered.
        self._exchange = exchange
        self._cpu_meter = CoreUsageMeter()
        self._links = links
        self._drivers = drivers
        self._logged_statuses: dict[int, ReplicaStatus] = {}  # by sector ID
        self._published_configuration: WorkerConfiguration | None = None
        self._request_descriptor = exchange.request_descriptors[links.local.worker]
        asyncio.get_running_loop().add_reader(self._request_descriptor, self._answer_request)

    def refresh_status(self, check_count: int, is_saturated: bool) -> None:
        """Log and publish changes. A steady status is costly and seldom read, so it is not."""
        is_checked = not self._is_ready or check_count % _CHECKS_PER_SECOND == 0
        is_checked &= not is_saturated  # Its status changes often, and it can least afford that.
        if (
            self.configuration is not self._published_configuration
            or check_count % _CHECKS_PER_REPORT == 0
            or (is_checked and self._has_changes())
        ):
            self._publish_status()

    def record_failure(self, description: str, sector_id: int) -> None:
        """Count a replica's failure, and report it for longer than its restart takes."""
        self._failures[sector_id] = time.monotonic(), description
        self._failure_count += 1

    def _list_problems(self) -> tuple[str, ...]:
        oldest_s = time.monotonic() - _FAILURE_REPORT_DURATION_S
        failures = (text for time_s, text in self._failures.values() if time_s > oldest_s)
        problems = self.configuration.outdated_reason, *self.sector_problems.values(), *failures
        problems = *problems, *self._links.processes.list_problems()
        if self._links.local.worker == 0:
            problems = *problems, self.configuration.host_problem
            if self.configuration.lacks_earlier_votes:
                problems = *problems, _UNKNOWN_VOTES_PROBLEM
        return tuple(filter(None, problems))

    def _has_changes(self) -> bool:
        statuses = (driver.get_replication_status() for driver in self._drivers.values())
        previous = self._logged_statuses.values()
        return [*map(_get_logged_fields, statuses)] != [*map(_get_logged_fields, previous)]

    def _answer_request(self) -> None:
        os.eventfd_read(self._request_descriptor)
        self._publish_status()

    def _add_work(self, status: HostedSectorStatus) -> HostedSectorStatus:
        group = self._balancer.groups.get(status.id)
        return replace(status, work=ReplicaWork(*group.compute_member_works())) if group else status

    def _publish_status(self) -> None:
        """Make this worker's status visible to the whole node."""
        self._published_configuration = self.configuration
        site, access = self.configuration.site, self.configuration.access
        statuses = {sector_id: driver.get_status() for sector_id, driver in self._drivers.items()}
        sectors = [*map(self._add_work, statuses.values())]
        for status in sectors:
            _log_changes(status.id, self._logged_statuses.get(status.id), status.replication)
        self._logged_statuses = {status.id: status.replication for status in sectors}
        checksum, credentials = self.configuration.checksum, self.configuration.credentials.status
        has_credentials = not credentials.error and time.time() < credentials.expires_at.timestamp()
        usage, outdated_reason = measure_usage(), self.configuration.outdated_reason
        self._is_ready = (
            bool(checksum)
            and has_credentials
            and not outdated_reason
            and not self.lacks_bundle
            and all(
                item.id in statuses and not statuses[item.id].replication.unready_reason
                for item in site.sectors
            )
        )
        worker = WorkerStatus(
            index=self._links.local.worker,
            pid=os.getpid(),
            is_ready=self._is_ready,
            usage=usage,
            cpu_share=self._cpu_meter.measure_share(),
            peer_sent_bytes=self._links.sent_bytes,
            peer_dropped_message_count=self._links.dropped_message_count,
            peer_loss_count=self._links.loss_count,
            stream_only_nodes=tuple(self._links.list_stream_only_nodes()),
            problems=self._list_problems(),
            replica_failure_count=self._failure_count,
            peer_public_keys=self._peer_public_keys,
            fetched_history_bytes=self._get_fetched_bytes(),
            added_sector_ids=tuple(self.configuration.added_sector_ids.intersection(statuses)),
            slowness=self._balancer.meter.slowness,
            cpu_slowness=self._balancer.meter.cpu_slowness,
        )
        summary = self.configuration.status
        self._exchange.publish_report(
            WorkerReport(
                site.revision, access.revision, checksum, credentials, worker, sectors, summary
            )
        )

    async def read_node_status(self) -> NodeStatus:
        """Return this worker's current status with the other workers' recent reports.

        These have this worker's revisions, so a command that follows a change sees that change.
        """
        await self._exchange.stored_histories.refresh_histories(self.configuration.site.revision)
        oldest_s = time.monotonic() - _MAX_REPORT_AGE_S
        revision_sum = self.configuration.site.revision + self.configuration.access.revision
        self._publish_status()
        for _ in range(_POLL_COUNT):
            if not self._exchange.request_reports(self._expired_s, oldest_s, revision_sum):
                break
            await asyncio.sleep(_POLL_INTERVAL_S)
        else:
            self._expired_s = max(self._expired_s, oldest_s)
        return self._exchange.read_node_status(self._expired_s)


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
