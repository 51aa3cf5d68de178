"""Decided revisions outlive the data directory of the only running node that had them."""

import shutil

import pytest

from polefuse.server.configuration.store import ConfigurationStore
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


@pytest.mark.processes
def test_peer_that_has_met_a_node_with_an_empty_disk_never_serves_the_token(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token = lose_revocation(cluster)
        log_path = tmp_path / "n2.log"
        log_path.unlink()
        cluster.start_node("n2")
        wait_until(lambda: cluster.fetch_status("n2").get("sectors"))
        cluster.start_node("n1")
        wait_until(lambda: "peer_connected" in log_path.read_text(), interval_s=0.001)

        def is_recovered():
            assert fetch_token_statuses(cluster, "n2", token) <= {401, 503}
            assert fetch_token_statuses(cluster, "n1", token) <= {401, 503}
            revision = cluster.fetch_status("n2").get("access_revision")
            return revision == cluster.directory.load_access().revision

        wait_until(is_recovered)
        assert fetch_token_statuses(cluster, "n2", token) == {401}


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


@pytest.mark.parametrize("node", [MEMBERS[0], SPARES[0]])
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_node_starts_from_the_revisions_of_its_host(tmp_path, node, is_rolled_back):
    cluster, path = ReliableCluster(tmp_path, 0), tmp_path / f"{node}/configuration.json"
    path.parent.mkdir(exist_ok=True)
    cluster.restart_node(node)
    snapshot = path.read_bytes()
    cluster.push_configuration([SITE.get_node(node)], LATEST)
    if is_rolled_back:
        path.write_bytes(snapshot)
        cluster.restart_node(node)
    else:
        empty_data_directory(cluster, node)
    assert cluster.stores[node].configuration == LATEST
    shutil.rmtree(tmp_path / f"host-{node}")
    cluster.restart_node(node)
    assert cluster.stores[node].configuration == LATEST


def test_unwritable_host_directory_is_reported_and_blocks_no_change(tmp_path):
    (tmp_path / "host").touch()
    store = ConfigurationStore(tmp_path, 0, INITIAL, tmp_path / "host")
    assert "cannot write to its host directory" in store.files.host_problem
    store.adopt_configuration(LATEST)
    store.save_configuration()
    (tmp_path / "host").unlink()
    store.save_configuration()
    assert not store.files.host_problem
    assert ConfigurationStore(tmp_path, 0, INITIAL, tmp_path / "new").configuration == LATEST
