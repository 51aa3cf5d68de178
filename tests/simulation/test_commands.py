"""`polefuse run` and `up`: bad input, and the lifetime of their processes."""

import json
import os
import signal
import stat
import time
import urllib.request

import psutil
import pytest

from tests.support.commands import (
    SMALL_SITE,
    is_running,
    run_command,
    start_command,
    wait_for_cluster,
    wait_until,
)


@pytest.mark.parametrize(
    ("override", "key"),
    [
        ("site.budget=1", "site.budget"),
        ("planner.policy=best", "planner.policy"),
        ("model.bundle=missing", "model.bundle"),
        ("traffic.trajectories=missing.csv", "traffic.trajectories"),
        ('events=[{kind="drain_node", node=0}]', "events[0]"),
    ],
)
def test_bad_input_exits_with_one_line_and_no_output(tmp_path, override, key):
    result = run_command("run", "--set", override, "--output", tmp_path / "output")
    assert result.returncode == 2
    (line,) = result.stderr.splitlines()
    assert key in line
    assert not (tmp_path / "output").exists()


@pytest.mark.processes
def test_up_keeps_serving_after_a_node_is_killed(tmp_path):
    with start_command("up", *SMALL_SITE, "--output", tmp_path) as launcher:
        cluster = wait_for_cluster(launcher, tmp_path)
        assert stat.S_IMODE((tmp_path / "cluster.json").stat().st_mode) == 0o600
        assert launcher.stdout.readline().startswith(b"Dashboard: http://127.0.0.1:")
        descendants = psutil.Process(launcher.pid).children(recursive=True)
        primary, standby, _ = cluster["sectors"][0]["replicas"]
        os.killpg(cluster["nodes"][primary["node"]]["pid"], signal.SIGKILL)
        kill_time_ms = time.time() * 1000
        request = urllib.request.Request(
            f"{standby['url']}/v1/intersections/0/results",
            headers={"Authorization": f"Bearer {cluster['api_token']}"},
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as stream:
            results = (json.loads(line[5:]) for line in stream if line.startswith(b"data:"))
            later = (result for result in results if result["capture_time_ms"] > kill_time_ms + 500)
            wait_until(lambda: next(later)["objects"], timeout_s=60)
        launcher.send_signal(signal.SIGINT)
        assert launcher.wait() == 0
    assert not any(map(is_running, descendants))
    assert not (tmp_path / "records").exists()


@pytest.mark.processes
@pytest.mark.parametrize("killed_process", ["launcher", "load"])
def test_no_process_outlives_a_sigkill(tmp_path, killed_process):
    arguments = [*SMALL_SITE, "--set=duration_s=600", '--set=events=[{kind="pause_node"}]']
    with start_command("run", *arguments, "--output", tmp_path) as launcher:
        wait_for_cluster(launcher, tmp_path)
        parent = psutil.Process(launcher.pid)
        descendants = parent.children(recursive=True)
        wait_until(lambda: any(item.status() == psutil.STATUS_STOPPED for item in descendants))
        if killed_process == "launcher":
            launcher.kill()
        else:
            next(item for item in descendants if item.cmdline() == parent.cmdline()).kill()
            assert launcher.wait() == 3
        wait_until(lambda: not any(map(is_running, descendants)), timeout_s=30)
