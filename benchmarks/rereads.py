"""Measure rereads of ten million stored results, and what readers do to the live results.

    python benchmarks/rereads.py DIRECTORY [CASE]...

The first call records a short Bolinas run and repeats its outcomes to fill DIRECTORY with about
5 GB of history for each of the three replicas. Each case evicts that history from
the page cache and runs under full Bolinas load. Every hundredth reread is compared byte for byte.
Requests for /healthz show how much of the latency is the client's and the event loop's.
"""

import asyncio
import contextlib
import json
import os
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
import time
from datetime import timedelta
from pathlib import Path

import aiohttp
import numpy as np
import uvloop
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient
from polefuse.admin.histories import bootstrap_site
from polefuse.codec.bundle import load_bundle
from polefuse.config.site_directory import SiteDirectory
from polefuse.results.rendering import render_result
from polefuse.sector.settings import build_sector_settings
from polefuse.server.runtime.supervisor import raise_descriptor_limit
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.replica_directory import ReplicaDirectory, ReplicaLocation
from polefuse.storage.requests import (
    EpochsRecord,
    LoadVotes,
    ManifestRecord,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import Epoch, HistoryEntry

STORED_FRAME_COUNT = 50_000  # of 200 intersections
SAMPLE_FRAME_COUNT = 10
DURATION_S = 15
SERVERS = "127.0.0.1:17400,127.0.0.1:17420,127.0.0.1:17440"
POLEFUSE = [sys.executable, "-m", "polefuse"]


class Benchmark:
    def __init__(self, path):
        self.path = path
        self.directory = SiteDirectory(path / "site")
        if not (path / "samples.pickle").exists():
            self.create_history()
        self.site = self.directory.load_site()
        self.samples = pickle.loads((path / "samples.pickle").read_bytes())
        self.frames = range(self.site.first_frame, self.site.first_frame + STORED_FRAME_COUNT)
        self.latencies_s, self.probe_latencies_s, self.line_count = [], [], 0

    def create_history(self):
        options = ["--site", self.directory.path, "--servers", SERVERS]
        subprocess.run([*POLEFUSE, "simulate", "init", "bolinas", *options], check=True)
        site = self.directory.load_site()
        age = timedelta(seconds=(STORED_FRAME_COUNT + 2 * SEGMENT_FRAMES) // 10)
        self.site = site = replace(site, created_at=site.created_at - age)
        self.directory.save_site(site)
        with self.run_nodes():
            self.start_load(3).wait()
        samples = {sector.id: self.fill_sector(sector) for sector in site.sectors}
        (self.path / "samples.pickle").write_bytes(pickle.dumps(samples))

    def fill_sector(self, sector):
        """Replace sector's files on all nodes, and return the outcomes that they repeat."""
        paths = [self.path / node.name / f"sector-{sector.id}" for node in self.site.nodes]
        identity, now = self.site.compute_identity(), int(time.time() * 10)
        locations = [ReplicaLocation(identity, sector.id, node.id) for node in self.site.nodes]
        recorded = HistoryFiles(ReplicaDirectory(LocalFileSystem(paths[0]), locations[0]))
        entries = [item for f in range(now - 1200, now) for item in recorded.read_entries(f, f + 1)]
        outcomes = sorted((entry.outcome for entry in entries), key=len)[-SAMPLE_FRAME_COUNT:]
        start, stop = self.site.first_frame, self.site.first_frame + STORED_FRAME_COUNT
        settings = build_sector_settings(self.site, sector)
        epoch = Epoch(start, settings.build_configuration(load_bundle(self.site.bundle).hash))
        records = [ManifestRecord([start, stop], 0), EpochsRecord([epoch])]
        entries = [HistoryEntry(f, f + 1, outcomes[f % len(outcomes)]) for f in range(start, stop)]
        for path, location in zip(paths, locations, strict=True):
            shutil.rmtree(path)
            Storage(LocalFileSystem(path), location).execute_requests(
                [LoadVotes(), WriteVotes(records, True), WriteHistory(entries)]
            )
        return outcomes

    @contextlib.contextmanager
    def run_nodes(self):
        start_s, client = time.monotonic(), ClusterClient(self.directory, "subscriber")
        with contextlib.ExitStack() as stack:
            # With their host records, the nodes would refuse the history that fill_sector writes.
            cache_path = stack.enter_context(tempfile.TemporaryDirectory())
            environment = os.environ | {"POLEFUSE_HOST_DIRECTORY": cache_path}
            for node in self.site.nodes:
                options = ["--site", self.directory.path, "--data", self.path / node.name]
                log = stack.enter_context((self.path / f"{node.name}.log").open("w"))
                command = [*POLEFUSE, "serve", "--node", node.name, *options]
                process = subprocess.Popen(command, stderr=log, env=environment)
                stack.callback(stack.enter_context(process).terminate)
            bootstrap_site(self.directory, timeout_s=300)
            statuses = [None]
            while not all(getattr(status, "is_ready", False) for status in statuses):
                time.sleep(0.1)
                statuses = list(client.fetch_statuses(self.site.nodes).values())
            print(f"nodes ready after {time.monotonic() - start_s:.1f} s")
            yield

    def start_load(self, duration_s):
        shutil.rmtree(self.path / "run", ignore_errors=True)
        options = ["--site", self.directory.path, "--output", self.path / "run"]
        options += ["--set", f"duration_s={duration_s}"]
        command = [*POLEFUSE, "simulate", "load", "bolinas", *options]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def choose_replica(self):
        sector = random.choice(self.site.sectors)
        return sector, random.choice(self.site.get_replica_urls(sector))

    async def reread_results(self, session, mean_pause_s):
        while True:
            sector, url = self.choose_replica()
            intersection, frame = random.choice(sector.intersections).id, random.choice(self.frames)
            start_s = time.perf_counter()
            async with session.get(
                f"{url}/v1/intersections/{intersection}/results/{frame}"
            ) as reply:
                body = await reply.read()
            self.latencies_s.append(time.perf_counter() - start_s)
            if len(self.latencies_s) % 100 == 0:
                outcome = self.samples[sector.id][frame % SAMPLE_FRAME_COUNT]
                assert body == render_result(outcome, frame, intersection)
            await asyncio.sleep(random.uniform(0, 2 * mean_pause_s))

    async def probe_health(self, session):
        while True:
            url, start_s = self.choose_replica()[1], time.perf_counter()
            async with session.get(f"{url}/healthz") as reply:
                await reply.read()
            self.probe_latencies_s.append(time.perf_counter() - start_s)
            await asyncio.sleep(random.uniform(0, 0.2))

    async def download_history(self, session):
        sector, url = self.choose_replica()
        query = f"first_frame={random.choice(self.frames[:-20_000])}&last_frame={self.frames[-1]}"
        async with session.get(f"{url}/v1/sectors/{sector.id}/history?{query}") as reply:
            async for chunk in reply.content.iter_any():
                self.line_count += chunk.count(b"\n")

    async def receive_stream(self, node, worker, intersection):
        reader, writer = await asyncio.open_connection(node.host, node.get_api_port(worker))
        with contextlib.closing(writer):
            writer.write(
                f"GET /v1/intersections/{intersection}/results HTTP/1.1\r\nHost: {node.host}\r\n"
                f"Authorization: Bearer {self.directory.load_token('subscriber')}\r\n\r\n".encode()
            )
            while chunk := await reader.read(1 << 16):
                self.line_count += chunk.count(b"\n\n")

    def create_readers(self, case, session):
        if case == "rereads":
            probes = [self.probe_health(session) for _ in range(5)]
            return probes + [self.reread_results(session, 0.1) for _ in range(50)]
        if case == "saturating-rereads":
            return [self.reread_results(session, 0) for _ in range(256)]
        if case == "history":
            return [self.download_history(session) for _ in range(12)]
        extra_subscriber_count = {"idle": 0, "subscribers": 9}[case]
        return [
            self.receive_stream(self.site.get_node(replica.node), replica.worker, intersection.id)
            for sector in self.site.sectors * extra_subscriber_count
            for intersection in sector.intersections
            for replica in sector.replicas
        ]

    async def measure_case(self, case):
        for file in self.path.glob("*/sector-*/history-*"):
            with file.open("rb") as opened:
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        headers = {"Authorization": f"Bearer {self.directory.load_token('subscriber')}"}
        connector = aiohttp.TCPConnector(limit=0)
        with self.start_load(DURATION_S) as load:
            async with (
                aiohttp.ClientSession(
                    connector=connector, headers=headers, raise_for_status=True
                ) as session,
                asyncio.TaskGroup() as group,
            ):
                await self.wait_for_results(session)
                tasks = list(map(group.create_task, self.create_readers(case, session)))
                await asyncio.sleep(3)
                self.latencies_s, self.probe_latencies_s, self.line_count = [], [], 0
                await asyncio.sleep(DURATION_S)
                for task in tasks:
                    task.cancel()
        report = json.loads((self.path / "run" / "report.json").read_text())
        keys = ("accuracy", "deadline_miss_count", "server_cpu_ms_per_result", "latency_ms")
        print(case, f"(exit status {load.returncode})", {key: report[key] for key in keys})
        print(f"  {(len(self.latencies_s) + self.line_count) / DURATION_S:.0f} results/s read")
        for name, values_s in (("reread", self.latencies_s), ("/healthz", self.probe_latencies_s)):
            if values_s:
                percentiles_ms = 1000 * np.percentile(values_s, [50, 99, 100])
                print("  {} p50 {:.1f}, p99 {:.1f}, max {:.1f} ms".format(name, *percentiles_ms))

    async def wait_for_results(self, session):
        """Return when the load generator's warm-up has begun."""
        url = self.site.get_replica_urls(self.site.sectors[0])[0]
        async with session.get(f"{url}/v1/intersections/0/results") as reply:
            async for line in reply.content:
                if b'"status":"result"' in line:
                    return


def main():
    raise_descriptor_limit()
    benchmark = Benchmark(Path(sys.argv[1]))
    render_result(benchmark.samples[0][0], 0, 0)
    with benchmark.run_nodes():
        for case in sys.argv[2:] or (
            "idle",
            "rereads",
            "saturating-rereads",
            "history",
            "subscribers",
        ):
            uvloop.run(benchmark.measure_case(case))


if __name__ == "__main__":
    main()
