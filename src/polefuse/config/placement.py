"""Assignment of sector replicas to workers, and of capture phases to sectors."""

import itertools
import math
from collections import defaultdict, deque
from collections.abc import Sequence
from operator import itemgetter
from typing import Final

from msgspec.structs import replace

from polefuse.config.site import (
    HELLO_PERIOD_STEP,
    HELLO_WIRE_BYTES,
    MAX_HELLO_PERIOD,
    Node,
    Replica,
    Sector,
)
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, REPLICA_COUNT
from polefuse.errors import InputError

# CPU time of a standby replica relative to the primary, which also fuses and plans.
STANDBY_COST: Final = 0.3
# Moving a replica copies its history, so it must gain this much, in squared sector loads.
_MOVE_COST: Final = 0.15
_MAX_IMPROVEMENT_PASSES: Final = 12
# Tolerances of choose_replica, in sector loads. The first that gives the most even load is used.
_INDEX_TOLERANCES: Final = (1.0, 0.001)
# The share of a new sector's budget that its hellos should not exceed.
_HELLO_SHARE: Final = 0.025
# Sectors with equal phases share a worker's wake-ups; other phases leave time for a slow fusion.
# journal/phases.md compares the alternatives.
PHASE_STEP_MS: Final = 20
_PERIOD_MS: Final = FRAME_PERIOD_NS // MILLISECOND_NS
_PHASE_PASSES: Final = 8
# Costs of two sectors whose phases are 0, 1 or 2 steps apart.
_SAME_PRIMARY_COSTS: Final = (1000, 6, 0)
_FAILOVER_PRIMARY_COSTS: Final = (100, 3, 0)  # one node's death gives them the same primary
_SAME_WORKER_COSTS: Final = (-4, 0, 0)
_SAME_NODE_COSTS: Final = (1, 0, 0)  # its workers share the disk and the network


class _WorkerLoads:
    """The load of each worker, with all nodes up and with any one node down."""

    def __init__(self, nodes: Sequence[Node]) -> None:
        self._worker_counts = {node.id: node.workers for node in nodes}
        self._loads = {Replica(node.id, w): 0.0 for node in nodes for w in range(node.workers)}
        self._node_loads = dict.fromkeys(self._worker_counts, 0.0)
        self._index_loads = defaultdict[int, float](float)
        self._primary_loads = dict(self._loads)
        # By worker, then by the node whose failure adds the load.
        self._failover_loads = {worker: defaultdict[int, float](float) for worker in self._loads}

    def add_replica(self, load: float, group: Sequence[Replica], replica: Replica) -> None:
        """Account for replica, which follows group in priority order."""
        cost = load * STANDBY_COST if group else load
        self._loads[replica] += cost
        self._node_loads[replica.node] += cost / self._worker_counts[replica.node]
        self._index_loads[replica.worker] += cost
        if not group:
            self._primary_loads[replica] += load
        elif len(group) == 1:
            self._failover_loads[replica][group[0].node] += load - cost

    def add_group(self, load: float, group: Sequence[Replica]) -> None:
        """Account for all of group; a negative load removes it."""
        for priority, replica in enumerate(group):
            self.add_replica(load, group[:priority], replica)

    def choose_replica(
        self, group: Sequence[Replica], tolerance: float = _INDEX_TOLERANCES[-1]
    ) -> Replica:
        """Return the least loaded worker that may follow group.

        A worker with the primary's index may have tolerance more load: such groups need fewer
        connections, and share more phases.
        """
        used_nodes = {replica.node for replica in group}

        def get_cost(worker: Replica) -> tuple[float, ...]:
            failover_loads = self._failover_loads[worker]
            if len(group) == 1:
                added_load = failover_loads.get(group[0].node, 0.0)
            else:
                added_load = max(failover_loads.values(), default=0.0)
            if group and worker.worker != group[0].worker:
                added_load += tolerance
            return (
                round(self._loads[worker] + added_load, 6),
                round(self._node_loads[worker.node], 6),
                self._index_loads[worker.worker],
            )

        return min((item for item in self._loads if item.node not in used_nodes), key=get_cost)

    def compute_group_cost(self, load: float, group: Sequence[Replica]) -> float:
        """Return the increase of the sum of squared loads that adding group would cause."""
        previous_cost = sum(map(self._compute_worker_cost, group))
        self.add_group(load, group)
        cost = sum(map(self._compute_worker_cost, group))
        self.add_group(-load, group)
        return cost - previous_cost

    def compute_peaks(self) -> tuple[float, float]:
        """Return the highest fusion load and the highest cost of any worker."""
        return (
            round(max(map(self._compute_fusion_load, self._loads)), 3),
            round(max(map(self._compute_worker_cost, self._loads)), 3),
        )

    def _get_failover_load(self, worker: Replica) -> float:
        return max(self._failover_loads[worker].values(), default=0.0)

    def _compute_fusion_load(self, worker: Replica) -> float:
        """Return the load of the sectors that worker fuses after the worst node failure."""
        return self._primary_loads[worker] + self._get_failover_load(worker) / (1 - STANDBY_COST)

    def _compute_worker_cost(self, worker: Replica) -> float:
        load = self._loads[worker]
        fusion_cost = self._primary_loads[worker] ** 2 + self._compute_fusion_load(worker) ** 2
        # Fusions count once more, because they queue and STANDBY_COST is only an estimate.
        return (load**2 + (load + self._get_failover_load(worker)) ** 2 + fusion_cost) / 2


def compute_sector_load(sector: Sector) -> float:
    """Return the load of sector's primary, in units of an average pole."""
    return sector.load_factor * sum(len(item.poles) for item in sector.intersections)


def place_sectors(
    sectors: Sequence[Sector], nodes: Sequence[Node], *, rebalance: bool = False
) -> tuple[Sector, ...]:
    """Return sectors with full replica groups on the nodes that are not drained.

    Existing replicas on such nodes stay, unless rebalance is set and a change evens out the load.
    Priorities may change whenever a replica is added. A sector without any replica also
    gets a phase and a hello period.
    """
    active_nodes = {node.id: node for node in nodes if not node.drained}
    if len(active_nodes) < REPLICA_COUNT:
        raise InputError(
            f"a site needs at least {REPLICA_COUNT} nodes in service, got {len(active_nodes)}"
        )
    by_load = sorted(sectors, key=compute_sector_load, reverse=True)
    _, groups = min(
        (_fill_groups(by_load, active_nodes, share, rebalance) for share in _INDEX_TOLERANCES),
        key=itemgetter(0),
    )
    phases = _choose_phases(by_load, groups)
    return tuple(
        replace(
            sector,
            replicas=tuple(groups[sector.id]),
            phase_ms=phases[sector.id],
            hello_period=sector.hello_period if sector.replicas else _choose_hello_period(sector),
        )
        for sector in sectors
    )


def _fill_groups(
    sectors: Sequence[Sector], nodes: dict[int, Node], tolerance_share: float, rebalance: bool
) -> tuple[tuple[float, float], dict[int, list[Replica]]]:
    """Return the peak loads and the groups, by sector ID, of one placement on nodes."""
    loads = _WorkerLoads(list(nodes.values()))
    groups = {
        sector.id: [replica for replica in sector.replicas if replica.node in nodes]
        for sector in sectors
    }
    for sector in sectors:
        loads.add_group(compute_sector_load(sector), groups[sector.id])
    for priority, sector in itertools.product(range(REPLICA_COUNT), sectors):
        load, group = compute_sector_load(sector), groups[sector.id]
        if len(group) == priority:
            replica = loads.choose_replica(group, tolerance_share * load)
            loads.add_replica(load, group, replica)
            group.append(replica)
    if rebalance or any(tuple(groups[sector.id]) != sector.replicas for sector in sectors):
        _improve_groups(sectors, groups, loads, rebalance)
    return loads.compute_peaks(), groups


def _choose_hello_period(sector: Sector) -> int:
    period = len(sector.poles) * HELLO_WIRE_BYTES / (_HELLO_SHARE * max(1, sector.budget_bytes))
    return min(MAX_HELLO_PERIOD, HELLO_PERIOD_STEP * math.ceil(period / HELLO_PERIOD_STEP))


def _improve_groups(
    sectors: Sequence[Sector],
    groups: dict[int, list[Replica]],
    loads: _WorkerLoads,
    rebalance: bool,
) -> None:
    """Reorder the groups of sectors and move single replicas, until no such change pays."""
    for _ in range(_MAX_IMPROVEMENT_PASSES):
        previous_groups = dict(groups)
        for sector in sectors:
            load = compute_sector_load(sector)
            loads.add_group(-load, groups[sector.id])
            groups[sector.id] = _choose_group(sector, groups[sector.id], loads, rebalance)
            loads.add_group(load, groups[sector.id])
        if groups == previous_groups:
            return


def _choose_group(
    sector: Sector, group: list[Replica], loads: _WorkerLoads, rebalance: bool
) -> list[Replica]:
    """Return the best variant of group. Only rebalance may move a replica that already runs."""
    load = compute_sector_load(sector)
    fixed = set() if rebalance else set(group) & set(sector.replicas)
    pairs = filter(fixed.issubset, itertools.combinations(group, REPLICA_COUNT - 1))
    member_sets = [group, *([*pair, loads.choose_replica(pair)] for pair in pairs)]

    def compute_cost(candidate: Sequence[Replica]) -> float:
        move_count = len(set(candidate) - set(sector.replicas))
        cost = loads.compute_group_cost(load, candidate) / load**2 + move_count * _MOVE_COST
        return round(cost, 6)

    candidates = itertools.chain.from_iterable(map(itertools.permutations, member_sets))
    return list(min(candidates, key=compute_cost))


def _choose_phases(sectors: Sequence[Sector], groups: dict[int, list[Replica]]) -> dict[int, int]:
    """Return the phase in ms by sector ID. Sectors that have replicas keep theirs."""
    phases = {sector.id: sector.phase_ms for sector in sectors if sector.replicas}
    neighbours = {
        sector.id: [
            (other, costs)
            for other, group in groups.items()
            if other != sector.id and (costs := _compute_phase_costs(groups[sector.id], group))
        ]
        for sector in sectors
        if not sector.replicas
    }
    candidates = deque(range(0, _PERIOD_MS, PHASE_STEP_MS))
    for _ in range(_PHASE_PASSES):
        for sector, others in neighbours.items():
            totals = dict.fromkeys(candidates, 0)
            for (other, costs), phase_ms in itertools.product(others, candidates):
                if other in phases:
                    distance_ms = abs(math.remainder(phase_ms - phases[other], _PERIOD_MS))
                    totals[phase_ms] += costs[round(distance_ms / PHASE_STEP_MS)]
            phases[sector] = min(totals, key=totals.__getitem__)
        candidates.rotate()  # breaks ties differently, which leaves some local minima
    return phases


def _can_share_primary(group: Sequence[Replica], other: Sequence[Replica]) -> bool:
    """Return whether one worker is the primary of both groups, with at most one node dead."""
    return (
        group[0] in other[:2]
        or group[1] == other[0]
        or (group[1] == other[1] and group[0].node == other[0].node)
    )


def _compute_phase_costs(group: Sequence[Replica], other: Sequence[Replica]) -> list[int]:
    """Return the costs of two sectors by phase distance, or none if they share no node."""
    terms: list[tuple[int, ...]] = [
        _SAME_WORKER_COSTS if first == second else _SAME_NODE_COSTS
        for first, second in itertools.product(group, other)
        if first.node == second.node
    ]
    if group[0] == other[0]:
        terms.append(_SAME_PRIMARY_COSTS)
    elif _can_share_primary(group, other):
        terms.append(_FAILOVER_PRIMARY_COSTS)
    return list(map(sum, zip(*terms, strict=True)))
