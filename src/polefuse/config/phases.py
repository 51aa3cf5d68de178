"""Assignment of capture phases, so that a worker's fusions do not wait for each other."""

from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.site import MAX_WORKER_COUNT, Node, Replica, Sector
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS

# Sectors with equal phases share a worker's wake-ups; other phases leave time for a slow fusion.
# journal/phases.md compares the alternatives.
PHASE_STEP_MS: Final = 20
_PERIOD_MS: Final = FRAME_PERIOD_NS // MILLISECOND_NS
# Simulated annealing, with one pass over the sectors at each temperature, in units of the costs.
_TEMPERATURES: Final = (*np.linspace(40, 10, 30), *np.geomspace(5, 0.2, 8), 0, 0)
# Costs of two sectors whose phases are 0, 1 or 2 steps apart.
_SAME_PRIMARY_COSTS: Final = (1000, 6, 0)
_FAILOVER_PRIMARY_COSTS: Final = (
    100,
    3,
    0,
)  # one node's or zone's loss gives them the same primary
_SAME_WORKER_COSTS: Final = (-4, 0, 0)
# Instead, if either has more poles than this. Their fusions are long, and follow the load.
_MAX_SHARING_POLE_COUNT: Final = 150
_SAME_WORKER_LARGE_COSTS: Final = (20, 1, 0)
_SAME_NODE_COSTS: Final = (1, 0, 0)  # its workers share the disk and the network


class _PairCosts(NamedTuple):
    """The cost with the group others[i], d phase steps away, is costs[offsets[i] + d]."""

    others: NDArray[np.intp]
    offsets: NDArray[np.intp]  # a column
    costs: NDArray[np.int64]


def choose_phases(
    sectors: Sequence[Sector], groups: Mapping[int, Sequence[Replica]], nodes: Mapping[int, Node]
) -> dict[int, int]:
    """Return the phase in ms by sector ID. Sectors that have replicas keep theirs."""
    new_rows = [row for row, sector in enumerate(sectors) if not sector.replicas]
    is_large = np.array([len(sector.poles) > _MAX_SHARING_POLE_COUNT for sector in sectors])
    pairs = _list_pair_costs([groups[sector.id] for sector in sectors], is_large, new_rows, nodes)
    phases_ms = np.array([sector.phase_ms for sector in sectors])
    has_phase = np.array([bool(sector.replicas) for sector in sectors])
    candidates_ms = np.arange(0, _PERIOD_MS, PHASE_STEP_MS)
    gaps_ms = (candidates_ms - np.arange(_PERIOD_MS)[:, None]) % _PERIOD_MS  # [phase, candidate]
    steps = np.rint(np.minimum(gaps_ms, _PERIOD_MS - gaps_ms) / PHASE_STEP_MS).astype(int)
    rng = np.random.default_rng(0)
    for temperature in _TEMPERATURES:
        for row, (others, offsets, costs) in zip(new_rows, pairs, strict=True):
            totals = has_phase[others] @ costs.take(offsets + steps.take(phases_ms[others], axis=0))
            totals = totals - rng.gumbel(0, temperature, len(totals))
            phases_ms[row], has_phase[row] = candidates_ms[totals.argmin()], True
    return dict(zip((sector.id for sector in sectors), phases_ms.tolist(), strict=True))


def _list_pair_costs(
    groups: Sequence[Sequence[Replica]],
    is_large: NDArray[np.bool_],
    rows: Sequence[int],
    nodes: Mapping[int, Node],
) -> list[_PairCosts]:
    """Return the costs of each of rows with the groups that share a node with it."""
    domain_ids = {node.failure_domain: node.id for node in nodes.values()}
    primary_domains = np.array(
        [domain_ids[nodes[group[0].node].failure_domain] for group in groups]
    )
    node_ids = np.array([[replica.node for replica in group] for group in groups])
    worker_ids = node_ids * MAX_WORKER_COUNT + [[item.worker for item in group] for group in groups]
    pairs = []
    for row in rows:
        # [group, priority in that group, priority in the group of row]
        same_worker = worker_ids[:, :, None] == worker_ids[row]
        same_node = (node_ids[:, :, None] == node_ids[row]) & ~same_worker
        fail_together = primary_domains == primary_domains[row]
        same_primary = same_worker[:, 0, 0]
        same_successor = (
            same_worker[:, 0, 1] | same_worker[:, 1, 0] | same_worker[:, 1, 1] & fail_together
        )
        worker_costs = np.where(
            (is_large | is_large[row])[:, None], _SAME_WORKER_LARGE_COSTS, _SAME_WORKER_COSTS
        )
        costs = (
            np.outer(same_primary, _SAME_PRIMARY_COSTS)
            + np.outer(same_successor & ~same_primary, _FAILOVER_PRIMARY_COSTS)
            + same_worker.sum(axis=(1, 2))[:, None] * worker_costs
            + np.outer(same_node.sum(axis=(1, 2)), _SAME_NODE_COSTS)
        )
        costs[row] = 0
        others = np.flatnonzero(costs.any(axis=1))
        offsets = costs.shape[1] * np.arange(len(others))[:, None]
        pairs.append(_PairCosts(others, offsets, costs[others].ravel()))
    return pairs
