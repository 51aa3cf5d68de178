"""Runs polefuse commands as a user does. Deadlines are tested in virtual time."""

import contextlib
import json
import subprocess
import time

import psutil

from tests.support.fork_server import COMMAND, run_process

SMALL_SITE = ["--set=site.intersections=2", "--set=site.intersections_per_sector=1"]


def run_command(*arguments):
    return run_process([*COMMAND, *arguments])


@contextlib.contextmanager
def start_command(*arguments):
    """Start a new interpreter, unlike run_command, which forks a preloaded one."""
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
