"""Exports results from the sectors' stored outcomes, which costs the nodes far less than JSON."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import Final

import pyarrow.parquet as pq

from polefuse.client.client import Client
from polefuse.client.connection import HistoryGap, ServiceUnavailableError
from polefuse.client.export import EXPORT_SCHEMA
from polefuse.client.export_columns import build_export_table
from polefuse.client.history import iterate_history
from polefuse.errors import InputError
from polefuse.results.batches import decode_batch, select_results
from polefuse.results.rendering import render_result, render_results

Outcomes = list[tuple[int, bytes]]
_BATCH_FRAMES: Final = 600
_TIMEOUT_S, _RETRY_INTERVAL_S = 10.0, 0.1


async def _iterate_batches(
    client: Client, sectors: Sequence[int], frames: range, report_loss: Callable[[int, range], None]
) -> AsyncIterator[Outcomes]:
    for sector in sectors:
        frame, deadline_s, urls = frames.start, time.monotonic() + _TIMEOUT_S, None
        while frame < frames.stop:
            outcomes: Outcomes = []
            try:
                if urls is None:
                    (item,) = (
                        item for item in (await client.get_topology()).sectors if item.id == sector
                    )
                    urls = [replica.url for replica in item.replicas]
                stop_frame = min(frame + _BATCH_FRAMES, frames.stop)
                async for event in iterate_history(
                    client.connection, sector, urls, frame, stop_frame
                ):
                    if not isinstance(event, HistoryGap):
                        outcomes.append(event)
                    elif event.reason == "expired":
                        raise InputError(f"frame {frame} of sector {sector} has expired")
                    elif event.reason == "lost":
                        report_loss(sector, range(frame, min(event.stop_frame, frames.stop)))
                    frame = event.stop_frame if isinstance(event, HistoryGap) else frame + 1
                    deadline_s = time.monotonic() + _TIMEOUT_S
            except ServiceUnavailableError:
                if time.monotonic() > deadline_s:
                    raise
                urls = None
                await asyncio.sleep(_RETRY_INTERVAL_S)
            yield outcomes


async def export_sectors(
    client: Client,
    sectors: Sequence[int],
    intersection: int | None,
    frames: range,
    path: Path,
    report_loss: Callable[[int, range], None],
) -> int:
    """Write frames of sectors, or only of intersection, as Parquet or JSON Lines. Return the rows.

    report_loss is called with a sector and its lost frames.
    """
    batches, row_count = _iterate_batches(client, sectors, frames, report_loss), 0
    if path.suffix.lower() == ".parquet":
        with pq.ParquetWriter(
            path,
            EXPORT_SCHEMA,
            compression="zstd",
            write_statistics=["intersection", "frame", "capture_time_ms"],
            write_batch_size=1 << 14,
        ) as writer:
            async for outcomes in batches:
                batch = decode_batch(outcomes)
                if intersection is not None:
                    batch = select_results(batch, batch.results["intersection"] == intersection)
                if len(batch.results):
                    writer.write_table(build_export_table(batch))
                    row_count += len(batch.results)
        return row_count
    with path.open("wb") as file:
        async for outcomes in batches:
            for frame, packed in outcomes:
                if intersection is None:
                    lines = list(render_results(packed, frame).values())
                else:
                    lines = list(filter(None, [render_result(packed, frame, intersection)]))
                file.write(b"\n".join([*lines, b""]))
                row_count += len(lines)
    return row_count
