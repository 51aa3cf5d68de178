"""Radio sectors that share a shard, in the site model, its file and its edits."""

import pytest
from msgspec.structs import replace

from polefuse.config import pole_edits, site_edits
from polefuse.config.configuration import validate_change
from polefuse.config.pole_file import list_replica_addresses
from polefuse.config.shards import choose_shard_size, group_sectors
from polefuse.config.site import Sector, ZoneLink, count_radio_sectors, merge_sectors
from polefuse.config.site_file import format_site, parse_site
from polefuse.config.site_validation import validate_site
from polefuse.config.topology import build_topology
from polefuse.errors import InputError
from tests.support.sites import build_intersection, build_nodes, build_test_site

SITE = build_test_site(5, sectors_per_shard=3)


def list_members(shards):
    return [[item.id for item in shard.radio_sectors] for shard in shards]


def list_intersections(site):
    return [[item.id for item in sector.intersections] for sector in site.radio_sectors]


def test_members_share_replicas_phase_and_port():
    assert list_members(SITE.sectors) == [[0, 1, 2], [3, 4]]
    assert (count_radio_sectors(SITE.sectors), count_radio_sectors(SITE.sectors[1:])) == (5, 2)
    shard, sector = SITE.get_sector("Zone 4"), SITE.get_radio_sector("Zone 4")
    assert (shard.id, sector.id, sector.phase_ms) == (3, 4, shard.phase_ms)
    assert list_replica_addresses(SITE, sector) == list_replica_addresses(SITE, shard)
    topology = build_topology(SITE).sectors
    assert [(item.id, item.shard_id) for item in topology] == [*enumerate((0, 0, 0, 3, 3))]
    assert [[item.id for item in s.intersections] for s in topology] == list_intersections(SITE)


def test_site_file_keeps_budgets_and_removals_with_their_sectors():
    site = site_edits.set_budget(SITE, "1", 3.0)
    site = pole_edits.record_removals(site, pole_edits.remove_intersections(site, {0, 4, 5}))
    site = pole_edits.record_removals(site, pole_edits.remove_poles(site, {8}))
    validate_change(SITE, site)
    assert parse_site(format_site(site)) == site
    sectors = site.radio_sectors[:3]
    assert [item.budget_mbit_s for item in sectors] == [20, 3, 20]
    assert [item.removed_intersection_ids for item in sectors] == [(0,), (), (4, 5)]
    assert [item.removed_pole_ids for item in sectors] == [(0, 1, 2, 3), (8,), (*range(16, 24),)]


def test_added_intersection_keeps_the_rows_of_each_sector_contiguous():
    first, *others = SITE.radio_sectors
    first = replace(first, intersections=(*first.intersections, build_intersection(20)))
    site = replace(SITE, sectors=merge_sectors([first, *others]))
    validate_change(SITE, site)
    assert [item.id for item in site.sectors[0].intersections] == [0, 1, 20, 2, 3, 4, 5]
    shuffled = replace(site.sectors[0], intersections=site.sectors[0].intersections[::-1])
    with pytest.raises(InputError, match="does not match"):
        validate_site(replace(site, sectors=(shuffled, site.sectors[1])))


def test_pole_cannot_move_to_another_sector_of_its_shard():
    moved = pole_edits.reassign_pole(SITE, SITE.get_pole("id:0"), intersection_id=2)
    with pytest.raises(InputError, match="pole id 0 is used 2 times"):
        validate_change(SITE, pole_edits.record_removals(SITE, moved))


@pytest.mark.parametrize(
    ("new", "message"),
    [
        ("shard = 1\n", "must be the ID of an earlier sector"),
        ("shard = 9\n", "must be the ID of an earlier sector"),
        ("shard = 3\nphase_ms = 7\n", "remove phase_ms"),
    ],
)
def test_invalid_shard_key_is_refused(new, message):
    with pytest.raises(InputError, match=message):
        parse_site(format_site(SITE).replace("shard = 3\n", new))


def test_running_sector_cannot_change_its_shard():
    moved = parse_site(format_site(SITE).replace("shard = 3\n", "shard = 0\n"))
    with pytest.raises(InputError, match="sector 4: shard cannot change"):
        validate_change(SITE, moved)


def test_each_budget_must_hold_the_hellos_of_its_own_sector():
    with pytest.raises(InputError, match="sector 2: budget_mbit_s"):
        validate_site(site_edits.set_budget(SITE, "2", 0.001))


def test_only_new_and_near_sectors_are_grouped():
    new = [Sector(key, f"New {key}", (build_intersection(4 * key),)) for key in range(5, 8)]
    distant = replace(new[1].intersections[0], latitude=38.1)
    new[1] = replace(new[1], intersections=(distant,))
    shards = group_sectors([*SITE.radio_sectors, *new], build_nodes(3), 3)
    assert shards[:2] == SITE.sectors
    assert list_members(shards[2:]) == [[5, 7], [6]]


@pytest.mark.parametrize(
    ("sector_count", "intersection_count", "workers", "sizes"),
    [
        (6, 25, 2, [1] * 6),
        (8, 25, 2, [3, 3, 2]),
        (4, 25, 1, [2, 2]),
        (24, 25, 1, [3] * 8),
        (24, 5, 1, [4] * 6),
        (4, 50, 1, [1] * 4),
    ],
)
def test_default_size_follows_workers_and_poles(sector_count, intersection_count, workers, sizes):
    nodes = build_nodes(3, workers)
    site = build_test_site(sector_count, intersection_count, nodes, sectors_per_shard=None)
    assert [len(shard.radio_sectors) for shard in site.sectors] == sizes


@pytest.mark.parametrize(("round_trip_ms", "shard_count"), [(20, 1), (40, 4)])
def test_distant_zones_get_no_shards_by_default(round_trip_ms, shard_count):
    sectors = [Sector(key, f"New {key}", (build_intersection(key),)) for key in range(4)]
    links = [ZoneLink(("east", "west"), round_trip_ms)]
    assert len(group_sectors(sectors, build_nodes(3, 1), links=links)) == shard_count


@pytest.mark.parametrize(("round_trip_ms", "size"), [(10, 3), (11, 2), (20, 2), (21, 1)])
def test_default_size_falls_with_the_round_trip(round_trip_ms, size):
    sectors = build_test_site(6, 25).sectors
    links = [ZoneLink(("east", "west"), round_trip_ms)]
    assert choose_shard_size(sectors, build_nodes(3, 1), links) == size
