"""Shared helpers for the tests of restored credentials."""

import shutil
import subprocess
import sys

import pytest

from polefuse.admin.administrator import Administrator
from polefuse.config.access import derive_valid_keys
from polefuse.config.pole_file import load_pole_file
from tests.support.known_issues import check_precondition
from tests.support.process_cluster import Cluster
from tests.support.server.histories import NAMES, restart_nodes
from tests.support.server.lost_changes import create_copies, install_copies


@pytest.fixture
def cluster(tmp_path):
    """The nodes keep the site files of their installation."""
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        yield cluster


def run_command(cluster, *arguments, is_required=True):
    """Unlike Cluster.run_command, a failure raises no AssertionError, which an xfail expects."""
    command = [sys.executable, "-m", "polefuse", *arguments, "--site", cluster.directory.path]
    completed = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    check_precondition(not (is_required and completed.returncode), completed.stderr)


def restore_copies(cluster):
    install_copies(cluster, (*NAMES, "site"))
    run_command(cluster, "site", "restore", "--yes")


def rotate_pole_keys(cluster):
    """Finish a rotation of all poles, and return the new key of pole 0."""
    run_command(cluster, "keys", "rotate-poles")
    run_command(cluster, "keys", "retire-pole-keys", "--force")
    return load_pole_file(cluster.directory.get_pole_path(0)).key


def fetch_valid_keys(cluster):
    """Return the keys of pole 0 that the nodes accept."""
    administrator = Administrator(cluster.directory, print, is_restore=True)
    administrator._fetch_revocations(administrator.fetch_view())
    access = administrator.enforced_access
    root_keys = cluster.directory.load_root_keys()
    return derive_valid_keys(root_keys, access, cluster.site.key_salts).get(0, [])


def rotate_before_a_volume_returns(cluster, monkeypatch, reissue_count):
    """Give up reissue_count keys of pole 0, rotate, and return the pole's newest key."""
    create_copies(cluster)
    for _ in range(reissue_count):
        run_command(cluster, "keys", "add-pole", "id:0")
    with restart_nodes(cluster):
        for name in (*NAMES, "site"):
            (cluster.path / name).rename(cluster.path / f"{name}-volume")
            shutil.copytree(cluster.path / f"{name}-copy", cluster.path / name)
        monkeypatch.setenv("CACHE_DIRECTORY", str(cluster.path / "new-cache"))
    run_command(cluster, "site", "restore", "--yes")
    installed_key = rotate_pole_keys(cluster)
    with restart_nodes(cluster, ["n0"]):
        shutil.rmtree(cluster.path / "n0")
        (cluster.path / "n0-volume").rename(cluster.path / "n0")
    return installed_key
