"""Moves that a failure, another command or a restore comes into, on real nodes."""

import json
import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.histories import HistoryOperator
from polefuse.admin.site_changes import change_site
from polefuse.config import site_edits
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.histories import is_listening, restart_nodes

pytestmark = pytest.mark.processes


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, 1, 1) as running:
        running.run_command(
            "site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1
        )
        running.start_node("n3")
        running.wait_until_ready()
        yield running


def test_repeated_commands_fail_while_the_node_is_still_a_member(cluster):
    connection = SiteConnection(cluster.directory, print)
    commit_configuration = connection.commit_configuration

    def kill_node_and_commit(*arguments):
        cluster.kill_node("n1")
        commit_configuration(*arguments)
        raise InterruptedError

    connection.commit_configuration = kill_node_and_commit
    with pytest.raises(InterruptedError):
        change_site(connection, site_edits.set_drained(connection.site, "n2", True))
    for arguments in (("drain-node", "n2"), ("remove-node", "n2"), ("apply",)):
        cluster.run_command("site", "pull")
        assert "n1 is down" in cluster.run_command("site", *arguments, expected_status=1).stderr
    cluster.run_command("site", "set-budget", "0", 9)
    summary = json.loads(cluster.run_command("status", "--json", expected_status=1).stdout)
    stopped_counts = {loss["lost"]: loss["stopped_sector_count"] for loss in summary["losses"]}
    assert stopped_counts == {"node n0": 1, "node n2": 1, "node n3": 0}
    cluster.start_node("n1")
    cluster.wait_until_ready()
    cluster.run_command("site", "remove-node", "n2")
    assert cluster.site.removed_node_ids == (2,)


@pytest.mark.parametrize("finishes_move", [False, True])
def test_replacement_survives_a_second_administrators_command(cluster, tmp_path, finishes_move):
    options = ("--site", shutil.copytree(cluster.directory.path, tmp_path / "second"))
    commands = [("remove-poles", "id:1"), *[("pull",), ("apply",)] * finishes_move]

    def run_other_commands(message):
        while commands:
            cluster.run_command("site", *commands.pop(0), *options)

    connection = SiteConnection(cluster.directory, run_other_commands)
    change_site(connection, site_edits.replace_node(connection.site, "n2", "n3"))
    site = cluster.directory.load_site()
    assert [node.name for node in site.nodes] == ["n0", "n1", "n3"]
    assert (site.sectors[0].retiring, site.sectors[0].removed_pole_ids) == ((), (1,))
    assert cluster.fetch_status("n3")["site_revision"] == site.revision


@pytest.mark.parametrize("command", ["drain-node", "remove-node"])
def test_restore_repeats_a_move_that_the_copies_predate(cluster, command):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 30)
    for name in ("n0", "n1", "n2"):
        options = ("--data", cluster.path / name, "--output", cluster.path / f"{name}-copy")
        cluster.run_command("backup", *options)
    cluster.run_command("site", command, "n2")
    if command == "remove-node":
        cluster.kill_node("n2")
    with restart_nodes(cluster, list(cluster.processes)):
        for name in ("n0", "n1", "n2", "n3"):
            shutil.rmtree(cluster.path / name)
            if name != "n3":
                (cluster.path / f"{name}-copy").rename(cluster.path / name)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    cluster.run_command("site", "apply")
    assert cluster.site.sectors[0].retiring == ()
    cluster.kill_node("n0")
    url, frame = cluster.site.get_node("n3").get_api_url(), min(results)
    wait_until(lambda: cluster.receive_results(url, 0, 3))
    assert cluster.fetch_saved(url, f"/v1/intersections/0/results/{frame}") == results[frame]


@pytest.mark.parametrize("options", [(), ("--without-data",)])
def test_restore_uses_the_backup_of_a_former_member(cluster, options):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 30)
    cluster.run_command("backup", "--data", cluster.path / "n2", "--output", cluster.path / "copy")
    cluster.run_command("site", "drain-node", "n2")
    with restart_nodes(cluster, list(cluster.processes)):
        for name in ("n0", "n1", "n2", "n3"):
            shutil.rmtree(cluster.path / name)
        (cluster.path / "copy").rename(cluster.path / "n2")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes", *options)
    cluster.run_command("site", "apply")
    cluster.kill_node("n2")
    url, frame = cluster.site.get_node("n3").get_api_url(), min(results)
    assert cluster.fetch_saved(url, f"/v1/intersections/0/results/{frame}") == results[frame]


def test_restore_uses_the_newer_backup_of_a_temporary_member(cluster):
    def back_up_node(name):
        options = ("--data", cluster.path / name, "--output", cluster.path / f"{name}-copy")
        cluster.run_command("backup", *options)

    cluster.receive_results(cluster.get_urls()[0], 0, 30)
    for name in ("n0", "n1", "n2"):
        back_up_node(name)
    cluster.run_command("site", "drain-node", "n2")
    results = cluster.receive_results(cluster.get_urls()[0], 0, 5)
    back_up_node("n3")
    cluster.run_command("site", "undrain-node", "n2")
    cluster.run_command("site", "drain-node", "n3")
    with restart_nodes(cluster, list(cluster.processes)):
        for name in ("n0", "n1", "n2", "n3"):
            shutil.rmtree(cluster.path / name)
            (cluster.path / f"{name}-copy").rename(cluster.path / name)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    cluster.run_command("site", "apply")
    cluster.kill_node("n3")
    for frame, expected in results.items():
        path = f"/v1/intersections/0/results/{frame}"
        assert cluster.fetch_saved(cluster.get_urls()[0], path) == expected


def test_restore_uses_the_history_of_a_former_member_that_keeps_running(cluster):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 30)
    cluster.run_command("site", "drain-node", "n2")
    with restart_nodes(cluster, ("n0", "n1", "n3")):
        for name in ("n0", "n1", "n3"):
            shutil.rmtree(cluster.path / name / "sector-0")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    cluster.run_command("site", "apply")
    url, frame = cluster.site.get_node("n3").get_api_url(), min(results)
    assert cluster.fetch_saved(url, f"/v1/intersections/0/results/{frame}") == results[frame]


def test_restore_recalls_no_node_with_another_history(cluster):
    cluster.receive_results(cluster.get_urls()[0], 0, 30)
    cluster.run_command("site", "drain-node", "n2")
    cluster.kill_node("n2")
    with restart_nodes(cluster, ("n0", "n1", "n3")):
        for name in ("n0", "n1", "n3"):
            shutil.rmtree(cluster.path / name / "sector-0")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes", "--without-data")
    cluster.start_node("n2")
    wait_until(lambda: "its data directory is of" in str(is_listening(cluster, "n2")))
    cluster.run_command("site", "restore", "--keep-credentials", "--yes", expected_status=1)
    cluster.run_command("site", "pull")
    assert cluster.site.sectors[0].retiring == ()


class UninformedOperator(HistoryOperator):
    """Sees replicas that still expect to get their missing frames from each other."""

    def _wait_for_replicas(self, list_pending):
        def list_without_uncertainty(statuses):
            replicas = statuses[0].items()
            return list_pending(
                {0: {name: replace(item, uncertain_frame_count=0) for name, item in replicas}}
            )

        return super()._wait_for_replicas(list_without_uncertainty)


@pytest.mark.parametrize("is_destroyed", [False, True])
def test_restore_waits_for_a_former_member_that_is_still_retiring(cluster, is_destroyed):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 30)
    connection = SiteConnection(cluster.directory, print)
    commit_configuration = connection.commit_configuration

    def commit_and_interrupt(*arguments):
        commit_configuration(*arguments)
        raise InterruptedError

    connection.commit_configuration = commit_and_interrupt
    with pytest.raises(InterruptedError):
        change_site(connection, site_edits.set_drained(connection.site, "n2", True))
    cluster.run_command("site", "pull")

    def fetch_replica_status(name):
        node = cluster.site.get_node(name)
        return connection.fetch_view().get_sector_status(node.id, 0).replication

    wait_until(lambda: fetch_replica_status("n2").is_retired)
    cluster.kill_node("n2")
    with restart_nodes(cluster, ("n0", "n1", "n3")):
        for history_path in cluster.path.glob("n[013]/sector-0/history-*"):
            history_path.unlink()
    site, frame = cluster.directory.load_site(), min(results)
    urls = [site.get_node(name).get_api_url() for name in ("n0", "n1", "n3")]
    path = f"/v1/intersections/0/results/{frame}"

    def has_uncertain_frames():
        assert {cluster.fetch(url, path)[0] for url in urls} == {503}
        return fetch_replica_status("n0").uncertain_frame_count

    cluster.wait_until_ready()
    wait_until(has_uncertain_frames)
    with pytest.raises(ClusterError, match="former replica on node n2 must run"):
        HistoryOperator(cluster.directory, site, site.sectors, 5).restore_sectors(False)
    assert has_uncertain_frames()
    with pytest.raises(ClusterError, match="lacks frames on every replica"):
        UninformedOperator(cluster.directory, site, site.sectors, 2).restore_sectors(False)
    if is_destroyed:
        cluster.run_command("site", "remove-node", "n2", "--destroyed")
        cluster.run_command("site", "restore", "--keep-credentials", "--yes")
        assert {cluster.fetch(url, path)[0] for url in urls} == {410}
    else:
        cluster.start_node("n2")
        cluster.run_command("site", "restore", "--keep-credentials", "--yes")
        assert cluster.fetch_saved(urls[0], path) == results[frame]
