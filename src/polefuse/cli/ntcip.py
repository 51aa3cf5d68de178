"""polefuse ntcip"""

import logging
import os
import re
from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.client_options import (
    PackedOption,
    SiteOption,
    TokenFileOption,
    UrlsOption,
    run_with_client,
)
from polefuse.cli.extras import require_extra
from polefuse.cli.server_addresses import parse_address, parse_shard
from polefuse.config.files import parse_token, read_file
from polefuse.config.site import format_url
from polefuse.errors import InputError

_DEFAULT_PORT = 7390


def _read_feed_headers() -> dict[str, str]:
    if not (text := os.environ.get("POLEFUSE_GTFS_HEADER", "").strip()):
        return {}
    if not (match := re.fullmatch(r"([A-Za-z0-9_-]+): *([ -~]+)", text)):
        raise InputError("$POLEFUSE_GTFS_HEADER must be one line of the form NAME: VALUE")
    return {match[1]: match[2]}


def run_command(
    controller_paths: Annotated[
        list[Path],
        typer.Argument(metavar="PATH...", help="Controller files, or directories of *.toml files."),
    ],
    listen: Annotated[
        str | None,
        typer.Option(metavar="HOST[:PORT]", help="Serve /metrics, and answer a standby."),
    ] = None,
    standby_of: Annotated[
        str | None,
        typer.Option(metavar="HOST[:PORT]", help="Write only while that process does not."),
    ] = None,
    listen_token_file: Annotated[
        Path | None,
        typer.Option(help="File with the bearer token of /metrics, the same on a standby."),
    ] = None,
    log_directory: Annotated[
        Path | None,
        typer.Option("--log", help="Directory for the event log, red-light entries and queues."),
    ] = None,
    feed_locations: Annotated[
        list[str] | None,
        typer.Option(
            "--gtfs-realtime",
            metavar="URL|FILE",
            help="Vehicle positions or trip updates, so that only late buses request priority. May "
            "be repeated. $POLEFUSE_GTFS_HEADER may hold a header, as NAME: VALUE.",
        ),
    ] = None,
    shard: Annotated[
        str,
        typer.Option(
            metavar="I/N", help="Drive only part I of N, such as 2/4. N processes drive all."
        ),
    ] = "1/1",
    packed: PackedOption = False,
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Actuate controllers' detectors, request bus priority, and log the signals, over NTCIP."""
    with require_extra("ntcip"):
        from polefuse.adapters.controller_file import load_controllers, select_shard
        from polefuse.adapters.fleet import FleetOptions, drive_controllers
        from polefuse.adapters.priority.feeds import FeedSources

    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%dT%H:%M:%S%z")
    controllers = load_controllers(controller_paths)
    index, count = parse_shard(shard)
    feeds = None
    if feed_locations:
        if not any(settings.priority for settings in controllers):
            raise InputError("--gtfs-realtime needs a controller file with a [priority] table")
        feeds = FeedSources(feed_locations, _read_feed_headers())
    options = FleetOptions(feeds, log_directory)
    listen_address = parse_address(listen, "--listen", _DEFAULT_PORT) if listen else None
    listen_token = read_file(listen_token_file, parse_token) if listen_token_file else None
    primary_url = None
    if standby_of:
        primary_url = format_url("http", *parse_address(standby_of, "--standby-of", _DEFAULT_PORT))
    run_with_client(
        site_directory,
        urls,
        token_file,
        lambda client: drive_controllers(
            client,
            select_shard(controllers, index, count),
            listen_address,
            primary_url,
            listen_token,
            options,
        ),
        packed,
    )
