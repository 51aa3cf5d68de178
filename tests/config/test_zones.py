import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from polefuse.cli.server_addresses import parse_zone_links
from polefuse.config import site_edits
from polefuse.config.configuration import validate_change
from polefuse.config.migration import plan_next_step
from polefuse.config.site import Replica, Sector
from polefuse.config.site_builder import build_site
from polefuse.config.site_file import format_site, parse_site
from polefuse.errors import InputError
from tests.support.config.placement import list_steps
from tests.support.config.zones import build_zoned_nodes
from tests.support.sites import build_intersection, build_test_site

LINKS = parse_zone_links("a:b=10, a:c=60, b:c=60", list("abc"))


def list_zones(site, sector):
    return [site.get_node(replica.node).zone for replica in sector.replicas]


def list_primaries(site, lost_zone):
    """Return the worker and the phase of each sector's fusion."""
    lost_ids = {node.id for node in site.nodes if node.zone == lost_zone}
    return [
        (next(item for item in sector.replicas if item.node not in lost_ids), sector.phase_ms)
        for sector in site.sectors
    ]


def test_lost_zone_of_a_city_spreads_evenly_over_workers_and_phases():
    site = build_test_site(540, 1, build_zoned_nodes("abc" * 6, 8))
    assert all(sorted(list_zones(site, sector)) == list("abc") for sector in site.sectors)
    for lost_zone, max_count in [(None, 5), ("a", 6), ("b", 6), ("c", 6)]:
        primaries = list_primaries(site, lost_zone)
        assert max(Counter(worker for worker, _ in primaries).values()) <= max_count
        assert max(Counter(primaries).values()) == (2 if lost_zone else 1)


@pytest.mark.parametrize("seed", range(8))
def test_every_step_of_every_change_keeps_three_zones(seed):
    generator = random.Random(seed)
    site = build_test_site(12, 1, build_zoned_nodes("abcdabcd"))
    zones = [generator.sample(range(4), 3) for _ in site.sectors]
    shuffled = tuple(
        replace(
            sector,
            replicas=tuple(
                Replica(zone + generator.choice((0, 4)), generator.randrange(2)) for zone in group
            ),
        )
        for sector, group in zip(site.sectors, zones, strict=True)
    )
    added = site_edits.add_node(site, "new", "127.0.1.1", 7400, 2, "a")
    for target in (
        replace(site, sectors=shuffled),
        site_edits.remove_node(site, f"n{seed}", destroyed=seed % 2 == 0),
        site_edits.rebalance_sectors(added, {seed: 3.0}),
        site_edits.replace_node(added, "n0", "new"),
    ):
        for before, step in itertools.pairwise(list_steps(site, target)):
            validate_change(before, step)
            assert all(len(set(list_zones(step, sector))) == 3 for sector in step.sectors)


def test_zones_can_be_assigned_to_a_running_site():
    site = build_test_site(12, 1, build_zoned_nodes([""] * 6))
    zoned = replace(site, nodes=tuple(build_zoned_nodes("aabbcc")))
    assert any(len(set(list_zones(zoned, sector))) < 3 for sector in zoned.sectors)
    steps = list_steps(site, site_edits.set_sectors(zoned, zoned.sectors))
    for before, step in itertools.pairwise(steps):
        validate_change(before, step)
    assert all(len(set(list_zones(zoned, sector))) == 3 for sector in steps[-1].sectors)


def test_nearest_pair_comes_first_while_it_leaves_room_for_the_loss_of_a_zone():
    site = build_test_site(12, 25, build_zoned_nodes("abcabc"), zone_links=LINKS)
    assert parse_site(format_site(site)) == site
    assert {list_zones(site, sector)[2] for sector in site.sectors} == {"c"}
    busy = build_test_site(32, 25, build_zoned_nodes("abcabc"), zone_links=LINKS)
    assert sum(list_zones(busy, sector)[2] == "c" for sector in busy.sectors) >= 32 / 3
    for zone in "abc":
        assert max(Counter(worker for worker, _ in list_primaries(busy, zone)).values()) <= 5


def test_changes_that_would_cost_a_zone_are_refused():
    site = build_test_site(4, 1, build_zoned_nodes("abca"))
    with pytest.raises(InputError, match="in 3 zones, got 2"):
        site_edits.set_drained(site, "n1", True)
    with pytest.raises(InputError, match="node new has no zone"):
        validate_change(site, site_edits.add_node(site, "new", "127.0.1.1", 7400, 2))
    with pytest.raises(InputError, match="use a node in zone b"):
        site_edits.replace_node(site_edits.add_node(site, "new", "h", 7400, 2, "a"), "n1", "new")
    sector = replace(site.sectors[0], replicas=(Replica(0, 0), Replica(1, 0), Replica(3, 0)))
    with pytest.raises(InputError, match="3 different zones"):
        validate_change(site, replace(site, sectors=(sector, *site.sectors[1:])))


@pytest.mark.parametrize(("zones", "sector_count"), [("aabcd", 4), ("aabbcd", 8), ("aabbccdd", 8)])
def test_replicas_of_a_lost_zone_move_to_running_nodes(zones, sector_count):
    site = build_test_site(sector_count, 1, build_zoned_nodes(zones))
    target = site_edits.remove_node(site, "n0", destroyed=True, down_ids={0, 1})
    for before, after in zip(site.sectors, target.sectors, strict=True):
        assert 1 not in set(after.node_ids) - set(before.node_ids)


def test_interrupted_assignment_of_zones_continues():
    site = build_test_site(1, 1, build_zoned_nodes([""] * 5))
    zones = iter("bc")
    nodes = [
        replace(node, zone="a" if node.id in site.sectors[0].node_ids else next(zones))
        for node in site.nodes
    ]
    target = site_edits.separate_zones(site, replace(site, nodes=tuple(nodes)))
    interrupted = plan_next_step(site, target)
    assert len(set(list_zones(interrupted, interrupted.sectors[0]))) == 2
    resumed = site_edits.separate_zones(interrupted, interrupted)
    assert sorted(list_zones(resumed, resumed.sectors[0])) == list("abc")


@pytest.mark.parametrize("sizes", [(25, 25, 25, 25, 1), (100, 1, 1), (1,) * 90])
def test_small_sector_starts_with_the_nearest_pair(sizes):
    indices = itertools.count()
    sectors = [
        Sector(index, f"S{index}", tuple(map(build_intersection, itertools.islice(indices, size))))
        for index, size in enumerate(sizes)
    ]
    site = build_site("Test", build_zoned_nodes("abc"), sectors, retention_days=1, zone_links=LINKS)
    assert all(list_zones(site, sector)[2] == "c" for sector in site.sectors)
