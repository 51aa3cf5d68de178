"""Several nodes whose configuration.json is damaged."""

import shutil
import time

import pytest

from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.histories import restart_nodes
from tests.support.server.key_accidents import add_token, fetch_token_statuses

DAMAGED_NAMES = ("n0", "n1")


@pytest.mark.processes
@pytest.mark.parametrize("keeps_host", [False, True])
def test_two_damaged_files_bring_back_no_revoked_token(tmp_path, monkeypatch, keeps_host):
    def fetch_statuses():
        return set().union(*(fetch_token_statuses(cluster, name, token) for name in DAMAGED_NAMES))

    with Cluster(tmp_path, 1, 1) as cluster:
        token = add_token(cluster, "cabinet")
        cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
        cluster.run_command("keys", "revoke-token", "cabinet")
        with restart_nodes(cluster, ("n2",)):
            with monkeypatch.context() as patch, restart_nodes(cluster, DAMAGED_NAMES):
                if not keeps_host:
                    patch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "new-host"))
                for name in DAMAGED_NAMES:
                    (tmp_path / name / "configuration.json").write_text("{")
            deadline_s = time.monotonic() + 7  # two polls of the peers
            while time.monotonic() < deadline_s:
                assert 200 not in fetch_statuses()
                time.sleep(0.1)
            if keeps_host:
                wait_until(lambda: fetch_statuses() == {401})
        wait_until(lambda: fetch_statuses() == {401})
