"""The site that a scenario describes."""

import itertools
from collections.abc import Sequence
from datetime import datetime

from polefuse.config.shards import group_sectors
from polefuse.config.site import DEFAULT_PORT, DEFAULT_RANGE_M, Node, Sector, ZoneLink
from polefuse.config.site_builder import build_sectors, build_site
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.site_history import SiteHistory, list_spare_nodes, plan_site_history
from polefuse.simulation.world.grid import build_sector_layout

_RETENTION_DAYS = 2


def count_node_ports(scenario: Scenario) -> int:
    """Return how many consecutive port numbers one node uses."""
    return max(2 * scenario.cluster.workers_per_node, scenario.sector_count)


def build_simulated_sectors(scenario: Scenario) -> list[Sector]:
    """Return the sectors of scenario, without replicas."""
    layouts = [build_sector_layout(scenario, sector) for sector in range(scenario.sector_count)]
    return build_sectors(layouts, scenario.site.budget_mbit_s, scenario.site.range_m)


def build_simulated_site(
    scenario: Scenario, addresses: Sequence[tuple[str, int]], created_at: datetime | None = None
) -> SiteHistory:
    """Return the site of scenario, with one node at each (host, first port) of addresses."""
    workers, spare_nodes = scenario.cluster.workers_per_node, list_spare_nodes(scenario)
    nodes = [
        Node(
            index,
            f"node-{index}",
            host,
            port,
            workers,
            drained=index in spare_nodes,
            zone=f"zone-{scenario.cluster.get_zone(index)}" if scenario.cluster.zones > 1 else "",
        )
        for index, (host, port) in enumerate(addresses)
    ]
    zone_links = [
        ZoneLink((f"zone-{zone}", f"zone-{other}"), scenario.cluster.get_round_trip_ms(zone, other))
        for zone, other in itertools.combinations(range(scenario.cluster.zones), 2)
    ]
    site = build_site(
        "Simulation",
        nodes,
        group_sectors(
            build_simulated_sectors(scenario), nodes, scenario.cluster.sectors_per_shard, zone_links
        ),
        retention_days=_RETENTION_DAYS,
        bundle=scenario.model.bundle,
        policy=scenario.planner.policy,
        routing=scenario.cluster.routing,
        created_at=created_at,
        zone_links=zone_links,
        range_m=scenario.site.range_m if scenario.site.range_m > DEFAULT_RANGE_M else None,
    )
    return plan_site_history(scenario, site)


def build_unaddressed_site(scenario: Scenario, created_at: datetime | None = None) -> SiteHistory:
    """Return the site of scenario with placeholder addresses, of IPv4 like the simulated radio."""
    hosts = [f"127.0.{node // 250}.{node % 250 + 1}" for node in range(scenario.cluster.nodes)]
    addresses = [(host, DEFAULT_PORT) for host in hosts]
    return build_simulated_site(scenario, addresses, created_at)
