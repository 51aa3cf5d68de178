"""Invalid values are refused, and those that an earlier release stored stop nothing else."""

import json
import shutil
import sys

import pytest

from polefuse.admin.cluster_client import ClusterClient
from polefuse.codec.bundle import get_bundle_directory, load_bundle
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config import site_edits
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.config.site_directory import get_bundle_path
from tests.support.process_cluster import Cluster, wait_until

pytestmark = pytest.mark.processes

# Runs `polefuse` with replicas that fail while their target has a budget of 7 Mbit/s.
FAULTY_MAIN = """
from polefuse.cli.main import main
from polefuse.sector.replica import SectorReplica
handle_timer = SectorReplica.handle_timer
def handle_faulty_timer(self, now):
    assert self._proposer._target.sector.budget_mbit_s != 7
    handle_timer(self, now)
SectorReplica.handle_timer = handle_faulty_timer
main()
"""
INVALID_PARAMETERS = [
    ("fusion", {"calibration": {"default": {"latency_ms": 40}}}, "latency_ms"),
    ("fusion", {"format_version": 2, "filter": {"bias_gain": 7}}, "bias_gain"),
    ("fusion", {"format_version": 2, "networks": {}}, "network layer"),
    ("planner", {"full_token_count": 0}, "full_token_count"),
    ("fusion", {"calibraton": {}}, "calibraton"),
    ("sensors", {"min_probabilty": 0.1}, "min_probabilty"),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Both sectors share one worker on each node."""
    cluster = Cluster(tmp_path_factory.mktemp("invalid"), 2, 1)
    cluster.node_command = (sys.executable, "-c", FAULTY_MAIN, "serve")
    with cluster:
        yield cluster


def write_bundle(path, section, parameters):
    shutil.copytree(get_bundle_directory("compact"), path)
    (path / f"{section}.json").write_text(json.dumps(parameters))
    return path


def store_site(cluster, site):
    """Give the nodes site as the next revision, without the checks of a command."""
    decided = Configuration(seal_revision(site, cluster.site), cluster.directory.load_access())
    client = ClusterClient(cluster.directory, "admin")
    assert not client.push_configuration(cluster.site.nodes, decided)
    cluster.run_command("site", "pull")


def list_problems(cluster):
    return json.loads(cluster.run_command("status", "--json", expected_status=1).stdout)["problems"]


def count_restarts(cluster):
    return sum(cluster.fetch_status(name)["worker_restart_count"] for name in cluster.processes)


def list_worker_pids(cluster):
    return [cluster.fetch_status(name)["workers"][0]["pid"] for name in cluster.processes]


def test_stored_malformed_host_is_only_unreachable(cluster):
    store_site(cluster, site_edits.add_node(cluster.site, "typo", "a..example.invalid", 7400, 1))
    cluster.kill_node("n0")
    cluster.start_node("n0")
    cluster.wait_until_ready()
    assert any("node typo is unreachable" in problem for problem in list_problems(cluster))
    cluster.run_command("site", "remove-node", "typo")
    assert count_restarts(cluster) == 0


@pytest.mark.parametrize(("section", "parameters", "expected"), INVALID_PARAMETERS)
def test_command_refuses_an_invalid_bundle(cluster, tmp_path, section, parameters, expected):
    path = write_bundle(tmp_path / "bundle", section, parameters)
    assert expected in cluster.run_command("site", "set-bundle", path, expected_status=2).stderr


def test_node_refuses_an_invalid_bundle(cluster, tmp_path):
    archive = pack_bundle(write_bundle(tmp_path / "bundle", *INVALID_PARAMETERS[0][:2]))
    headers = {"Authorization": f"Bearer {cluster.directory.load_token('admin')}"}
    status, body = cluster.fetch(
        cluster.get_urls()[0], "/v1/admin/bundles", headers, "PUT", archive
    )
    assert (status, b"latency_ms" in body) == (400, True)


def test_site_file_cannot_name_an_unknown_bundle(cluster):
    site = cluster.site
    cluster.directory.save_site(site_edits.set_bundle(site, site.sectors, "a" * 32, "b" * 32))
    refusal = cluster.run_command("site", "apply", expected_status=2)
    assert "no running node has bundle" in refusal.stderr
    cluster.run_command("site", "pull")


def test_sector_with_a_stored_invalid_bundle_keeps_its_previous_one(cluster, tmp_path):
    path = write_bundle(tmp_path / "bundle", *INVALID_PARAMETERS[0][:2])
    hashes, site = (load_bundle(path).hash, load_bundle("compact").hash), cluster.site
    archive_path = get_bundle_path(cluster.path / "n1", hashes[0])
    archive_path.parent.mkdir(exist_ok=True)
    archive_path.write_bytes(pack_bundle(path))
    store_site(cluster, site_edits.set_bundle(site, site.sectors[:1], *hashes))
    cluster.kill_node("n0")
    cluster.start_node("n0")
    cluster.wait_until_ready()
    wait_until(lambda: sum("latency_ms" in item for item in list_problems(cluster)) == 3)
    for result in cluster.receive_results(cluster.get_urls()[0], 0, 30).values():
        assert json.loads(result)["abstain_reason"] != "outage"
    cluster.run_command("site", "revert-bundle")
    assert not any("latency_ms" in item for item in list_problems(cluster))
    assert "latency_ms" in cluster.run_command("site", "revert-bundle", expected_status=2).stderr
    assert count_restarts(cluster) == 0


def test_replica_that_keeps_failing_stops_neither_other_sectors_nor_the_correction(cluster):
    expected_pids = list_worker_pids(cluster)
    store_site(cluster, site_edits.set_budget(cluster.site, "0", 7))
    wait_until(lambda: count_restarts(cluster) >= 6)
    assert any("sector Zone 0 has failed" in problem for problem in list_problems(cluster))
    assert len(cluster.receive_results(cluster.get_urls(1)[0], 2, 20)) == 20
    cluster.run_command("site", "set-budget", 0, 8)
    cluster.wait_until_ready()
    assert len(cluster.receive_results(cluster.get_urls()[0], 0, 3)) == 3
    assert list_worker_pids(cluster) == expected_pids
