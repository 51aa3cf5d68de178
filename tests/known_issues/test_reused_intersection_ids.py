"""An intersection that a restore has forgotten, and whose ID is assigned again."""

import shutil

import pytest

from polefuse.admin.administrator import Administrator
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.given_up_epochs import write_intersection_table
from tests.support.server.histories import NAMES, restart_nodes
from tests.support.server.lost_changes import create_copies, install_copies


def add_intersection(cluster, name, offset_deg):
    table = write_intersection_table(cluster, name, offset_deg)
    cluster.run_command("site", "add-intersections", table)
    return cluster.site.get_intersection(name).id


@pytest.mark.processes
@mark_known_issue("a read selects the row of an outcome by ID alone", is_deterministic=False)
def test_new_intersection_has_no_results_of_a_forgotten_intersection(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        reused_id = add_intersection(cluster, "Elm", 0.01)
        cluster.run_command("site", "set-budget", 0, 15)
        url = cluster.site.get_node("n0").get_api_url()
        frame = min(cluster.receive_results(url, reused_id, 40))
        with restart_nodes(cluster):
            for name in (*NAMES, "site"):
                (tmp_path / name).rename(tmp_path / f"{name}-volume")
                shutil.copytree(tmp_path / f"{name}-copy", tmp_path / name)
        cluster.run_command("site", "restore", "--yes")
        check_precondition(add_intersection(cluster, "Oak", 0.02) == reused_id, "the ID is reused")
        with restart_nodes(cluster, ["n0"]):
            shutil.rmtree(tmp_path / "n0")
            (tmp_path / "n0-volume").rename(tmp_path / "n0")
        wait_until(lambda: cluster.fetch(url, f"/v1/intersections/0/results/{frame}")[0] == 200)
        assert cluster.fetch(url, f"/v1/intersections/{reused_id}/results/{frame}")[0] != 200


@pytest.mark.processes
@mark_known_issue("an intersection that has only poles of init counts as one of init")
def test_limited_token_reads_no_new_intersection_with_only_moved_poles(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        reused_id = add_intersection(cluster, "Elm", 0.01)
        cluster.run_command("keys", "add-token", "elm", "--intersection", "Elm")
        later_access = cluster.directory.load_access()
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        check_precondition(add_intersection(cluster, "Oak", 0.02) == reused_id, "the ID is reused")
        oak = cluster.site.get_intersection("Oak")
        position = ("--latitude", oak.latitude, "--longitude", oak.longitude)
        cluster.run_command("site", "move-pole", "id:0", "--intersection", "Oak", *position)
        cluster.run_command("site", "remove-poles", *(pole.name for pole in oak.poles))
        cluster.directory.save_access(later_access)
        cluster.run_command("site", "restore", "--yes")
        tokens = Administrator(cluster.directory, print).enforced_access.tokens
        assert "elm" not in {item.name for item in tokens}
