"""Shared helpers for the tests of lost changes."""

import contextlib
import shutil
import tempfile

import pytest

from tests.support.process_cluster import Cluster
from tests.support.server.histories import NAMES, restart_nodes


@pytest.fixture
def cluster(tmp_path):
    """The nodes keep the site files of their installation."""
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        yield cluster


def replace_directory(cluster, name, source_name):
    shutil.rmtree(cluster.path / name)
    shutil.copytree(cluster.path / source_name, cluster.path / name)


@contextlib.contextmanager
def unmount_volumes(cluster, resumes_service=True):
    with restart_nodes(cluster):
        for name in NAMES:
            (cluster.path / name).rename(cluster.path / f"{name}-volume")
    yield
    with restart_nodes(cluster):
        for name in NAMES:
            shutil.rmtree(cluster.path / name)
            (cluster.path / f"{name}-volume").rename(cluster.path / name)
    if resumes_service:
        cluster.wait_until_ready()


def create_copies(cluster):
    cluster.receive_results(cluster.get_urls()[0], 0, 10)
    for name in NAMES:
        options = ("--data", cluster.path / name, "--output", cluster.path / f"{name}-copy")
        cluster.run_command("backup", *options)
    shutil.copytree(cluster.directory.path, cluster.path / "site-copy")


def replace_machines(cluster, monkeypatch, names=(*NAMES, "site")):
    """Start the nodes on new machines from the copies of names, and keep the original volumes."""
    with restart_nodes(cluster):
        host_path = tempfile.mkdtemp(prefix="host-", dir=cluster.path)
        monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", host_path)
        for name in names:
            shutil.rmtree(cluster.path / f"{name}-volume", ignore_errors=True)
            (cluster.path / name).rename(cluster.path / f"{name}-volume")
            shutil.copytree(cluster.path / f"{name}-copy", cluster.path / name)


def restore_site(cluster, *options, expected_status=0):
    """Run `site restore`, by default with --keep-credentials, and return its messages."""
    choice = () if "--new-credentials" in options else ("--keep-credentials",)
    arguments = ("site", "restore", "--yes", *choice, *options)
    message = cluster.run_command(*arguments, expected_status=expected_status).stderr
    cluster.token = cluster.directory.load_token("subscriber")
    return message


def install_copies(cluster, names):
    with restart_nodes(cluster):
        for name in names:
            replace_directory(cluster, name, f"{name}-copy")
