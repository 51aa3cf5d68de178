"""Invalid values are refused, and those that an earlier release stored stop nothing else."""

import json

import pytest

from polefuse.config import site_edits
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.server.admin.cluster_client import ClusterClient
from tests.server.cluster import Cluster

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("invalid"), 2, 1) as running:
        yield running


def store_site(cluster, site):
    """Give the nodes site as the next revision, without the checks of a command."""
    decided = Configuration(seal_revision(site, cluster.site), cluster.directory.load_access())
    client = ClusterClient(cluster.directory, "admin")
    assert not client.push_configuration(cluster.site.nodes, decided)
    cluster.run_command("site", "pull")


def list_problems(cluster):
    return json.loads(cluster.run_command("status", "--json", expected_status=1).stdout)["problems"]


def count_restarts(cluster):
    return sum(cluster.fetch_status(name)["worker_restart_count"] for name in cluster.processes)


def test_stored_malformed_host_is_only_unreachable(cluster):
    store_site(cluster, site_edits.add_node(cluster.site, "typo", "a..example.invalid", 7400, 1))
    cluster.kill_node("n0")
    cluster.start_node("n0")
    cluster.wait_until_ready()
    assert any("node typo is unreachable" in problem for problem in list_problems(cluster))
    cluster.run_command("site", "remove-node", "typo")
    assert count_restarts(cluster) == 0
