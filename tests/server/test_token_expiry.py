"""A token's expiry follows the site's time, whatever one node's clock says."""

import sys

import pytest

from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.key_accidents import fetch_token_statuses

pytestmark = pytest.mark.processes

NODE_PROGRAM = """
import runpy, time
from polefuse.server.runtime.environment import NodeEnvironment
NodeEnvironment.read_wall_ns = lambda _: time.time_ns() + {days} * 86400 * 10**9
runpy.run_module("polefuse", run_name="__main__")
"""


def start_with_clock_error(cluster, name, days):
    cluster.node_command = (sys.executable, "-c", NODE_PROGRAM.format(days=days), "serve")
    cluster.start_node(name)


def add_expiring_token(cluster, valid_days):
    return cluster.run_command(
        "keys", "add-token", "guest", "--valid-days", valid_days
    ).stdout.strip()


def test_node_that_starts_with_a_fast_clock_never_refuses_a_valid_token(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        token = add_expiring_token(cluster, 30)
        cluster.kill_node("n2")
        start_with_clock_error(cluster, "n2", 60)
        assert wait_until(lambda: fetch_token_statuses(cluster, "n2", token) - {503}) == {200}


def test_node_without_replicas_and_with_a_slow_clock_ends_an_expired_token(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        options = "--port", find_free_port(), "--workers", 1
        cluster.run_command("site", "add-node", "n3", "127.0.0.1", *options)
        start_with_clock_error(cluster, "n3", -1)
        wait_until(lambda: fetch_token_statuses(cluster, "n3", cluster.token) == {200})
        token = add_expiring_token(cluster, 3 / 86400)
        revision = cluster.directory.load_access().revision
        wait_until(lambda: cluster.fetch_status("n3").get("access_revision") == revision)
        wait_until(lambda: fetch_token_statuses(cluster, "n3", token) == {401}, 30)
