"""Predicts from the measured load whether the site survives the loss of a node or a zone."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from itertools import combinations
from typing import Final, NamedTuple

import msgspec

from polefuse.config.site import Replica
from polefuse.config.topology import Topology
from polefuse.constants import REPLICA_COUNT
from polefuse.node_api.status import NodeStatus
from polefuse.replication.interface import ReplicaStatus

# Frames queue before a core is full: in journal/separate-machines.md, they were late from 70%.
MAX_CPU_PERCENT: Final = 65


class LossForecast(msgspec.Struct):
    """The state of the site after the loss of a node or a zone."""

    lost: str
    survives: bool
    stopped_sector_count: int  # including those that have no quorum now
    busiest_worker_percent: int


class _Role(NamedTuple):
    worker: Replica
    cpu_share: float
    status: ReplicaStatus


def find_members(replicas: Iterable[ReplicaStatus]) -> tuple[int, ...]:
    """Return the members of the newest epoch in force that one of a sector's replicas reports."""
    return max(((item.revision, item.members) for item in replicas), default=(0, ()))[1]


def select_voters(replicas: Mapping[int, ReplicaStatus]) -> dict[int, ReplicaStatus]:
    """Return those of a sector's replicas, which are by node ID, that can vote now."""
    members = find_members(replicas.values())
    return {
        node: replicas[node] for node in members if node in replicas and replicas[node].is_ready
    }


def has_quorum(voters: Mapping[int, ReplicaStatus]) -> bool:
    """Return whether a majority of voters, which is by node ID, all receive from each other."""
    heard_ids = {
        node: {node, *(peer.node for peer in status.peers if peer.is_reachable)}
        for node, status in voters.items()
    }
    return any(
        all(heard_ids[node].issuperset(group) for node in group)
        for group in combinations(voters, REPLICA_COUNT // 2 + 1)
    )


def forecast_losses(topology: Topology, statuses: Sequence[NodeStatus]) -> Iterator[LossForecast]:
    """Yield a forecast for each zone, and then for each running node."""
    shares = {
        Replica(node.node, worker.index): worker.cpu_share
        for node in statuses
        for worker in node.workers
    }
    groups = _list_roles(topology, statuses, shares)
    for zone in sorted({node.zone for node in topology.nodes} - {""}):
        node_ids = {node.id for node in topology.nodes if node.zone == zone}
        yield _forecast_loss(f"zone {zone}", node_ids, shares, groups)
    for status in statuses:
        yield _forecast_loss(f"node {status.name}", {status.node}, shares, groups)


def _list_roles(
    topology: Topology, statuses: Iterable[NodeStatus], shares: Mapping[Replica, float]
) -> list[list[_Role]]:
    """Return the voters of each sector: the primary, then the others by priority."""
    busy_shares = defaultdict[Replica, float](float)
    hosted = [(Replica(node.node, item.worker), item) for node in statuses for item in node.sectors]
    for worker, sector in hosted:
        busy_shares[worker] += sector.serving.busy_share
    roles = defaultdict[int, dict[int, _Role]](dict)
    for worker, sector in hosted:
        # A worker's sockets and threads are charged to its sectors in proportion.
        share = shares[worker] * sector.serving.busy_share / (busy_shares[worker] or 1)
        roles[sector.id][worker.node] = _Role(worker, share, sector.replication)
    groups = []
    for by_node in (roles[sector.id] for sector in topology.sectors):
        voters = select_voters({node: role.status for node, role in by_node.items()})
        nodes = sorted(voters, key=lambda node: by_node[node].status.owner_node != node)
        groups.append([by_node[node] for node in nodes])
    return groups


def _forecast_loss(
    name: str, lost_ids: Container[int], shares: Mapping[Replica, float], groups: list[list[_Role]]
) -> LossForecast:
    """Each surviving replica moves up in its group, and takes the measured load of that role."""
    predicted = {worker: share for worker, share in shares.items() if worker.node not in lost_ids}
    stopped_count = 0
    for group in groups:
        survivors = [role for role in group if role.worker.node not in lost_ids]
        stopped_count += not has_quorum({role.worker.node: role.status for role in survivors})
        for survivor, role in zip(survivors, group, strict=False):
            predicted[survivor.worker] += max(0.0, role.cpu_share - survivor.cpu_share)
    percent = round(100 * max(predicted.values(), default=0.0))
    return LossForecast(
        name, not stopped_count and percent <= MAX_CPU_PERCENT, stopped_count, percent
    )
