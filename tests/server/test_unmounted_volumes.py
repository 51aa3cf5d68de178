"""Revocations that are saved only below the mount points of the data volumes."""

import contextlib
import shutil

import pytest

from polefuse.admin.cluster_client import ClusterClient
from tests.support.process_cluster import Cluster, find_free_port
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import (
    create_copies,
    install_copies,
    restore_site,
    unmount_volumes,
)


@pytest.mark.processes
def test_revocation_from_an_early_directory_survives_a_mount(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    marker = cluster.directory.get_bootstrap_path(0).read_bytes()
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token, is_revoked = add_token(cluster, "cabinet"), False
        cluster.directory.get_bootstrap_path(0).write_bytes(marker)
        with unmount_volumes(cluster), contextlib.suppress(AssertionError):
            cluster.run_command("keys", "revoke-token", "cabinet")
            is_revoked = True
        assert not is_revoked or fetch_token_statuses(cluster, "n0", token) == {401}


@pytest.mark.processes
def test_two_nodes_added_during_an_unmount_block_no_revocation(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        with unmount_volumes(cluster):
            for name in ("n3", "n4"):
                cluster.run_command("site", "add-node", name, f"127.0.0.1:{find_free_port()}")
        with contextlib.suppress(AssertionError):
            cluster.run_command("site", "pull")
        cluster.run_command("keys", "revoke-pole", "id:1")


@pytest.mark.processes
def test_revocation_on_a_hidden_history_survives_a_mount(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        cluster.run_command("site", "set-budget", 0, 5)
        for name in ("first", "second"):
            add_token(cluster, name)
        with unmount_volumes(cluster):
            install_copies(cluster, ("n0",))
            cluster.run_command("keys", "revoke-pole", "id:1")
        client = ClusterClient(cluster.directory, "admin")
        assert client.fetch_configuration(cluster.site.nodes[0]).access.revoked_poles == {1}


@pytest.mark.processes
@pytest.mark.parametrize("keeps_hosts", [False, True])
def test_token_revoked_from_an_old_directory_stays_revoked_after_a_mount(
    tmp_path, monkeypatch, keeps_hosts
):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        revoked_token = add_token(cluster, "cabinet")
        create_copies(cluster)
        valid_tokens = [add_token(cluster, name) for name in ("first", "second")]
        if not keeps_hosts:
            monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "new-host"))
        with unmount_volumes(cluster, resumes_service=keeps_hosts):
            install_copies(cluster, ("n0", "site"))
            cluster.run_command("keys", "revoke-token", "cabinet")
        if not keeps_hosts:  # The volumes count as copies there, and have another branch.
            cluster.directory.access_path.unlink()
            restore_site(cluster)
        for name in cluster.processes:
            assert fetch_token_statuses(cluster, name, revoked_token) == {401}
            assert fetch_token_statuses(cluster, name, valid_tokens[1]) == {200}


@pytest.mark.processes
def test_lone_spare_node_does_not_pass_for_an_unmounted_site(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        address = f"127.0.0.1:{find_free_port()}"
        cluster.run_command("site", "add-node", "n3", address, "--workers", 1)
        cluster.start_node("n3")
        cluster.wait_until_ready()
        for name in ("n0", "n1", "n2"):
            cluster.kill_node(name)
        cluster.run_command("site", "pull", expected_status=1)
        refusal = cluster.run_command("keys", "revoke-pole", "id:1", expected_status=1).stderr
        assert "node n0 is down" in refusal and "--without-data" not in refusal
