"""A new sector whose start was interrupted in another site directory, or given up."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin import progress
from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.histories import HistoryOperator
from polefuse.admin.site_changes import change_site
from polefuse.config import site_edits
from polefuse.config.site_directory import SiteDirectory
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.histories import NAMES
from tests.support.server.lost_changes import create_copies, install_copies
from tests.support.sites import build_test_site


@pytest.mark.processes
@pytest.mark.parametrize("restarted_names", [(), ("n0", "n1")])
def test_replacement_starts_a_sector_that_another_directory_added(
    tmp_path, monkeypatch, restarted_names
):
    def fail_before_bootstrap(_):
        cluster.processes["n2"].terminate()
        cluster.processes.pop("n2").wait()
        raise ClusterError("node n2 is unreachable")

    with Cluster(tmp_path, 1, 1) as cluster:
        address = f"127.0.0.1:{find_free_port()}"
        cluster.run_command("site", "add-node", "n3", address, "--workers", 1)
        cluster.start_node("n3")
        cluster.wait_until_ready()
        other_directory = SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "copy"))
        site = cluster.site
        added = build_test_site(2, 2, site.nodes[:3]).sectors[1]
        with monkeypatch.context() as patch, pytest.raises(ClusterError, match="n2 is unreachable"):
            patch.setattr(HistoryOperator, "bootstrap_sectors", fail_before_bootstrap)
            change_site(
                SiteConnection(other_directory, print),
                replace(site, sectors=(*site.sectors, added)),
            )
        cluster.run_command("site", "pull")
        assert len(cluster.site.sectors) == 2
        for name in restarted_names:
            cluster.kill_node(name)
            cluster.start_node(name)
        wait_until(
            lambda: all(cluster.fetch_status(name).get("sectors") for name in restarted_names)
        )
        monkeypatch.setattr(progress, "_STALL_TIMEOUT_S", 15.0)
        change_site(
            SiteConnection(cluster.directory, print),
            site_edits.replace_node(cluster.site, "n2", "n3", destroyed=True),
        )
        assert cluster.receive_results(cluster.get_urls(1)[0], added.intersections[0].id, 5)


@pytest.mark.processes
def test_sector_that_a_restore_abandoned_can_be_added_again(tmp_path, monkeypatch):
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "host"))
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        added = build_test_site(2, 2, cluster.site.nodes).sectors[1]
        target = replace(cluster.site, sectors=(*cluster.site.sectors, added))
        for is_repetition in (False, True):
            if is_repetition:
                # The hosts keep their records of the sector's history.
                for path in (tmp_path / "host/configurations").iterdir():
                    path.unlink()
                install_copies(cluster, (*NAMES, "site"))
                cluster.run_command("site", "restore", "--keep-credentials", "--yes")
            change_site(SiteConnection(cluster.directory, print), target)
            cluster.site = cluster.directory.load_site()
            assert cluster.receive_results(cluster.get_urls(1)[0], added.intersections[0].id, 15)
