"""What a replica costs in each role, and how a worker's loads compare with others'.

A load is the share of time in which a worker runs or waits for its core. Work is the load that a
worker of slowness 1 would have. An order lists the reachable members of a group by role: primary,
standby and third member.
"""

from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

from polefuse.constants import REPLICA_COUNT

FailureDomain = str | int

# The work of the two roles of a group that lacks a member, relative to the same of a full group.
_DEGRADED_FACTORS: Final = (1.0, 0.85)
# A high power makes the busiest worker dominate a sum of costs.
_COST_EXPONENT: Final = 6


def get_role_factor(role: int, member_count: int) -> float:
    """Return the work of role among member_count members, relative to that in a full group."""
    return 1.0 if member_count == REPLICA_COUNT else _DEGRADED_FACTORS[role]


def compute_role_work(works: Sequence[float], order: Sequence[int], node: int) -> float:
    """Return the work of node in order. works is by role, for a full group."""
    role = order.index(node)
    return works[role] * get_role_factor(role, len(order))


def compute_failover_works(
    works: Sequence[float], order: Sequence[int], node: int
) -> dict[int, float]:
    """Return the work that the loss of each other member adds to node, by node ID."""
    if len(order) < REPLICA_COUNT:  # The group would stop.
        return {}
    work = compute_role_work(works, order, node)
    return {
        lost: compute_role_work(works, [item for item in order if item != lost], node) - work
        for lost in order
        if lost != node
    }


class Loads(NamedTuple):
    """A worker's load, and what the loss of each failure domain would add to it."""

    current: float
    failovers: Mapping[FailureDomain, float]

    def add_loads(self, other: "Loads", factor: float = 1.0) -> "Loads":
        """Return self + factor * other."""
        failovers = dict(self.failovers)
        for domain, load in other.failovers.items():
            failovers[domain] = failovers.get(domain, 0.0) + factor * load
        return Loads(self.current + factor * other.current, failovers)

    def list_cases(self) -> list[float]:
        """Return the loads without a loss, after the worst one and after the second worst."""
        worst = [*sorted(self.failovers.values(), reverse=True), 0.0, 0.0][:2]
        return [self.current, *(self.current + load for load in worst)]


def compute_cost(loads: Sequence[float]) -> float:
    """Return a convex function of loads. Every move lowers its sum over all workers."""
    return sum([load**_COST_EXPONENT for load in loads])
