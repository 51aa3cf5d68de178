"""Warnings before a disk is full, and the remedy when all three are."""

import os
import shutil
import subprocess
import sys
import time
from datetime import timedelta
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polefuse.server.admin.disk_forecast import describe_deletion, describe_disk_problem
from polefuse.server.status import DiskUsage
from tests.config.sites import build_test_site
from tests.server.cluster import Cluster, wait_until

DAY_FRAMES = 864_000
SITE = build_test_site(retention_days=30.0)
NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--mount"]


def build_status(free_gb, stored_days):
    """Return the status of a node with a 100 GB disk, whose history grows by 8.64 GB a day."""
    replication = SimpleNamespace(
        first_retained_frame=SITE.first_frame,
        newest_decided_frame=SITE.first_frame + stored_days * DAY_FRAMES,
        missing_frame_count=0,
    )
    serving = SimpleNamespace(outcome_bytes=50_000, latency_counts=[5])
    sector = SimpleNamespace(replication=replication, serving=serving)
    return SimpleNamespace(disk=DiskUsage(10**11, free_gb * 10**9), sectors=[sector])


@pytest.mark.parametrize(
    ("free_gb", "stored_days", "expected"),
    [
        (90, 1, None),
        (50, 5, "the disk is 50% full, and history will fill it in 5.8 days"),
        (50, 28, None),
        (3, 30, "the disk is 97% full"),
    ],
)
def test_disk_warning_comes_a_week_ahead(free_gb, stored_days, expected):
    assert describe_disk_problem(build_status(free_gb, stored_days), 30) == expected


def test_only_a_retention_period_below_the_stored_history_deletes():
    nodes, now = [build_status(50, 10)] * 3, SITE.created_at + timedelta(days=10)
    assert describe_deletion(SITE, replace(SITE, retention_days=11.0), nodes, now) is None
    description = describe_deletion(SITE, replace(SITE, retention_days=8.0), nodes, now)
    assert "deletes 2 days of results, about 51.8 GB" in description


def fill_disk(directory):
    with (
        (directory / "filler").open("ab", buffering=0) as file,
        pytest.raises(OSError, match="space"),
    ):
        file.writelines(iter(lambda: bytes(1 << 16), None))


@pytest.mark.processes
def test_runbook_remedy_works_when_all_disks_are_full(tmp_path, request):
    """The disks are small tmpfs mounts, so the test runs itself in a private mount namespace."""
    if "POLEFUSE_TEST_NAMESPACE" not in os.environ:
        if not shutil.which("unshare") or subprocess.run([*NAMESPACE_COMMAND, "true"]).returncode:
            pytest.skip("needs user namespaces")
        arguments = [
            "-m",
            "pytest",
            request.node.nodeid.split("@")[0],
            "--basetemp",
            tmp_path / "inner",
        ]
        environment = os.environ | {"POLEFUSE_TEST_NAMESPACE": "1"}
        subprocess.run(
            [*NAMESPACE_COMMAND, sys.executable, *arguments], env=environment, check=True
        )
        return
    disks = [tmp_path / f"n{index}" for index in range(3)]
    for disk in disks:
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", disk], check=True)
    with Cluster(tmp_path, 1, 1) as cluster:
        url = cluster.get_urls()[0]
        results = cluster.receive_results(url, 0, 180)
        old_frame = cluster.site.first_frame - 10_000
        for disk in disks:
            # Stands for older results, which the new retention period expires.
            old_segment = f"sector-0/history-{old_frame - old_frame % 4096:014d}.data"
            (disk / old_segment).write_bytes(bytes(16 << 20))
            fill_disk(disk)

        def list_disk_errors():
            statuses = map(cluster.fetch_status, cluster.processes)
            return [status["sectors"][0]["state"]["replica"]["disk_error"] for status in statuses]

        def reread_results(frames):
            return {
                frame: cluster.fetch_saved(url, f"/v1/intersections/0/results/{frame}")
                for frame in frames
            }

        wait_until(lambda: all(list_disk_errors()))
        assert reread_results(results) == results
        replica = cluster.fetch_status("n0")["sectors"][0]["state"]["replica"]
        last_frame = replica["newest_decided_frame"]
        newest_results = reread_results(range(last_frame - 14, last_frame - 9))
        assert "the disk is 100% full" in cluster.run_command("status", expected_status=1).stdout
        cluster.run_command("keys", "revoke-pole", "id:1")
        cluster.directory.save_site(replace(cluster.site, retention_days=15 / 86_400))
        refusal = cluster.run_command("site", "apply", expected_status=2).stderr
        assert "permanently deletes" in refusal
        start_s = time.monotonic()
        cluster.run_command("site", "apply", "--yes")
        wait_until(lambda: not any(list_disk_errors()))
        assert min(cluster.receive_results(url, 0, 3)) > max(results)
        assert cluster.fetch(url, f"/v1/intersections/0/results/{min(results)}")[0] == 410
        for frame, expected in newest_results.items():
            status, body = cluster.fetch(url, f"/v1/intersections/0/results/{frame}")
            # Only served frames count, so these results expire 13 s after the service has resumed.
            assert body == expected or (status == 410 and time.monotonic() - start_s > 13)
