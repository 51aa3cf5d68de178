"""Valid pole keys and tokens that must be accepted after a restore with an old site directory."""

import shutil
import subprocess
import sys

import pytest

from polefuse.config.access import derive_valid_keys
from polefuse.config.pole_file import load_pole_file
from polefuse.server.admin.administrator import Administrator
from tests.known_issues.marks import check_precondition
from tests.server.cluster import Cluster
from tests.server.test_histories import NAMES, restart_nodes
from tests.server.test_key_accidents import add_token
from tests.server.test_lost_changes import create_copies, install_copies
from tests.server.test_restored_admin_token import add_admin_token, wait_for_token_status

pytestmark = pytest.mark.processes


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


def test_repeated_rotation_readmits_the_installed_key(cluster):
    create_copies(cluster)
    installed_key = rotate_pole_keys(cluster)
    restore_copies(cluster)
    run_command(cluster, "keys", "rotate-poles", is_required=False)
    assert installed_key in fetch_valid_keys(cluster)


def test_second_restore_takes_over_keys_after_a_token_replacement(cluster):
    create_copies(cluster)
    installed_key = rotate_pole_keys(cluster)
    cluster.directory.get_token_path("admin").write_text(add_admin_token(cluster, "alice"))
    run_command(cluster, "keys", "revoke-token", "admin")
    later_access = cluster.directory.load_access()
    restore_copies(cluster)
    restored_access = cluster.directory.load_access()
    cluster.directory.save_access(later_access)
    run_command(cluster, "site", "restore", "--yes", is_required=False)
    if cluster.directory.load_access() == later_access:  # Commands refuse the given-up file.
        cluster.directory.save_access(restored_access)
    assert installed_key in fetch_valid_keys(cluster)


@pytest.mark.parametrize("has_other_change", [False, True])
def test_second_restore_after_a_token_replacement_undoes_no_change(cluster, has_other_change):
    old_tokens = [cluster.directory.load_token("admin"), add_token(cluster, "dashboard")]
    create_copies(cluster)
    later_token = add_admin_token(cluster, "alice")
    cluster.directory.get_token_path("admin").write_text(later_token)
    for name in ("admin", "dashboard"):
        run_command(cluster, "keys", "revoke-token", name)
    later_access = cluster.directory.load_access()
    restore_copies(cluster)
    if has_other_change:
        run_command(cluster, "keys", "revoke-pole", "id:0")
    cluster.directory.save_access(later_access)
    run_command(cluster, "site", "restore", "--yes", is_required=not has_other_change)
    wait_for_token_status(cluster, cluster.directory.load_token("admin"), 200)
    wait_for_token_status(cluster, later_token, 401 if has_other_change else 200)
    for token in old_tokens:
        wait_for_token_status(cluster, token, 401)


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


def test_key_rotated_after_a_restore_survives_a_returning_volume(cluster, monkeypatch):
    assert rotate_before_a_volume_returns(cluster, monkeypatch, 1) in fetch_valid_keys(cluster)
