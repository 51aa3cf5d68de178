"""The edits behind `polefuse site`. Each returns the target site; migration plans the steps."""

import statistics
from collections.abc import Container, Mapping, Sequence

from msgspec.structs import replace

from polefuse.config.placement import place_sectors
from polefuse.config.site import (
    DEFAULT_RANGE_M,
    Intersection,
    Node,
    Replica,
    Sector,
    Site,
    merge_sectors,
)
from polefuse.constants import REPLICA_COUNT
from polefuse.errors import InputError


def add_node(site: Site, name: str, host: str, port: int, workers: int, zone: str = "") -> Site:
    """Return site with a node that has no replicas, and an ID that was never used."""
    node_id = max(*(node.id for node in site.nodes), *site.removed_node_ids) + 1
    return replace(site, nodes=(*site.nodes, Node(node_id, name, host, port, workers, zone=zone)))


def set_sectors(site: Site, sectors: Sequence[Sector], down_ids: Container[int] = ()) -> Site:
    """Return site with sectors. Unplaced ones get replicas, phases and the usual model."""
    hashes = statistics.mode(sector.bundle_hashes for sector in site.sectors)
    sectors = [item if item.replicas else replace(item, bundle_hashes=hashes) for item in sectors]
    return replace(
        site, sectors=place_sectors(sectors, site.nodes, site.zone_links, down_ids=down_ids)
    )


def separate_zones(running: Site, target: Site) -> Site:
    """Return target with the moves that its new zones need, or that an interruption has left."""
    domains = {node.id: node.failure_domain for node in running.nodes}
    has_shared_zone = any(
        len({domains[node] for node in sector.node_ids}) < len(sector.replicas)
        for sector in running.sectors
    )
    has_new_zone = any(node.zone for node in set(target.nodes) - set(running.nodes))
    return set_sectors(target, target.sectors) if has_shared_zone or has_new_zone else target


def set_drained(site: Site, name_or_id: str, drained: bool, down_ids: Container[int] = ()) -> Site:
    """Return site with the node's flag set; a drained node's replicas move to other nodes."""
    node = site.get_node(name_or_id)
    nodes = tuple(replace(item, drained=drained) if item == node else item for item in site.nodes)
    return set_sectors(replace(site, nodes=nodes), site.sectors, down_ids)


def remove_node(
    site: Site, name_or_id: str, *, destroyed: bool = False, down_ids: Container[int] = ()
) -> Site:
    """Return site without the node, whose replicas move to others, if possible not to down_ids."""
    node = site.get_node(name_or_id)
    nodes = tuple(item for item in site.nodes if item != node)
    if destroyed and node.id not in site.destroyed_node_ids:
        site = replace(site, destroyed_node_ids=(*site.destroyed_node_ids, node.id))
    if (
        destroyed
        and len({item.failure_domain for item in nodes if not item.drained}) < REPLICA_COUNT
    ):
        # The nodes that were handing their replicas over to this one must keep them.
        sectors = (sector for sector in site.sectors if node.id in sector.node_ids)
        leaving_ids = {replica.node for sector in sectors for replica in sector.retiring}
        kept_ids = leaving_ids - set(site.destroyed_node_ids)
        nodes = tuple(
            replace(item, drained=False) if item.id in kept_ids else item for item in nodes
        )
    removed_node_ids = (*site.removed_node_ids, node.id)
    return set_sectors(
        replace(site, nodes=nodes, removed_node_ids=removed_node_ids), site.sectors, down_ids
    )


def replace_node(
    site: Site, old_name_or_id: str, new_name_or_id: str, *, destroyed: bool = False
) -> Site:
    """Return site without the old node, whose replicas move to the new one at equal priority."""
    old, new = site.get_node(old_name_or_id), site.get_node(new_name_or_id)
    if any({old.id, new.id} <= {item.node for item in sector.replicas} for sector in site.sectors):
        raise InputError(
            f"node {new.name} already shares a sector with {old.name}; "
            f"use `polefuse site remove-node {old.name}`"
        )
    zone_ids = {node.id for node in site.nodes if node.failure_domain == new.failure_domain}
    if any(
        old.id in item.node_ids and zone_ids & set(item.node_ids) - {old.id}
        for item in site.sectors
    ):
        raise InputError(
            f"zone {new.zone} of node {new.name} already has a replica of a sector of {old.name}; "
            f"use a node in zone {old.zone}"
        )
    if new.drained:
        raise InputError(f"node {new.name} is drained; use `polefuse site undrain-node {new.name}`")

    def move_replica(replica: Replica) -> Replica:
        return Replica(new.id, replica.worker % new.workers) if replica.node == old.id else replica

    sectors = tuple(replace(s, replicas=tuple(map(move_replica, s.replicas))) for s in site.sectors)
    return remove_node(replace(site, sectors=sectors), old.name, destroyed=destroyed)


def set_budget(site: Site, name_or_id: str, budget_mbit_s: float) -> Site:
    """Return site with one sector's uplink budget changed."""
    changed = replace(site.get_radio_sector(name_or_id), budget_mbit_s=budget_mbit_s)
    sectors = (changed if item.id == changed.id else item for item in site.radio_sectors)
    return set_sectors(site, merge_sectors(sectors))


def set_range(site: Site, range_m: float, names_or_ids: Sequence[str] = ()) -> Site:
    """Return site with range_m for those intersections, or else for all, without exceptions."""
    ids = {site.get_intersection(item).id for item in names_or_ids}

    def update_intersection(item: Intersection) -> Intersection:
        if not ids:
            return replace(item, range_m=None)
        return replace(item, range_m=range_m) if item.id in ids else item

    sectors = tuple(
        replace(sector, intersections=tuple(map(update_intersection, sector.intersections)))
        for sector in site.sectors
    )
    if ids:
        return replace(site, sectors=sectors)
    return replace(site, sectors=sectors, range_m=range_m if range_m > DEFAULT_RANGE_M else None)


def set_bundle(site: Site, sectors: Sequence[Sector], bundle_hash: str, site_hash: str) -> Site:
    """Return site with bundle_hash as the model of sectors. site_hash is that of site.bundle."""
    hashes = {
        sector.id: tuple(dict.fromkeys((bundle_hash, *(sector.bundle_hashes or [site_hash]))))[:2]
        for sector in sectors
    }
    return _set_bundle_hashes(site, hashes)


def revert_bundle(site: Site, sectors: Sequence[Sector]) -> Site:
    """Return site with the previous model in those of sectors that had one."""
    hashes = {item.id: item.bundle_hashes[::-1] for item in sectors if len(item.bundle_hashes) > 1}
    if len(set(hashes.values())) != 1:
        problem = (
            "have had different bundles; choose with --sector" if hashes else "had no other bundle"
        )
        raise InputError(f"the sectors {problem}")
    return _set_bundle_hashes(site, hashes)


def _set_bundle_hashes(site: Site, hashes: Mapping[int, tuple[str, ...]]) -> Site:
    sectors = (replace(s, bundle_hashes=hashes.get(s.id, s.bundle_hashes)) for s in site.sectors)
    return replace(site, sectors=tuple(sectors))


def rebalance_sectors(site: Site, load_factors: Mapping[int, float]) -> Site:
    """Return site with even worker loads, after applying load_factors, which is by sector ID.

    One search of place_sectors can change the result of another, so they are repeated until a
    placement recurs. Of a cycle, the same member is always chosen, which makes this idempotent.
    """
    sectors = tuple(
        replace(item, load_factor=load_factors.get(item.id, item.load_factor))
        for item in site.sectors
    )
    visited = []
    while sectors not in visited:
        visited.append(sectors)
        sectors = place_sectors(sectors, site.nodes, site.zone_links, rebalance=True)
    cycle = visited[visited.index(sectors) :]
    return replace(site, sectors=min(cycle, key=lambda items: [item.replicas for item in items]))
