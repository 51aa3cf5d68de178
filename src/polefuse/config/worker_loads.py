"""The planned load of each worker, by which placement compares replica groups."""

from collections import defaultdict
from collections.abc import Container, Sequence
from typing import Final

from polefuse.config.site import Node, Replica

# CPU time of a standby replica relative to the primary, which also fuses and plans.
STANDBY_COST: Final = 0.3
# Makes fusion load above max_fusion_load outweigh every other cost.
_EXCESS_WEIGHT: Final = 1000.0


class WorkerLoads:
    """The load of each worker, with all nodes up and with any one node or zone down.

    The nodes in down_ids get a replica only if no other node may.
    """

    def __init__(
        self,
        nodes: Sequence[Node],
        max_fusion_load: float,
        down_ids: Container[int] = (),
        standby_cost: float = STANDBY_COST,
    ) -> None:
        self._standby_cost = standby_cost
        self._down_ids = down_ids
        self._max_fusion_load = max_fusion_load
        self._worker_counts = {node.id: node.workers for node in nodes}
        self._domains = {node.id: node.failure_domain for node in nodes}
        self._loads = {Replica(node.id, w): 0.0 for node in nodes for w in range(node.workers)}
        self._node_loads = dict.fromkeys(self._worker_counts, 0.0)
        self._index_loads = defaultdict[int, float](float)
        self._primary_loads = dict(self._loads)
        self._published_loads = dict(self._loads)  # Every replica publishes.
        # By worker, then by the failure domain whose loss adds the load.
        self._failover_loads = {
            worker: defaultdict[str | int, float](float) for worker in self._loads
        }

    def add_replica(self, load: float, group: Sequence[Replica], replica: Replica) -> None:
        """Account for replica, which follows group in priority order."""
        cost = load * self._standby_cost if group else load
        self._loads[replica] += cost
        self._published_loads[replica] += load
        self._node_loads[replica.node] += cost / self._worker_counts[replica.node]
        self._index_loads[replica.worker] += cost
        if not group:
            self._primary_loads[replica] += load
        elif len(group) == 1:
            self._failover_loads[replica][self._domains[group[0].node]] += load - cost

    def add_group(self, load: float, group: Sequence[Replica]) -> None:
        """Account for all of group; a negative load removes it."""
        for priority, replica in enumerate(group):
            self.add_replica(load, group[:priority], replica)

    def choose_replica(self, group: Sequence[Replica], tolerance: float) -> Replica:
        """Return the least loaded worker that may follow group.

        A worker with the primary's index may have tolerance more load: such groups need fewer
        connections, and share more phases.
        """
        used_domains = [self._domains[replica.node] for replica in group]

        def get_cost(worker: Replica) -> tuple[float, ...]:
            failover_loads = self._failover_loads[worker]
            if len(group) == 1:
                added_load = failover_loads.get(used_domains[0], 0.0)
            else:
                added_load = max(failover_loads.values(), default=0.0)
            if group and worker.worker != group[0].worker:
                added_load += tolerance
            return (
                round(self._loads[worker] + added_load, 6),
                round(self._node_loads[worker.node], 6),
                self._index_loads[worker.worker],
            )

        return min(self._list_candidates(used_domains), key=get_cost)

    def move_fusion(self, group: Sequence[Replica], priority: int) -> list[Replica]:
        """Return group with its primary or first standby on the worker that would fuse least."""
        others = [*group[:priority], *group[priority + 1 :]]
        used_domains = [self._domains[replica.node] for replica in others]

        def compute_fusion_load(worker: Replica) -> float:
            if priority == 0:
                return self._primary_loads[worker] + self._compute_fusion_load(worker)
            failover_load = self._failover_loads[worker].get(used_domains[0], 0.0)
            return self._primary_loads[worker] + failover_load / (1 - self._standby_cost)

        others.insert(priority, min(self._list_candidates(used_domains), key=compute_fusion_load))
        return others

    def _list_candidates(self, used_domains: Container[str | int]) -> list[Replica]:
        workers = [item for item in self._loads if self._domains[item.node] not in used_domains]
        if self._down_ids:
            return [item for item in workers if item.node not in self._down_ids] or workers
        return workers

    def compute_group_cost(self, load: float, group: Sequence[Replica]) -> float:
        """Return the increase of the sum of squared loads that adding group would cause."""
        previous_cost = sum(map(self._compute_worker_cost, group))
        self.add_group(load, group)
        cost = sum(map(self._compute_worker_cost, group))
        self.add_group(-load, group)
        return cost - previous_cost

    def compute_peaks(self) -> tuple[float, float, float]:
        """Return the highest fusion load, published load and cost of any worker."""
        return (
            round(max(map(self._compute_fusion_load, self._loads)), 3),
            round(max(self._published_loads.values()), 3),
            round(max(map(self._compute_worker_cost, self._loads)), 3),
        )

    def _get_failover_load(self, worker: Replica) -> float:
        return max(self._failover_loads[worker].values(), default=0.0)

    def _compute_fusion_load(self, worker: Replica) -> float:
        """Return the load of the sectors that worker fuses after the worst failure."""
        return self._primary_loads[worker] + self._get_failover_load(worker) / (
            1 - self._standby_cost
        )

    def _compute_worker_cost(self, worker: Replica) -> float:
        load = self._loads[worker]
        fusion_load = self._compute_fusion_load(worker)
        fusion_cost = self._primary_loads[worker] ** 2 + fusion_load**2
        if fusion_load > self._max_fusion_load:
            fusion_cost += _EXCESS_WEIGHT * fusion_load * (fusion_load - self._max_fusion_load)
        # Fusions count once more, because they queue and STANDBY_COST is only an estimate.
        return (load**2 + (load + self._get_failover_load(worker)) ** 2 + fusion_cost) / 2
