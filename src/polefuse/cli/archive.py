"""polefuse archive"""

import contextlib
import logging
import os
from pathlib import Path
from typing import Annotated, Final

import pyarrow as pa
import typer
from aiohttp import web
from prometheus_client import CollectorRegistry, generate_latest

from polefuse.archive.follower import Part, SiteFollower
from polefuse.archive.store import Store
from polefuse.archive.writer import DEFAULT_TRACK_RETENTION_DAYS
from polefuse.cli.client_options import SiteOption, TokenFileOption, UrlsOption, run_with_client
from polefuse.cli.server_addresses import parse_address, parse_shard
from polefuse.client import Client
from polefuse.errors import InputError
from polefuse.http_server import serve_http
from polefuse.logs import configure_logging
from polefuse.server.runtime.heap import keep_large_blocks, use_single_arena

_DEFAULT_METRICS_PORT: Final = 7391
_NICENESS: Final = 10


def run_command(
    location: Annotated[
        str, typer.Option("--output", metavar="ARCHIVE", help="Directory or s3://BUCKET/PREFIX.")
    ] = "archive",
    shard: Annotated[
        str, typer.Option(metavar="I/N", help="Archive only part I of N of the site.")
    ] = "1/1",
    track_retention_days: Annotated[
        float, typer.Option(help="Delete older tracks. The other tables are kept for good.")
    ] = DEFAULT_TRACK_RETENTION_DAYS,
    listen: Annotated[
        str | None, typer.Option(metavar="HOST[:PORT]", help="Serve /metrics, without a token.")
    ] = None,
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Follow the site, and keep its tracks, counts, conflicts and coverage as Parquet files.

    It continues where the archive ends. It can be killed at any time, and run twice at once.
    """
    if not 0 < track_retention_days <= 36500:
        raise InputError(
            f"--track-retention-days must be above 0 and at most 36500, got {track_retention_days}"
        )
    store, part = Store(location), Part(*parse_shard(shard))
    address = parse_address(listen, "--listen", _DEFAULT_METRICS_PORT) if listen else None
    configure_logging(logging.StreamHandler())
    # Each minute then reuses the previous one's memory. See journal/archive.md.
    use_single_arena()
    keep_large_blocks()
    pa.set_memory_pool(pa.system_memory_pool())
    os.nice(_NICENESS)  # The host may also run a node.

    async def follow_site(client: Client) -> None:
        follower = SiteFollower(client, store, part, track_retention_days)
        (registry := CollectorRegistry()).register(follower)

        async def get_metrics(request: web.Request) -> web.Response:
            return web.Response(body=generate_latest(registry), content_type="text/plain")

        (application := web.Application()).router.add_get("/metrics", get_metrics)
        async with contextlib.AsyncExitStack() as stack:
            try:
                if address:
                    await stack.enter_async_context(serve_http(application, *address))
            except OSError as error:
                raise InputError(f"--listen {listen}: {error.strerror}") from None
            await follower.follow_site()

    run_with_client(site_directory, urls, token_file, follow_site)
