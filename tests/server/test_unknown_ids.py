"""Requests for IDs, tokens and settings that a node does not know."""

import shutil

import pytest

from polefuse.admin.cluster_client import ClusterClient
from polefuse.admin.connection import SiteConnection
from polefuse.admin.site_status import fetch_site_summary
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.votes import Proposal
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.configuration_rounds import change_budget
from tests.support.server.histories import restart_nodes
from tests.support.server.intersection_tables import write_intersection_table
from tests.support.server.key_accidents import add_token, fetch_token_statuses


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


@pytest.mark.processes
def test_unchanged_site_is_not_confirmed_beside_an_interrupted_change(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        client, node = ClusterClient(cluster.directory, "admin"), cluster.site.nodes[0]
        base = client.fetch_configuration(node)
        proposal = Proposal(base.compute_checksum(), (1, 0), change_budget(base, 5))
        client.request_votes([node], proposal)
        assert "came first" in cluster.run_command("site", "apply", expected_status=1).stderr


@pytest.mark.processes
def test_removed_node_does_not_answer_for_the_new_node_at_its_address(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        command = ("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
        cluster.run_command(*command)
        cluster.start_node("n3")
        cluster.wait_until_ready()
        cluster.run_command("site", "remove-node", "n3")
        cluster.run_command(*command)
        assert "ID 3 answers" in cluster.run_command("status", expected_status=1).stdout


@pytest.mark.processes
def test_old_directory_learns_the_site_from_a_new_node_at_a_known_address(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        command = ("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
        cluster.run_command(*command)
        old_directory = SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "old"))
        cluster.run_command("site", "remove-node", "n3")
        cluster.run_command(*command)
        cluster.start_node("n3")
        cluster.wait_until_ready()
        for name in ("n0", "n1", "n2"):
            cluster.kill_node(name)
        assert SiteConnection(old_directory, print).site == cluster.directory.load_site()
        assert fetch_site_summary(old_directory).nodes[-1].state != "unreachable"
