"""A worker that hangs does not keep its last status."""

import os
import signal
import time

import pytest

from tests.support.process_cluster import Cluster

pytestmark = pytest.mark.processes


def test_hung_worker_makes_its_node_not_ready_until_it_continues(tmp_path):
    with Cluster(tmp_path, 2, 2) as cluster:
        pid = cluster.fetch_status("n0")["workers"][1]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(1.1)  # A newer report needs no renewal.
            status = cluster.fetch_status("n0")
        finally:
            os.kill(pid, signal.SIGCONT)
        assert not status["is_ready"]
        assert [sector["worker"] for sector in status["sectors"]] == [0]
        assert status["workers"][1]["problems"] == ["worker 1 does not respond"]
        cluster.wait_until_ready()
