"""polefuse export"""

import asyncio
import re
import sys
import tempfile
import time
from collections.abc import AsyncIterable, AsyncIterator
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, Final

import typer

from polefuse.cli.client_options import (
    FRAME_HELP,
    SiteOption,
    TokenFileOption,
    UrlsOption,
    parse_frame,
    resolve_intersection,
    run_with_client,
)
from polefuse.client import Client, Gap, RequestError, ServiceUnavailableError
from polefuse.client.export import WRITERS_BY_SUFFIX
from polefuse.config.topology import Topology
from polefuse.durability import publish_file
from polefuse.errors import InputError

# Every replica answers 503 for a frame that is captured but undecided, for at most 250 ms.
_DECISION_TIMEOUT_S: Final = 1.0
_RETRY_INTERVAL_S: Final = 0.1
# Fewer frames arrive as JSON sooner than the decoder of stored outcomes is loaded.
_MIN_PACKED_FRAMES: Final = 3000


async def _check_frame(client: Client, intersection_id: int, frame: int) -> None:
    """Wait for the decision of frame. Raise RequestError if it is outside the service period."""
    deadline_s = time.monotonic() + _DECISION_TIMEOUT_S
    while True:
        try:
            await client.get_result_json(intersection_id, frame)
        except ServiceUnavailableError:
            if time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(_RETRY_INTERVAL_S)
            continue
        except RequestError as error:
            # The replay refuses an expired first_frame, and skips lost frames.
            if error.http_status != HTTPStatus.GONE:
                raise
        return


async def _report_gaps(events: AsyncIterable[bytes | Gap]) -> AsyncIterator[bytes]:
    """Yield the results of events, and print each gap to standard error."""
    async for event in events:
        if isinstance(event, Gap):
            print(f"frames {event.first_frame} to {event.last_frame} are lost", file=sys.stderr)
        else:
            yield event


async def _fetch_topology(client: Client) -> Topology | None:
    """Return None for a limited token."""
    try:
        return await client.get_topology()
    except RequestError as error:
        if error.http_status != HTTPStatus.FORBIDDEN:
            raise
        return None


async def _select_sectors(client: Client, text: str) -> list[int] | None:
    """Return the sectors that text names, or None if it names an intersection."""
    match = re.fullmatch("all|sector:([0-9]{1,18})", text)
    if not match or (topology := await _fetch_topology(client)) is None:
        return None
    if any(item.name == text for sector in topology.sectors for item in sector.intersections):
        return None
    if ids := [item.id for item in topology.sectors if not match[1] or item.id == int(match[1])]:
        return ids
    raise InputError(f"the site has no sector {match[1]}")


def run_command(
    intersection: Annotated[
        str, typer.Argument(help="ID or name of an intersection, sector:ID, or all.")
    ],
    output_path: Annotated[
        Path, typer.Argument(metavar="OUTPUT", help="New .parquet or .jsonl file.")
    ],
    start: Annotated[str, typer.Option("--from", help=FRAME_HELP)],
    end: Annotated[str, typer.Option("--to", help="Last frame or time, inclusive.")],
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Write saved results to a file, which appears only when it is complete.

    Frames that were lost in a restore have no row, and are listed on standard error.
    """
    first_frame, last_frame = parse_frame(start), parse_frame(end)
    if last_frame < first_frame:
        raise InputError(f"--to {end} is before --from {start}")
    if (write_file := WRITERS_BY_SUFFIX.get(output_path.suffix.lower())) is None:
        raise InputError(f"{output_path} must end in {' or '.join(WRITERS_BY_SUFFIX)}")
    if output_path.exists():
        raise InputError(f"{output_path} already exists")

    frames = range(first_frame, last_frame + 1)

    async def export_results(client: Client, path: Path) -> int:
        sectors, intersection_id = await _select_sectors(client, intersection), None
        if sectors is None:
            intersection_id = await resolve_intersection(client, intersection)
            # A range that the service holds only in part is refused before any of it is read.
            for frame in (first_frame, last_frame):
                await _check_frame(client, intersection_id, frame)
            if len(frames) < _MIN_PACKED_FRAMES or await _fetch_topology(client) is None:
                events = client.replay_json(intersection_id, first_frame, last_frame)
                return await write_file(_report_gaps(events), path)
            sectors = [(await client.connection.find_route(intersection_id)).sector]
        from polefuse.client.packed_export import export_sectors

        def report_loss(sector: int, lost: range) -> None:
            suffix = f" in sector {sector}" if intersection_id is None else ""
            print(f"frames {lost.start} to {lost[-1]} are lost{suffix}", file=sys.stderr)

        return await export_sectors(client, sectors, intersection_id, frames, path, report_loss)

    try:
        with tempfile.TemporaryDirectory(dir=output_path.parent) as directory:
            path = Path(directory, output_path.name)
            row_count = run_with_client(
                site_directory, urls, token_file, lambda client: export_results(client, path)
            )
            publish_file(path, output_path)
    except FileExistsError:
        raise InputError(f"{output_path} already exists") from None
    except OSError as error:
        raise InputError(f"cannot write {output_path}: {error.strerror}") from None
    print(f"wrote {row_count:,} results to {output_path}")
