"""`polefuse archive` as a process, against scripted replicas, real nodes and a real S3 server."""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import time
import urllib.request
from functools import partial

import pytest
from msgspec.structs import astuple
from pyarrow import fs

from polefuse.archive.layout import Unit
from polefuse.archive.store import Store
from polefuse.client import Client, ServiceUnavailableError
from polefuse.client.connection import HistoryGap
from polefuse.client.history import HistoryReader
from polefuse.simulation.real.ports import reserve_ports
from tests.support.archive.scenes import MIDNIGHT, Archive, build_busy_scene, read_files
from tests.support.archive.site import S3_ENVIRONMENT, TOKEN, ScriptedSite, SeaweedServer
from tests.support.commands import SMALL_SITE, run_command, wait_until
from tests.support.fork_server import COMMAND, start_process
from tests.support.process_cluster import Cluster
from tests.support.process_cluster import wait_until as wait_for_value

PERIOD = range(MIDNIGHT - 9000, MIDNIGHT + 1200)
SHARDED_SITE = ["--set=site.intersections=3", "--set=cluster.sectors_per_shard=2"]


@pytest.fixture(scope="module")
def outcomes():
    return build_busy_scene(PERIOD.start, 17).list_outcomes(range(PERIOD.start, PERIOD.stop + 100))


@pytest.fixture
def site(outcomes, monkeypatch):
    monkeypatch.setenv("POLEFUSE_TOKEN", TOKEN)
    with ScriptedSite(outcomes) as site:
        yield site


@contextlib.contextmanager
def start_archiver(site, location, log_path, *options):
    with log_path.open("ab") as log:
        urls = [f"--url={url}" for url in site.urls]
        process = start_process(
            [*COMMAND, "archive", f"--output={location}", *urls, *options], stderr=log
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


async def read_history(urls, token, frames):
    async with Client(urls, token) as client:
        events = HistoryReader(client.connection, 0, urls).iterate_events(frames.start, frames.stop)
        return [event async for event in events]


def wait_for_last_minute(location, sector=0):
    store = Store(str(location))
    wait_until(
        lambda: store.has_file(Unit(PERIOD.stop - 600, 600, sector).get_path("coverage")), 300
    )


def write_archive(site, directory, *options):
    with start_archiver(site, directory, directory.with_suffix(".log"), *options):
        wait_for_last_minute(directory)
    return read_files(directory)


def test_two_archivers_that_are_killed_at_random_write_the_same_files(site, tmp_path):
    expected, generator = write_archive(site, tmp_path / "expected"), random.Random(1)
    directory, log_path = tmp_path / "a", tmp_path / "log"
    site.max_response_frames = 250
    for index in range(4):
        site.down_replicas = {index % 3}
        with start_archiver(site, directory, log_path), start_archiver(site, directory, log_path):
            wait_until(lambda: len(list(directory.glob("tracks/*/*/*"))) >= 4 * index + 2)  # noqa: B023
            time.sleep(generator.uniform(0, 0.02))
    assert write_archive(site, directory) == expected
    assert "Traceback" not in log_path.read_text()


def test_gap_needs_two_replicas_and_none_that_has_the_frames(site, tmp_path):
    lost, denied = range(MIDNIGHT + 100, MIDNIGHT + 130), range(MIDNIGHT + 300, MIDNIGHT + 400)
    site.gaps = [[("lost", lost)], *[[("lost", lost), ("lost", denied)]] * 2]
    site.down_replicas = {0, 1}
    with (
        reserve_ports(1) as port,
        start_archiver(site, tmp_path / "a", tmp_path / "log", f"--listen=127.0.0.1:{port}"),
    ):
        wait_until(lambda: "site_unavailable" in (tmp_path / "log").read_text())
        with pytest.raises(ServiceUnavailableError, match=f"serves frame {lost.start}"):
            asyncio.run(read_history(site.urls, TOKEN, range(lost.start - 5, lost.stop)))
        site.down_replicas = set()
        wait_for_last_minute(tmp_path / "a")
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
            metrics = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())
    rows = Archive(str(tmp_path / "a")).read_rows("minutes/coverage")
    gaps = [
        (row["start_time"].second, row["stop_time"].second)
        for row in rows
        if row["state"] == "lost"
    ]
    assert gaps == [(10, 13)] * 2
    assert float(metrics['polefuse_archive_gap_frames_total{reason="lost"}']) == len(lost)
    assert float(metrics['polefuse_archive_errors_total{cause="site"}']) > 0
    assert float(metrics["polefuse_archive_lag_seconds"]) == pytest.approx(
        time.time() - PERIOD.stop / 10, abs=120
    )


def test_reader_stays_with_the_replica_that_has_answered(site):
    async def read_twice():
        async with Client(site.urls, TOKEN) as client:
            reader = HistoryReader(client.connection, 0, site.urls)
            for frame in PERIOD[:2]:
                assert [item[0] async for item in reader.iterate_events(frame, frame + 1)] == [
                    frame
                ]

    site.down_replicas = {2}
    asyncio.run(read_twice())
    assert site.request_counts == {2: 1, 1: 2}


def test_shards_divide_the_sectors_and_start_at_the_oldest_frame(site, tmp_path):
    site.sector_count, site.gaps = 3, [[("expired", range(MIDNIGHT + 5))]] * 3
    for shard, sectors, expected in (("1/2", [1], {1}), ("2/2", [0, 2], {0, 1, 2})):
        with start_archiver(site, tmp_path / "a", tmp_path / "log", f"--shard={shard}"):
            for sector in sectors:
                wait_for_last_minute(tmp_path / "a", sector)
        assert {int(path.name[-1]) for path in tmp_path.glob("a/tracks/*/*")} == expected
    assert not (tmp_path / "a/coverage").exists()


def test_bad_token_shard_or_store_ends_the_command(site, tmp_path, monkeypatch):
    def get_error(*options):
        completed = run_command(
            "archive", f"--url={site.urls[0]}", f"--output={tmp_path}/a", *options
        )
        assert completed.returncode == 2
        return completed.stderr

    (tmp_path / "file").touch()
    assert "Not a directory" in get_error(f"--output={tmp_path}/file/a")
    assert "expected I/N" in get_error("--shard=3/2")
    assert "a directory or an s3:// URL" in get_error("--output=gs://bucket")
    monkeypatch.setenv("POLEFUSE_TOKEN", "wrong")
    assert "HTTP 401" in get_error()


@pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
def test_s3_archive_survives_kills_and_a_paused_store(site, tmp_path, monkeypatch):
    for name, value in S3_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    expected = write_archive(site, tmp_path / "expected")
    (tmp_path / "weed").mkdir()
    with contextlib.closing(SeaweedServer(tmp_path / "weed")) as server:
        server.start_server()
        monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
        url, log_path = "s3://traffic/city", tmp_path / "log"
        store = Store(url)
        for minute in (2, 9):
            with start_archiver(site, url, log_path), start_archiver(site, url, log_path):
                path = Unit(PERIOD[600 * minute], 600, 0).get_path("tracks")
                wait_until(partial(store.has_file, path))
                os.kill(server.process.pid, signal.SIGSTOP)
                time.sleep(0.5)
            os.kill(server.process.pid, signal.SIGCONT)
        with start_archiver(site, url, log_path):
            wait_for_last_minute(url)
        infos = server.file_system.get_file_info(fs.FileSelector("traffic/city", recursive=True))
        paths = [item.path.removeprefix("traffic/city/") for item in infos if item.is_file]
        assert {path: store.read_bytes(path) for path in paths} == expected
        for command in ("counts", "conflicts"):
            assert Archive(url).run_query(command) == Archive(str(tmp_path / "expected")).run_query(
                command
            )
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        assert "cannot read s3://traffic/city/archive.json" in Archive(url).get_error("counts")


@pytest.mark.processes
def test_real_nodes_report_the_gaps_before_their_start_and_of_expired_frames(tmp_path):
    with Cluster(tmp_path, 1, 1, retention_days=3 / 86400) as cluster:
        urls = cluster.get_urls()
        frames = range(cluster.site.first_frame - 50, max(cluster.receive_results(urls[0], 0, 50)))
        events = wait_for_value(lambda: asyncio.run(read_history(urls, cluster.token, frames)), 20)
    gaps = [event for event in events if isinstance(event, HistoryGap)]
    assert (gaps[0].reason, gaps[-1].reason) == ("before_start", "expired")
    covered = [range(*astuple(item)[1:]) if item in gaps else [item[0]] for item in events]
    assert list(itertools.chain(*covered)) == list(frames)
    assert len(events) - len(gaps) > 10


@pytest.mark.processes
@pytest.mark.parametrize("options", [[], SHARDED_SITE, [*SHARDED_SITE, "--clock=virtual"]])
@pytest.mark.realtime
def test_run_archives_exactly_the_recorded_objects(tmp_path, options):
    options = [*SMALL_SITE, *options, "--set=duration_s=3", "--archive", f"--output={tmp_path}"]
    run_command("run", *options)
    run = Archive(str(tmp_path))
    tracks, objects = (
        sorted((row["intersection"], row["frame"], row["id"]) for row in run.read_rows(name))
        for name in ("archive/tracks", "records/objects")
    )
    assert tracks == objects != []
    # A busy machine can cause abstains, so the observed frames are compared with the recorded ones.
    coverage = [
        (row["intersection"], frame, row["state"] == "result")
        for row in run.read_rows("archive/coverage")
        for frame in range(
            *(round(10 * row[name].timestamp()) for name in ("start_time", "stop_time"))
        )
    ]
    assert sorted(coverage) == sorted(
        {
            (row["intersection"], row["frame"], row["status"] == "result")
            for row in run.read_rows("records/deliveries")
        }
    )
    if "--clock=virtual" in options:
        rows = Archive(f"{tmp_path}/archive").run_query("conflicts", "--rank=rate")
        assert {row["observed_hours"] for row in rows} <= {"0.0008", "0.0007"}
