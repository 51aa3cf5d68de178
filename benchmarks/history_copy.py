"""Measure how fast a node with an empty disk copies the history from its peers on loopback."""

import contextlib
import subprocess
import sys
import tempfile
import time
from datetime import timedelta
from pathlib import Path
from random import Random

import typer
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient
from polefuse.codec.bundle import load_bundle
from polefuse.config.site import Node, Sector, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.node_api.status import NodeStatus
from polefuse.sector.settings import build_sector_settings
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.replica_directory import ReplicaLocation
from polefuse.storage.requests import (
    EpochsRecord,
    ManifestRecord,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import Epoch, HistoryEntry

INTERSECTIONS_PER_SECTOR = 25
FRAME_BYTES = 335 * INTERSECTIONS_PER_SECTOR
LOAD_START_DELAY_S, REPLACEMENT_DELAY_S = 32, 10
POLEFUSE = [sys.executable, "-m", "polefuse"]


def create_site(directory: SiteDirectory, options: list[str], frame_count: int, port: int) -> Site:
    servers = ",".join(f"127.0.0.1:{port + 100 * node}" for node in range(3))
    command = [*POLEFUSE, "simulate", "init", *options, "--servers", servers]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    site = directory.load_site()
    age = timedelta(seconds=frame_count // FRAMES_PER_SECOND)
    directory.save_site(site := replace(site, created_at=site.created_at - age))
    return site


def write_history(path: Path, site: Site, sector: Sector, node: int, frame_count: int) -> None:
    location = ReplicaLocation(site.compute_identity(), sector.id, node)
    storage, outcome = Storage(LocalFileSystem(path), location), Random(1).randbytes(FRAME_BYTES)
    start, stop = site.first_frame, site.first_frame + frame_count
    settings = build_sector_settings(site, sector)
    epoch = Epoch(start, settings.build_configuration(load_bundle(site.bundle).hash))
    history = WriteHistory(
        [HistoryEntry(frame, frame + 1, outcome) for frame in range(start, stop)]
    )
    votes = WriteVotes([EpochsRecord([epoch]), ManifestRecord([start, stop], 0)], True)
    storage.execute_requests([history, votes])


def report_copy(client: ClusterClient, site: Site, label: str) -> None:
    """Follow the missing frames of the last node until it has none, and print the rate."""
    times_s, megabytes = [], []
    while not (any(megabytes) and megabytes[-1] == 0):
        (status,) = client.fetch_statuses(site.nodes[-1:]).values()
        if isinstance(status, NodeStatus):
            frame_count = sum(sector.replication.missing_frame_count for sector in status.sectors)
            times_s.append(time.monotonic())
            megabytes.append(frame_count * FRAME_BYTES / 1e6)
        time.sleep(0.2)
    total = max(megabytes)
    samples = list(zip(times_s, megabytes, strict=True))[megabytes.index(total) :]
    # The end of a short copy is dominated by the partial segments at both ends of the history.
    time_s, remaining = next(sample for sample in samples if sample[1] < total / 4)
    rate = (total - remaining) / (time_s - samples[0][0])
    duration_s = samples[-1][0] - samples[0][0]
    print(
        f"{label}: {total:.0f} MB in {duration_s:.0f} s; first three quarters at {rate:.0f} MB/s",
        flush=True,
    )


def measure_copy(
    sector_count: int = 4,
    frame_count: int = 40_000,
    worker_count: int = 1,
    load_duration_s: int = 0,
    port: int = 17500,
) -> None:
    """Copy frame_count frames of each sector; with load_duration_s, again while poles upload."""
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = SiteDirectory(Path(name, "site"))
        options = ["bolinas", f"--site={directory.path}"]
        options += [f"--set=site.intersections={sector_count * INTERSECTIONS_PER_SECTOR}"]
        options += [f"--set=cluster.workers_per_node={worker_count}"]
        options += [f"--set=duration_s={load_duration_s or 1}"]
        site = create_site(directory, options, frame_count, port)

        def start_process(*arguments: str, stderr: int | None = None) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen([*POLEFUSE, *arguments], stderr=stderr))
            stack.callback(process.terminate)
            return process

        def start_node(node: Node) -> subprocess.Popen[bytes]:
            paths = f"--site={directory.path}", f"--data={name}/{node.name}"
            return start_process("serve", f"--node={node.name}", *paths, stderr=subprocess.DEVNULL)

        for node in site.nodes[:-1]:
            for sector in site.sectors:
                path = Path(name, node.name, f"sector-{sector.id}")
                write_history(path, site, sector, node.id, frame_count)
        *_, receiver = map(start_node, site.nodes)
        client = ClusterClient(directory, "subscriber")
        report_copy(client, site, "idle")
        if load_duration_s:
            start_time = round(time.time()) + LOAD_START_DELAY_S
            options += ["--shard=0/1", f"--start-time={start_time}", f"--output={name}/load"]
            load = start_process("simulate", "load", *options)
            time.sleep(LOAD_START_DELAY_S + REPLACEMENT_DELAY_S)
            receiver.terminate()
            receiver.wait()
            # Deleting the files now would stall the disk that all three nodes share.
            Path(name, site.nodes[-1].name).rename(f"{name}/replaced")
            start_node(site.nodes[-1])
            report_copy(client, site, "under load")
            load.wait()


if __name__ == "__main__":
    typer.run(measure_copy)
