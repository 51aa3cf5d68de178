"""Real nodes measure their load, and spread the primaries that one of them has."""

import sys

import pytest
from msgspec.structs import replace

from polefuse.admin.site_status import fetch_site_summary
from polefuse.config.site import Node
from polefuse.config.site_directory import write_site_directory
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.sites import build_test_site

pytestmark = pytest.mark.processes

SECTOR_COUNT = 6
# Sectors without poles are too light to be moved, so the thresholds for that are removed.
NODE_PROGRAM = """
from polefuse.balancing import group
from polefuse.cli.main import main
group._MIN_PEAK_LOAD = group._ABSOLUTE_MARGIN = 0
main()
"""


class LopsidedCluster(Cluster):
    """Node n0 is the configured primary of every sector."""

    node_command = (sys.executable, "-c", NODE_PROGRAM, "serve")

    def __init__(self, path):
        nodes = [Node(index, f"n{index}", "127.0.0.1", find_free_port(), 1) for index in range(3)]
        site = build_test_site(SECTOR_COUNT, 25, nodes)
        sectors = (replace(item, replicas=tuple(sorted(item.replicas))) for item in site.sectors)
        write_site_directory(path / "site", replace(site, sectors=tuple(sectors)))
        self.open_site(path)

    def list_assignments(self, name):
        """Return the latest order that the node has logged, by sector ID."""
        records = (item for item in self.read_log(name) if item["event"] == "priorities_changed")
        return {item["sector"]: item["nodes"] for item in records}


def test_roles_move_without_a_site_change_and_survive_a_restart(tmp_path):
    with LopsidedCluster(tmp_path) as cluster:

        def count_moved_primaries():
            return sum(nodes[0] != 0 for nodes in cluster.list_assignments("n0").values())

        wait_until(lambda: count_moved_primaries() >= 2, 120)
        cluster.kill_node("n0")
        (tmp_path / "n0.log").unlink()
        cluster.start_node("n0")
        cluster.wait_until_ready()
        wait_until(lambda: count_moved_primaries() >= 2)
        wait_until(
            lambda: all(row.primary for row in fetch_site_summary(cluster.directory).sectors)
        )
        summary = fetch_site_summary(cluster.directory)
        assert all(loss.busiest_worker_percent > 0 for loss in summary.losses)
        status = cluster.fetch_status("n1")
        assert {item["state"]["replica"]["revision"] for item in status["sectors"]} == {
            cluster.site.revision
        }
