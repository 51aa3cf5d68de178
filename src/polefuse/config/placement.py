"""Assignment of sector replicas to workers in three different zones."""

import itertools
import math
from collections.abc import Container, Sequence
from typing import Final, NamedTuple

from msgspec.structs import replace

from polefuse.config.phases import choose_phases
from polefuse.config.site import (
    HELLO_PERIOD_STEP,
    HELLO_WIRE_BYTES,
    MAX_HELLO_PERIOD,
    Node,
    Replica,
    Sector,
    ZoneLink,
)
from polefuse.config.site_validation import validate_zones
from polefuse.config.worker_loads import STANDBY_COST, WorkerLoads
from polefuse.constants import REPLICA_COUNT
from polefuse.errors import InputError

# Moving a replica copies its history, so it must gain this much, in squared sector loads.
_MOVE_COST: Final = 0.15
_MAX_IMPROVEMENT_PASSES: Final = 12
# Tolerances of choose_replica, in sector loads. The first that gives the most even load is used.
_INDEX_TOLERANCES: Final = (1.0, 0.001)
# Both are tried. The second applies to a busy site, where publishing costs as much as a fusion.
_STANDBY_COSTS: Final = (STANDBY_COST, 0.5)
# The share of a new sector's budget that its hellos should not exceed.
_HELLO_SHARE: Final = 0.025
# The cost of a group whose first two replicas are not its nearest pair, in squared sector loads.
_DISTANCE_COST: Final = 100.0
# Its minimum, in sector loads times the highest fusion load. A small sector's effect on the balance
# is proportional to its load, and not to the square.
_MIN_DISTANCE_COST: Final = 20.0
# Round trips that differ by less are equally near.
_ROUND_TRIP_TOLERANCE_MS: Final = 5.0
# What one worker can fuse, in poles: a full-size sector in each phase.
_WORKER_FUSION_CAPACITY: Final = 500.0


class _Placement(NamedTuple):
    peaks: tuple[float, float, float]  # from WorkerLoads.compute_peaks
    groups: dict[int, list[Replica]]  # by sector ID


def compute_sector_load(sector: Sector) -> float:
    """Return the load of sector's primary, in units of an average pole."""
    return sector.load_factor * max(sum(len(item.poles) for item in sector.intersections), 1)


def place_sectors(
    sectors: Sequence[Sector],
    nodes: Sequence[Node],
    links: Sequence[ZoneLink] = (),
    *,
    rebalance: bool = False,
    down_ids: Container[int] = (),
) -> tuple[Sector, ...]:
    """Return sectors with full replica groups on the nodes that are not drained.

    Existing replicas on such nodes stay, unless two are in one zone, or rebalance is set and a
    change evens out the load. Priorities may change whenever a replica is added. A sector without
    any replica also gets a phase and a hello period. The nodes in down_ids get a new replica only
    if no other node may.
    """
    active_nodes = {node.id: node for node in nodes if not node.drained}
    if len(active_nodes) < REPLICA_COUNT:
        raise InputError(
            f"a site needs at least {REPLICA_COUNT} nodes in service, got {len(active_nodes)}"
        )
    validate_zones(nodes)
    if len(zones := {node.failure_domain for node in active_nodes.values()}) < REPLICA_COUNT:
        raise InputError(
            f"a site needs nodes in service in {REPLICA_COUNT} zones, got {len(zones)}"
        )
    by_load = sorted(sectors, key=compute_sector_load, reverse=True)

    def search_groups(links: Sequence[ZoneLink], max_fusion_load: float) -> _Placement:
        placements = (
            _GroupSearch(
                by_load, active_nodes, links, max_fusion_load, rebalance, down_ids, standby_cost
            ).fill_groups(share)
            for standby_cost, share in itertools.product(_STANDBY_COSTS, _INDEX_TOLERANCES)
        )
        return min(placements, key=lambda placement: placement.peaks)

    (fusion_load, *_), groups = search_groups((), math.inf)
    if _have_unequal_distances(links, len(zones)):
        # Near pairs concentrate the primaries, so they must leave room for the loss of any zone.
        max_fusion_load = max(fusion_load, _WORKER_FUSION_CAPACITY)
        near = search_groups(links, max_fusion_load)
        groups = near.groups if near.peaks[0] <= max_fusion_load else groups
    phases = choose_phases(by_load, groups, active_nodes)
    return tuple(
        replace(
            sector,
            replicas=tuple(groups[sector.id]),
            phase_ms=phases[sector.id],
            hello_period=sector.hello_period if sector.replicas else choose_hello_period(sector),
        )
        for sector in sectors
    )


def _have_unequal_distances(links: Sequence[ZoneLink], zone_count: int) -> bool:
    """Return whether some pairs of zones are nearer than others. A pair without a link is far."""
    round_trips_ms = [link.round_trip_ms for link in links]
    if 0 < len(links) < math.comb(zone_count, 2):
        return True
    return bool(links) and max(round_trips_ms) - min(round_trips_ms) > _ROUND_TRIP_TOLERANCE_MS


def choose_hello_period(sector: Sector) -> int:
    """Return the hello_period of a new sector with the poles and the budget of sector."""
    period = max(
        len(item.poles) * HELLO_WIRE_BYTES / (_HELLO_SHARE * max(1, item.budget_bytes))
        for item in sector.radio_sectors
    )
    return min(MAX_HELLO_PERIOD, HELLO_PERIOD_STEP * math.ceil(period / HELLO_PERIOD_STEP))


class _GroupSearch:
    """One greedy placement of sectors on nodes, followed by local improvements."""

    def __init__(
        self,
        sectors: Sequence[Sector],
        nodes: dict[int, Node],
        links: Sequence[ZoneLink],
        max_fusion_load: float,
        rebalance: bool,
        down_ids: Container[int],
        standby_cost: float,
    ) -> None:
        self._sectors, self._nodes = sectors, nodes
        self._sector_loads = {sector.id: compute_sector_load(sector) for sector in sectors}
        self._round_trips_ms = {frozenset(link.zones): link.round_trip_ms for link in links}
        self._rebalance, self._max_fusion_load = rebalance, max_fusion_load
        self._loads = WorkerLoads(list(nodes.values()), max_fusion_load, down_ids, standby_cost)
        self._groups = {sector.id: self._list_valid_replicas(sector) for sector in sectors}

    def fill_groups(self, tolerance_share: float) -> _Placement:
        groups, loads = self._groups, self._loads
        for sector in self._sectors:
            loads.add_group(self._sector_loads[sector.id], groups[sector.id])
        for priority, sector in itertools.product(range(REPLICA_COUNT), self._sectors):
            load, group = self._sector_loads[sector.id], groups[sector.id]
            if len(group) == priority:
                replica = loads.choose_replica(group, tolerance_share * load)
                loads.add_replica(load, group, replica)
                group.append(replica)
        if self._rebalance or any(
            tuple(groups[item.id]) != item.replicas for item in self._sectors
        ):
            self._improve_groups()
        return _Placement(loads.compute_peaks(), groups)

    def _list_valid_replicas(self, sector: Sector) -> list[Replica]:
        """Return the first replica in each failure domain, of those whose node is in service."""
        replicas: dict[str | int, Replica] = {}
        for replica in sector.replicas:
            if replica.node in self._nodes:
                replicas.setdefault(self._nodes[replica.node].failure_domain, replica)
        return list(replicas.values())

    def _improve_groups(self) -> None:
        """Reorder the groups and move single replicas, until no such change pays."""
        groups = self._groups
        for _ in range(_MAX_IMPROVEMENT_PASSES):
            previous_groups = dict(groups)
            for sector in self._sectors:
                load = self._sector_loads[sector.id]
                self._loads.add_group(-load, groups[sector.id])
                groups[sector.id] = self._choose_group(sector, load)
                self._loads.add_group(load, groups[sector.id])
            if groups == previous_groups:
                return

    def _choose_group(self, sector: Sector, load: float) -> list[Replica]:
        """Return the best variant of its group. Only rebalance may move a replica that runs."""
        group, loads = self._groups[sector.id], self._loads
        fixed = set() if self._rebalance else set(group) & set(sector.replicas)
        pairs = filter(fixed.issubset, itertools.combinations(group, REPLICA_COUNT - 1))
        variants = [[*pair, loads.choose_replica(pair, _INDEX_TOLERANCES[-1])] for pair in pairs]
        variants += [
            loads.move_fusion(group, priority)
            for priority in (0, 1)
            if group[priority] not in fixed
        ]
        orders = itertools.chain.from_iterable(map(itertools.permutations, (group, *variants)))
        candidates, replicas = [*dict.fromkeys(orders)], set(sector.replicas)
        costs = loads.compute_group_costs(load, candidates) / load**2
        costs += [_MOVE_COST * len(set(candidate) - replicas) for candidate in candidates]
        if self._round_trips_ms:
            cost = max(_DISTANCE_COST, _MIN_DISTANCE_COST * self._max_fusion_load / load)
            costs += [cost * (not self._starts_with_nearest_pair(item)) for item in candidates]
        return [*candidates[costs.round(6).argmin()]]

    def _starts_with_nearest_pair(self, group: Sequence[Replica]) -> bool:
        pairs = itertools.combinations((self._nodes[replica.node].zone for replica in group), 2)
        round_trips_ms = [self._round_trips_ms.get(frozenset(pair), math.inf) for pair in pairs]
        return round_trips_ms[0] <= min(round_trips_ms) + _ROUND_TRIP_TOLERANCE_MS
