"""The backup of a stopped node exits 0 only if it lacks at most the last 3 s before the stop."""

import os
import signal
import sys
import time

import pytest

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.storage.saved_replica import SavedReplica
from tests.support.process_cluster import Cluster, wait_until

pytestmark = pytest.mark.processes

# `polefuse serve`, whose faults last while files with the name of its data directory exist.
NODE_PROGRAM = """
import os, runpy, sys, time
from polefuse.server.runtime.environment import NodeEnvironment as Environment

def has_fault(name):
    return os.path.exists(sys.argv[sys.argv.index("--data") + 1] + "." + name)

Environment.can_send_to_peer = lambda *_: not has_fault("isolated")
Environment.can_receive_from_peer = Environment.can_send_to_peer
Environment.read_wall_ns = lambda _: time.time_ns() + 60 * 10**9 * (
    has_fault("clock_ahead") - has_fault("clock_behind")
)
runpy.run_module("polefuse", run_name="__main__")
"""


class FaultyCluster(Cluster):
    node_command = (sys.executable, "-c", NODE_PROGRAM, "serve")


@pytest.mark.parametrize(
    ("faults", "stop_signal", "expected_status"),
    [
        (["isolated"], signal.SIGKILL, 1),
        (["isolated", "clock_behind"], signal.SIGTERM, 1),
        (["paused_worker"], signal.SIGTERM, 1),
        (["paused_worker", "paused_supervisor"], signal.SIGKILL, 1),
        (["clock_ahead"], signal.SIGKILL, 0),
        ([], signal.SIGTERM, 0),
    ],
    ids=str,
)
def test_backup_reports_a_gap_only_if_the_node_stopped_while_behind(
    tmp_path, faults, stop_signal, expected_status
):
    with FaultyCluster(tmp_path, 1, 1) as cluster:
        url, data = cluster.site.get_node("n0").get_api_url(), DataDirectory(tmp_path / "n2")
        wait_until(lambda: any(data.path.glob("sector-0/*.index")))
        for fault in faults:
            data.path.with_suffix(f".{fault}").touch()
        worker_id = cluster.fetch_status("n2")["workers"][0]["pid"]
        if "paused_worker" in faults:
            os.kill(worker_id, signal.SIGSTOP)
        if "paused_supervisor" in faults:
            cluster.processes["n2"].send_signal(signal.SIGSTOP)
        cluster.receive_results(url, 0, 50)
        required_frame = time.time_ns() // FRAME_PERIOD_NS - 31  # 3 s before the node stopped
        cluster.processes["n2"].send_signal(stop_signal)
        if "paused_supervisor" in faults:
            os.kill(worker_id, signal.SIGKILL)
        wait_until(lambda: not data.is_locked())
        cluster.receive_results(url, 0, 40)  # The frames after the stop are not required.
        options = "--data", data.path, "--output", tmp_path / "backup"
        completed = cluster.run_command("backup", *options, expected_status=expected_status)
    has_gap = required_frame not in SavedReplica(tmp_path / "backup" / "sector-0").known
    assert has_gap == bool(expected_status) == ("when it stopped" in completed.stderr)


def test_backup_reports_the_gap_of_an_isolated_node_whose_first_worker_hung(tmp_path):
    with FaultyCluster(tmp_path, 1, 2) as cluster:
        url, data = cluster.get_urls()[0], DataDirectory(tmp_path / "n2")
        wait_until(lambda: any(data.path.glob("sector-0/*.index")))
        process_id = cluster.fetch_status("n2")["workers"][0]["pid"]
        data.path.with_suffix(".isolated").touch()
        os.kill(process_id, signal.SIGSTOP)
        try:
            cluster.receive_results(url, 0, 60)
            cluster.kill_node("n2")
        finally:
            os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: not data.is_locked())
        options = "--data", data.path, "--output", tmp_path / "backup"
        completed = cluster.run_command("backup", *options, expected_status=1)
    assert "when it stopped" in completed.stderr


@pytest.mark.parametrize("fault", ["clock_behind", "clock_ahead"])
def test_restart_with_a_wrong_clock_reports_a_gap_until_the_node_has_caught_up(tmp_path, fault):
    with FaultyCluster(tmp_path, 1, 1) as cluster:
        url, data = cluster.site.get_node("n0").get_api_url(), DataDirectory(tmp_path / "n2")
        options = "--data", data.path, "--output", tmp_path / "backup"

        def stop_node(frame_count):
            cluster.receive_results(url, 0, frame_count)
            cluster.kill_node("n2")
            wait_until(lambda: not data.is_locked())

        wait_until(lambda: any(data.path.glob("sector-0/*.index")))
        stop_node(1)
        for name in ("isolated", fault):
            data.path.with_suffix(f".{name}").touch()
        cluster.start_node("n2")
        cluster.wait_until_ready("/healthz")
        stop_node(50)
        cluster.run_command("backup", *options, expected_status=1)
        data.path.with_suffix(".isolated").unlink()
        cluster.start_node("n2")
        cluster.wait_until_ready()
        stop_node(50)
        cluster.run_command("backup", *options)
