"""Lines of changes that return after a restore has given them up."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.config.configuration import (
    Configuration,
    SharedConfiguration,
    merge_configurations,
    validate_successor,
)
from polefuse.config.revisions import seal_revision
from polefuse.config.site_file import format_site, parse_site
from polefuse.errors import InputError
from polefuse.server.configuration.store import ConfigurationStore
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.access_forks import change_access
from tests.support.server.given_up_lines import restore_configuration
from tests.support.server.histories import NAMES
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import create_copies, install_copies, replace_directory
from tests.support.server.merged_revocations import INSTALLED, TOKENS, start_store, stop_node
from tests.support.sites import build_intersection


def apply_changes(configuration, change_count):
    for _ in range(change_count):
        site, access = configuration.site, configuration.access
        configuration = Configuration(seal_revision(site, site), seal_revision(access, access))
    return configuration


@pytest.mark.parametrize("base_count", [0, 2])
@pytest.mark.parametrize("lost_count", [0, 1, 30])
def test_each_restore_supersedes_all_earlier_lines(base_count, lost_count):
    base = apply_changes(INSTALLED, base_count)
    lines = [apply_changes(base, lost_count)]
    for elapsed_frames in (-50, 100, 30 * 365 * 864_000):
        restored = restore_configuration(base, elapsed_frames)
        validate_successor(base, restored)
        assert parse_site(format_site(restored.site)) == restored.site
        for given_up in lines:
            for newest in (restored, apply_changes(restored, 2)):
                assert merge_configurations(given_up, newest) == newest
                assert merge_configurations(newest, given_up) == newest
                assert newest.descends_from(given_up) == (given_up == base)
        lines.append(apply_changes(restored, lost_count))


def test_restore_with_an_earlier_clock_supersedes_the_changes_after_its_base():
    base = restore_configuration(INSTALLED, 10**9)
    restored = restore_configuration(base, 0)
    assert merge_configurations(apply_changes(base, 5), restored) == restored


def test_restore_record_carries_no_other_change():
    edited = replace(INSTALLED, site=replace(INSTALLED.site, retention_days=0.5))
    with pytest.raises(InputError, match="expected the successor"):
        validate_successor(INSTALLED, restore_configuration(edited, 0))


def test_revocations_of_a_given_up_line_stay_in_force(tmp_path):
    store = start_store(tmp_path)
    change_access(store, tokens=TOKENS[:1], revoked_poles=frozenset({1}))
    change_access(store, revoked_poles=frozenset(), key_generations={1: 7})
    change_access(store, key_generations={1: 7, 2: 1}, previous_key_generations={2: 0})
    restored = restore_configuration(INSTALLED, 0)
    store.adopt_shared_configuration(SharedConfiguration(restored.site, restored.access))
    store.save_configuration()
    store = start_store(tmp_path)
    assert store.configuration == restored
    assert (store.enforced_access.tokens, store.enforced_access.revoked_poles) == (TOKENS[:1], {1})


def test_pole_that_a_given_up_line_revoked_and_never_readmitted_stays_revoked(tmp_path):
    store = start_store(tmp_path)
    change_access(store, revoked_poles=frozenset({1}))
    restored = restore_configuration(INSTALLED, 0)
    store.adopt_shared_configuration(SharedConfiguration(restored.site, restored.access))
    store.save_configuration()
    assert start_store(tmp_path).enforced_access.revoked_poles == {1}


@pytest.mark.parametrize("is_rotation", [False, True])
def test_pole_key_that_a_given_up_line_ended_stays_invalid(tmp_path, is_rotation):
    store = start_store(tmp_path)
    if is_rotation:
        change_access(store, key_generations={2: 1}, previous_key_generations={2: 0})
    generations = store.revocations.reissue_pole_keys(store.enforced_access, [2]).key_generations
    change_access(store, key_generations=generations, previous_key_generations={})
    assert store.revocations.oldest_generations == {2: 2 if is_rotation else 1}
    later = store.configuration.access
    assert store.enforced_access == later
    restored = restore_configuration(INSTALLED, 0)
    store.adopt_shared_configuration(SharedConfiguration(restored.site, restored.access))
    store.save_configuration()
    store = start_store(tmp_path)
    assert store.enforced_access.revoked_poles == {2}
    assert store.revocations.restrict_access(later) == later


def test_cache_directory_keeps_the_restored_line_when_an_original_volume_returns(tmp_path):
    change_access(start_store(tmp_path), key_generations={1: 7})
    (tmp_path / "data").rename(tmp_path / "volume")
    store, restored = start_store(tmp_path), restore_configuration(INSTALLED, 0)
    store.adopt_configuration(restored)
    store.save_configuration()
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "volume").rename(tmp_path / "data")
    store = start_store(tmp_path)
    store.recover_lost_revisions()
    assert store.configuration == restored


@pytest.mark.parametrize("is_restored_again", [False, True])
def test_cache_directory_alone_gives_up_no_sector_of_an_original_volume(
    tmp_path, is_restored_again
):
    def open_store(installed):
        return ConfigurationStore(tmp_path / "data", 0, installed, tmp_path / "cache")

    site = INSTALLED.site
    added = replace(site.sectors[0], id=9, name="Added", intersections=(build_intersection(9),))
    sectors = (*site.sectors, added)
    original = replace(INSTALLED, site=seal_revision(replace(site, sectors=sectors), site))
    (sector_path := tmp_path / "data/sector-9").mkdir(parents=True)
    open_store(original)
    (tmp_path / "data").rename(tmp_path / "volume")
    (tmp_path / "data").mkdir()
    store, restored = open_store(INSTALLED), restore_configuration(INSTALLED, 0)
    store.adopt_configuration(restored)
    store.save_configuration()
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "volume").rename(tmp_path / "data")
    store = open_store(INSTALLED)
    store.recover_lost_revisions()
    store.save_configuration()
    assert sector_path.exists()
    assert (store.configuration, store.has_lost_revisions) == (original, True)
    offered = restore_configuration(original, 100) if is_restored_again else restored
    store.adopt_configuration(offered)
    store.save_configuration()
    assert (store.configuration, store.has_lost_revisions) == (offered, False)
    assert sector_path.exists() == is_restored_again


@pytest.mark.parametrize("is_installed", [False, True])
def test_only_the_replicas_of_a_given_up_line_are_quarantined(tmp_path, is_installed):
    site = INSTALLED.site
    added = replace(site.sectors[0], id=9)
    given_up = seal_revision(replace(site, sectors=(*site.sectors, added)), site)
    store = ConfigurationStore(tmp_path, 0, replace(INSTALLED, site=given_up), tmp_path / "cache")
    for name in ("sector-0", "sector-9"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "history").write_text(name)
    restored = restore_configuration(INSTALLED, 0)
    if is_installed:
        ConfigurationStore(tmp_path, 0, restored, tmp_path / "cache")
    else:
        store.adopt_configuration(restored)
        store.save_configuration()
    assert [path.read_text() for path in tmp_path.glob("sector-*/history")] == ["sector-0"]
    assert [path.read_text() for path in tmp_path.glob("given-up-*/history")] == ["sector-9"]


@pytest.mark.processes
def test_nodes_that_were_off_during_a_restore_adopt_its_line(tmp_path):
    spare_names = ("n3", "n4")
    with Cluster(tmp_path, 1, 1) as cluster:
        for name in spare_names:
            address = f"127.0.0.1:{find_free_port()}"
            cluster.run_command("site", "add-node", name, address, "--workers", 1)
            cluster.start_node(name)
        tokens = {name: add_token(cluster, name) for name in ("before", "after", "valid")}
        expected_sectors = cluster.site.sectors
        create_copies(cluster)
        cluster.installed_path = tmp_path / "site-copy"
        cluster.run_command("keys", "rotate-poles")
        cluster.run_command("keys", "revoke-token", "before")
        tokens["given-up"] = add_token(cluster, "given-up")
        cluster.run_command("site", "remove-poles", "id:1")
        shutil.copytree(cluster.directory.path, tmp_path / "site-later")
        for name in spare_names:
            stop_node(cluster, name)
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        cluster.run_command("keys", "revoke-token", "after")
        expected_checksum = cluster.fetch_status("n0")["configuration_checksum"]
        for name in spare_names:
            cluster.start_node(name)
        cluster.wait_until_ready()
        for name in (*spare_names, *NAMES):
            wait_until(lambda n=name: fetch_token_statuses(cluster, n, tokens["valid"]) == {200})
            for key in ("before", "after", "given-up"):
                assert fetch_token_statuses(cluster, name, tokens[key]) == {401}
            assert cluster.fetch_status(name)["configuration_checksum"] == expected_checksum
        cluster.run_command("site", "pull")
        assert cluster.site.sectors == expected_sectors
        replace_directory(cluster, "site", "site-later")
        for file_name in ("access.json", "site.toml"):
            for arguments in (("pull",), ("apply",), ("restore", "--yes")):
                refusal = cluster.run_command("site", *arguments, expected_status=2).stderr
                assert file_name in refusal and "a restore has given up" in refusal
            cluster.directory.access_path.unlink(missing_ok=True)
        assert cluster.fetch_status("n0")["configuration_checksum"] == expected_checksum
