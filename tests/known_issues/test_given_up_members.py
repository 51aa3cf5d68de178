"""Members that a restore has given up, and that cannot learn of it."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.config.site import Replica
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.histories import NAMES
from tests.support.server.lost_changes import create_copies, install_copies
from tests.support.server.merged_revocations import stop_node


@pytest.mark.processes
@mark_known_issue("nothing that the members reach has a record of the restore")
def test_given_up_members_decide_no_restored_frame_again(tmp_path):
    spare_names = ("n3", "n4", "n5")
    with Cluster(tmp_path, 1, 1) as cluster:
        for name in spare_names:
            address = f"127.0.0.1:{find_free_port()}"
            cluster.run_command("site", "add-node", name, address, "--workers", 1)
            cluster.start_node(name)
        cluster.wait_until_ready()
        create_copies(cluster)
        cluster.run_command("site", "set-budget", 0, 5)  # The caches can recover only one change.
        moved = replace(cluster.site.sectors[0], replicas=tuple(Replica(n, 0) for n in (3, 4, 5)))
        cluster.directory.save_site(replace(cluster.site, sectors=(moved,)))
        cluster.run_command("site", "apply")
        given_up_path = shutil.copytree(cluster.directory.path, tmp_path / "site-later")
        for name in spare_names:
            stop_node(cluster, name)
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        frame, expected = max(cluster.receive_results(cluster.get_urls()[0], 0, 10).items())
        check_precondition(b"outage" not in expected, "the restored nodes serve live frames")
        for name in NAMES:
            stop_node(cluster, name)
        for name in spare_names:
            cluster.start_node(name, given_up_path)
        cluster.wait_until_ready("/healthz")
        url, path = cluster.site.get_node(3).get_api_url(), f"/v1/intersections/0/results/{frame}"
        wait_until(lambda: cluster.fetch(url, path)[0] != 503)
        assert cluster.fetch(url, path) == (200, expected)
