"""A configuration that a node recovers from its host directory."""

import shutil

import pytest

from polefuse.admin.cluster_client import ClusterClient
from polefuse.codec.bundle import SHIPPED_DIRECTORY, load_bundle
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.config.site_edits import set_bundle
from tests.support.process_cluster import Cluster, wait_until


@pytest.mark.processes
@pytest.mark.parametrize("loses_disk", [False, True])
def test_recovered_configuration_has_its_bundle(tmp_path, loses_disk):
    path = shutil.copytree(SHIPPED_DIRECTORY / "detections", tmp_path / "bundle")
    (path / "fusion.json").write_text('{"format_version": 2, "networks": null}')
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        cluster.kill_node("n2")
        cluster.run_command("site", "set-bundle", path)
        for name in ("n0", "n1"):
            cluster.kill_node(name)
        if loses_disk:
            shutil.rmtree(tmp_path / "n1")
        for name in ("n1", "n2"):
            cluster.start_node(name)
        wait_until((tmp_path / f"n2/bundles/{load_bundle(str(path)).hash}.zip").exists)


@pytest.mark.processes
def test_node_is_not_ready_until_it_has_fetched_its_bundle(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        site, client = cluster.site, ClusterClient(cluster.directory, "admin")
        hashes = (load_bundle(name).hash for name in ("dense", "compact"))
        site = seal_revision(set_bundle(site, site.sectors, *hashes), site)
        client.push_configuration(site.nodes, Configuration(site, cluster.directory.load_access()))
        wait_until(lambda: "lacks bundle" in str(cluster.fetch_status("n0")))
        assert cluster.fetch(site.nodes[0].get_api_url(), "/readyz")[0] == 503
        client.push_bundle(site.nodes[2:], pack_bundle("dense"))
        cluster.wait_until_ready()
