"""Shared helpers for the tests of histories."""

import contextlib

import pytest

from tests.support.process_cluster import Cluster, wait_until

NAMES = ("n0", "n1", "n2")


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, 2, 1) as running:
        yield running


@contextlib.contextmanager
def restart_nodes(cluster, names=NAMES, site_path=None):
    for name in names:
        cluster.kill_node(name)
    for name in names:
        wait_until(lambda name=name: not is_listening(cluster, name))
    yield
    for name in names:
        cluster.start_node(name, site_path)
    cluster.wait_until_ready("/healthz")


def is_listening(cluster, name):
    try:
        return cluster.fetch_status(name)
    except ConnectionRefusedError:
        return False
