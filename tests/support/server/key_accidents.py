"""Shared helpers for the tests of key accidents."""

import shutil

import pytest

from tests.support.process_cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The nodes read their own copy of the site directory, as on separate servers."""
    cluster = Cluster(tmp_path_factory.mktemp("keys"), 1, 2)
    cluster.installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed")
    with cluster:
        yield cluster


def add_token(cluster, name):
    return cluster.run_command("keys", "add-token", name).stdout.strip()


def fetch_token_statuses(cluster, name, token):
    node, headers = cluster.site.get_node(name), {"Authorization": f"Bearer {token}"}
    urls = map(node.get_api_url, range(node.workers))
    return {cluster.fetch(url, "/v1/site", headers)[0] for url in urls}
