"""Shared helpers for the tests of restored admin token."""

import shutil

import pytest

from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.histories import NAMES
from tests.support.server.key_accidents import fetch_token_statuses


@pytest.fixture
def cluster(tmp_path):
    """The nodes keep the site files of their installation."""
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        yield cluster


def add_admin_token(cluster, name):
    return cluster.run_command("keys", "add-token", name, "--admin").stdout.strip()


def wait_for_token_status(cluster, token, status):
    wait_until(lambda: all(fetch_token_statuses(cluster, key, token) == {status} for key in NAMES))
