"""`polefuse run`, `up` and `simulate` as a user runs them. Deadlines are tested in virtual time."""

import contextlib
import json
import os
import signal
import stat
import subprocess
import sys
import time
import urllib.request

import psutil
import pytest

from polefuse.simulation.real.ports import reserve_ports

COMMAND = [sys.executable, "-m", "polefuse"]
SMALL_SITE = ["--set=site.intersections=2", "--set=site.intersections_per_sector=1"]
# A sitecustomize module that plants the fault in every Python process of a run.
WITHOUT_O_DSYNC = """
import os, posix
os.open = lambda path, flags, *mode, **keys: posix.open(path, flags & ~os.O_DSYNC, *mode, **keys)
"""


def run_command(*arguments):
    return subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)


@contextlib.contextmanager
def start_command(*arguments):
    with subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until(condition, timeout_s=600):
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.05)


def wait_for_cluster(launcher, output_directory):
    path = output_directory / "cluster.json"
    wait_until(lambda: path.exists() or launcher.poll() is not None)
    return json.loads(path.read_text())


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def assert_safety_promises(output_directory, expected_count):
    report = json.loads((output_directory / "report.json").read_text())
    assert [item for item in report["violations"] if item["promise"] != "P1"] == []
    assert report["expected_count"] == expected_count
    assert report["delivered_count"] > sum(report["abstain_counts"].values())
    assert report["server_cpu_ms_per_result"] > 0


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
def test_real_run_survives_a_power_loss(tmp_path):
    events = 'events=[{kind="kill_node", at_s=1.05, duration_s=1, disk="power_loss"}]'
    arguments = [*SMALL_SITE, "--set=duration_s=6", "--set=subscribers.stream=sse", "--set", events]
    with start_command("run", *arguments, "--output", tmp_path) as launcher:
        initial_nodes = wait_for_cluster(launcher, tmp_path)["nodes"]
        assert b"Deadline misses" in launcher.communicate()[0]
    final_nodes = wait_for_cluster(launcher, tmp_path)["nodes"]
    assert sorted(node in initial_nodes for node in final_nodes) == [False, True, True]
    assert_safety_promises(tmp_path, expected_count=120)
    logs = [path.read_text() for path in (tmp_path / "nodes").glob("*.log")]
    assert sorted(log.count("node_started") for log in logs) == [1, 1, 2]


@pytest.mark.processes
@pytest.mark.parametrize("has_o_dsync", [True, False])
def test_power_loss_of_all_nodes_changes_results_only_without_o_dsync(
    tmp_path, monkeypatch, has_o_dsync
):
    if not has_o_dsync:
        (tmp_path / "sitecustomize.py").write_text(WITHOUT_O_DSYNC)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    fault = 'kind="kill_node", at_s=1.05, duration_s=0.1, disk="power_loss"'
    events = ",".join(f"{{{fault}, node={node}}}" for node in range(3))
    arguments = [*SMALL_SITE, "--set=duration_s=4", f"--set=events=[{events}]"]
    run_command("run", *arguments, "--output", tmp_path / "run")
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert report["reread_count"] > 80
    if has_o_dsync:
        assert_safety_promises(tmp_path / "run", expected_count=80)
    else:
        assert {violation["promise"] for violation in report["violations"]} & {"P2", "P3"}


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


@pytest.mark.processes
def test_simulate_shards_merge_into_one_report(tmp_path):
    scenario = [*SMALL_SITE, "--set=duration_s=2", "--site", tmp_path / "site"]
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(reserve_ports(6))
        servers = ",".join(f"127.0.0.1:{port + 2 * node}" for node in range(3))
        assert run_command("simulate", "init", *scenario, "--servers", servers).returncode == 0
        for node in range(3):
            options = ["--site", tmp_path / "site", "--data", tmp_path / f"data-{node}"]
            stack.enter_context(start_command("serve", "--node", node, *options))
        for shard in range(2):
            options = ["--shard", f"{shard}/2", "--output", tmp_path / f"shard-{shard}"]
            result = run_command("simulate", "load", *scenario, *options)
            assert "Deadline misses" in result.stdout, result.stderr
    summary_name = "summaries/sector-1.npz"
    (tmp_path / "shard-1" / summary_name).rename(tmp_path / "shard-0" / summary_name)
    run_command("report", tmp_path / "shard-0")
    assert_safety_promises(tmp_path / "shard-0", expected_count=40)
