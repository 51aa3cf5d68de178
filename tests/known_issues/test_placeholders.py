"""The abstains that an empty sector saves under the ID of its last intersection."""

import time

import pytest

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.server.cluster import Cluster, wait_until
from tests.server.test_maintenance_commands import restart_node

pytestmark = pytest.mark.processes


@mark_known_issue("a restarted replica states no epoch for earlier frames")
def test_restarted_replica_omits_the_placeholders_of_an_empty_sector(tmp_path):
    def fetch_final_status():
        status, _ = cluster.fetch(url, f"/v1/intersections/1/results/{frame}")
        return status != 503 and status

    with Cluster(tmp_path, 2, 1) as cluster:
        url = cluster.site.get_node("n0").get_api_url()
        cluster.run_command("site", "remove-intersections", "id:0", "id:1")
        time.sleep(1)
        (frame,) = cluster.receive_results(url, 2, 1)
        time.sleep(1)
        check_precondition(wait_until(fetch_final_status) == 404, "the frame lacks intersection 1")
        restart_node(cluster, "n0")
        assert wait_until(fetch_final_status) == 404
