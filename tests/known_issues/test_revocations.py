"""Revocations that a node cannot know of."""

import shutil

import pytest

from tests.support.known_issues import mark_known_issue
from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.key_accidents import add_token, fetch_token_statuses

pytestmark = pytest.mark.processes


@mark_known_issue("a node cannot tell a partition from the failure of its peers")
def test_isolated_node_refuses_a_token_whose_revocation_it_missed(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token = add_token(cluster, "cabinet")
        cluster.kill_node("n2")
        cluster.run_command("keys", "revoke-token", "cabinet")
        for name in ("n0", "n1"):
            cluster.kill_node(name)
        cluster.start_node("n2")
        wait_until(lambda: cluster.fetch_status("n2").get("sectors"))
        assert 200 not in fetch_token_statuses(cluster, "n2", token)
