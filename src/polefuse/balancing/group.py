"""What one member knows about the roles and the costs of its group."""

import math
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

from polefuse.balancing.costs import (
    FailureDomain,
    Loads,
    compute_cost,
    compute_failover_works,
    compute_role_work,
    get_role_factor,
)
from polefuse.balancing.reports import Assignment, GroupReport, WorkerReport
from polefuse.config.site import Replica
from polefuse.constants import REPLICA_COUNT

Order = tuple[int, ...]

_WORK_WINDOW: Final = 10  # in samples
_MOVE_COUNT_DECAY: Final = 1 - 1 / 300  # per sample
# Below this load, with or without a loss, no frame waits long enough to justify a move.
_MIN_PEAK_LOAD: Final = 0.3
# A move must pay even if each load that it raises rises by this share more, plus this constant.
# Each recent move of the group adds the margin again, so a wrong estimate causes no oscillation.
_RELATIVE_MARGIN, _ABSOLUTE_MARGIN = 0.1, 0.01


class Move(NamedTuple):
    """A better order. rank is coarse, so that noise seldom changes which of two moves is first."""

    rank: int
    order: Order


class Group:
    """The group of sector, as the member on node sees it. domains is by node ID."""

    def __init__(
        self,
        sector: int,
        node: int,
        replicas: Sequence[Replica],
        domains: Mapping[int, FailureDomain],
    ) -> None:
        self.sector, self.replicas, self.domains = sector, replicas, domains
        self.order: Order = ()  # the roles now; empty if they are unknown
        self.move: Move | None = None
        self._node, self._configured_nodes = node, tuple(item.node for item in replicas)
        self.assignment = Assignment(0, self._configured_nodes)
        self._alternatives: Sequence[Order] = ()
        self._works = [0.0] * REPLICA_COUNT
        self._sample_count = 0
        self._recent_move_count = 0.0
        self._peer_reports: dict[int, GroupReport] = {}  # by node ID

    @property
    def move_rank(self) -> int | None:
        """The rank of the move that the primary proposes."""
        if self.move:
            return self.move.rank
        report = self._peer_reports.get(self.order[0]) if self.order else None
        return report.move_rank if report else None

    def record_sample(self, orders: Sequence[Order], work: float | None) -> None:
        """Record the possible orders, the current one first, and this member's latest work."""
        previous, self._alternatives = self.order, orders
        is_known = bool(orders) and self._node in orders[0] and len(orders[0]) > 1
        self.order = orders[0] if is_known and {*orders[0]} <= {*self.domains} else ()
        self._recent_move_count *= _MOVE_COUNT_DECAY
        if self.order and self.order == previous and work is not None:
            role, self._sample_count = self.order.index(self._node), self._sample_count + 1
            error = work / get_role_factor(role, len(self.order)) - self._works[role]
            self._works[role] += error / min(self._sample_count, _WORK_WINDOW)

    def receive_report(self, node: int, report: GroupReport) -> None:
        """Adopt the work that the member on node has measured, and a later assignment."""
        nodes = self._configured_nodes
        if report.configured_nodes != nodes or sorted(report.assignment.nodes) != sorted(nodes):
            return
        self._peer_reports[node] = report
        if report.assignment > self.assignment:
            self.assignment, self._recent_move_count = report.assignment, report.recent_move_count
        if node in self.order and report.order == self.order:
            role = self.order.index(node)
            self._works[role] = report.works[role]

    def build_report(self) -> GroupReport:
        """Return this member's view, for the other two."""
        primary_work, standby_work, third_work = self._works
        return GroupReport(
            self.sector,
            self._configured_nodes,
            self.assignment,
            self._recent_move_count,
            self.order,
            (primary_work, standby_work, third_work),
            self.move.rank if self.move else None,
        )

    def compute_member_works(self) -> tuple[float, dict[int, float]]:
        """Return this member's work, and what the loss of each other one adds, by node ID."""
        if not self.order:
            return 0.0, {}
        arguments = self._works, self.order, self._node
        return compute_role_work(*arguments), compute_failover_works(*arguments)

    def compute_works(self, order: Order, node: int) -> Loads:
        """Return what order demands of a worker of slowness 1 on node."""
        failovers: dict[FailureDomain, float] = {
            self.domains[lost]: work
            for lost, work in compute_failover_works(self._works, order, node).items()
        }
        return Loads(compute_role_work(self._works, order, node), failovers)

    def find_move(self, workers: Mapping[int, WorkerReport]) -> Move | None:
        """Return the best move, if this member is the primary. workers is by node ID.

        The baseline is the assignment. A sector that has left a slow member for a back-off thus
        does not return to it.
        """
        if not self._has_current_reports(workers):
            return None
        loads = {
            node: Loads(workers[node].load, workers[node].failover_loads) for node in self.order
        }
        assigned = tuple(node for node in self.assignment.nodes if node in self.order)
        other_loads = {
            node: item.add_loads(self.compute_works(self.order, node), -workers[node].slowness)
            for node, item in loads.items()
        }

        def predict_loads(order: Order) -> list[float]:
            return [
                load
                for node, item in other_loads.items()
                for load in item.add_loads(
                    self.compute_works(order, node), workers[node].slowness
                ).list_cases()
            ]

        baseline = predict_loads(assigned)
        if max(baseline) < _MIN_PEAK_LOAD:
            return None
        margin_factor = 1 + self._recent_move_count

        def compute_gain(order: Order) -> float:
            padded = [
                new + margin_factor * (_RELATIVE_MARGIN * (new - old) + _ABSOLUTE_MARGIN)
                if new > old
                else new
                for old, new in zip(baseline, predict_loads(order), strict=True)
            ]
            return compute_cost(baseline) - compute_cost(padded)

        gain, order = max((compute_gain(order), order) for order in self._alternatives)
        return Move(math.frexp(gain)[1], order) if gain > 0 else None

    def apply_move(self, move: Move) -> None:
        """Assign the order of move. A member that is down keeps its priority, for its return."""
        moved = iter(move.order)
        nodes = (next(moved) if node in move.order else node for node in self.assignment.nodes)
        self.assignment = Assignment(self.assignment.version + 1, tuple(nodes))
        self._recent_move_count += 1
        self.move = None

    def _has_current_reports(self, workers: Mapping[int, WorkerReport]) -> bool:
        """Return whether this member is the primary, and all have measured the same roles."""
        return (
            self.order[:1] == (self._node,)
            and self._sample_count >= _WORK_WINDOW // 2
            and all(node in workers and workers[node].slowness for node in self.order)
            and all(
                (report := self._peer_reports.get(node))
                and (report.order, report.assignment) == (self.order, self.assignment)
                for node in self.order[1:]
            )
        )
