"""A new sector whose member fails before its bootstrap."""

import pytest
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.histories import HistoryOperator
from polefuse.admin.site_changes import change_site
from tests.support.process_cluster import Cluster, find_free_port
from tests.support.sites import build_test_site


@pytest.mark.processes
def test_replacement_of_a_destroyed_member_starts_a_new_sector(tmp_path, monkeypatch):
    def fail_before_bootstrap(_):
        cluster.processes["n2"].terminate()
        cluster.processes.pop("n2").wait()
        raise ClusterError("node n2 is unreachable")

    with Cluster(tmp_path, 1, 1) as cluster:
        address = f"127.0.0.1:{find_free_port()}"
        cluster.run_command("site", "add-node", "n3", address, "--workers", 1)
        cluster.start_node("n3")
        cluster.wait_until_ready()
        site = cluster.site
        added = build_test_site(2, 2, site.nodes[:3]).sectors[1]
        monkeypatch.setattr(HistoryOperator, "bootstrap_sectors", fail_before_bootstrap)
        with pytest.raises(ClusterError, match="n2 is unreachable"):
            change_site(
                SiteConnection(cluster.directory, print),
                replace(site, sectors=(*site.sectors, added)),
            )
        cluster.run_command("site", "replace-node", "n2", "n3", "--destroyed")
        assert cluster.receive_results(cluster.get_urls(1)[0], added.intersections[0].id, 5)
