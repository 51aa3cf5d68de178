import itertools
import random
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from polefuse.config import site_edits
from polefuse.config.placement import compute_sector_load
from polefuse.config.site import Replica
from polefuse.config.worker_loads import STANDBY_COST
from polefuse.errors import InputError
from tests.support.config.placement import list_steps
from tests.support.sites import build_nodes, build_test_site


def compute_peak_ratio(site, dead_node=None):
    """Return the busiest worker's load relative to the mean of the workers that are up."""
    loads = Counter()
    for sector in site.sectors:
        for priority, replica in enumerate(r for r in sector.replicas if r.node != dead_node):
            loads[replica] += compute_sector_load(sector) * (STANDBY_COST if priority else 1)
    worker_count = sum(node.workers for node in site.nodes if node.id != dead_node)
    return max(loads.values()) / (loads.total() / worker_count)


@pytest.mark.parametrize(("sector_count", "node_count"), [(8, 3), (40, 10), (200, 48)])
def test_load_is_even_with_any_node_dead(sector_count, node_count):
    site = build_test_site(sector_count, 1, build_nodes(node_count))
    assert compute_peak_ratio(site) < 1.25
    assert max(compute_peak_ratio(site, node.id) for node in site.nodes) < 1.4


@pytest.mark.parametrize(
    ("sector_count", "node_count", "workers", "max_primary_count", "gap_ms"),
    [(8, 3, 2, 2, 40), (40, 3, 7, 3, 20), (200, 12, 7, 3, 20), (200, 48, 2, 3, 20)],
)
def test_fusions_are_balanced_and_staggered_with_any_node_dead(
    sector_count, node_count, workers, max_primary_count, gap_ms
):
    site = build_test_site(sector_count, 1, build_nodes(node_count, workers))
    for dead_node in (None, *range(node_count)):
        phases = defaultdict(list)
        for sector in site.sectors:
            primary = next(replica for replica in sector.replicas if replica.node != dead_node)
            phases[primary].append(sector.phase_ms)
        assert max(map(len, phases.values())) <= max_primary_count
        for values in phases.values():
            assert all((a - b) % 100 >= gap_ms for a, b in itertools.permutations(values, 2))


def test_eight_sectors_share_two_phases_and_two_peers_per_worker():
    phases, peers = defaultdict(set), defaultdict(set)
    for sector in build_test_site(8, 1, build_nodes(3)).sectors:
        for replica, peer in itertools.permutations(sector.replicas, 2):
            phases[replica].add(sector.phase_ms)
            peers[replica].add(peer)
    assert {len(values) for values in (*phases.values(), *peers.values())} == {2}


def test_nine_sectors_put_at_most_five_replicas_on_a_worker():
    site = build_test_site(9, 25, build_nodes(3, workers=2))
    counts = Counter(replica for sector in site.sectors for replica in sector.replicas)
    assert max(counts.values()) <= 5


def test_rebalance_unloads_the_worker_of_a_downtown_sector():
    site = build_test_site(24, 1, build_nodes(4))
    skewed = replace(site, sectors=(replace(site.sectors[0], load_factor=4.0), *site.sectors[1:]))
    assert compute_peak_ratio(skewed) > 1.35
    assert compute_peak_ratio(site_edits.rebalance_sectors(site, {0: 4.0})) < 1.2


def test_rebalance_fills_a_new_node_with_few_moves():
    site = site_edits.add_node(build_test_site(40, 1, build_nodes(9)), "new", "127.0.0.1", 1000, 2)
    target = site_edits.rebalance_sectors(site, {})
    pairs = zip(site.sectors, target.sectors, strict=True)
    moved = [replica for old, new in pairs for replica in set(new.replicas) - set(old.replicas)]
    assert sum(replica.node == 9 for replica in moved) >= 6
    assert len(moved) <= 24


@pytest.mark.parametrize(("sector_count", "node_count", "workers"), [(8, 4, 1), (9, 3, 2)])
def test_second_rebalance_moves_no_replica(sector_count, node_count, workers):
    site = build_test_site(sector_count, 1, build_nodes(node_count, workers))
    site = site_edits.add_node(site, "new", "127.0.0.1", 1000, workers)
    first = site_edits.rebalance_sectors(site, {})
    assert site_edits.rebalance_sectors(first, {}) == first


def test_rebalance_is_idempotent_if_the_searches_alternate(monkeypatch):
    def rotate_priorities(sectors, *_, **__):
        return tuple(replace(s, replicas=(*s.replicas[1:], s.replicas[0])) for s in sectors)

    site = build_test_site()
    monkeypatch.setattr(site_edits, "place_sectors", rotate_priorities)
    first = site_edits.rebalance_sectors(site, {})
    assert site_edits.rebalance_sectors(first, {}) == first


@pytest.mark.parametrize("drained", ["n0", "n1", "n2", "new"])
def test_drain_evens_out_priorities_and_moves_only_the_drained_replicas(drained):
    site = site_edits.add_node(build_test_site(8, 1, build_nodes(3)), "new", "127.0.0.1", 1000, 2)
    site = site_edits.rebalance_sectors(site, {})
    target = site_edits.set_drained(site, drained, True)
    for old, new in zip(site.sectors, target.sectors, strict=True):
        moved_nodes = {replica.node for replica in set(old.replicas) - set(new.replicas)}
        assert moved_nodes <= {site.get_node(drained).id}
    for dead_node in site.nodes:
        groups = ([r for r in s.replicas if r.node != dead_node.id] for s in target.sectors)
        assert max(Counter(group[0] for group in groups).values()) == 2


def test_three_nodes_cannot_be_drained_to_two():
    with pytest.raises(InputError, match="at least 3 nodes"):
        site_edits.set_drained(build_test_site(), "n0", True)


def test_removed_node_id_is_not_reused():
    site = build_test_site(8, 1, build_nodes(4))
    final = list_steps(site, site_edits.remove_node(site, "n3"))[-1]
    assert [node.id for node in site_edits.add_node(final, "n", "h", 1, 1).nodes] == [0, 1, 2, 4]


@pytest.mark.parametrize("seed", range(10))
def test_each_step_keeps_two_replicas_of_every_sector(seed):
    generator = random.Random(seed)
    site = build_test_site(12, 1, build_nodes(6))
    groups = [generator.sample(range(6), 3) for _ in site.sectors]
    sectors = tuple(
        replace(sector, replicas=tuple(Replica(node, generator.randrange(2)) for node in group))
        for sector, group in zip(site.sectors, groups, strict=True)
    )
    steps = list_steps(site, replace(site, sectors=sectors))
    assert list(steps[-1].sectors) == list(sectors)
    for before, after in itertools.pairwise(steps):
        for old, new in zip(before.sectors, after.sectors, strict=True):
            assert len(set(old.replicas) & set(new.replicas)) >= 2
            assert new.replicas[0] in old.replicas
            assert old.replicas[0] in new.replicas + new.retiring


def test_large_sectors_of_a_worker_get_different_phases_in_every_role():
    phases = defaultdict(list)
    for sector in build_test_site(8, 50, build_nodes(3)).sectors:
        for replica in sector.replicas:
            phases[replica].append(sector.phase_ms)
    assert all(len({*values}) == len(values) == 4 for values in phases.values())
