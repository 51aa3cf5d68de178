"""The balancer of one worker, as a state machine without I/O.

There is no coordinator. A group's primary proposes the order that best evens out the loads of its
three workers, with and without the loss of a failure domain. Each worker admits the best proposal
among its groups, and a primary moves only when all members admit its own. Moves that share a worker
therefore never coincide. No assignment is stored, and none affects safety.
"""

from collections.abc import Mapping, Sequence
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse.balancing.costs import FailureDomain, Loads
from polefuse.balancing.group import Group, Order
from polefuse.balancing.meter import LoadMeter, WorkerTimes
from polefuse.balancing.reports import WorkerReport, decode_report, encode_report
from polefuse.config.site import Replica
from polefuse.constants import SECOND_NS

UPDATE_INTERVAL_NS: Final = SECOND_NS
_REPORT_TIMEOUT_NS: Final = 3 * UPDATE_INTERVAL_NS // 2


class Balancer:
    """Call update_groups every UPDATE_INTERVAL_NS. groups is by sector ID."""

    def __init__(self, worker: Replica) -> None:
        self.groups: dict[int, Group] = {}
        self.meter = LoadMeter()
        self._worker = worker
        self._reports: dict[Replica, tuple[int, WorkerReport]] = {}  # with their arrival times
        self._preferred_sector: int | None = None
        self._versions: list[int] = []  # of the assignments at the previous update

    def set_groups(
        self, replicas: Mapping[int, Sequence[Replica]], domains: Mapping[int, FailureDomain]
    ) -> None:
        """Adopt replicas by sector ID, and domains by node ID. A changed group starts anew."""
        previous, self.groups = self.groups, {}
        for sector, members in replicas.items():
            if self._worker in members:
                member_domains = {item.node: domains[item.node] for item in members}
                group = previous.get(sector)
                if group is None or (group.replicas, group.domains) != (members, member_domains):
                    group = Group(sector, self._worker.node, members, member_domains)
                self.groups[sector] = group
        self._reports.clear()

    def receive_report(self, now_ns: int, peer: Replica, payload: bytes) -> None:
        """Handle a message from peer. A malformed payload is dropped."""
        try:
            report = decode_report(payload)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return
        for item in report.groups:
            if (group := self.groups.get(item.sector)) and peer in group.replicas:
                self._reports[peer] = now_ns, report
                group.receive_report(peer.node, item)

    def update_groups(
        self, times: WorkerTimes, orders: Mapping[int, Sequence[Order]]
    ) -> dict[Replica, bytes]:
        """Measure, move at most one group, and return the message for each peer.

        orders has Replica.list_role_orders by sector ID.
        """
        works, total_works = self.meter.measure_works(times), Loads(0.0, {})
        for sector, group in self.groups.items():
            group.record_sample(orders.get(sector, ()), works.get(sector))
            if group.order:
                total_works = total_works.add_loads(
                    group.compute_works(group.order, self._worker.node)
                )
        load, failovers = Loads(0.0, {}).add_loads(total_works, self.meter.slowness)
        own = WorkerReport(load, dict(failovers), self.meter.slowness, None, [])
        reports = {
            peer: report
            for peer, (arrival_ns, report) in self._reports.items()
            if times.time_ns - arrival_ns < _REPORT_TIMEOUT_NS
        } | {self._worker: own}
        workers = {
            sector: {item.node: reports[item] for item in group.replicas if item in reports}
            for sector, group in self.groups.items()
        }
        for sector, group in self.groups.items():
            group.move = group.find_move(workers[sector])
        admitted = self._admit_sector()
        for sector, group in self.groups.items():
            if group.move and sector == admitted:
                peers = (workers[sector][node] for node in group.order[1:])
                if all(report.admitted_sector == sector for report in peers):
                    group.apply_move(group.move)
        return self._build_messages(replace(own, admitted_sector=admitted))

    def _admit_sector(self) -> int | None:
        """Return the sector whose move has been the best of this worker's at two updates.

        A move that the previous admission allowed has arrived by then, and loads reflect it.
        """
        ranks = [
            (rank, sector)
            for sector, group in self.groups.items()
            if (rank := group.move_rank) is not None
        ]
        versions = [group.assignment.version for group in self.groups.values()]
        previous, has_moved = self._preferred_sector, versions != self._versions
        self._preferred_sector, self._versions = max(ranks)[1] if ranks else None, versions
        return previous if previous == self._preferred_sector and not has_moved else None

    def _build_messages(self, own: WorkerReport) -> dict[Replica, bytes]:
        reports: dict[Replica, WorkerReport] = {}
        for group in self.groups.values():
            report = group.build_report()
            for peer in group.replicas:
                if peer != self._worker:
                    reports.setdefault(peer, replace(own, groups=[])).groups.append(report)
        return {peer: encode_report(report) for peer, report in reports.items()}
