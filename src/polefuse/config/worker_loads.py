"""The planned load of each worker, by which placement compares replica groups."""

from collections.abc import Container, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.site import Node, Replica

# CPU time of a standby replica relative to the primary, which also fuses and plans.
STANDBY_COST: Final = 0.3
# Makes fusion load above max_fusion_load outweigh every other cost.
_EXCESS_WEIGHT: Final = 1000.0
# Sums of loads that differ by less are equal.
_TOLERANCE: Final = 1e-6


class WorkerLoads:
    """The load of each worker, with all nodes up and with any one node or zone down.

    The nodes in down_ids get a replica only if no other node may. Arrays are by worker row.
    """

    def __init__(
        self,
        nodes: Sequence[Node],
        max_fusion_load: float,
        down_ids: Container[int] = (),
        standby_cost: float = STANDBY_COST,
    ) -> None:
        self._standby_cost = standby_cost
        self._max_fusion_load = max_fusion_load
        self._workers = [Replica(node.id, index) for node in nodes for index in range(node.workers)]
        self._rows = {worker: row for row, worker in enumerate(self._workers)}
        self._worker_counts = [node.workers for node in nodes]
        self._node_rows = np.repeat(np.arange(len(nodes)), self._worker_counts)
        self._indices = np.array([worker.worker for worker in self._workers])
        domains = [*dict.fromkeys(node.failure_domain for node in nodes)]
        self._domains = {node.id: domains.index(node.failure_domain) for node in nodes}
        self._worker_domains = np.array([self._domains[item.node] for item in self._workers])
        self._is_down = np.array([worker.node in down_ids for worker in self._workers])
        self._candidate_rows: dict[frozenset[int], NDArray[np.intp]] = {}  # by used domains
        self._loads, self._primary_loads = np.zeros((2, len(self._workers)))
        self._published_loads = np.zeros(len(self._workers))  # Every replica publishes.
        self._node_loads, self._index_loads = np.zeros(len(nodes)), np.zeros(len(self._workers))
        # By the failure domain whose loss adds the load, and the highest of those.
        self._failover_loads = np.zeros((len(domains), len(self._workers)))
        self._worst_failover_loads = np.zeros(len(self._workers))

    def add_replica(self, load: float, group: Sequence[Replica], replica: Replica) -> None:
        """Account for replica, which follows group in priority order."""
        row, cost = self._rows[replica], load * self._standby_cost if group else load
        self._loads[row] += cost
        self._published_loads[row] += load
        node_row = self._node_rows[row]
        self._node_loads[node_row] += cost / self._worker_counts[node_row]
        self._index_loads[replica.worker] += cost
        if not group:
            self._primary_loads[row] += load
        elif len(group) == 1:
            self._failover_loads[self._domains[group[0].node], row] += load - cost
            self._worst_failover_loads[row] = self._failover_loads[:, row].max()

    def add_group(self, load: float, group: Sequence[Replica]) -> None:
        """Account for all of group; a negative load removes it."""
        for priority, replica in enumerate(group):
            self.add_replica(load, group[:priority], replica)

    def choose_replica(self, group: Sequence[Replica], tolerance: float) -> Replica:
        """Return the least loaded worker that may follow group.

        A worker with the primary's index may have tolerance more load: such groups need fewer
        connections, and share more phases.
        """
        added_loads = self._worst_failover_loads
        if len(group) == 1:
            added_loads = self._failover_loads[self._domains[group[0].node]]
        costs = self._loads + added_loads
        if group:
            costs += tolerance * (self._indices != group[0].worker)
        rows = self._list_candidate_rows(group)
        rows = _select_lowest(rows, costs[rows])
        rows = _select_lowest(rows, self._node_loads[self._node_rows[rows]])
        return self._workers[int(rows[self._index_loads[self._indices[rows]].argmin()])]

    def move_fusion(self, group: Sequence[Replica], priority: int) -> list[Replica]:
        """Return group with its primary or first standby on the worker that would fuse least."""
        others = [*group[:priority], *group[priority + 1 :]]
        loads = self._primary_loads + self._compute_fusion_loads()
        if priority:
            failover_loads = self._failover_loads[self._domains[others[0].node]]
            loads = self._primary_loads + failover_loads / (1 - self._standby_cost)
        rows = self._list_candidate_rows(others)
        others.insert(priority, self._workers[rows[loads[rows].argmin()]])
        return others

    def _list_candidate_rows(self, group: Sequence[Replica]) -> NDArray[np.intp]:
        domains = frozenset(self._domains[replica.node] for replica in group)
        if domains not in self._candidate_rows:
            is_allowed = np.ones(len(self._workers), bool)
            for domain in domains:
                is_allowed &= self._worker_domains != domain
            is_running = is_allowed & ~self._is_down
            rows = np.flatnonzero(is_running if is_running.any() else is_allowed)
            self._candidate_rows[domains] = rows
        return self._candidate_rows[domains]

    def compute_group_costs(
        self, load: float, groups: Sequence[Sequence[Replica]]
    ) -> NDArray[np.float64]:
        """Return how much adding each of groups would increase the sum of squared loads."""
        rows = np.array([[self._rows[replica] for replica in group] for group in groups])
        loads, primary_loads = self._loads[rows], self._primary_loads[rows]
        failover_loads = self._worst_failover_loads[rows]
        previous_costs = self._compute_costs(loads, primary_loads, failover_loads)
        loads[:, 0] += load
        loads[:, 1:] += load * self._standby_cost
        primary_loads[:, 0] += load
        standby_loads = self._failover_loads[self._worker_domains[rows[:, 0]], rows[:, 1]]
        standby_loads += load * (1 - self._standby_cost)
        failover_loads[:, 1] = np.maximum(failover_loads[:, 1], standby_loads)
        costs = self._compute_costs(loads, primary_loads, failover_loads) - previous_costs
        return np.asarray(costs.sum(axis=1))

    def compute_peaks(self) -> tuple[float, float, float]:
        """Return the highest fusion load, published load and cost of any worker."""
        costs = self._compute_costs(self._loads, self._primary_loads, self._worst_failover_loads)
        return (
            round(self._compute_fusion_loads().max(), 3),
            round(self._published_loads.max(), 3),
            round(costs.max(), 3),
        )

    def _compute_fusion_loads(self) -> NDArray[np.float64]:
        """Return the load of the sectors that each worker fuses after its worst failure."""
        loads = self._primary_loads + self._worst_failover_loads / (1 - self._standby_cost)
        return np.asarray(loads)

    def _compute_costs(
        self,
        loads: NDArray[np.float64],
        primary_loads: NDArray[np.float64],
        failover_loads: NDArray[np.float64],
    ) -> NDArray[np.float64]:
        fusion_loads = primary_loads + failover_loads / (1 - self._standby_cost)
        excess_loads = np.maximum(fusion_loads - self._max_fusion_load, 0)
        fusion_costs = primary_loads**2 + fusion_loads * (
            fusion_loads + _EXCESS_WEIGHT * excess_loads
        )
        # Fusions count once more, because they queue and STANDBY_COST is only an estimate.
        return (loads**2 + (loads + failover_loads) ** 2 + fusion_costs) / 2


def _select_lowest(rows: NDArray[np.intp], costs: NDArray[np.float64]) -> NDArray[np.intp]:
    return np.asarray(rows[costs < costs.min() + _TOLERANCE])
