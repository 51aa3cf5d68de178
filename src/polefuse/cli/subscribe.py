"""polefuse subscribe"""

import signal
import sys
from collections.abc import AsyncGenerator
from contextlib import aclosing
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from polefuse.cli.client_options import (
    FRAME_HELP,
    IntersectionArgument,
    SiteOption,
    TokenFileOption,
    UrlsOption,
    parse_frame,
    resolve_intersection,
    run_with_client,
)
from polefuse.client import Client, Gap, Result, Unavailable
from polefuse.errors import InputError


async def _print_events(
    events: AsyncGenerator[Result | Gap | Unavailable, None], count: int | None
) -> None:
    printed_count, printed_errors = 0, set[str]()
    async with aclosing(events):
        async for event in events:
            if isinstance(event, Result):
                print(msgspec.json.encode(event).decode(), flush=True)
                printed_count += 1
                printed_errors.clear()
                if printed_count == count:
                    return
            elif isinstance(event, Gap):
                print(f"skipped frames {event.first_frame} to {event.last_frame}", file=sys.stderr)
            elif event.is_removed:
                raise InputError(event.last_error)
            elif event.last_error not in printed_errors:
                printed_errors.add(event.last_error)
                cause = event.last_error or "the service is unavailable: no replica delivers"
                print(f"{cause}; retrying", file=sys.stderr)


def run_command(
    intersection: IntersectionArgument,
    start: Annotated[
        str | None, typer.Option("--from", help=f"Replay saved results from here. {FRAME_HELP}")
    ] = None,
    count: Annotated[int | None, typer.Option(min=1, help="Stop after this many frames.")] = None,
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Print an intersection's results as JSON Lines. Gaps and outages go to standard error."""

    async def print_results(client: Client) -> None:
        # There is nothing to clean up, and a full pipe blocks the event loop.
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        intersection_id = await resolve_intersection(client, intersection)
        if start is None:
            await _print_events(client.subscribe(intersection_id), count)
        else:
            await _print_events(client.replay_results(intersection_id, parse_frame(start)), count)

    run_with_client(site_directory, urls, token_file, print_results)
