"""Groups new radio sectors into shards, which divide the cost of a frame: see journal/shards.md."""

import math
from collections.abc import Sequence
from typing import Final

from msgspec.structs import replace

from polefuse.config.geography import MAX_SECTOR_RADIUS_M, measure_distance_m
from polefuse.config.site import MAX_POLES_PER_SECTOR, Node, Sector, ZoneLink, merge_sectors

MAX_SECTORS_PER_SHARD: Final = 16
# A delay spike in any of its radio sectors holds a shard's frame.
_MAX_DEFAULT_SIZE: Final = 4
# By the longest round trip between zones, in ms. A larger shard's takeover would shorten the wait
# for uploads, at least with detections or on a slow machine: see journal/first-takeover.md.
_MAX_DEFAULT_POLE_COUNTS: Final = {10: 330, 20: 220}


def _get_max_pole_count(links: Sequence[ZoneLink]) -> int:
    """Return the poles of the largest default shard, or 0 if the zones are too far apart."""
    round_trip_ms = max((link.round_trip_ms for link in links), default=0)
    limits = _MAX_DEFAULT_POLE_COUNTS.items()
    return max((count for limit_ms, count in limits if round_trip_ms <= limit_ms), default=0)


def choose_shard_size(
    sectors: Sequence[Sector], nodes: Sequence[Node], links: Sequence[ZoneLink]
) -> int:
    """Return the default number of radio sectors per shard, in a site with sectors and nodes.

    A site with a worker for each sector has no use for shards, whose results are later.
    """
    worker_count = sum(node.workers for node in nodes if not node.drained)
    if len(sectors) <= worker_count:
        return 1
    mean_pole_count = max(sum(len(sector.poles) for sector in sectors) / len(sectors), 1)
    return max(min(int(_get_max_pole_count(links) / mean_pole_count), _MAX_DEFAULT_SIZE), 1)


def group_sectors(
    sectors: Sequence[Sector],
    nodes: Sequence[Node],
    sectors_per_shard: int | None = None,
    links: Sequence[ZoneLink] = (),
) -> tuple[Sector, ...]:
    """Return the shards of the radio sectors in sectors. Only those without replicas are grouped.

    Each joins the first new shard that has room for it and is near enough.
    """
    new_count = max(sum(not sector.replicas for sector in sectors), 1)
    max_size = sectors_per_shard or choose_shard_size(sectors, nodes, links)
    size = math.ceil(new_count / math.ceil(new_count / max_size))  # 4 by 3 gives 2 and 2
    # Half of the limit is left for the intersections that are added later.
    max_pole_count = MAX_POLES_PER_SECTOR // 2 if sectors_per_shard else _get_max_pole_count(links)
    open_shards: list[list[Sector]] = []
    grouped = []
    for sector in sectors:
        if not sector.replicas:
            members = next(
                (item for item in open_shards if _can_join(item, sector, max_pole_count)), []
            )
            if members:
                sector = replace(sector, shard=members[0].id)
            else:
                open_shards.append(members)
            members.append(sector)
            open_shards = [item for item in open_shards if len(item) < size]
        grouped.append(sector)
    return merge_sectors(grouped)


def _can_join(members: Sequence[Sector], sector: Sector, max_pole_count: int) -> bool:
    if sum(len(item.poles) for item in (*members, sector)) > max_pole_count:
        return False
    origin = members[0].intersections[0]  # Half of the radius is left for later intersections.
    return all(
        measure_distance_m(origin, item) <= MAX_SECTOR_RADIUS_M / 2
        for member in (*members, sector)
        for item in member.intersections
    )
