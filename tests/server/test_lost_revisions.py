"""Decided revisions outlive the data directory of the only running node that had them."""

import contextlib
import errno
import shutil
import sys
from pathlib import Path

import pytest

from polefuse.admin.proposer import ConfigurationProposer
from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.configuration_rounds import (
    INITIAL,
    MEMBERS,
    SITE,
    SPARES,
    ReliableCluster,
    change_budget,
    empty_data_directory,
)
from tests.support.server.key_accidents import add_token, fetch_token_statuses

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
        # n2 ends its open requests between hearing of the newer access list and adopting it.
        site_revision = wait_until(lambda: cluster.fetch_status("n2").get("site_revision"), 15)
        assert site_revision == cluster.site.revision


# A node recovers its lost revisions only once the file NODE.recover exists, and a newer list is
# overdue later. A worker that has evaluated an announcement creates the file NODE.informed.
NODE_PROGRAM = """
import runpy, sys
from pathlib import Path
from polefuse.server.runtime import worker

def run_checks(gossip, run=worker.ConfigurationGossip.run_checks):
    run(gossip)
    if gossip._announcements:
        Path(sys.argv[sys.argv.index("--data") + 1] + ".informed").touch()

def check_lost_revisions(instance, check=worker._Worker._check_lost_revisions):
    if Path(sys.argv[sys.argv.index("--data") + 1] + ".recover").exists():
        check(instance)
    else:
        instance._synchronizer._served_tag = None

worker.ConfigurationGossip.run_checks = run_checks
worker._Worker._check_lost_revisions = check_lost_revisions
worker._MAX_OUTDATED_CHECKS *= 3
runpy.run_module("polefuse", run_name="__main__")
"""


def lose_revocation(cluster):
    """Stop all nodes, and return a token whose revocation n2 missed and n1 lost."""
    token = add_token(cluster, "cabinet")
    cluster.kill_node("n2")
    cluster.run_command("keys", "revoke-token", "cabinet")
    for name in ("n0", "n1"):
        cluster.processes[name].terminate()
        cluster.processes.pop(name).wait()
    shutil.rmtree(cluster.path / "n1")
    return token


def start_nodes_without_recovery(cluster):
    """Start n2, then n1, and wait until n2 has evaluated an announcement of n1."""
    cluster.node_command = (sys.executable, "-c", NODE_PROGRAM, "serve")
    cluster.start_node("n2")
    wait_until(lambda: cluster.fetch_status("n2").get("sectors"))
    cluster.start_node("n1")
    wait_until((cluster.path / "n2.informed").exists)


@pytest.mark.processes
def test_peer_of_a_node_with_a_lost_revocation_does_not_serve_the_token(tmp_path, monkeypatch):
    monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "cache"))
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token = lose_revocation(cluster)
        # The merged revocations would give n2 the answer before n1 recovers its revision.
        shutil.rmtree(tmp_path / "cache/forks")
        start_nodes_without_recovery(cluster)
        with contextlib.suppress(ConnectionError):
            assert fetch_token_statuses(cluster, "n2", token) == {503}
        wait_until(lambda: fetch_token_statuses(cluster, "n2", token) == {503})
        (tmp_path / "n1.recover").touch()
        wait_until(lambda: fetch_token_statuses(cluster, "n2", token) == {401})


@pytest.mark.processes
def test_informed_peer_of_a_node_with_an_intact_cache_never_serves_the_token(tmp_path, monkeypatch):
    monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "cache"))
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token = lose_revocation(cluster)
        start_nodes_without_recovery(cluster)

        def is_revoked():
            statuses = fetch_token_statuses(cluster, "n2", token)
            assert statuses <= {401, 503}
            return statuses == {401}

        def is_recovered():
            assert fetch_token_statuses(cluster, "n1", token) <= {401, 503}
            revision = cluster.fetch_status("n2").get("access_revision")
            return is_revoked() and revision == cluster.directory.load_access().revision

        wait_until(is_revoked)
        (tmp_path / "n1.recover").touch()
        wait_until(is_recovered)


@pytest.mark.processes
def test_node_that_starts_beside_a_recovering_peer_never_serves_the_token(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token = add_token(cluster, "cabinet")
        cluster.kill_node("n2")
        cluster.run_command("keys", "revoke-token", "cabinet")
        for name in ("n0", "n1"):
            cluster.processes[name].terminate()
            cluster.processes.pop(name).wait()
        shutil.rmtree(tmp_path / "n1")
        cluster.start_node("n1")
        cluster.wait_until_ready("/healthz")
        cluster.start_node("n2")
        assert wait_until(lambda: fetch_token_statuses(cluster, "n2", token) - {503}) == {401}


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
