"""Revocations that the decided access list lacks."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse import jit
from polefuse.admin.connection import SiteConnection
from polefuse.admin.rotation import rotate_pole_keys
from polefuse.config.configuration import SharedConfiguration
from polefuse.config.revisions import seal_revision
from polefuse.config.revocations import Revocations
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server import merged_revocations
from tests.support.server.configuration_rounds import SITE
from tests.support.server.histories import NAMES
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import create_copies, install_copies, unmount_volumes
from tests.support.server.merged_revocations import (
    INSTALLED,
    TOKENS,
    adopt_access,
    start_store,
    stop_node,
)

cluster = merged_revocations.cluster


def lose_node_and_host_directory(cluster, monkeypatch):
    cluster.kill_node("n2")
    stop_node(cluster, "n1")
    with monkeypatch.context() as patch:
        patch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / "empty-host"))
        cluster.start_node("n1")
    cluster.wait_until_ready("/healthz")


@pytest.mark.processes
def test_deleted_cache_blocks_no_change_while_a_node_is_down(tmp_path, monkeypatch):
    for name in ("POLEFUSE_HOST_DIRECTORY", "CACHE_DIRECTORY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(jit._CACHE_DIRECTORY))
    with Cluster(tmp_path, 1, 1) as cluster:
        cluster.kill_node("n2")
        stop_node(cluster, "n1")
        shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        cluster.start_node("n1")
        cluster.wait_until_ready("/healthz")
        cluster.run_command("site", "set-budget", 0, 5)
        assert not (tmp_path / "cache").exists()


def revoke_credentials(cluster):
    cluster.run_command("keys", "revoke-token", "cabinet")
    cluster.run_command("keys", "revoke-pole", "id:1")


def check_lone_node(cluster, name, token):
    """Stop the other nodes once name refuses token, and check that it knows of the pole too."""
    administrator_directory = SiteDirectory(cluster.installed_path)
    wait_until(lambda: fetch_token_statuses(cluster, name, token) == {401})
    for other in cluster.processes.keys() - {name}:
        stop_node(cluster, other)
    assert SiteConnection(administrator_directory, print).enforced_access.revoked_poles == {1}


@pytest.mark.processes
def test_lost_host_directory_blocks_no_revocation_while_a_node_is_down(cluster, monkeypatch):
    token = add_token(cluster, "cabinet")
    lose_node_and_host_directory(cluster, monkeypatch)
    revoke_credentials(cluster)
    for name in ("n0", "n1"):
        assert fetch_token_statuses(cluster, name, token) == {401}
    cluster.run_command("keys", "add-token", "other", expected_status=1)
    cluster.start_node("n2")
    assert wait_until(lambda: fetch_token_statuses(cluster, "n2", token)) == {401}
    assert "pole 1: revoked" in cluster.run_command("keys", "list").stdout
    new_token = add_token(cluster, "cabinet")
    assert fetch_token_statuses(cluster, "n0", new_token) == {200}
    assert "pole 1: revoked" in cluster.run_command("keys", "list").stdout
    cluster.run_command("keys", "add-pole", "id:1")
    assert "pole 1: key replaced" in cluster.run_command("keys", "list").stdout


@pytest.mark.processes
def test_lost_host_directory_blocks_no_replacement_of_a_destroyed_node(cluster, monkeypatch):
    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.start_node("n3", cluster.directory.path)
    lose_node_and_host_directory(cluster, monkeypatch)
    cluster.run_command("site", "replace-node", "n2", "n3", "--destroyed")
    cluster.run_command("site", "set-budget", 0, 5)


@pytest.mark.processes
def test_site_directory_keeps_a_revocation_without_a_round_in_a_restore(cluster, monkeypatch):
    token = add_token(cluster, "cabinet")
    create_copies(cluster)
    lose_node_and_host_directory(cluster, monkeypatch)
    revoke_credentials(cluster)
    cluster.start_node("n2")
    cluster.wait_until_ready("/healthz")
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / "new-host"))
    install_copies(cluster, NAMES)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    check_lone_node(cluster, "n2", token)


@pytest.mark.processes
def test_revocation_from_an_old_directory_on_a_hidden_history_survives_a_mount(cluster):
    token = add_token(cluster, "cabinet")
    create_copies(cluster)
    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    for name in ("first", "second"):
        add_token(cluster, name)
    current_path = shutil.copytree(cluster.directory.path, cluster.path / "current")
    with unmount_volumes(cluster):
        install_copies(cluster, ("n0", "site"))
        revoke_credentials(cluster)
    cluster.site = SiteDirectory(current_path).load_site()
    cluster.installed_path = current_path
    cluster.start_node("n3")
    check_lone_node(cluster, "n3", token)


@pytest.mark.parametrize("lost_name", ["data", "host"])
def test_revocations_pass_a_conflict_and_outlive_either_directory(tmp_path, lost_name):
    store = start_store(tmp_path)
    adopt_access(store, key_generations={1: 5, 2: 9}, previous_key_generations={2: 0})
    other = seal_revision(replace(INSTALLED.access, key_generations={3: 1}), INSTALLED.access)
    for revocations in (
        Revocations(oldest_generations={1: 7, 2: 7}),
        Revocations(frozenset({TOKENS[1].sha256}), {1: 2}),
    ):
        with pytest.raises(InputError, match="already has other content"):
            store.adopt_shared_configuration(SharedConfiguration(SITE, other, revocations))
        store.save_configuration()
    shutil.rmtree(tmp_path / lost_name)
    access = start_store(tmp_path).enforced_access
    assert (access.tokens, access.previous_key_generations) == (TOKENS[:1], {})
    assert access.revoked_poles == {1}


def test_revocations_that_are_repeated_in_another_order_end_no_later_key(tmp_path):
    changes = [{"tokens": TOKENS[:1]}, {"revoked_poles": frozenset({0})}]
    for ordered in (changes, changes[::-1]):
        store = start_store(tmp_path)
        for fields in ordered:
            adopt_access(store, **fields)
        adopt_access(store, revoked_poles=frozenset(), key_generations={0: 1})
        assert store.enforced_access == store.configuration.access
        shutil.rmtree(tmp_path / "data")


@pytest.mark.processes
def test_rotation_keeps_a_revocation_without_a_round(cluster, monkeypatch):
    lose_node_and_host_directory(cluster, monkeypatch)
    cluster.run_command("keys", "revoke-pole", "id:1")
    cluster.start_node("n2")
    cluster.wait_until_ready()
    cluster.run_command("keys", "rotate-poles")
    output = cluster.run_command("keys", "list").stdout
    assert "pole 0: key replaced" in output
    assert "pole 1: revoked" in output
    with pytest.raises(InputError, match="are revoked"):
        rotate_pole_keys(SiteConnection(cluster.directory, print), [1])
