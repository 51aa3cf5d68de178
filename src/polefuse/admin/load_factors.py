"""Measurement of the sectors' relative CPU use, by which a rebalance weighs them."""

import statistics
import time
from typing import Final

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.config.site import Replica

_MIN_MEASUREMENT_S: Final = 2.0


def measure_load_factors(connection: SiteConnection, duration_s: float) -> dict[int, float]:
    """Return by sector ID the work per pole over duration_s, relative to the mean.

    Each worker's time is divided by its slowness, so a sector on a slow machine is no heavier.
    """
    site, start = connection.site, connection.fetch_view()
    time.sleep(max(duration_s, _MIN_MEASUREMENT_S))
    end = connection.fetch_view()
    slowness = {
        Replica(status.node, worker.index): worker.slowness
        for status in end.statuses.values()
        for worker in status.workers
    }
    sectors = [sector for sector in site.sectors if sector.intersections]
    loads = dict.fromkeys((sector.id for sector in sectors), 0.0)
    for sector in sectors:
        for replica in sector.replicas:
            before = start.get_sector_status(replica.node, sector.id)
            after = end.get_sector_status(replica.node, sector.id)
            if (
                before is None
                or after is None
                or after.serving.busy_seconds <= before.serving.busy_seconds
            ):
                name = site.get_node(replica.node).name
                raise ClusterError(f"cannot measure load while node {name} is down")
            busy_s = after.serving.busy_seconds - before.serving.busy_seconds
            loads[sector.id] += busy_s / len(sector.poles) / (slowness.get(replica) or 1)
    mean_load = statistics.fmean(loads.values())
    return {sector: round(load / mean_load, 3) for sector, load in loads.items()}
