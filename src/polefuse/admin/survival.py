"""Predicts from the measured load whether the site survives the loss of a node or a zone."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from itertools import combinations
from typing import Final

import msgspec

from polefuse.config.topology import Topology
from polefuse.constants import REPLICA_COUNT
from polefuse.node_api.status import NodeStatus
from polefuse.replication.interface import ReplicaStatus

# Frames queue before a core is full. journal/load-balancing.md has runs on both sides of it.
MAX_LOAD_PERCENT: Final = 75


class LossForecast(msgspec.Struct):
    """The state of the site after the loss of a node or a zone."""

    lost: str
    survives: bool
    stopped_sector_count: int  # including those that have no quorum now
    busiest_worker_percent: int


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
    replicas = {sector.shard_id: dict[int, ReplicaStatus]() for sector in topology.sectors}
    for status in statuses:
        for item in status.sectors:
            replicas.get(item.id, {})[status.node] = item.replication
    groups = [select_voters(replicas[sector.shard_id]) for sector in topology.sectors]
    stopped_count = sum(not has_quorum(group) for group in groups)
    running_groups = [*filter(has_quorum, groups)]
    loads = {status.node: predict_node_load(status, set()) for status in statuses}

    def forecast_loss(name: str, lost_ids: Set[int]) -> LossForecast:
        affected = [group for group in running_groups if not lost_ids.isdisjoint(group)]
        count = stopped_count + sum(
            not has_quorum({node: group[node] for node in group.keys() - lost_ids})
            for group in affected
        )
        peer_ids = {node for group in affected for node in group}
        survivors = (status for status in statuses if status.node not in lost_ids)
        predicted = (
            predict_node_load(status, lost_ids) if status.node in peer_ids else loads[status.node]
            for status in survivors
        )
        percent = round(100 * max(predicted, default=0.0))
        return LossForecast(name, not count and percent <= MAX_LOAD_PERCENT, count, percent)

    for zone in sorted({node.zone for node in topology.nodes} - {""}):
        node_ids = {node.id for node in topology.nodes if node.zone == zone}
        yield forecast_loss(f"zone {zone}", node_ids)
    for status in statuses:
        yield forecast_loss(f"node {status.name}", {status.node})


def predict_node_load(status: NodeStatus, lost_ids: Set[int]) -> float:
    """Return the load of the node's busiest worker after the loss of the nodes in lost_ids.

    If the workers outnumber the cores, it is at least the mean load of those cores.
    """
    works = defaultdict[int, float](float)
    for item in status.sectors:
        added = (work for node, work in item.work.failovers.items() if node in lost_ids)
        works[item.worker] += item.work.current + sum(added)
    cpu_load = sum(works[worker.index] * worker.cpu_slowness for worker in status.workers)
    loads = (works[worker.index] * worker.slowness for worker in status.workers)
    return max([cpu_load / status.core_count, *loads])
