"""Predicts from the measured load whether the site survives the loss of a node or a zone."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from typing import Final, NamedTuple

import msgspec

from polefuse.config.site import Replica
from polefuse.config.topology import Topology
from polefuse.constants import REPLICA_COUNT
from polefuse.server.status import NodeStatus

# Frames queue before a core is full: in journal/separate-machines.md, they were late from 70%.
MAX_CPU_PERCENT: Final = 65


class LossForecast(msgspec.Struct):
    """The state of the site after the loss of a node or a zone."""

    lost: str
    survives: bool
    stopped_sector_count: int  # of those that have a quorum now
    busiest_worker_percent: int


class _Role(NamedTuple):
    worker: Replica
    cpu_share: float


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
    """Return the ready replicas of each sector: the primary, then the others by priority."""
    priorities = {
        (sector.id, replica.node): priority
        for sector in topology.sectors
        for priority, replica in enumerate(sector.replicas)
    }
    busy_shares = defaultdict[Replica, float](float)
    hosted = [(Replica(node.node, item.worker), item) for node in statuses for item in node.sectors]
    for worker, sector in hosted:
        busy_shares[worker] += sector.serving.busy_share
    groups = defaultdict(list)
    for worker, sector in hosted:
        if sector.replication.is_ready and (sector.id, worker.node) in priorities:
            # A worker's sockets and threads are charged to its sectors in proportion.
            share = shares[worker] * sector.serving.busy_share / (busy_shares[worker] or 1)
            rank = not sector.state.is_owner, priorities[sector.id, worker.node]
            groups[sector.id].append((rank, _Role(worker, share)))
    return [[role for _, role in sorted(group)] for group in groups.values()]


def _forecast_loss(
    name: str, lost_ids: Container[int], shares: Mapping[Replica, float], groups: list[list[_Role]]
) -> LossForecast:
    """Each surviving replica moves up in its group, and takes the measured load of that role."""
    predicted = {worker: share for worker, share in shares.items() if worker.node not in lost_ids}
    stopped_count = 0
    for group in groups:
        survivors = [role for role in group if role.worker.node not in lost_ids]
        stopped_count += len(survivors) <= REPLICA_COUNT // 2 < len(group)
        for survivor, role in zip(survivors, group, strict=False):
            predicted[survivor.worker] += max(0.0, role.cpu_share - survivor.cpu_share)
    percent = round(100 * max(predicted.values(), default=0.0))
    return LossForecast(
        name, not stopped_count and percent <= MAX_CPU_PERCENT, stopped_count, percent
    )
