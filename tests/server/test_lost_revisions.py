"""Decided revisions outlive the data directory of the only running node that had them."""

import errno
import shutil
from pathlib import Path

import pytest

from polefuse.server.admin.proposer import ConfigurationProposer
from tests.server.cluster import Cluster, wait_until
from tests.server.test_configuration_rounds import (
    INITIAL,
    MEMBERS,
    SITE,
    SPARES,
    ReliableCluster,
    change_budget,
    empty_data_directory,
)
from tests.server.test_key_accidents import add_token, fetch_token_statuses

LATEST = change_budget(change_budget(INITIAL, 5), 6)


@pytest.mark.processes
@pytest.mark.parametrize("has_later_change", [False, True])
def test_revocation_outlives_a_data_directory(tmp_path, has_later_change):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token = add_token(cluster, "cabinet")
        cluster.kill_node("n2")
        cluster.run_command("keys", "revoke-token", "cabinet")
        if has_later_change:
            cluster.run_command("site", "remove-poles", "id:1")
        for name in ("n0", "n1"):
            cluster.processes[name].terminate()
            cluster.processes.pop(name).wait()
        shutil.rmtree(tmp_path / "n1")
        for name in ("n1", "n2"):
            cluster.start_node(name)

        def is_revoked():
            statuses = fetch_token_statuses(cluster, "n1", token)
            assert 200 not in statuses
            return statuses == fetch_token_statuses(cluster, "n2", token) == {401}

        wait_until(is_revoked)
        assert cluster.fetch_status("n2")["site_revision"] == cluster.site.revision


def lose_revisions(path, node):
    cluster = ReliableCluster(path, 0)
    (path / str(node)).mkdir(exist_ok=True)
    cluster.restart_node(node)
    cluster.push_configuration([SITE.get_node(node)], LATEST)
    cluster.stores[node].save_configuration()
    empty_data_directory(cluster, node)
    cluster.restart_node(node)  # The first start must not have replaced the host's copy.
    assert cluster.stores[node].has_lost_revisions
    assert cluster.stores[node].configuration == INITIAL
    return cluster


@pytest.mark.parametrize(("node", "expected"), [(MEMBERS[0], LATEST), (SPARES[0], INITIAL)])
def test_only_a_voter_recovers_lost_revisions(tmp_path, node, expected):
    cluster = lose_revisions(tmp_path, node)
    cluster.stores[node].recover_lost_revisions()
    cluster.stores[node].save_configuration()
    cluster.restart_node(node)
    store = cluster.stores[node]
    assert (store.configuration, store.has_lost_revisions) == (expected, False)


@pytest.mark.parametrize("successor", [INITIAL, change_budget(INITIAL, 5)])
def test_revisions_that_a_round_gave_up_are_not_recovered(tmp_path, successor):
    cluster = lose_revisions(tmp_path, MEMBERS[0])
    assert ConfigurationProposer(cluster, INITIAL, MEMBERS).decide_successor(successor) == successor
    cluster.restart_node(MEMBERS[0])
    cluster.stores[MEMBERS[0]].recover_lost_revisions()
    assert cluster.stores[MEMBERS[0]].configuration == INITIAL


def test_given_up_copy_that_cannot_be_deleted_is_not_recovered(tmp_path, monkeypatch):
    def fail_deletion(path, missing_ok=False, unlink=Path.unlink):
        if path.parent.name == "configurations":
            raise OSError(errno.EROFS, "Read-only file system")
        unlink(path, missing_ok)

    cluster = lose_revisions(tmp_path, MEMBERS[0])
    monkeypatch.setattr(Path, "unlink", fail_deletion)
    assert ConfigurationProposer(cluster, INITIAL, MEMBERS).decide_successor(INITIAL) == INITIAL
    cluster.restart_node(MEMBERS[0])
    cluster.stores[MEMBERS[0]].recover_lost_revisions()
    assert cluster.stores[MEMBERS[0]].configuration == INITIAL
