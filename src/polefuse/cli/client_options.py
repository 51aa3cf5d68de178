"""Options shared by the commands that read results."""

import asyncio
import os
import signal
from collections.abc import Awaitable, Callable, Iterable
from datetime import datetime
from pathlib import Path
from typing import Annotated, TypeVar

import typer
import uvloop

from polefuse.client import Client, ServiceUnavailableError
from polefuse.client.names import fetch_intersection_names
from polefuse.config.files import parse_token, read_file
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.errors import InputError

Value = TypeVar("Value")

IntersectionArgument = Annotated[str, typer.Argument(help="ID or name of an intersection.")]
SiteOption = Annotated[
    Path,
    typer.Option(
        "--site",
        envvar="POLEFUSE_SITE",
        help="Directory with site.toml, ca.pem and subscriber.token.",
    ),
]
UrlsOption = Annotated[
    list[str] | None,
    typer.Option("--url", help="Base URL of a node, instead of site.toml. May be repeated."),
]
# It saves a sixth of the servers' packets. It is off by default because it delays every start and
# takes 100 MB. Use it for a process that follows whole sectors. See journal/packets.md.
PackedOption = Annotated[
    bool,
    typer.Option(
        "--packed",
        help="Receive a third of the bytes when following most of a sector. It starts more slowly.",
    ),
]
TokenFileOption = Annotated[
    Path | None,
    typer.Option(
        "--token-file",
        help="File with the bearer token. Default: $POLEFUSE_TOKEN, then subscriber.token.",
    ),
]
_SIGTERM_EXIT_STATUS = 128 + signal.SIGTERM
FRAME_HELP = "Frame number, or ISO 8601 time with UTC offset, such as 2027-01-08T14:03:20-08:00."


def parse_frame(text: str) -> int:
    """Return the frame that text names, as described by FRAME_HELP."""
    try:
        if text.isdecimal():
            return int(text)
        time = datetime.fromisoformat(text)
    except ValueError:
        raise InputError(f"{text!r:.60} is neither a frame number nor an ISO 8601 time") from None
    if time.tzinfo is None:
        raise InputError(f"time {text!r} has no UTC offset; append Z or one such as -08:00")
    return round(time.timestamp() * 1000) * MILLISECOND_NS // FRAME_PERIOD_NS


async def resolve_intersection(client: Client, name_or_id: str) -> int:
    """Return the ID of the one intersection that has name_or_id as its name or its ID."""
    return (await resolve_intersections(client, [name_or_id]))[0]


async def resolve_intersections(client: Client, names_or_ids: Iterable[str]) -> list[int]:
    """Like resolve_intersection, with one request for all of names_or_ids."""
    return list(map((await fetch_intersection_names(client)).find_id, names_or_ids))


def _cancel_on_sigterm() -> None:
    """Make the first SIGTERM cancel the current task. Another must not interrupt its clean-up."""
    task = asyncio.current_task()
    assert task is not None
    asyncio.get_running_loop().add_signal_handler(
        signal.SIGTERM, lambda: task.cancelling() or task.cancel()
    )


def run_with_client(
    site_directory: Path,
    urls: list[str] | None,
    token_file: Path | None,
    action: Callable[[Client], Awaitable[Value]],
    packed: bool = False,
) -> Value:
    """Run action with a client built from the options. Exit with status 1 if no node answers."""
    directory = SiteDirectory(site_directory)
    node_urls = urls or [node.get_api_url() for node in directory.load_header().nodes]
    if token_file:
        token = read_file(token_file, parse_token)
    else:
        token = os.environ.get("POLEFUSE_TOKEN") or directory.load_token("subscriber")
    ca_path = directory.ca_path if directory.ca_path.exists() else None

    async def run_action() -> Value:
        _cancel_on_sigterm()
        async with Client(node_urls, token, ca_path, packed=packed) as client:
            return await action(client)

    try:
        return uvloop.run(run_action())
    except asyncio.CancelledError:
        raise SystemExit(_SIGTERM_EXIT_STATUS) from None
    except ServiceUnavailableError as error:
        raise SystemExit(f"error: {error}") from None
