"""What a node does about a revocation that its disks have lost, or that it has missed."""

import shutil

import pytest

from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.histories import NAMES, restart_nodes
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import restore_site

pytestmark = pytest.mark.processes


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "host"))
    with Cluster(tmp_path, 1, 1) as running:
        yield running


def revoke_after_snapshots(cluster, names):
    """Revert the directories of names to a time before a revocation, and return its token."""

    def list_files():
        paths = [path for name in names for path in (cluster.path / name).rglob("*")]
        # Like a block-level rollback, this keeps the change time of each identity file.
        return [path for path in paths if path.is_file() and path.name != "identity"]

    token = add_token(cluster, "cabinet")
    cluster.installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed")
    with restart_nodes(cluster):
        snapshot = {path: path.read_bytes() for path in list_files()}
    cluster.wait_until_ready()
    cluster.run_command("keys", "revoke-token", "cabinet")
    with restart_nodes(cluster):
        for path in list_files():
            path.unlink()
        for path, content in snapshot.items():
            path.write_bytes(content)
    return token


def list_token_statuses(cluster, token):
    return set().union(*(fetch_token_statuses(cluster, name, token) for name in NAMES))


def test_unmarked_snapshots_of_all_data_volumes_revive_no_revoked_token(cluster):
    token = revoke_after_snapshots(cluster, NAMES)
    shutil.rmtree(cluster.directory.path)  # Only the host directories know of the revocation.
    shutil.copytree(cluster.installed_path, cluster.directory.path)
    assert 200 not in list_token_statuses(cluster, token)
    restore_site(cluster)
    assert list_token_statuses(cluster, token) == {401}


def test_status_reports_unmarked_snapshots_of_all_machines_and_a_pull_repairs_them(cluster):
    """No node has anything newer than its snapshot, so only the site directory can tell."""
    token = revoke_after_snapshots(cluster, (*NAMES, "host"))
    cluster.wait_until_ready()
    output = cluster.run_command("status", expected_status=1).stdout
    assert "the nodes are behind the site directory" in output
    cluster.run_command("site", "pull")
    wait_until(lambda: list_token_statuses(cluster, token) == {401})


def test_isolated_node_that_missed_a_revocation_ends_the_token_when_it_expires(cluster):
    """It cannot tell the partition from a failure of both peers, in which it must serve."""
    cluster.installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed")
    arguments = ("keys", "add-token", "cabinet", "--valid-days", 5 / 86400)
    token = cluster.run_command(*arguments).stdout.strip()
    cluster.kill_node("n2")
    cluster.run_command("keys", "revoke-token", "cabinet")
    for name in ("n0", "n1"):
        cluster.kill_node(name)
    cluster.start_node("n2")
    wait_until(lambda: fetch_token_statuses(cluster, "n2", token) == {401})
    assert fetch_token_statuses(cluster, "n2", cluster.token) == {200}
    assert cluster.fetch_status("n2")["access_revision"] == 2
