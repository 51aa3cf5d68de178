"""Valid pole keys and tokens that must be accepted after a restore with an old site directory."""

import pytest

from tests.support.server import restored_credentials
from tests.support.server.key_accidents import add_token
from tests.support.server.lost_changes import create_copies
from tests.support.server.restored_admin_token import add_admin_token, wait_for_token_status
from tests.support.server.restored_credentials import (
    fetch_valid_keys,
    restore_copies,
    rotate_before_a_volume_returns,
    rotate_pole_keys,
    run_command,
)

cluster = restored_credentials.cluster

pytestmark = pytest.mark.processes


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


def test_key_rotated_after_a_restore_survives_a_returning_volume(cluster, monkeypatch):
    assert rotate_before_a_volume_returns(cluster, monkeypatch, 1) in fetch_valid_keys(cluster)
