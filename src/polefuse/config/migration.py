"""Division of a site change into steps that each disturb at most one replica per sector."""

from collections.abc import Container, Mapping

from msgspec.structs import replace

from polefuse.config.revisions import seal_revision
from polefuse.config.site import Replica, Sector, Site


def plan_next_step(current: Site, target: Site, migrating_ids: Container[int] = ()) -> Site | None:
    """Return the revision that follows current on the way to target, or None if there is none yet.

    migrating_ids are the sectors whose new members have not caught up. They keep their retiring
    replicas, and replace only a destroyed member.
    """
    current_sectors = {sector.id: sector for sector in current.sectors}
    domains = {node.id: node.failure_domain for node in current.nodes + target.nodes}
    sectors = tuple(
        _plan_sector_step(
            current_sectors.get(item.id),
            item,
            item.id in migrating_ids,
            target.destroyed_node_ids,
            domains,
        )
        for item in target.sectors
    )
    # A removed node stays listed while it still runs a replica.
    used_ids = {item.node for sector in sectors for item in sector.replicas + sector.retiring}
    leaving_ids = used_ids - {node.id for node in target.nodes}
    # Once its removal has begun, other commands must not give it a replica.
    retiring_ids = {item.node for sector in sectors for item in sector.retiring}
    nodes = target.nodes + tuple(
        replace(node, drained=node.drained or node.id in retiring_ids)
        for node in current.nodes
        if node.id in leaving_ids
    )
    removed_node_ids = tuple(item for item in target.removed_node_ids if item not in leaving_ids)
    step = replace(
        target,
        nodes=nodes,
        sectors=sectors,
        removed_node_ids=removed_node_ids,
        revision=current.revision,
        lineage=current.lineage,
        settings_revision=current.settings_revision,
    )
    return None if step == current else seal_revision(step, current)


def _plan_sector_step(
    current: Sector | None,
    target: Sector,
    is_migrating: bool,
    destroyed_ids: Container[int],
    domains: Mapping[int, str | int],
) -> Sector:
    if current is None:
        return replace(target, retiring=())
    if is_migrating and not any(node in destroyed_ids for node in current.node_ids):
        target = replace(target, replicas=current.replicas)
    step = _move_replica(current.replicas, target, destroyed_ids, domains)
    if is_migrating:
        retiring = (item for item in current.retiring if item.node not in step.node_ids)
        step = replace(step, retiring=(*retiring, *step.retiring))
    return step


def _move_replica(
    current: tuple[Replica, ...],
    target: Sector,
    destroyed_ids: Container[int],
    domains: Mapping[int, str | int],
) -> Sector:
    leaving = [replica for replica in current if replica not in target.replicas]
    if not leaving:
        return replace(target, retiring=())
    joining = {replica.node: replica for replica in target.replicas if replica not in current}
    # A node that leaves goes first: it may be the one that has failed.
    leaving = [replica for replica in leaving if replica.node in destroyed_ids] or leaving
    old = min(leaving, key=lambda replica: (replica.node in joining, replica == current[0]))
    kept = tuple(replica for replica in current if replica != old)
    if old.node not in joining:
        current_nodes = {replica.node for replica in current}
        kept_domains = {domains[replica.node] for replica in kept}
        new = min(
            (replica for replica in joining.values() if replica.node not in current_nodes),
            key=lambda replica: domains[replica.node] in kept_domains,
        )
        return replace(target, replicas=(*kept, new), retiring=(old,))
    # A move between two workers of a node restarts the replica, so a primary hands over first.
    new = old if old == current[0] else joining[old.node]
    return replace(target, replicas=(*kept, new), retiring=())
