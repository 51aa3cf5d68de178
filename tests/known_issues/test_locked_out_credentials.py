"""Valid pole keys and tokens that are refused after a restore with an old site directory."""

import pytest

from polefuse.admin.administrator import Administrator
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.server import restored_credentials
from tests.support.server.forgotten_poles import add_pole
from tests.support.server.lost_changes import create_copies
from tests.support.server.restored_credentials import (
    fetch_valid_keys,
    restore_copies,
    rotate_before_a_volume_returns,
    run_command,
)

pytestmark = pytest.mark.processes
cluster = restored_credentials.cluster


@mark_known_issue("one pole with a key_salt makes its intersection count as added since init")
def test_second_restore_keeps_the_token_of_an_initial_intersection_with_an_added_pole(cluster):
    add_pole(cluster, "added")
    create_copies(cluster)
    run_command(cluster, "keys", "add-token", "cabinet", "--intersection", "id:0")
    run_command(cluster, "keys", "add-token", "dashboard")
    later_access = cluster.directory.load_access()
    restore_copies(cluster)
    cluster.directory.save_access(later_access)
    run_command(cluster, "site", "restore", "--yes")
    names = {item.name for item in Administrator(cluster.directory, print).enforced_access.tokens}
    check_precondition("dashboard" in names, "the second restore has taken over access.json")
    assert "cabinet" in names


@mark_known_issue("a rotation adds 1 to the key generation, which stays below that of add-pole")
def test_rotated_key_survives_a_volume_with_two_reissued_keys(cluster, monkeypatch):
    assert rotate_before_a_volume_returns(cluster, monkeypatch, 2) in fetch_valid_keys(cluster)
