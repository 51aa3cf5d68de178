"""Old copies of whole machines and of the site directory, on real nodes."""

import shutil

import pytest

from tests.support.known_issues import mark_known_issue
from tests.support.process_cluster import Cluster
from tests.support.server.histories import NAMES, restart_nodes

pytestmark = pytest.mark.processes


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "cache"))
    with Cluster(tmp_path, 1, 1) as running:
        yield running


@mark_known_issue("nothing on the nodes is newer than their snapshots")
def test_unmarked_snapshots_of_all_machines_revive_no_revoked_token(cluster):
    def list_files():
        roots = [cluster.path / name for name in (*NAMES, "cache")]
        paths = [path for root in roots for path in root.rglob("*") if path.is_file()]
        # Like a block-level rollback, this keeps the change time of each identity file.
        return [path for path in paths if path.name != "identity"]

    token = cluster.run_command("keys", "add-token", "cabinet").stdout.strip()
    installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed")
    with restart_nodes(cluster):
        snapshot = {path: path.read_bytes() for path in list_files()}
    cluster.wait_until_ready()
    cluster.run_command("keys", "revoke-token", "cabinet")
    with restart_nodes(cluster, site_path=installed_path):
        for path in list_files():
            path.unlink()
        for path, content in snapshot.items():
            path.write_bytes(content)
    cluster.wait_until_ready()
    headers = {"Authorization": f"Bearer {token}"}
    assert cluster.fetch(cluster.get_urls()[0], "/v1/site", headers)[0] != 200
