import json
import shutil
import signal

import pytest

from polefuse.admin.cluster_client import ClusterClient
from polefuse.config import site_edits
from polefuse.config.configuration import Configuration
from polefuse.config.migration import plan_next_step
from polefuse.config.pole_file import load_pole_file
from tests.support.process_cluster import Cluster, find_free_port, read_events, wait_until

pytestmark = pytest.mark.processes

NEW_POLES = """name,intersection,sector,latitude,longitude,heading
NE,Wharf,Zone 0,37.9101,-122.6859,225
NE,Mesa,Hill,37.9151,-122.6959,180
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("administration"), 1, 1) as running:
        yield running


def test_revoked_token_loses_its_open_stream(cluster):
    url = cluster.get_urls()[0]
    token = cluster.run_command("keys", "add-token", "cabinet 7").stdout.strip()
    headers = {"Authorization": f"Bearer {token}"}
    with cluster.open_request(url, "/v1/intersections/0/results", headers) as response:
        events = read_events(response)
        assert "id" in next(events)
        cluster.run_command("keys", "revoke-token", "cabinet 7")
        (later_frame,) = cluster.receive_results(url, 0, 1)
        assert all(int(event.get("id", 0)) < later_frame for event in events)
    assert [cluster.fetch(url, "/v1/site", headers)[0] for url in cluster.get_urls()] == [401] * 3


def test_reissued_pole_key_differs(cluster):
    path = cluster.directory.get_pole_path(1)
    previous_key = load_pole_file(path).key
    cluster.run_command("keys", "revoke-pole", "P0-1")
    assert "pole 1: revoked" in cluster.run_command("keys", "list").stdout
    assert cluster.run_command("keys", "add-pole", "1").stdout.strip() == str(path)
    assert load_pole_file(path).key != previous_key


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("site", "drain-node", "n0"), "at least 3 nodes"),
        (("site", "set-budget", "0", "0"), "budget_mbit_s"),
        (("site", "set-budget", "Nowhere", "1"), "unknown sector 'Nowhere'"),
        (("site", "add-node", "n0", "127.0.0.1"), "node name 'n0'"),
        (("keys", "revoke-token", "admin"), "admin.token"),
    ],
)
def test_invalid_change_gets_one_line_and_changes_nothing(cluster, arguments, message):
    previous_site = cluster.site
    (line,) = cluster.run_command(*arguments, expected_status=2).stderr.splitlines()
    assert message in line
    assert cluster.site == previous_site


def test_node_that_was_down_fetches_the_new_budget(cluster, tmp_path):
    stale_site_path = shutil.copytree(cluster.directory.path, tmp_path / "site")
    cluster.kill_node("n2")
    cluster.run_command("site", "set-budget", "Zone 0", "4")
    cluster.start_node("n2", stale_site_path)
    cluster.wait_until_ready()

    def list_budgets():
        return [
            cluster.fetch_status(name)["sectors"][0]["state"]["budget_bytes"]
            for name in cluster.processes
        ]

    assert wait_until(lambda: list_budgets() == [50_000] * 3)


def test_node_with_an_old_site_directory_never_accepts_a_revoked_token(cluster, tmp_path):
    token = cluster.run_command("keys", "add-token", "temporary").stdout.strip()
    stale_site_path = shutil.copytree(cluster.directory.path, tmp_path / "site")
    cluster.kill_node("n1")
    cluster.run_command("keys", "revoke-token", "temporary")
    cluster.processes["n0"].send_signal(signal.SIGSTOP)
    cluster.start_node("n1", stale_site_path)
    url, headers = cluster.site.get_node("n1").get_api_url(), {"Authorization": f"Bearer {token}"}
    first_status, _ = wait_until(lambda: cluster.fetch(url, "/v1/site", headers))
    cluster.processes["n0"].send_signal(signal.SIGCONT)
    cluster.wait_until_ready()
    assert first_status == 401


def test_hand_edit_is_protected_until_it_is_applied(cluster):
    path = cluster.directory.site_path
    path.write_text(path.read_text().replace("Crossing 0", "Main <Street>"))
    assert "site apply" in cluster.run_command("site", "rebalance", expected_status=2).stderr
    cluster.run_command("site", "apply")
    topology = json.loads(cluster.fetch(cluster.get_urls()[1], "/v1/site")[1])
    assert topology["sectors"][0]["intersections"][0]["name"] == "Main <Street>"


def test_intersections_are_added_to_an_old_and_a_new_sector(cluster, tmp_path):
    (earlier_frame,) = cluster.receive_results(cluster.get_urls()[0], 0, 1)
    (tmp_path / "poles.csv").write_text(NEW_POLES)
    cluster.run_command("site", "add-intersections", tmp_path / "poles.csv")
    for sector, intersection, pole in ((0, 2, 8), (1, 3, 9)):
        (result,) = cluster.receive_results(cluster.get_urls(sector)[0], intersection, 1).values()
        assert json.loads(result)["intersection"] == intersection
        assert load_pole_file(cluster.directory.get_pole_path(pole)).sector == sector
    path = f"/v1/intersections/2/results/{earlier_frame}"
    assert cluster.fetch(cluster.get_urls()[0], path)[0] == 404


def test_history_survives_draining_one_node_and_replacing_a_dead_one(cluster):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 3)
    for name in ("n3", "n4"):
        cluster.run_command(
            "site", "add-node", name, "127.0.0.1", "--port", find_free_port(), "--workers", 1
        )
        refusal = cluster.run_command("site", "replace-node", "n2", name, expected_status=1)
        assert f"node {name} is down" in refusal.stderr
        cluster.start_node(name)
        cluster.wait_until_ready()
        if name == "n3":
            cluster.run_command("site", "drain-node", "n0")
            wait_until(lambda: cluster.fetch_status("n0")["sectors"] == [])
            cluster.kill_node("n0")
    replacement = ("site", "replace-node", "n1", "n4")
    assert (
        "is running" in cluster.run_command(*replacement, "--destroyed", expected_status=1).stderr
    )
    cluster.kill_node("n1")
    assert "pass --destroyed" in cluster.run_command(*replacement, expected_status=1).stderr
    cluster.run_command(*replacement, "--destroyed")
    cluster.kill_node("n2")
    for name in ("n3", "n4"):
        url = cluster.site.get_node(name).get_api_url()
        assert min(cluster.receive_results(url, 0, 1)) > max(results)
        for frame, expected in results.items():
            assert cluster.fetch_saved(url, f"/v1/intersections/0/results/{frame}") == expected


def test_stalled_move_blocks_neither_a_budget_cut_nor_replacing_the_dead_node(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        results = cluster.receive_results(cluster.get_urls()[0], 0, 3)
        for name in ("n3", "n4"):
            cluster.run_command(
                "site", "add-node", name, "127.0.0.1", "--port", find_free_port(), "--workers", 1
            )
        cluster.start_node("n4")
        cluster.wait_until_ready()
        # The state after n3 has died just behind the first step of `replace-node n0 n3`.
        step = plan_next_step(cluster.site, site_edits.replace_node(cluster.site, "n0", "n3"))
        configuration = Configuration(step, cluster.directory.load_access())
        ClusterClient(cluster.directory, "admin").push_configuration(step.nodes, configuration)
        cluster.run_command("site", "set-budget", "0", "4")
        wait_until(
            lambda: cluster.fetch_status("n1")["sectors"][0]["state"]["budget_bytes"] == 50_000
        )
        stalled = cluster.run_command("site", "replace-node", "n1", "n4", expected_status=1)
        assert "node n3 is down" in stalled.stderr
        cluster.run_command("site", "replace-node", "n3", "n4", "--destroyed")
        assert (cluster.site.sectors[0].node_ids, cluster.site.sectors[0].retiring) == (
            (1, 2, 4),
            (),
        )
        for name in ("n0", "n1", "n2"):
            cluster.kill_node(name)
        url = cluster.site.get_node("n4").get_api_url()
        for frame, expected in results.items():
            assert cluster.fetch_saved(url, f"/v1/intersections/0/results/{frame}") == expected
