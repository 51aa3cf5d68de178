"""An empty sector serves nothing under the ID of its last intersection."""

import json
import time

import pytest

from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.maintenance_commands import restart_node

pytestmark = pytest.mark.processes


def test_restarted_replica_omits_the_placeholders_of_an_empty_sector(tmp_path):
    def fetch_final_status():
        status, _ = cluster.fetch(url, f"/v1/intersections/1/results/{frame}")
        return status != 503 and status

    with Cluster(tmp_path, 2, 1) as cluster:
        url = cluster.site.get_node("n0").get_api_url()
        (first_frame,) = cluster.receive_results(url, 1, 1)
        cluster.run_command("site", "remove-intersections", "id:0", "id:1")
        time.sleep(1)
        (frame,) = cluster.receive_results(url, 2, 1)
        time.sleep(1)
        assert wait_until(fetch_final_status) == 404
        restart_node(cluster, "n0")
        assert wait_until(fetch_final_status) == 404
        query = f"history?first_frame={first_frame}&last_frame={frame}"
        for path in (f"/v1/sectors/0/{query}", f"/v1/intersections/1/{query}"):
            (history,) = {cluster.fetch_saved(item, path) for item in cluster.get_urls()}
            last_frame = json.loads(history.splitlines()[-1])["frame"]
            assert last_frame < frame
        arguments = "id:1", tmp_path / "results.jsonl", "--from", first_frame, "--to", frame
        message = cluster.run_command("export", *arguments, expected_status=2).stderr
        assert "intersection 1 was removed" in message
