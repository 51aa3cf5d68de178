"""The part of the configuration that one worker needs.

The supervisor parses and serializes the whole site, so that no worker spends frame time on it.
"""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration
from polefuse.config.site import Node, Replica, Site
from polefuse.config.topology import SectorRoute, build_topology


class WorkerConfiguration(NamedTuple):
    """site lists only the sectors that have a replica on the worker."""

    site: Site
    access: AccessList
    checksum: str  # empty while the node has only an edited site file, and runs no sector
    configuration_json: bytes
    topology_json: bytes
    routes: dict[int, SectorRoute]  # by intersection ID, for the whole site


def build_worker_configurations(
    configuration: Configuration, node: Node
) -> list[WorkerConfiguration]:
    """Return the configuration of each of node's workers."""
    site = configuration.site
    topology = build_topology(site)
    routes: dict[int, SectorRoute] = {}
    for sector in topology.sectors:
        route = SectorRoute(sector.id, sector.phase_ms, sector.replicas)
        routes.update((intersection.id, route) for intersection in sector.intersections)
    documents = msgspec.json.encode(configuration), msgspec.json.encode(topology)
    checksum = configuration.compute_checksum() if configuration.is_decided else ""

    def select_sectors(worker: Replica) -> Site:
        sectors = (item for item in site.sectors if worker in item.replicas + item.retiring)
        return replace(site, sectors=tuple(sectors) if checksum else ())

    return [
        WorkerConfiguration(
            select_sectors(Replica(node.id, worker)),
            configuration.access,
            checksum,
            *documents,
            routes,
        )
        for worker in range(node.workers)
    ]
