"""Connects a worker's Balancer to its clocks, its replicas and its peers."""

import time
from collections.abc import Callable, Mapping
from typing import Final

import msgspec

from polefuse.balancing.balancer import UPDATE_INTERVAL_NS, Balancer
from polefuse.balancing.meter import WorkerTimes
from polefuse.config.site import Replica, Site
from polefuse.logs import log_info
from polefuse.server.network.peer_links import PeerLinks
from polefuse.server.runtime.core_wait import read_runnable_ns
from polefuse.server.runtime.scheduler import CHECK_INTERVAL_NS
from polefuse.server.runtime.sector_driver import SectorDriver

# Replaces the sector ID in the messages of this module.
BALANCING_SECTOR: Final = 2**32 - 3
_CHECKS_PER_UPDATE: Final = UPDATE_INTERVAL_NS // CHECK_INTERVAL_NS
_PROBE_ROWS: Final = [(index * 7919 % 101, str(index), index / 3) for index in range(60)]
# The unit of slowness. Only ratios between workers matter.
_REFERENCE_PROBE_NS: Final = 50_000


def _run_probe() -> None:
    """Interpret, allocate and call compiled code, as the work on a frame does."""
    rows = msgspec.msgpack.decode(msgspec.msgpack.encode(_PROBE_ROWS))
    totals: dict[int, float] = {}
    for key, name, value in sorted(rows):
        totals[key] = totals.get(key, 0.0) + max(value, len(name))


def measure_cpu_slowness() -> float:
    """Return the CPU time of a fixed computation, relative to the reference machine's."""
    _run_probe()  # The state of the caches depends on the load, and not on the machine.
    start_ns = time.thread_time_ns()
    _run_probe()
    return max(time.thread_time_ns() - start_ns, 1) / _REFERENCE_PROBE_NS


class RoleBalancing:
    """drivers is by sector ID. get_background_ns returns the total time of throttled work."""

    def __init__(
        self,
        links: PeerLinks,
        drivers: Mapping[int, SectorDriver],
        get_background_ns: Callable[[], int],
    ) -> None:
        self.balancer = Balancer(links.local)
        self._links, self._drivers = links, drivers
        self._get_background_ns = get_background_ns
        self._versions: dict[int, int] = {}  # of the logged assignments, by sector ID

    def set_site(self, site: Site) -> None:
        """Adopt the groups of site, which has only this worker's sectors."""
        self.balancer.set_groups(
            {sector.id: sector.replicas for sector in site.sectors},
            {node.id: node.failure_domain for node in site.nodes},
        )

    def receive_message(self, peer: Replica, payload: bytes) -> None:
        """Handle a message from a member of the site."""
        self.balancer.receive_report(time.monotonic_ns(), peer, payload)
        self._apply_assignments()

    def run_checks(self, check_count: int) -> None:
        """Update the balancer if that is due. Its messages leave with the next frame's."""
        if check_count % _CHECKS_PER_UPDATE:
            return
        now_ns, drivers = time.monotonic_ns(), self._drivers.items()
        times = WorkerTimes(
            now_ns,
            time.thread_time_ns(),
            read_runnable_ns(now_ns),
            self._get_background_ns(),
            {sector: driver.busy_ns for sector, driver in drivers},
            measure_cpu_slowness(),
        )
        orders = {sector: driver.list_role_orders() for sector, driver in drivers}
        for peer, payload in self.balancer.update_groups(times, orders).items():
            if self._links.is_connected(peer):
                self._links.queue_message(
                    peer, BALANCING_SECTOR, payload, is_bulk=False, is_periodic=True
                )
        self._apply_assignments()

    def _apply_assignments(self) -> None:
        for sector, driver in self._drivers.items():
            group = self.balancer.groups.get(sector)
            version = group.assignment.version if group else 0
            nodes = group.assignment.nodes if group and version else ()
            driver.set_priorities(nodes)
            if version != self._versions.get(sector, 0):
                self._versions[sector] = version
                log_info("priorities_changed", sector=sector, nodes=list(nodes))
