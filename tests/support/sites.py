"""Sites for tests."""

from polefuse.config.shards import group_sectors
from polefuse.config.site import Intersection, Node, Pole, Sector
from polefuse.config.site_builder import build_site

CORNER_OFFSETS_DEG = ((1e-4, 1e-4), (1e-4, -1e-4), (-1e-4, -1e-4), (-1e-4, 1e-4))


def build_intersection(index):
    latitude, longitude = 37.9 + index // 5 * 1e-3, -122.7 + index % 5 * 1e-3
    poles = tuple(
        Pole(
            4 * index + corner,
            f"P{index}-{corner}",
            latitude + north,
            longitude + east,
            90.0 * corner,
        )
        for corner, (north, east) in enumerate(CORNER_OFFSETS_DEG)
    )
    return Intersection(index, f"Crossing {index}", latitude, longitude, poles)


def build_nodes(node_count, workers=2):
    return [
        Node(index, f"n{index}", "127.0.0.1", 7400 + 300 * index, workers)
        for index in range(node_count)
    ]


def build_test_site(
    sector_count=2, intersections_per_sector=2, nodes=None, sectors_per_shard=1, **settings
):
    sectors = [
        Sector(
            sector,
            f"Zone {sector}",
            tuple(
                build_intersection(sector * intersections_per_sector + index)
                for index in range(intersections_per_sector)
            ),
        )
        for sector in range(sector_count)
    ]
    nodes = nodes or build_nodes(3)
    shards = group_sectors(sectors, nodes, sectors_per_shard)
    return build_site("Test", nodes, shards, **{"retention_days": 1.0} | settings)
