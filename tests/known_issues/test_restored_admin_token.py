"""A restore from backups whose only admin token was revoked afterwards."""

import shutil

import pytest

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.server.cluster import Cluster
from tests.server.test_histories import NAMES
from tests.server.test_key_accidents import fetch_token_statuses
from tests.server.test_lost_changes import create_copies, install_copies

pytestmark = pytest.mark.processes

KNOWN_ISSUE = mark_known_issue("the new admin token ends the exemption of the command's own token")


def add_admin_token(cluster, name):
    return cluster.run_command("keys", "add-token", name, "--admin").stdout.strip()


@pytest.mark.parametrize("is_token_replaced", [False, pytest.param(True, marks=KNOWN_ISSUE)])
def test_adding_an_admin_token_after_a_restore_succeeds(tmp_path, is_token_replaced):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        try:
            create_copies(cluster)
            if is_token_replaced:
                token = add_admin_token(cluster, "alice")
                (cluster.directory.path / "admin/admin.token").write_text(token)
                cluster.run_command("keys", "revoke-token", "admin")
            install_copies(cluster, (*NAMES, "site"))
            cluster.run_command("site", "restore", "--yes")
            cluster.wait_until_ready()
        except AssertionError as error:
            check_precondition(False, f"the site is restored: {error}")
        token = add_admin_token(cluster, "bob")
        assert fetch_token_statuses(cluster, "n0", token) == {200}
        cluster.run_command("keys", "revoke-pole", "id:0")
