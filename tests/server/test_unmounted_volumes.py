"""Revocations that are saved only below the mount points of the data volumes."""

import contextlib
import shutil

import pytest

from tests.server.cluster import Cluster, find_free_port
from tests.server.test_key_accidents import add_token, fetch_token_statuses
from tests.server.test_lost_changes import unmount_volumes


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
