"""Continuation of a change after another administrator's revision has come between its steps."""

from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError
from polefuse.config.configuration import validate_change
from polefuse.config.site import Site
from polefuse.errors import InputError


def rebase_target(base: Site, target: Site, newer: Site) -> Site:
    """Return newer with the moves and node removals that remain between base and target.

    Nothing else remains after a change's first step. Raise ClusterError if newer conflicts.
    """
    conflict = f"another administrator's revision {newer.revision} conflicts with the next step"
    remedy = "run `polefuse site pull` and repeat the command"
    previous = {sector.id: sector.replicas for sector in base.sectors}
    moves = {s.id: s.replicas for s in target.sectors if s.replicas != previous[s.id]}
    for sector in newer.sectors:
        if sector.id in moves and sector.replicas not in (previous[sector.id], moves[sector.id]):
            raise ClusterError(f"{conflict} of sector {sector.id}; {remedy}")
    rebased = replace(
        newer,
        nodes=tuple(node for node in newer.nodes if node.id not in target.removed_node_ids),
        removed_node_ids=tuple(dict.fromkeys(newer.removed_node_ids + target.removed_node_ids)),
        sectors=tuple(
            replace(sector, replicas=moves.get(sector.id, sector.replicas), retiring=())
            for sector in newer.sectors
        ),
    )
    try:
        validate_change(newer, rebased)
    except InputError as error:
        raise ClusterError(f"{conflict} ({error}); {remedy}") from None
    return rebased
