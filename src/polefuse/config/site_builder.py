"""Creation of a placed site from sectors or from metric layouts."""

import math
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Final

import numpy as np
from msgspec.structs import replace

from polefuse.config.geography import LocalProjection, build_intersections
from polefuse.config.layout import SectorLayout
from polefuse.config.placement import place_sectors
from polefuse.config.site import (
    DEFAULT_RANGE_M,
    Intersection,
    Node,
    Routing,
    Sector,
    Site,
    ZoneLink,
)
from polefuse.config.site_validation import validate_new_host, validate_site

# Latitude and longitude at which sites without real positions are drawn.
_DEFAULT_ORIGIN: Final = (37.9, -122.7)
_SECTOR_GAP_M: Final = 200.0


def build_site(
    name: str,
    nodes: Sequence[Node],
    sectors: Sequence[Sector],
    *,
    retention_days: float,
    bundle: str = "compact",
    policy: str = "marginal",
    routing: Routing = "pair",
    created_at: datetime | None = None,
    zone_links: Sequence[ZoneLink] = (),
    range_m: float | None = None,
) -> Site:
    """Return a validated site in which every sector has replicas and a phase."""
    site = Site(
        name=name,
        created_at=created_at or datetime.now(UTC).replace(microsecond=0),
        retention_days=retention_days,
        nodes=tuple(nodes),
        sectors=place_sectors(sectors, nodes, zone_links),
        id=secrets.token_hex(8),
        bundle=bundle,
        policy=policy,
        routing=routing,
        zone_links=tuple(zone_links),
        range_m=range_m,
    )
    validate_site(site)
    for node in nodes:
        validate_new_host(node)
    return site


def extract_sectors(site: Site) -> list[Sector]:
    """Return the radio sectors of site that have intersections, without replicas or bundles.

    They keep their IDs, poses and budgets, so that a new site can group them into other shards.
    The first one reserves the IDs of the sectors without intersections.
    """

    def extract_intersection(intersection: Intersection) -> Intersection:
        poles = tuple(replace(pole, key_salt="") for pole in intersection.poles)
        return replace(intersection, poles=poles, approaches_m=())

    sectors = [
        Sector(
            sector.id,
            sector.name,
            tuple(map(extract_intersection, sector.intersections)),
            sector.budget_mbit_s,
            sector.load_factor,
            removed_intersection_ids=sector.removed_intersection_ids,
            removed_pole_ids=sector.removed_pole_ids,
        )
        for sector in site.radio_sectors
        if sector.intersections
    ]
    for empty in (sector for sector in site.radio_sectors if not sector.intersections):
        sectors[0] = replace(
            first := sectors[0],
            removed_intersection_ids=(
                first.removed_intersection_ids + empty.removed_intersection_ids
            ),
            removed_pole_ids=first.removed_pole_ids + empty.removed_pole_ids,
        )
    return sectors


def build_sectors(
    layouts: Sequence[SectorLayout], budget_mbit_s: float, range_m: float = DEFAULT_RANGE_M
) -> list[Sector]:
    """Return unplaced sectors for layouts, side by side and out of each other's range_m."""
    gap_m = _SECTOR_GAP_M + 2 * (range_m - DEFAULT_RANGE_M)
    extent_m = np.max([np.ptp(layout.intersection_xy_m, axis=0) for layout in layouts], axis=0)
    column_count = math.ceil(math.sqrt(len(layouts)))
    projection = LocalProjection(*_DEFAULT_ORIGIN)
    sectors = []
    for index, layout in enumerate(layouts):
        row, column = divmod(index, column_count)
        first_xy_m = layout.intersection_xy_m[0] - layout.intersection_xy_m.min(axis=0)
        xy_m = first_xy_m + (extent_m + gap_m) * (column, row)
        intersections = build_intersections(layout, *projection.unproject_position(*xy_m.tolist()))
        name = f"Sector {layout.sector}"
        sectors.append(Sector(layout.sector, name, intersections, float(budget_mbit_s)))
    return sectors
