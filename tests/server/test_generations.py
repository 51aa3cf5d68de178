"""A restore starts a generation, and nothing of an earlier one returns by itself."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient, ClusterError
from polefuse.admin.restore import SiteRestore
from polefuse.config.configuration import (
    Configuration,
    RestoreRequest,
    SharedConfiguration,
    merge_configurations,
    validate_successor,
)
from polefuse.config.revisions import identify_branch, seal_restored_revision, seal_revision
from polefuse.config.revocations import Revocations
from polefuse.config.site import Replica
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.site_file import format_site, parse_site
from polefuse.errors import InputError
from polefuse.server.configuration.store import ConfigurationStore
from polefuse.server.disk.generations import claim_sector_directory, read_generation
from tests.support.process_cluster import find_free_port, wait_until
from tests.support.server import lost_changes
from tests.support.server.backup import FIRST_ENTRIES, read_files, save_entries
from tests.support.server.histories import NAMES, restart_nodes
from tests.support.server.intersection_tables import add_intersection
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import (
    create_copies,
    replace_directory,
    replace_machines,
    restore_site,
)
from tests.support.server.merged_revocations import (
    INSTALLED,
    TOKENS,
    adopt_access,
    start_store,
    stop_node,
)

cluster = lost_changes.cluster


def restore_configuration(base, elapsed_frames=0):
    return base.start_generation(base.access, base.site.first_frame + elapsed_frames)


def apply_changes(configuration, change_count):
    for _ in range(change_count):
        site, access = configuration.site, configuration.access
        configuration = Configuration(seal_revision(site, site), seal_revision(access, access))
    return configuration


@pytest.mark.parametrize("base_count", [0, 2])
@pytest.mark.parametrize("lost_count", [0, 1, 30])
def test_each_generation_supersedes_all_earlier_branches(base_count, lost_count):
    base = apply_changes(INSTALLED, base_count)
    branches = [apply_changes(base, lost_count)]
    for elapsed_frames in (-50, 100, 30 * 365 * 864_000):
        restored = restore_configuration(base, elapsed_frames)
        assert parse_site(format_site(restored.site)) == restored.site
        for abandoned in branches:
            assert abandoned.site.generation != restored.site.generation
            for newest in (restored, apply_changes(restored, 2)):
                assert merge_configurations(abandoned, newest) == newest
                assert merge_configurations(newest, abandoned) == newest
                assert newest.descends_from(abandoned) == (abandoned == base)
        branches.append(apply_changes(restored, lost_count))


def test_restore_with_an_earlier_clock_supersedes_the_changes_after_its_base():
    base = restore_configuration(INSTALLED, 10**9)
    restored = restore_configuration(base)
    assert merge_configurations(apply_changes(base, 5), restored) == restored


def test_no_round_changes_the_generation():
    site = seal_revision(replace(INSTALLED.site, generation="0" * 16), INSTALLED.site)
    for successor in (restore_configuration(INSTALLED), replace(INSTALLED, site=site)):
        with pytest.raises(InputError, match=r"expected the successor|generation cannot change"):
            validate_successor(INSTALLED, successor)


def send_restore(store, restored, replaced_generations=("",)):
    if store.adopt_restore(RestoreRequest(restored, frozenset(replaced_generations))):
        store.enter_generation(is_restore=True)


def start_store_with_results(path):
    (path / "data").mkdir()
    save_entries(path / "data", FIRST_ENTRIES)
    return start_store(path)


@pytest.mark.parametrize("source", ["peer", "host", "installed"])
def test_volume_of_an_older_generation_is_refused_and_left_as_it_is(tmp_path, source):
    store, restored = start_store_with_results(tmp_path), restore_configuration(INSTALLED)
    adopt_access(store, key_generations={1: 7})
    expected_files = read_files(tmp_path / "data")
    if source == "peer":
        store.adopt_configuration(restored)
        store.enter_generation(is_restore=False)
    elif source == "host":
        (tmp_path / "data").rename(tmp_path / "volume")
        send_restore(start_store(tmp_path), restored)
        shutil.rmtree(tmp_path / "data")
        (tmp_path / "volume").rename(tmp_path / "data")
    else:
        ConfigurationStore(tmp_path / "data", 0, restored, tmp_path / "host")
    for _ in range(2):
        store = start_store(tmp_path)
        assert (store.configuration, store.is_volume_refused) == (restored, True)
    assert read_files(tmp_path / "data") == expected_files
    with pytest.raises(InputError, match="is of the initial generation"):
        claim_sector_directory(tmp_path / "data/sector-1", restored.site.generation)
    shutil.rmtree(tmp_path / "data")
    assert not start_store(tmp_path).is_volume_refused


@pytest.mark.parametrize("change_count", [0, 2])
def test_volume_that_a_restore_by_version_0_3_0_abandoned_is_refused(tmp_path, change_count):
    store = start_store_with_results(tmp_path)
    store.adopt_configuration(apply_changes(INSTALLED, change_count))
    store.save_configuration()
    documents = INSTALLED.site, INSTALLED.access
    restored = Configuration(*(seal_restored_revision(item, item, 10**6) for item in documents))
    assert identify_branch(restored.site) != identify_branch(store.configuration.site)
    store.adopt_configuration(restored)
    store.enter_generation(is_restore=False)
    for item in (store, start_store(tmp_path)):
        assert (item.configuration, item.is_volume_refused) == (restored, change_count > 0)


def test_generation_stays_with_a_sector_directory_and_not_with_the_configuration(tmp_path):
    store, restored = start_store_with_results(tmp_path), restore_configuration(INSTALLED)
    shutil.copytree(tmp_path / "data/sector-1", tmp_path / "old")
    send_restore(store, restored)
    assert read_generation(tmp_path / "data/sector-1") == restored.site.generation
    shutil.rmtree(tmp_path / "host")
    assert not start_store(tmp_path).is_volume_refused
    (tmp_path / "old").rename(tmp_path / "data/sector-2")
    assert start_store(tmp_path).is_volume_refused


def test_second_of_two_concurrent_restores_is_refused(tmp_path):
    store = start_store_with_results(tmp_path)
    first, second = (restore_configuration(INSTALLED, frame) for frame in (0, 1))
    for _ in range(2):
        send_restore(store, first)
    with pytest.raises(InputError, match="another restore has moved it"):
        send_restore(store, second)
    assert start_store(tmp_path).configuration == first


def test_older_generation_changes_no_credential_of_the_new_one(tmp_path):
    store, restored = start_store(tmp_path), restore_configuration(INSTALLED)
    revocations = Revocations(frozenset({TOKENS[1].sha256}), {0: 1 << 40})
    abandoned = apply_changes(INSTALLED, 2)
    offered = SharedConfiguration(abandoned.site, abandoned.access, revocations)
    store.adopt_shared_configuration(offered)
    store.save_configuration()
    send_restore(store, restored)
    with pytest.raises(InputError, match="which a restore has replaced"):
        store.adopt_shared_configuration(offered)
    assert store.enforced_access == start_store(tmp_path).enforced_access == restored.access


def add_spare_nodes(cluster, names):
    for name in names:
        cluster.run_command(
            "site", "add-node", name, f"127.0.0.1:{find_free_port()}", "--workers", 1
        )
        cluster.start_node(name, cluster.directory.path)
    cluster.installed_path = shutil.copytree(cluster.directory.path, cluster.path / "with-spares")
    cluster.wait_until_ready()


def fetch_result(cluster, name, frame, intersection=0):
    url = cluster.site.get_node(name).get_api_url()
    return cluster.fetch(url, f"/v1/intersections/{intersection}/results/{frame}")


def wait_for_refusal(cluster, name):
    def is_refused():
        status, body = cluster.fetch(cluster.site.get_node(name).get_api_url(), "/v1/site")
        return status == 503 and b"its data directory is of" in body

    wait_until(is_refused)


@pytest.mark.processes
@pytest.mark.parametrize("choice", ["--keep-credentials", "--new-credentials"])
def test_abandoned_members_answer_no_restored_frame(cluster, monkeypatch, choice):
    spare_names = ("n3", "n4", "n5")
    add_spare_nodes(cluster, spare_names)
    create_copies(cluster)
    moved = replace(cluster.site.sectors[0], replicas=tuple(Replica(n, 0) for n in (3, 4, 5)))
    cluster.directory.save_site(replace(cluster.site, sectors=(moved,)))
    cluster.run_command("site", "apply")
    for name in spare_names:
        stop_node(cluster, name)
    replace_machines(cluster, monkeypatch)
    assert "the data directories of n3, n4, n5 are refused" in restore_site(cluster, choice)
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    for name in NAMES:
        stop_node(cluster, name)
    for name in spare_names:
        cluster.start_node(name, cluster.path / "site-volume")
    cluster.wait_until_ready("/healthz")
    # They reach no record of the restore, so they may serve the old credentials, but guess nothing.
    frame = max(results)
    wait_until(lambda: fetch_result(cluster, "n3", frame)[0] != 503)
    assert fetch_result(cluster, "n3", frame)[0] == (410 if choice == "--keep-credentials" else 401)
    for name in NAMES:
        cluster.start_node(name)
    if choice == "--keep-credentials":
        for name in spare_names:
            wait_for_refusal(cluster, name)
    for frame, expected in results.items():
        path = f"/v1/intersections/0/results/{frame}"
        assert {cluster.fetch_saved(url, path) for url in cluster.get_urls()} == {expected}


@pytest.mark.processes
def test_original_volume_is_refused_until_it_is_moved_away(cluster, monkeypatch):
    create_copies(cluster)
    reused_id = add_intersection(cluster, "Elm", 0.01)
    cluster.run_command("keys", "add-pole", "id:0")
    cluster.run_command("keys", "add-pole", "id:0")
    frame = min(cluster.receive_results(cluster.get_urls()[0], reused_id, 40))
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    assert add_intersection(cluster, "Oak", 0.02, reused_id) == reused_id
    cluster.run_command("keys", "rotate-poles")
    for host_name in ("new-host", "other-host"):  # n0 learns of the restore from its peers.
        with restart_nodes(cluster, ["n0"]):
            monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / host_name))
            if host_name == "new-host":
                shutil.rmtree(cluster.path / "n0")
                (cluster.path / "n0-volume").rename(cluster.path / "n0")
                expected_files = read_files(cluster.path / "n0/sector-0")
        wait_for_refusal(cluster, "n0")
    assert "move the directory" in cluster.run_command("status", expected_status=1).stdout
    assert "several generations" in restore_site(cluster, expected_status=1)
    assert cluster.receive_results(cluster.site.get_node("n1").get_api_url(), 0, 10)
    assert [fetch_result(cluster, name, frame, reused_id)[0] for name in NAMES] == [503, 410, 410]
    assert "pole 0: key replaced" in cluster.run_command("keys", "list").stdout
    assert read_files(cluster.path / "n0/sector-0") == expected_files
    with restart_nodes(cluster, ["n0"]):
        (cluster.path / "n0").rename(cluster.path / "n0-volume")
    cluster.wait_until_ready()
    wait_until(lambda: fetch_result(cluster, "n0", frame, reused_id)[0] == 410)


@pytest.mark.processes
def test_older_backups_can_be_restored_again_but_no_abandoned_volumes(cluster, monkeypatch):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    create_copies(cluster)
    add_intersection(cluster, "Elm", 0.01)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    first_generation = cluster.site.generation
    add_intersection(cluster, "Oak", 0.02)
    for suffix, expected_status in (("volume", 1), ("copy", 0)):
        with restart_nodes(cluster):
            for name in NAMES:
                replace_directory(cluster, name, f"{name}-{suffix}")
        wait_for_refusal(cluster, "n0")
        message = restore_site(cluster, expected_status=expected_status)
        assert ("its IDs may name other intersections" in message) == (suffix == "volume")
    assert cluster.site.generation != first_generation
    assert cluster.receive_results(
        cluster.get_urls()[0], cluster.site.get_intersection("Oak").id, 3
    )
    for frame, expected in results.items():
        assert fetch_result(cluster, "n0", frame) == (200, expected)


@pytest.mark.processes
def test_spare_nodes_that_were_off_adopt_the_generation(cluster, monkeypatch):
    spare_names = ("n3", "n4")
    add_spare_nodes(cluster, spare_names)
    tokens = {name: add_token(cluster, name) for name in ("revoked", "valid")}
    expected_sectors = cluster.site.sectors
    create_copies(cluster)
    cluster.run_command("keys", "rotate-poles")
    tokens["abandoned"] = add_token(cluster, "abandoned")
    cluster.run_command("site", "remove-poles", "id:1")
    for name in spare_names:
        stop_node(cluster, name)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    cluster.run_command("keys", "revoke-token", "revoked")
    expected_checksum = cluster.fetch_status("n0")["configuration_checksum"]
    for name in spare_names:
        cluster.start_node(name)
    cluster.wait_until_ready()
    for name in (*spare_names, *NAMES):
        wait_until(lambda n=name: fetch_token_statuses(cluster, n, tokens["valid"]) == {200})
        for key in ("revoked", "abandoned"):
            assert fetch_token_statuses(cluster, name, tokens[key]) == {401}
        assert cluster.fetch_status(name)["configuration_checksum"] == expected_checksum
    cluster.run_command("site", "pull")
    assert cluster.site.sectors == expected_sectors


@pytest.mark.processes
def test_restore_of_a_serving_site_keeps_every_delivered_result(cluster):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    cluster.kill_node("n2")
    with pytest.raises(ClusterError, match=r"nothing was changed.*--without n2"):
        SiteRestore(cluster.directory, print, timeout_s=1)
    cluster.start_node("n2")
    old_client = ClusterClient(cluster.directory, "admin")
    old_configuration = old_client.fetch_configuration(cluster.site.nodes[0])
    restore_site(cluster)
    failures = old_client.push_configuration(cluster.site.nodes, old_configuration)
    assert [failure.status for failure in failures.values()] == [409] * 3
    for name in NAMES:
        assert cluster.fetch_status(name)["worker_restart_count"] == 0
        for frame, expected in results.items():
            assert fetch_result(cluster, name, frame) == (200, expected)


@pytest.mark.processes
@pytest.mark.parametrize("is_replaced", [False, True])
def test_restore_without_a_member_ends_the_wait_after_a_blackout(cluster, monkeypatch, is_replaced):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    cluster.receive_results(cluster.get_urls()[0], 0, 35)  # Every member has saved them now.
    assert "n2 is running" in restore_site(cluster, "--without", "n2", expected_status=2)
    cluster.kill_node("n2")
    with restart_nodes(cluster, NAMES[:2]):
        shutil.rmtree(cluster.path / "n1")
        monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / "new-host"))
    options = ("--without", "n1", "--without", "n2")
    assert "two members" in restore_site(cluster, *options, expected_status=2)
    assert "These nodes took no part: n2" in restore_site(cluster, "--without", "n2")
    results |= cluster.receive_results(cluster.site.get_node("n1").get_api_url(), 0, 10)
    if is_replaced:
        add_spare_nodes(cluster, ["n3"])
        cluster.run_command("site", "replace-node", "n2", "n3", "--destroyed")
    else:
        cluster.start_node("n2")
        wait_for_refusal(cluster, "n2")
        with restart_nodes(cluster, ["n2"]):
            shutil.rmtree(cluster.path / "n2")
    cluster.wait_until_ready()
    for url in cluster.get_urls():
        for frame, expected in results.items():
            assert cluster.fetch_saved(url, f"/v1/intersections/0/results/{frame}") == expected
    for name in cluster.processes:
        wait_until(lambda name=name: 503 not in list_statuses(cluster, name, results))


def list_statuses(cluster, name, frames):
    return {fetch_result(cluster, name, frame)[0] for frame in range(min(frames), max(frames))}


@pytest.mark.processes
def test_two_concurrent_restores_leave_one_generation(cluster, monkeypatch):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    create_copies(cluster)
    replace_machines(cluster, monkeypatch)
    other_directory = SiteDirectory(shutil.copytree(cluster.directory.path, cluster.path / "other"))
    first, second = (SiteRestore(item, print) for item in (cluster.directory, other_directory))
    # The second one has made its last check before the first one sends anything.
    monkeypatch.setattr(second.connection, "adopt_revisions", lambda _: False)
    first.restore_site(replaces_credentials=False)
    with pytest.raises(ClusterError, match="another restore has moved it"):
        second.restore_site(replaces_credentials=False)
    expected_generation = cluster.directory.load_site().generation
    for name in NAMES:
        assert cluster.fetch_status(name)["configuration"]["generation"] == expected_generation
        for frame, expected in results.items():
            assert fetch_result(cluster, name, frame) == (200, expected)
