"""Shared helpers for the tests of maintenance commands."""

import shutil

import pytest

from tests.support.process_cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The nodes read their own copy of the site directory, as on separate servers."""
    cluster = Cluster(tmp_path_factory.mktemp("maintenance"), 2, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed")
    with cluster:
        yield cluster


def restart_node(cluster, name):
    if name in cluster.processes:
        cluster.kill_node(name)
    cluster.start_node(name)
    cluster.wait_until_ready()
