"""Warnings before a disk is full, and the remedy when all three are."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polefuse.admin.disk_forecast import describe_deletion, describe_disk_problem
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.node_api.status import DiskUsage
from polefuse.replication.limits import MAX_UNSAVED_FRAMES
from tests.support.process_cluster import Cluster, read_events, wait_until
from tests.support.sites import build_test_site

DAY_FRAMES = 864_000
RETENTION_FRAMES = 150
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


def list_served_frames(cluster, url, after_frame, count):
    """Return the first count frames after after_frame that are no outage, waiting for new ones."""
    headers = {"Last-Event-ID": str(after_frame)}
    with cluster.open_request(url, "/v1/intersections/0/results", headers) as response:
        results = (json.loads(event["data"]) for event in read_events(response) if "id" in event)
        frames = (result["frame"] for result in results if result["abstain_reason"] != "outage")
        return list(itertools.islice(frames, count))


def read_results(cluster, url, expected_results):
    """Compare each readable result. Return (frame, status, current_frame) for the other ones."""
    errors = []
    for frame, expected in expected_results.items():
        status, body = cluster.fetch(url, f"/v1/intersections/0/results/{frame}")
        if status in (410, 503):
            errors.append((frame, status, time.time_ns() // FRAME_PERIOD_NS))
        else:
            assert (status, body) == (200, expected)
    return errors


def wait_for_expiry(cluster, url, expected_results):
    """Poll read_results until all frames have expired, and return its errors with status 410."""
    errors = []
    while {frame for frame, _, _ in errors} != expected_results.keys():
        errors += [item for item in read_results(cluster, url, expected_results) if item[1] == 410]
        time.sleep(0.1)
    return errors


def start_retention_check(executor, cluster, url, expected_results):
    """Watch expected_results until they expire. Return a function that asserts none did early."""
    count = max(expected_results) - min(expected_results) + RETENTION_FRAMES
    replay = executor.submit(list_served_frames, cluster, url, min(expected_results), count)
    expiry = executor.submit(wait_for_expiry, cluster, url, expected_results)

    def assert_retention():
        errors = read_results(cluster, url, expected_results) + expiry.result(timeout=60)
        served_frames = replay.result(timeout=60)
        for frame, status, current_frame in errors:
            served_count = sum(frame < served <= current_frame for served in served_frames)
            # A lagging replica answers 503 for a frame that its peers may have expired.
            margin = MAX_UNSAVED_FRAMES if status == 503 else 0
            assert served_count >= RETENTION_FRAMES - margin, (frame, status, current_frame)

    return assert_retention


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
    with ThreadPoolExecutor(4) as executor, Cluster(tmp_path, 1, 1) as cluster:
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
        # The revocation deletes each disk reserve, so frames may be served before the remedy.
        assert_earlier_retention = start_retention_check(executor, cluster, url, newest_results)
        assert "the disk is 100% full" in cluster.run_command("status", expected_status=1).stdout
        cluster.run_command("keys", "revoke-pole", "id:1")
        retention_days = RETENTION_FRAMES / DAY_FRAMES
        cluster.directory.save_site(replace(cluster.site, retention_days=retention_days))
        refusal = cluster.run_command("site", "apply", expected_status=2).stderr
        assert "permanently deletes" in refusal
        cluster.run_command("site", "apply", "--yes")
        wait_until(lambda: not any(list_disk_errors()))
        later_results = cluster.receive_results(url, 0, 3)
        assert min(later_results) > max(results)
        # These are under the new period from the start, however long the commands took.
        assert_later_retention = start_retention_check(executor, cluster, url, later_results)
        assert cluster.fetch(url, f"/v1/intersections/0/results/{min(results)}")[0] == 410
        assert_earlier_retention()
        assert_later_retention()
