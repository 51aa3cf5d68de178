"""Requests for IDs, tokens and settings that a node does not know."""

import shutil

import pytest

from tests.server.cluster import Cluster, wait_until
from tests.server.test_given_up_epochs import write_intersection_table
from tests.server.test_histories import restart_nodes
from tests.server.test_key_accidents import add_token, fetch_token_statuses


@pytest.mark.processes
def test_node_that_may_have_missed_an_addition_answers_503(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        current_url, _, stale_url = (node.get_api_url() for node in cluster.site.nodes)
        cluster.kill_node("n2")
        table = write_intersection_table(cluster, "Elm", 0.01)
        cluster.run_command("site", "add-intersections", table)
        frame, result = cluster.receive_results(current_url, 2, 1).popitem()
        assert cluster.fetch(current_url, "/v1/intersections/3")[0] == 404
        paths = (
            f"/v1/intersections/2/results/{frame}",
            f"/v1/intersections/2/history?first_frame={frame}&last_frame={frame}",
            "/v1/sectors/0/results?intersections=2",
            "/v1/sectors/1/results",
        )
        with restart_nodes(cluster, ("n0", "n1")):
            cluster.start_node("n2")
            wait_until(lambda: cluster.fetch_status("n2").get("sectors"))
            assert [cluster.fetch(stale_url, path)[0] for path in paths] == [503] * len(paths)
        assert cluster.fetch_saved(stale_url, paths[0]) == result
        wait_until(lambda: cluster.fetch(stale_url, "/v1/intersections/3")[0] == 404)


@pytest.mark.processes
def test_node_that_may_have_missed_a_new_token_answers_503(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        cluster.kill_node("n2")
        token = add_token(cluster, "cabinet")
        assert fetch_token_statuses(cluster, "n0", token + "x") == {401}
        with restart_nodes(cluster, ("n0", "n1")):
            cluster.start_node("n2")
            wait_until(lambda: cluster.fetch_status("n2").get("sectors"))
            assert fetch_token_statuses(cluster, "n2", token) == {503}
        assert wait_until(lambda: fetch_token_statuses(cluster, "n2", token) - {503}) == {200}
        cluster.wait_until_ready()
        cluster.run_command("keys", "revoke-token", "cabinet")
        for name in ("n0", "n1"):
            cluster.kill_node(name)
        wait_until(lambda: fetch_token_statuses(cluster, "n2", token + "x") == {503})
        assert fetch_token_statuses(cluster, "n2", token) == {401}


@pytest.mark.processes
def test_change_that_a_stale_node_already_has_needs_a_quorum(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        budget_mbit_s = cluster.site.sectors[0].budget_mbit_s
        command = ("site", "set-budget", 0, budget_mbit_s, "--site", cluster.installed_path)
        cluster.kill_node("n2")
        cluster.run_command(*command)
        cluster.run_command("site", "set-budget", 0, 2 * budget_mbit_s)
        for name in ("n0", "n1"):
            cluster.kill_node(name)
        cluster.start_node("n2")
        cluster.wait_until_ready("/healthz")
        assert "too few voters" in cluster.run_command(*command, expected_status=1).stderr
