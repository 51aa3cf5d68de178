"""Creation of a placed site from sectors or from metric layouts."""

import math
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Final

import numpy as np

from polefuse.config.geography import LocalProjection, build_intersections
from polefuse.config.layout import SectorLayout
from polefuse.config.placement import place_sectors
from polefuse.config.site import (
    Node,
    Routing,
    Sector,
    Site,
    ZoneLink,
    validate_new_host,
    validate_site,
)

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
    )
    validate_site(site)
    for node in nodes:
        validate_new_host(node)
    return site


def build_sectors(layouts: Sequence[SectorLayout], budget_mbit_s: float) -> list[Sector]:
    """Return unplaced sectors for layouts, arranged side by side on the map."""
    extent_m = np.max([np.ptp(layout.intersection_xy_m, axis=0) for layout in layouts], axis=0)
    column_count = math.ceil(math.sqrt(len(layouts)))
    projection = LocalProjection(*_DEFAULT_ORIGIN)
    sectors = []
    for index, layout in enumerate(layouts):
        row, column = divmod(index, column_count)
        first_xy_m = layout.intersection_xy_m[0] - layout.intersection_xy_m.min(axis=0)
        xy_m = first_xy_m + (extent_m + _SECTOR_GAP_M) * (column, row)
        intersections = build_intersections(layout, *projection.unproject_position(*xy_m.tolist()))
        name = f"Sector {layout.sector}"
        sectors.append(Sector(layout.sector, name, intersections, float(budget_mbit_s)))
    return sectors
