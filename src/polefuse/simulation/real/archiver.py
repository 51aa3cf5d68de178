"""The processes that archive a local cluster and serve its studies. They end with the site."""

import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

from polefuse.archive.layout import create_archive
from polefuse.archive.store import Store
from polefuse.config.site import Site, format_url
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS
from polefuse.logs import configure_logging
from polefuse.server.dashboard.endpoints import STUDIES_URL_VARIABLE
from polefuse.simulation.real.cluster_directory import ClusterDirectory
from polefuse.simulation.real.ports import LOOPBACK_HOST, reserve_ports
from polefuse.simulation.real.watchdog import Watchdog, signal_group

_NICENESS: Final = 10
# The time that the last minute may take: after a run, and after an interruption.
_FINISH_TIMEOUT_S, _STOP_TIMEOUT_S = 120.0, 4.0


def _start_module(
    arguments: list[str], directory: ClusterDirectory, watchdog: Watchdog
) -> subprocess.Popen[bytes]:
    directory.archiver_log_path.parent.mkdir(exist_ok=True)
    with directory.archiver_log_path.open("ab") as log:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            process_group=0,
        )
    watchdog.register_group(process.pid)
    return process


@contextlib.contextmanager
def run_study_server(directory: ClusterDirectory, site: Site, watchdog: Watchdog) -> Iterator[None]:
    """Run `polefuse studies`. The dashboards of the nodes that start meanwhile link to it."""
    create_archive(Store(str(directory.archive_path)), site.name, site.first_frame)
    with reserve_ports(1) as port:
        options = [f"--site={directory.site_path}", f"--listen={LOOPBACK_HOST}:{port}"]
        process = _start_module(
            ["polefuse", "studies", str(directory.archive_path), *options], directory, watchdog
        )
        os.environ[STUDIES_URL_VARIABLE] = format_url("http", LOOPBACK_HOST, port)
        try:
            yield
        finally:
            del os.environ[STUDIES_URL_VARIABLE]
            process.kill()
            watchdog.unregister_group(process.pid)
            process.wait()


@contextlib.contextmanager
def run_archiver(
    directory: ClusterDirectory, frames: range, watchdog: Watchdog, report: Callable[[str], None]
) -> Iterator[int]:
    """Archive frames, or all from their start if there are none. Provide the process ID."""
    arguments = [__name__, str(directory.path), str(frames.start), str(frames.stop)]
    process = _start_module(arguments, directory, watchdog)
    try:
        yield process.pid
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(_FINISH_TIMEOUT_S)
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(_STOP_TIMEOUT_S)
        signal_group(process.pid, signal.SIGKILL)
        watchdog.unregister_group(process.pid)
        if process.wait():
            report(f"The archive may lack the last frames; see {directory.archiver_log_path}")


async def _archive_cluster(directory: ClusterDirectory, frames: range) -> None:
    # The launcher imports this module too, and needs none of these.
    from polefuse.archive.follower import SiteFollower
    from polefuse.archive.writer import ALL_FRAMES
    from polefuse.client import Client

    site = SiteDirectory(directory.site_path)
    urls = [node.get_api_url() for node in site.load_header().nodes]
    async with Client(urls, site.load_token("subscriber")) as client:
        period = frames or range(frames.start, ALL_FRAMES.stop)
        follower = SiteFollower(client, Store(str(directory.archive_path)), period=period)
        asyncio.get_running_loop().add_signal_handler(
            signal.SIGTERM,
            lambda: follower.end_period((time.time_ns() - DEADLINE_NS) // FRAME_PERIOD_NS),
        )
        await follower.follow_site()


if __name__ == "__main__":
    os.nice(_NICENESS)
    configure_logging(logging.StreamHandler())
    asyncio.run(
        _archive_cluster(ClusterDirectory(Path(sys.argv[1])), range(*map(int, sys.argv[2:])))
    )
