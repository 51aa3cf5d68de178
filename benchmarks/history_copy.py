"""Measure how fast a node with an empty disk copies the history from idle peers on loopback."""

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

from polefuse.codec.bundle import load_bundle
from polefuse.config.site import Sector, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.replication.file_system import LocalFileSystem
from polefuse.replication.replica_directory import ReplicaLocation
from polefuse.replication.storage import Storage
from polefuse.replication.storage_requests import (
    EpochsRecord,
    ManifestRecord,
    WriteHistory,
    WriteVotes,
)
from polefuse.replication.values import Epoch, HistoryEntry
from polefuse.server.admin.cluster_client import ClusterClient
from polefuse.server.sector.settings import build_sector_settings
from polefuse.server.status import NodeStatus

INTERSECTIONS_PER_SECTOR = 25
FRAME_BYTES = 335 * INTERSECTIONS_PER_SECTOR
POLEFUSE = [sys.executable, "-m", "polefuse"]


def create_site(
    directory: SiteDirectory, sector_count: int, frame_count: int, worker_count: int, port: int
) -> Site:
    servers = ",".join(f"127.0.0.1:{port + 20 * node}" for node in range(3))
    options = ["--site", str(directory.path), "--servers", servers]
    options += ["--set", f"site.intersections={sector_count * INTERSECTIONS_PER_SECTOR}"]
    options += ["--set", f"cluster.workers_per_node={worker_count}"]
    command = [*POLEFUSE, "simulate", "init", "bolinas", *options]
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


def time_copy(client: ClusterClient, site: Site) -> float:
    """Return the seconds from the last node's first report of missing frames until it has none."""
    start_s = None
    while True:
        (status,) = client.fetch_statuses(site.nodes[-1:]).values()
        if isinstance(status, NodeStatus):
            if any(sector.replication.missing_frame_count for sector in status.sectors):
                start_s = start_s or time.monotonic()
            elif start_s:
                return time.monotonic() - start_s
            print(
                round(time.monotonic() % 1000, 1),
                sum(s.replication.missing_frame_count for s in status.sectors)
                * FRAME_BYTES
                // 10**6,
                end="; ",
            )
        time.sleep(1)


def measure_copy(
    sector_count: int = 4, frame_count: int = 40_000, worker_count: int = 1, port: int = 17500
) -> None:
    """Copy frame_count frames of each of sector_count sectors to a node with worker_count workers."""
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = SiteDirectory(Path(name, "site"))
        site = create_site(directory, sector_count, frame_count, worker_count, port)
        for node in site.nodes[:-1]:
            for sector in site.sectors:
                write_history(
                    Path(name, node.name, f"sector-{sector.id}"), site, sector, node.id, frame_count
                )
        for node in site.nodes:
            options = ["--site", str(directory.path), "--data", f"{name}/{node.name}"]
            command = [*POLEFUSE, "serve", "--node", node.name, *options]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
        duration_s = time_copy(ClusterClient(directory, "subscriber"), site)
    megabytes = sector_count * frame_count * FRAME_BYTES / 1e6
    print(f"{megabytes:.0f} MB in {duration_s:.0f} s: {megabytes / duration_s:.1f} MB/s")


if __name__ == "__main__":
    typer.run(measure_copy)
