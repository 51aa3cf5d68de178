"""polefuse trace"""

import asyncio
import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Final

import msgspec
import typer
from rich.console import Console
from rich.table import Table

from polefuse.admin.frame_traces import FrameExplanation, explain_frames, find_notable_frames
from polefuse.cli.client_options import (
    FRAME_HELP,
    SiteOption,
    TokenFileOption,
    UrlsOption,
    parse_frame,
    resolve_intersection,
    run_with_client,
)
from polefuse.client import Client, ServiceUnavailableError
from polefuse.config.topology import SectorTopology
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.errors import InputError

_STAGES = ("collect", "fuse", "commit", "publish")
_REPLICA_COLUMNS = (
    *("closed", "proposed", "decided", "published"),
    *("vote_write", "timer_lag", "core_wait"),
)

# The TLS handshakes with all replicas of a large site would outlast the connection timeout.
_MAX_CONCURRENT_SECTORS: Final = 32


def _format_cells(*values: object) -> list[str]:
    return ["-" if value is None else str(value) for value in values]


def _build_frame_table(explanations: list[FrameExplanation]) -> Table:
    headers = "Time (UTC)", "Frame", "Sector", "Owner", "Author", "Latency"
    table = Table(*headers, *map(str.capitalize, _STAGES), "Cause", box=None, pad_edge=False)
    for item in explanations:
        seconds, tenths = divmod(item.frame, FRAMES_PER_SECOND)
        cells = _format_cells(
            f"{datetime.fromtimestamp(seconds, UTC):%H:%M:%S}.{tenths}",
            *(item.frame, item.sector, item.owner_node, item.author_node, item.latency_ms),
            *map(item.stages_ms.get, _STAGES),
            "\n".join(item.causes) or None,
        )
        table.add_row(*cells)
    return table


def _build_replica_table(explanation: FrameExplanation) -> Table:
    headers = [name.replace("_", " ").capitalize() for name in _REPLICA_COLUMNS]
    table = Table("Node", *headers, box=None, pad_edge=False)
    for node, trace in sorted(explanation.traces.items()):
        times_ms = [getattr(trace, f"{name}_ms") for name in _REPLICA_COLUMNS]
        table.add_row(*_format_cells(node, *times_ms))
    return table


async def _list_notable_frames(
    client: Client, sector: SectorTopology, min_latency_ms: int
) -> list[FrameExplanation]:
    source = client.connection, sector.id, sector.replicas
    try:
        items = await explain_frames(*source, await find_notable_frames(*source, min_latency_ms))
    except ServiceUnavailableError as error:
        print(f"warning: {error}", file=sys.stderr)
        return []
    # A frame that only one replica streamed late has reached its subscribers through another.
    return [
        item
        for item in items
        if (item.latency_ms or min_latency_ms) >= min_latency_ms
        or item.owner_node != item.author_node
        or any(trace.abstain_counts for trace in item.traces.values())
    ]


def run_command(
    intersection: Annotated[
        str | None, typer.Argument(help="ID or name of an intersection. Default: the whole site.")
    ] = None,
    frame: Annotated[str | None, typer.Argument(help=FRAME_HELP)] = None,
    min_latency_ms: Annotated[
        int, typer.Option(min=0, help="List frames that took at least this long.")
    ] = 150,
    count: Annotated[int, typer.Option(min=1, help="List at most this many frames.")] = 30,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON line per frame.")] = False,
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Explain FRAME, or list the last hour's slow, taken-over and abstaining frames.

    A trace covers the whole shard of INTERSECTION. Times are in milliseconds.
    """
    frames = [] if frame is None else [parse_frame(frame)]

    async def fetch_explanations(client: Client) -> list[FrameExplanation]:
        key = None if intersection is None else await resolve_intersection(client, intersection)
        sectors = [
            sector
            for sector in (await client.get_topology()).sectors
            if (key is None and sector.id == sector.shard_id)
            or any(item.id == key for item in sector.intersections)
        ]
        if not sectors and intersection is not None:
            raise InputError(f"unknown intersection {intersection}")
        if frames:
            sector = sectors[0]
            return await explain_frames(client.connection, sector.id, sector.replicas, frames)
        semaphore = asyncio.Semaphore(_MAX_CONCURRENT_SECTORS)

        async def list_frames(sector: SectorTopology) -> list[FrameExplanation]:
            async with semaphore:
                return await _list_notable_frames(client, sector, min_latency_ms)

        lists = await asyncio.gather(*map(list_frames, sectors))
        return sorted((item for items in lists for item in items), key=lambda item: item.frame)

    explanations = run_with_client(site_directory, urls, token_file, fetch_explanations)[-count:]
    if frames and not explanations:
        raise InputError(
            f"no replica has a trace of frame {frames[0]}; each keeps the decided frames of the "
            "last hour, until its worker restarts"
        )
    console = Console(markup=False, highlight=False, width=None if sys.stdout.isatty() else 240)
    if as_json:
        sys.stdout.write(msgspec.json.Encoder().encode_lines(explanations).decode())
    elif not explanations:
        console.print("No traced frame was slow, taken over or newly abstaining.")
    else:
        console.print(_build_frame_table(explanations))
        if frames:
            console.print("", _build_replica_table(explanations[0]))
