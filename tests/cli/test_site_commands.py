"""`polefuse site`, `keys` and `status` with old, damaged and incomplete site directories."""

import json
import shutil
import statistics

import pytest
from msgspec.structs import replace

from polefuse.admin.access_changes import change_access
from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.config.site_directory import SiteDirectory
from tests.support.process_cluster import Cluster, find_free_port

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("site_commands"), 2, 1) as running:
        yield running


@pytest.fixture
def old_copy(cluster, tmp_path):
    return SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "site"))


def read_derived_files(directory):
    paths = [directory.site_path, directory.access_path, *(directory.path / "poles").iterdir()]
    return {path.name: path.read_text() for path in paths}


def count_replicas(site, name):
    node = site.get_node(name)
    return sum(item.node == node.id for sector in site.sectors for item in sector.replicas)


def test_pull_updates_an_old_copy_and_its_pole_keys(cluster, old_copy):
    cluster.run_command("site", "set-budget", "Zone 1", "5")
    cluster.run_command("keys", "add-pole", "P0-2")
    assert read_derived_files(old_copy) != read_derived_files(cluster.directory)
    cluster.run_command("site", "pull", "--site", old_copy.path)
    assert read_derived_files(old_copy) == read_derived_files(cluster.directory)


def test_pull_discards_an_invalid_edit(cluster, old_copy):
    old_copy.site_path.write_text(old_copy.site_path.read_text() + "not TOML")
    cluster.run_command("site", "pull", "--site", old_copy.path)
    assert read_derived_files(old_copy) == read_derived_files(cluster.directory)


def test_longer_retention_is_in_effect_and_an_old_copy_cannot_undo_it(cluster, old_copy):
    cluster.directory.save_site(replace(cluster.site, retention_days=30.0))
    cluster.run_command("site", "apply")
    replicas = [sector["state"]["replica"] for sector in cluster.fetch_status("n0")["sectors"]]
    assert {replica["revision"] for replica in replicas} == {cluster.site.revision}
    arguments = ("site", "apply", "--force", "--site", old_copy.path)
    assert "would delete results" in cluster.run_command(*arguments, expected_status=2).stderr


def test_pole_keeps_its_key_if_no_new_one_can_be_derived(cluster, old_copy):
    (old_copy.path / "admin/pole-root.key").unlink()
    cluster.run_command("keys", "add-pole", "id:5", "--site", old_copy.path, expected_status=2)
    assert "pole 5" not in cluster.run_command("keys", "list").stdout


def test_concurrent_change_is_reported(cluster, old_copy):
    connection = SiteConnection(old_copy, print)
    cluster.run_command("keys", "revoke-pole", "id:6")
    with pytest.raises(ClusterError, match="another administrator's change"):
        change_access(connection, replace(connection.access, revoked_poles=frozenset({7})))


def test_rebalance_sets_load_factors_from_cpu_time(cluster, tmp_path):
    path = tmp_path / "poles.csv"
    path.write_text("name,intersection,sector,latitude,longitude,heading\nA,B,Small,37,-122,0\n")
    cluster.run_command("site", "add-intersections", path)
    cluster.run_command("site", "rebalance", "--measure-s", "2")
    *others, small = load_factors = [sector.load_factor for sector in cluster.site.sectors]
    assert statistics.fmean(load_factors) == pytest.approx(1, abs=0.001)
    # A sector's fixed cost is shared by one pole instead of eight.
    assert small > max(others)


def test_undrained_node_gets_replicas_and_an_old_copy_shows_it(cluster, old_copy):
    options = ("--port", find_free_port(), "--workers", 1)
    cluster.run_command("site", "add-node", "n3", "127.0.0.1", *options)
    cluster.start_node("n3")
    cluster.wait_until_ready()
    certificate_path = cluster.directory.get_certificate_path(cluster.site.get_node("n3"))
    certificate = certificate_path.read_text()
    cluster.run_command("site", "drain-node", "n3")
    cluster.run_command("site", "rebalance")
    cluster.run_command("site", "undrain-node", "n3")
    assert count_replicas(cluster.site, "n3") == 0
    cluster.run_command("site", "rebalance")
    assert count_replicas(cluster.site, "n3") > 0
    assert certificate_path.read_text() == certificate

    completed = cluster.run_command("status", "--json", "--site", old_copy.path, expected_status=1)
    states = {node["name"]: node["state"] for node in json.loads(completed.stdout)["nodes"]}
    assert states["n3"] == "ready"
