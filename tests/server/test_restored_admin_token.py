"""A restore from backups whose only admin token was revoked afterwards."""

import pytest
from typer.testing import CliRunner

from polefuse.admin import token_replacement
from polefuse.admin.cluster_client import ClusterClient
from polefuse.cli import site
from tests.support.server import restored_admin_token
from tests.support.server.histories import NAMES
from tests.support.server.interrupted_commands import Interruption
from tests.support.server.key_accidents import fetch_token_statuses
from tests.support.server.lost_changes import create_copies, install_copies
from tests.support.server.restored_admin_token import add_admin_token, wait_for_token_status

cluster = restored_admin_token.cluster

pytestmark = pytest.mark.processes


def install_old_copies(cluster, is_token_replaced=True):
    """Return the admin token of the copies."""
    create_copies(cluster)
    if is_token_replaced:
        cluster.directory.get_token_path("admin").write_text(add_admin_token(cluster, "alice"))
        cluster.run_command("keys", "revoke-token", "admin")
    install_copies(cluster, (*NAMES, "site"))
    return cluster.directory.load_token("admin")


def assert_replaced_token(cluster, revoked_token):
    cluster.wait_until_ready()
    wait_for_token_status(cluster, revoked_token, 401)
    wait_for_token_status(cluster, cluster.directory.load_token("admin"), 200)
    assert cluster.directory.get_token_path("admin").stat().st_mode & 0o777 == 0o600
    assert not cluster.directory.pending_token_path.exists()
    cluster.run_command("keys", "revoke-pole", "id:0")


@pytest.mark.parametrize("is_token_replaced", [False, True])
def test_adding_an_admin_token_after_a_restore_succeeds(cluster, is_token_replaced):
    old_token = install_old_copies(cluster, is_token_replaced)
    message = cluster.run_command("site", "restore", "--yes").stderr
    cluster.wait_until_ready()
    assert ("was revoked" in message) == is_token_replaced
    wait_for_token_status(cluster, old_token, 401 if is_token_replaced else 200)
    token = add_admin_token(cluster, "bob")
    assert fetch_token_statuses(cluster, "n0", token) == {200}
    cluster.run_command("keys", "revoke-pole", "id:0")


def test_adding_an_admin_token_before_a_restore_replaces_the_revoked_one(cluster):
    revoked_token = install_old_copies(cluster)
    token = add_admin_token(cluster, "bob")
    cluster.run_command("site", "restore", "--yes")
    assert_replaced_token(cluster, revoked_token)
    wait_for_token_status(cluster, token, 200)


@pytest.mark.parametrize("step", ["request_votes", "push_configuration", "fetch_statuses"])
def test_restore_that_is_interrupted_in_the_replacement_can_be_repeated(cluster, step):
    """fetch_statuses follows only after the nodes have adopted the token, which is not renamed."""
    revoked_token, method = install_old_copies(cluster), getattr(ClusterClient, step)

    def call_or_interrupt(*arguments):
        if cluster.directory.pending_token_path.exists():
            raise Interruption
        return method(*arguments)

    arguments = ["restore", "--yes", "--site", str(cluster.directory.path)]
    with pytest.MonkeyPatch.context() as patch, pytest.raises(Interruption):
        patch.setattr(ClusterClient, step, call_or_interrupt)
        patch.setattr("polefuse.admin.administrator.install_pending_token", lambda *_: False)
        CliRunner().invoke(site.command, arguments, catch_exceptions=False)
    cluster.run_command("site", "restore", "--yes")
    assert_replaced_token(cluster, revoked_token)


def test_restore_resumes_service_if_the_replacement_cannot_be_saved(cluster, monkeypatch):
    revoked_token = install_old_copies(cluster)

    def refuse_write(*_):
        raise PermissionError(13, "Permission denied")

    monkeypatch.setattr(token_replacement, "replace_file", refuse_write)
    arguments = ["restore", "--yes", "--site", str(cluster.directory.path)]
    result = CliRunner().invoke(site.command, arguments, catch_exceptions=False)
    assert result.exit_code == 0 and "is revoked" in result.output
    cluster.wait_until_ready()
    cluster.run_command("site", "restore", "--yes")
    assert_replaced_token(cluster, revoked_token)
