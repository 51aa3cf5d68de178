"""A voter whose disk is slow, but not stalled, during a change of the access list."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.process_cluster import Cluster
from tests.support.server.key_accidents import add_token, fetch_token_statuses

FSYNC_DELAY_S = 3
# While DATA.slow exists, each fsync of the node's supervisor takes FSYNC_DELAY_S longer.
_SERVE_SCRIPT = f"""
import os, runpy, sys, time
flag_path, fsync, pid = sys.argv[sys.argv.index("--data") + 1] + ".slow", os.fsync, os.getpid()
def delay_fsync(descriptor):
    if os.getpid() == pid and os.path.exists(flag_path):
        time.sleep({FSYNC_DELAY_S})
    fsync(descriptor)
os.fsync = delay_fsync
runpy.run_module("polefuse", run_name="__main__")
"""


class SlowDiskCluster(Cluster):
    node_command = (sys.executable, "-c", _SERVE_SCRIPT, "serve")


def poll_slow_node(cluster):
    """Return the HTTP statuses of n2 after 0.1 s. A request that it aborts counts as 503."""
    time.sleep(0.1)
    try:
        return fetch_token_statuses(cluster, "n2", cluster.token)
    except ConnectionError:
        return {503}


@pytest.mark.processes
def test_slow_disk_access_change_refuses_no_read(tmp_path):
    with SlowDiskCluster(tmp_path, 1, 1) as cluster, ThreadPoolExecutor(1) as executor:
        statuses = fetch_token_statuses(cluster, "n2", cluster.token)
        assert statuses == {200}
        (tmp_path / "n2.slow").touch()
        command = executor.submit(add_token, cluster, "guest")
        while not command.done():
            statuses |= poll_slow_node(cluster)
        assert fetch_token_statuses(cluster, "n2", command.result()) == {200}
        for _ in range(10 * FSYNC_DELAY_S):
            statuses |= poll_slow_node(cluster)
        assert 503 not in statuses
        cluster.run_command("keys", "rotate-authority")
        cluster.run_command("keys", "retire-authority")
