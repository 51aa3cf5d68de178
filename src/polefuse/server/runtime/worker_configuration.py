"""The part of the configuration that one worker needs.

The supervisor parses and serializes the whole site, so that no worker spends frame time on it.
"""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from polefuse.config.access import AccessList, list_removed_key_holders
from polefuse.config.configuration import Configuration, SharedConfiguration
from polefuse.config.revocations import Revocations
from polefuse.config.site import Node, Replica, Site
from polefuse.config.topology import SectorRoute, build_topology
from polefuse.config.votes import compute_vote_weights
from polefuse.node_api.status import ConfigurationStatus, VolumeStatus
from polefuse.server.network.credentials import Credentials
from polefuse.server.runtime.shared_document import SharedDocument, create_document


class WorkerConfiguration(NamedTuple):
    """site and access cover only the sectors that have a replica on the worker."""

    site: Site
    access: AccessList
    credentials: Credentials
    checksum: str  # empty while the node has only an edited site file, and runs no sector
    routes: dict[int, SectorRoute]  # by intersection ID, for the whole site
    scoped_names: dict[int, str]  # by ID, of the intersections that a limited token lists
    documents: tuple[SharedDocument, ...]
    vote_weights: dict[Node, int]  # of the whole site's voters
    revocations_checksum: str = ""  # of the Revocations that restrict access
    revocations_rank: int = 0  # likewise
    outdated_reason: str = ""  # why access may lack revocations, so that it must not be used
    status: ConfigurationStatus = ConfigurationStatus()
    host_problem: str = ""  # why the host directory lacks the node's latest state
    added_sector_ids: frozenset[int] = frozenset()  # see ConfigurationStore
    is_placeholder: bool = False  # likewise; no peer may take it for the site's configuration
    lacks_earlier_votes: bool = False  # see Vote

    @property
    def configuration_json(self) -> memoryview:
        return self.documents[0].content

    @property
    def topology_json(self) -> memoryview:
        return self.documents[1].content


def build_worker_configurations(
    configuration: Configuration,
    node: Node,
    credentials: Credentials,
    revocations: Revocations | None = None,
    volume: VolumeStatus | None = None,
) -> list[WorkerConfiguration]:
    """Return the configuration of each of node's workers."""
    site = configuration.site
    topology = build_topology(site)
    routes: dict[int, SectorRoute] = {}
    removed_ids = {sector.id: sector.removed_intersection_ids for sector in site.radio_sectors}
    for sector in topology.sectors:
        route = SectorRoute(sector.id, sector.phase_ms, sector.replicas, shard=sector.shard)
        routes.update((intersection.id, route) for intersection in sector.intersections)
        routes |= dict.fromkeys(removed_ids[sector.id], replace(route, is_removed=True))
    scoped_ids = {key for token in configuration.access.tokens for key in token.intersections}
    intersections = (item for sector in site.sectors for item in sector.intersections)
    names = {item.id: item.name for item in intersections if item.id in scoped_ids}
    shared = SharedConfiguration(site, configuration.access, revocations or None)
    documents = tuple(create_document(msgspec.json.encode(item)) for item in (shared, topology))
    revocations = revocations or Revocations()
    enforced_access = revocations.restrict_access(configuration.access)
    checksum = configuration.compute_checksum() if configuration.is_decided else ""
    weights = compute_vote_weights(site)
    status = ConfigurationStatus(
        site.generation,
        volume or VolumeStatus(),
        tuple(list_removed_key_holders(site, configuration.access)),
        tuple(item.expires_at.timestamp() for item in enforced_access.tokens if item.expires_at),
    )
    runs_sectors = bool(checksum) and not status.is_volume_refused

    def select_sectors(worker: Replica) -> WorkerConfiguration:
        sectors = [item for item in site.sectors if worker in item.replicas + item.retiring]
        own_site = replace(site, sectors=tuple(sectors) if runs_sectors else ())
        access = _select_poles(
            enforced_access, {pole.id for item in sectors for pole in item.poles}
        )
        return WorkerConfiguration(
            own_site,
            access,
            credentials,
            checksum,
            routes,
            names,
            documents,
            weights,
            revocations.compute_checksum(),
            revocations.compute_rank(),
            status=status,
        )

    return [select_sectors(Replica(node.id, worker)) for worker in range(node.workers)]


def _select_poles(access: AccessList, poles: set[int]) -> AccessList:
    current, previous = (
        {pole: generations[pole] for pole in poles if pole in generations}
        for generations in (access.key_generations, access.previous_key_generations)
    )
    return replace(
        access, key_generations=current, previous_key_generations=previous, node_secrets={}
    )
