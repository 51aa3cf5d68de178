"""A new sector whose start was interrupted in another copy of the site directory."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.config import site_edits
from polefuse.config.site_directory import SiteDirectory
from polefuse.server.admin import progress
from polefuse.server.admin.administrator import Administrator
from polefuse.server.admin.cluster_client import ClusterError
from polefuse.server.admin.histories import HistoryOperator
from tests.config.sites import build_test_site
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.server.cluster import Cluster, find_free_port


@pytest.mark.processes
@mark_known_issue("only the directory that added a sector records that it has not started")
def test_replacement_starts_a_sector_that_another_directory_added(tmp_path, monkeypatch):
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
            Administrator(other_directory, print).change_site(
                replace(site, sectors=(*site.sectors, added))
            )
        cluster.run_command("site", "pull")
        check_precondition(len(cluster.site.sectors) == 2, "the pulled site has the new sector")
        monkeypatch.setattr(progress, "_STALL_TIMEOUT_S", 15.0)
        try:
            Administrator(cluster.directory, print).change_site(
                site_edits.replace_node(cluster.site, "n2", "n3", destroyed=True)
            )
        except ClusterError as error:
            check_precondition("no progress" in str(error), f"the error is a timeout: {error}")
            raise AssertionError(f"replace-node timed out: {error}") from error
        assert cluster.receive_results(cluster.get_urls(1)[0], added.intersections[0].id, 5)
