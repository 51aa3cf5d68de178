"""`polefuse simulate` against nodes that run separately."""

import contextlib
import shutil

import pyarrow.parquet as pq
import pytest

from polefuse.simulation.real.ports import reserve_ports
from tests.support.commands import (
    SMALL_SITE,
    assert_safety_promises,
    run_command,
    start_command,
    wait_until,
)


@pytest.mark.processes
@pytest.mark.realtime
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


@pytest.mark.processes
def test_simulated_poles_reach_a_node_that_their_site_file_lacks(tmp_path):
    scenario, site = [*SMALL_SITE, "--set=duration_s=3"], ["--site", tmp_path / "site"]

    def start_node(node):
        stack.enter_context(
            start_command("serve", "--node", node, *site, "--data", tmp_path / f"data-{node}")
        )

    def assert_success(*arguments):
        result = run_command(*arguments)
        assert result.returncode == 0, result.stderr

    with contextlib.ExitStack() as stack:
        port = stack.enter_context(reserve_ports(8))
        servers = [f"127.0.0.1:{port + 2 * node}" for node in range(4)]
        assert_success("simulate", "init", *scenario, *site, "--servers", ",".join(servers[:3]))
        for node in range(3):
            start_node(node)
        assert_success("site", "bootstrap", *site)
        old_site = ["--site", shutil.copytree(tmp_path / "site", tmp_path / "old-site")]
        assert_success("site", "add-node", "node-3", servers[3], "--workers", 1, *site)
        start_node(3)
        wait_until(lambda: "node-3 is unreachable" not in run_command("status", *site).stdout, 120)
        assert_success("site", "replace-node", "node-0", "node-3", *site)
        result = run_command("simulate", "load", *scenario, *old_site, "--output", tmp_path / "run")
    assert "Deadline misses" in result.stdout, result.stderr


@pytest.mark.processes
@pytest.mark.realtime
def test_batched_load_changes_the_budget_of_remote_nodes(tmp_path):
    event = 'events=[{kind="set_budget", budget_mbit_s=0.04, at_s=0}]'
    settings = ["--set=generator=batched", "--set=duration_s=7", "--set", event]
    scenario = [*SMALL_SITE, *settings, "--site", tmp_path / "site"]
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(reserve_ports(12))
        servers = ",".join(f"127.0.0.1:{port + 4 * node}" for node in range(3))
        assert run_command("simulate", "init", *scenario, "--servers", servers).returncode == 0
        for node in range(3):
            options = ["--site", tmp_path / "site", "--data", tmp_path / f"data-{node}"]
            stack.enter_context(start_command("serve", "--node", node, *options))
        run_command("simulate", "load", *scenario, "--output", tmp_path / "run")
    assert_safety_promises(tmp_path / "run", expected_count=140)
    budgets = pq.read_table(tmp_path / "run/records/sector_frames")["budget_bytes"]
    assert budgets.unique().to_pylist() == [250_000, 500]
