"""A restore takes from the data what an old site file lacks."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin.restored_site import describe_merge, has_later_settings, merge_epochs
from polefuse.config import site_edits
from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration, SectorEpoch
from polefuse.config.intersection_ids import find_start_id, may_have_former_results
from polefuse.config.pole_edits import (
    fill_empty_sector,
    record_removals,
    remove_intersections,
    remove_poles,
    replace_poles,
)
from polefuse.config.revisions import has_same_settings, is_decided, seal_revision
from polefuse.config.site import merge_sectors
from polefuse.config.site_file import format_site, parse_site
from polefuse.errors import InputError
from polefuse.maps.index import read_map_index, update_map_index
from tests.support.maps import build_feature, build_rectangle, format_collection
from tests.support.process_cluster import find_free_port
from tests.support.server import lost_changes
from tests.support.server.histories import NAMES, restart_nodes
from tests.support.server.intersection_tables import add_intersection, write_intersection_table
from tests.support.server.lost_changes import (
    create_copies,
    replace_directory,
    replace_machines,
    restore_site,
)
from tests.support.sites import build_nodes, build_test_site

cluster = lost_changes.cluster

LATER = replace(build_test_site(2, 2, build_nodes(3)), revision=5, retention_days=30.0)
OLD = replace(LATER, sectors=LATER.sectors[:1], revision=2, retention_days=1.0)


def build_epochs(site):
    return [
        SectorEpoch(
            site.revision,
            site.resolve_ranges(fill_empty_sector(sector)),
            site.retention_frames,
            frozenset(sector.node_ids),
            routing=site.routing,
        )
        for sector in site.sectors
    ]


@pytest.mark.parametrize("range_m", [None, 100.0])
@pytest.mark.parametrize("removed_ids", [(), (0,), (2, 3)])
def test_later_epochs_reproduce_their_site(removed_ids, range_m):
    later = replace(
        record_removals(LATER, remove_intersections(LATER, removed_ids)), range_m=range_m
    )
    epochs = [*build_epochs(later), *build_epochs(OLD)]
    assert replace(merge_epochs(replace(OLD, range_m=range_m), epochs), revision=5) == later


@pytest.mark.parametrize(("retention_days", "expected_days"), [(1.0, 30.0), (60.0, 60.0)])
def test_later_site_file_keeps_its_sectors_and_shortens_no_retention(retention_days, expected_days):
    site = record_removals(LATER, remove_intersections(LATER, [0]))
    site = replace(site, revision=6, retention_days=retention_days)
    merged = merge_epochs(site, build_epochs(LATER))
    assert merged == replace(site, retention_days=expected_days)
    assert len([*describe_merge(site, merged)]) == (retention_days != expected_days)


@pytest.mark.parametrize("revision", [2, 5])
def test_ids_stay_with_their_sector_of_a_shard(revision):
    first, second = LATER.sectors
    whole = replace(LATER, sectors=merge_sectors([first, replace(second, shard=first.id)]))
    later = record_removals(whole, remove_poles(whole, [second.poles[0].id]))
    # This site has the removal, but lacks one intersection of each sector.
    site = replace(remove_intersections(later, [1, 3]), revision=revision)
    merged = merge_epochs(site, build_epochs(later))
    for actual, expected in zip(merged.radio_sectors, later.radio_sectors, strict=True):
        assert sorted(actual.used_pole_ids) == sorted(expected.used_pole_ids)
        assert sorted(actual.used_intersection_ids) == sorted(expected.used_intersection_ids)


def test_forgotten_sector_on_an_unknown_node_is_placed_on_known_nodes():
    sector = LATER.sectors[1]
    sector = replace(sector, replicas=(replace(sector.replicas[0], node=7), *sector.replicas[1:]))
    merged = merge_epochs(OLD, build_epochs(replace(LATER, sectors=(sector,))))
    assert (merged.sectors[1].node_ids, merged.sectors[1].phase_ms) == ((0, 1, 2), sector.phase_ms)
    assert merged.removed_node_ids == merged.destroyed_node_ids == (7,)


@pytest.mark.parametrize(
    ("revision", "expected_hashes"), [(2, {1: "b" * 32}), (9, {0: "a" * 32, 1: "b" * 32})]
)
def test_maps_come_from_the_later_revision_or_the_only_one(tmp_path, revision, expected_hashes):
    """The later site has removed the map of sector 0. The node then starts with the old file."""
    (tmp_path / "maps").mkdir()
    old = replace(OLD, revision=revision, map_hashes=((0, "a" * 32),))
    for site in (replace(LATER, map_hashes=((1, "b" * 32),)), old):
        update_map_index(tmp_path, site)
    index = read_map_index(tmp_path)
    epochs = [
        replace(item, map_hash=index.map_hashes.get(item.sector.id), map_revision=index.revision)
        for item in build_epochs(LATER)
    ]
    assert dict(merge_epochs(old, epochs).map_hashes) == expected_hashes


def read_data(path, site):
    index = read_map_index(path)
    return [
        replace(item, map_hash=index.map_hashes.get(item.sector.id), map_revision=index.revision)
        for item in build_epochs(site)
    ]


def change_nodes(site, path, change_count):
    """Add a node and replace another with it, and index the maps as a running node does."""
    edits = [
        lambda site: site_edits.add_node(site, "n3", "127.0.0.1", 9000, 1),
        lambda site: site_edits.replace_node(site, "0", "n3", destroyed=True),
    ]
    for edit in edits[:change_count]:
        site = parse_site(format_site(seal_revision(edit(site), site)))
        update_map_index(path, site)
    assert is_decided(site)
    return site


BASE = seal_revision(replace(LATER, map_hashes=((0, "a" * 32),), range_m=100.0))
CHANGES = {
    "map": lambda site: replace(site, map_hashes=((0, "b" * 32),)),
    "cleared map": lambda site: replace(site, map_hashes=()),
    "pose": lambda site: replace_poles(site, [replace(site.sectors[0].poles[0], heading_deg=7.0)]),
    "removal": lambda site: record_removals(site, remove_intersections(site, [1])),
    "budget": lambda site: site_edits.set_budget(site, "0", 3.0),
    "range": lambda site: site_edits.set_range(site, 40.0, ["0"]),
    "routing": lambda site: replace(site, routing="spread"),
    "bundle": lambda site: site_edits.set_bundle(site, site.sectors, "c" * 32, "d" * 32),
}


@pytest.mark.parametrize("change_count", [0, 1, 2])
@pytest.mark.parametrize("name", CHANGES)
def test_node_changes_before_a_restore_hide_no_later_setting(tmp_path, name, change_count):
    later = seal_revision(CHANGES[name](BASE), BASE)
    update_map_index(tmp_path, later, had_maps=True)
    site = change_nodes(BASE, tmp_path, change_count)
    epochs = read_data(tmp_path, later)
    merged = merge_epochs(site, epochs)
    assert has_same_settings(merged, later) and merged.nodes == site.nodes
    assert [item.replicas for item in merged.sectors] == [item.replicas for item in site.sectors]
    assert has_later_settings(site, epochs) and [*describe_merge(site, merged)]


@pytest.mark.parametrize("name", CHANGES)
def test_node_changes_in_the_data_hide_no_setting_of_the_site_file(tmp_path, name):
    data = change_nodes(BASE, tmp_path, 1)
    site = seal_revision(CHANGES[name](data), data)
    assert merge_epochs(site, read_data(tmp_path, data)) == site
    later = change_nodes(site := seal_revision(CHANGES[name](BASE), BASE), tmp_path, 2)
    assert not has_later_settings(site, read_data(tmp_path, later))


def test_bundle_that_no_node_has_is_not_taken_from_the_data():
    later = seal_revision(CHANGES["bundle"](BASE), BASE)
    assert merge_epochs(BASE, build_epochs(later), lambda key: key == "d" * 32) == BASE


def test_forgotten_sector_with_reused_ids_is_refused():
    epochs = build_epochs(replace(LATER, sectors=(replace(LATER.sectors[0], id=1),)))
    with pytest.raises(InputError, match=r"sectors \[1\] out of the data directories"):
        merge_epochs(OLD, epochs)


def test_only_a_former_id_soon_after_a_restore_can_have_former_results():
    frame, sector = LATER.first_frame + 10**7, LATER.sectors[1]
    site = Configuration(LATER, AccessList()).start_generation(AccessList(), frame).site
    fresh = replace(
        sector, intersections=(replace(sector.intersections[0], id=find_start_id(site)),)
    )
    assert may_have_former_results(site, sector, frame)
    assert not may_have_former_results(site, sector, frame + 1)
    assert not may_have_former_results(site, fresh, frame)
    assert not may_have_former_results(LATER, sector, 0)


def add_node(cluster):
    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.start_node("n3", cluster.directory.path)


def assert_results_reread(cluster, url, intersection, results):
    for frame, expected in results.items():
        path = f"/v1/intersections/{intersection}/results/{frame}"
        assert cluster.fetch_saved(url, path) == expected


@pytest.mark.processes
def test_restore_takes_retention_sectors_and_members_from_the_data(cluster, monkeypatch):
    shutil.copytree(cluster.directory.path, cluster.path / "site-early")
    cluster.directory.save_site(replace(cluster.site, retention_days=4000.0))
    cluster.run_command("site", "apply")
    added_id = add_intersection(cluster, "Elm", 0.01, sector_name="North")
    crosswalk = build_feature(
        "crosswalk", build_rectangle(-8, 10, 8, 13), cluster.site.get_intersection("Elm")
    )
    (map_path := cluster.path / "map.geojson").write_text(format_collection([crosswalk]))
    cluster.run_command("map", "set", map_path)
    expected_hashes = cluster.site.map_hashes
    expected_intersections = list(cluster.site.iterate_intersections())
    add_node(cluster)
    cluster.wait_until_ready()
    cluster.run_command("site", "drain-node", "n2")
    results = cluster.receive_results(cluster.get_urls(1)[0], added_id, 5)
    create_copies(cluster)
    cluster.kill_node("n3")
    replace_directory(cluster, "site-copy", "site-early")
    for name in NAMES:
        (cluster.path / f"{name}-copy").mkdir(exist_ok=True)
        (cluster.path / f"{name}-copy/configuration.json").unlink(missing_ok=True)
    replace_machines(cluster, monkeypatch)
    message = restore_site(cluster)
    assert "retention_days = 4000" in message and "sector North" in message
    assert (cluster.site.retention_days, cluster.site.removed_node_ids) == (4000, (3,))
    assert list(cluster.site.iterate_intersections()) == expected_intersections
    assert cluster.site.map_hashes == expected_hashes
    assert b"crosswalk" in cluster.fetch(cluster.get_urls(1)[0], "/v1/map")[1]
    assert cluster.receive_results(cluster.get_urls(1)[0], added_id, 5)
    assert_results_reread(cluster, cluster.site.get_node("n2").get_api_url(), added_id, results)


@pytest.mark.processes
def test_restore_after_node_changes_takes_pose_and_bundle_from_the_data(cluster, monkeypatch):
    shutil.copytree(cluster.directory.path, cluster.path / "site-early")
    cluster.run_command("site", "set-bundle", "dense")
    cluster.run_command("site", "move-pole", "id:0", "--heading", 7)
    expected_sectors = cluster.site.sectors
    create_copies(cluster)
    replace_directory(cluster, "site-copy", "site-early")
    for name in NAMES:
        (cluster.path / f"{name}-copy/configuration.json").unlink()
    replace_machines(cluster, monkeypatch)
    for name in ("n3", "n4"):
        cluster.run_command("site", "add-node", name, f"127.0.0.1:{find_free_port()}")
    refusal = cluster.run_command("site", "set-budget", "0", 3, expected_status=1)
    assert "later settings" in refusal.stderr
    assert "later settings of sector" in restore_site(cluster)
    assert cluster.site.sectors == expected_sectors
    assert cluster.receive_results(cluster.get_urls()[0], 0, 5)


@pytest.mark.processes
def test_new_sector_does_not_start_on_the_directory_of_a_forgotten_one(cluster):
    cluster.receive_results(cluster.get_urls()[0], 0, 35)
    with restart_nodes(cluster, ["n0"]):
        shutil.copytree(cluster.path / "n0/sector-0", cluster.path / "n0/sector-1")
    table = write_intersection_table(cluster, "Elm", 0.01, sector_name="North")
    refusal = cluster.run_command("site", "add-intersections", table, expected_status=1)
    assert "move sector-1 out" in refusal.stderr and len(cluster.site.sectors) == 1


@pytest.mark.processes
def test_copies_from_before_a_replacement_are_restored_after_a_second_one(cluster, monkeypatch):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 5)
    create_copies(cluster)
    add_node(cluster)
    cluster.wait_until_ready()
    cluster.run_command("site", "replace-node", "n0", "n3")
    cluster.kill_node("n0")
    cluster.kill_node("n1")
    cluster.installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed-2")
    with restart_nodes(cluster, ["n2", "n3"]):
        monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / "new-host"))
        replace_directory(cluster, "n2", "n2-copy")
        shutil.rmtree(cluster.path / "n3")
    message = restore_site(cluster, "--without", "n1", expected_status=1)
    assert "nothing was changed" in message and not cluster.site.generation
    cluster.run_command("site", "add-node", "n4", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.start_node("n4", cluster.directory.path)
    cluster.wait_until_ready("/healthz")
    cluster.run_command("site", "replace-node", "n1", "n4", "--destroyed", expected_status=1)
    restore_site(cluster)
    assert cluster.receive_results(cluster.get_urls()[0], 0, 10)
    assert_results_reread(cluster, cluster.get_urls()[0], 0, results)
