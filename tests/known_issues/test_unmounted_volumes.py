"""Revocations that are saved only below the mount points of the data volumes."""

import contextlib
import shutil

import pytest

from tests.known_issues.marks import mark_known_issue
from tests.server.cluster import Cluster
from tests.server.test_key_accidents import add_token, fetch_token_statuses
from tests.server.test_lost_changes import unmount_volumes


@pytest.mark.processes
@mark_known_issue("only the site directory's markers show that empty nodes had a history")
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
