"""Concurrent commands, edited site files and deleted segments on real nodes."""

import json
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from polefuse.admin import site_changes
from polefuse.admin.connection import SiteConnection
from polefuse.admin.site_changes import change_site
from polefuse.config import site_edits
from polefuse.config.site import Replica
from polefuse.config.site_directory import SiteDirectory
from tests.support.process_cluster import Cluster, find_free_port, wait_until

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("accidents"), 1, 1) as running:
        yield running


def fetch_sector(cluster, name):
    return cluster.fetch_status(name)["sectors"][0]["state"]


def test_concurrent_commands_are_serialized_or_refused(cluster):
    command = [
        sys.executable,
        "-m",
        "polefuse",
        "site",
        "set-budget",
        "--site",
        cluster.directory.path,
    ]
    processes = {
        budget: subprocess.Popen([*command, "0", str(budget)], stderr=subprocess.PIPE, text=True)
        for budget in (4, 8, 12)
    }
    errors = {budget: process.communicate()[1] for budget, process in processes.items()}
    applied = [budget for budget, process in processes.items() if process.returncode == 0]
    assert all("was not applied" in errors[budget] for budget in errors.keys() - applied)
    statuses = list(map(cluster.fetch_status, cluster.processes))
    assert len({status["configuration_checksum"] for status in statuses}) == 1
    assert statuses[0]["site_revision"] == 1 + len(applied)
    assert fetch_sector(cluster, "n0")["budget_bytes"] / 12_500 in applied


def test_command_that_finishes_last_keeps_a_later_revision_in_the_site_directory(
    cluster, monkeypatch
):
    first = SiteConnection(cluster.directory, print)
    apply_steps = site_changes._apply_steps

    def apply_steps_before_another_command(*arguments):
        apply_steps(*arguments)
        cluster.run_command("site", "set-budget", 0, 7)
        cluster.run_command("keys", "add-token", "later")

    monkeypatch.setattr(site_changes, "_apply_steps", apply_steps_before_another_command)
    change_site(first, site_edits.set_budget(first.site, "0", 6))
    assert cluster.directory.load_site().sectors[0].budget_mbit_s == 7
    assert cluster.directory.load_access().tokens[-1].name == "later"


def test_spare_nodes_with_an_edited_file_adopt_the_configuration_in_use(cluster, tmp_path):
    for name in ("n3", "n4"):
        options = ("--port", find_free_port(), "--workers", 1)
        cluster.run_command("site", "add-node", name, "127.0.0.1", *options)
    site, expected = cluster.site, cluster.fetch_status("n0")["configuration_checksum"]
    sector = replace(site.sectors[0], replicas=tuple(Replica(node, 0) for node in (0, 3, 4)))
    edited = SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "site"))
    edited.save_site(replace(site, sectors=(sector,), revision=site.revision + 5))
    cluster.start_node("n3", edited.path)
    cluster.start_node("n4", edited.path)
    cluster.wait_until_ready()
    statuses = list(map(cluster.fetch_status, cluster.processes))
    assert {status["configuration_checksum"] for status in statuses} == {expected}
    assert [len(status["sectors"]) for status in statuses] == [1, 1, 1, 0, 0]
    cluster.kill_node("n3")
    cluster.kill_node("n4")


def test_deleted_open_segment_is_copied_again(cluster):
    url = cluster.site.get_node("n0").get_api_url()
    results = cluster.receive_results(url, 0, 30)
    for path in (cluster.path / "n0/sector-0").glob("history-*"):
        path.unlink()
    wait_until(lambda: fetch_sector(cluster, "n0")["replica"]["corrupt_record_count"])
    wait_until(lambda: not fetch_sector(cluster, "n0")["replica"]["missing_frame_count"])
    cluster.receive_results(url, 0, 40)
    cluster.kill_node("n1")
    cluster.kill_node("n2")
    for frame, expected in results.items():
        assert cluster.fetch(url, f"/v1/intersections/0/results/{frame}") == (200, expected)


def test_change_without_a_majority_is_refused_and_never_applies(cluster):
    for name in cluster.processes.keys() - {"n0"}:
        cluster.kill_node(name)
    refusal = cluster.run_command("keys", "revoke-pole", "id:1", expected_status=1).stderr
    assert "needs the votes of 2 nodes" in refusal
    assert "nothing was changed" in refusal
    cluster.start_node("n1")
    cluster.wait_until_ready("/healthz")
    cluster.run_command("keys", "revoke-pole", "id:2")
    assert cluster.directory.load_access().revoked_poles == {2}


def test_status_reports_nodes_that_are_behind_the_site_directory(cluster, tmp_path):
    newer = SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "site"))
    newer.save_access(replace(newer.load_access(), revision=99))
    completed = cluster.run_command("status", "--json", "--site", newer.path, expected_status=1)
    assert "behind the site directory" in json.loads(completed.stdout)["problems"][0]
