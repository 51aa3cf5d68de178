"""Power loss on real processes and files."""

import json
import os

import pytest

from tests.support.commands import (
    SMALL_SITE,
    assert_safety_promises,
    run_command,
    start_command,
    wait_for_cluster,
)

# A sitecustomize module that plants the fault in every Python process of a run.
WITHOUT_O_DSYNC = """
import os, posix
os.open = lambda path, flags, *mode, **keys: posix.open(path, flags & ~os.O_DSYNC, *mode, **keys)
"""


@pytest.mark.processes
@pytest.mark.realtime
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
@pytest.mark.realtime
def test_power_loss_of_all_nodes_loses_results_only_without_o_dsync(
    tmp_path, monkeypatch, has_o_dsync
):
    if not has_o_dsync:
        (tmp_path / "sitecustomize.py").write_text(WITHOUT_O_DSYNC)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    fault = 'kind="kill_node", at_s=1.05, duration_s=0.1, disk="power_loss"'
    events = ",".join(f"{{{fault}, node={node}}}" for node in range(3))
    # Nodes that notice their lost writes stop. That breaks P3 once they should have recovered.
    duration_s = 4 if has_o_dsync else 6
    arguments = [*SMALL_SITE, f"--set=duration_s={duration_s}", f"--set=events=[{events}]"]
    run_command("run", *arguments, "--output", tmp_path / "run")
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    if has_o_dsync:
        assert report["reread_count"] > 80
        assert_safety_promises(tmp_path / "run", expected_count=80)
    else:
        assert {violation["promise"] for violation in report["violations"]} & {"P2", "P3"}
