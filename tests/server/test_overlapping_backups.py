"""Restores from copies whose sectors have a change that their configuration lacks."""

import shutil

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import compute_checksum, seal_revision
from polefuse.config.site_edits import add_node
from tests.support.process_cluster import Cluster, find_free_port, read_events
from tests.support.server.histories import NAMES
from tests.support.server.intersection_tables import write_intersection_table
from tests.support.server.lost_changes import create_copies, install_copies, replace_directory

pytestmark = pytest.mark.processes


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, 1, 1) as running:
        yield running


def add_node_as_earlier_release(cluster):
    """Without settings_revision, this takes the epoch's revision, and so abandons its change."""
    site = cluster.directory.load_site()
    added = seal_revision(add_node(site, "n3", "127.0.0.1", find_free_port(), 2), site)
    added = replace(added, settings_revision=UNSET)
    added = replace(added, lineage=(*added.lineage[:-1], compute_checksum(added)))
    configuration = Configuration(added, cluster.directory.load_access())
    client = ClusterClient(cluster.directory, "admin")
    assert not client.push_configuration(site.nodes, configuration)
    cluster.directory.save_site(added)


def install_overlapping_copies(cluster, monkeypatch, *change):
    """Start new machines from backups that overlapped the site command change, and abandon it."""
    shutil.copytree(cluster.directory.path, cluster.path / "site-early")
    contents = {name: (cluster.path / name / "configuration.json").read_bytes() for name in NAMES}
    cluster.run_command("site", *change)
    create_copies(cluster)
    for name, content in contents.items():
        (cluster.path / f"{name}-copy/configuration.json").write_bytes(content)
    replace_directory(cluster, "site", "site-early")
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / "new-host"))
    install_copies(cluster, NAMES)
    add_node_as_earlier_release(cluster)


def test_change_before_the_restore_hides_no_epoch(cluster, monkeypatch):
    install_overlapping_copies(cluster, monkeypatch, "remove-intersections", "id:1")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    assert len(cluster.receive_results(cluster.get_urls()[0], 1, 10)) == 10


def test_ids_of_an_abandoned_intersection_are_not_reused(cluster, monkeypatch):
    table = write_intersection_table(cluster, "Elm", 0.01)
    install_overlapping_copies(cluster, monkeypatch, "add-intersections", table)
    pole_count = len(cluster.directory.load_site().sectors[0].poles)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    cluster.run_command("site", "add-intersections", write_intersection_table(cluster, "Oak", 0.02))
    added = cluster.site.get_intersection("Oak")
    assert cluster.site.sectors[0].removed_intersection_ids == (2,)
    assert cluster.site.sectors[0].removed_pole_ids == (pole_count, pole_count + 1)
    assert added.id != 2 and min(pole.id for pole in added.poles) >= pole_count + 2


def test_replay_passes_an_abandoned_removal(cluster, monkeypatch):
    url = cluster.get_urls()[0]
    first_frame = min(cluster.receive_results(url, 1, 5))
    install_overlapping_copies(cluster, monkeypatch, "remove-intersections", "id:1")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    last_frame = max(cluster.receive_results(url, 1, 5))

    def find_last_replayed_frame():
        path = f"/v1/intersections/1/results?until={last_frame}"
        with cluster.open_request(url, path, {"Last-Event-ID": str(first_frame)}) as response:
            return max(int(event.get("id", 0)) for event in read_events(response))

    assert find_last_replayed_frame() == last_frame
    cluster.run_command("site", "remove-intersections", "id:1")
    assert find_last_replayed_frame() == last_frame


def test_copies_on_new_machines_replace_a_node_whose_address_is_gone(cluster, monkeypatch):
    create_copies(cluster)
    for name in NAMES:
        cluster.processes[name].terminate()
        cluster.processes.pop(name).wait()
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / "new-host"))
    for name in NAMES[:2]:
        replace_directory(cluster, name, f"{name}-copy")
        cluster.start_node(name)
    cluster.wait_until_ready("/healthz")
    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.start_node("n3")
    cluster.wait_until_ready("/healthz")
    cluster.run_command("site", "replace-node", "n2", "n3", "--destroyed", expected_status=1)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    assert len(cluster.receive_results(cluster.get_urls()[0], 0, 10)) == 10
