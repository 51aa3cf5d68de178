"""Exports results from the sectors' stored outcomes, which costs the nodes far less than JSON."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Final

import pyarrow.parquet as pq

from polefuse.client.client import Client
from polefuse.client.connection import HistoryGap, ServiceUnavailableError
from polefuse.client.export import EXPORT_SCHEMA
from polefuse.client.export_columns import build_export_table
from polefuse.client.history import HistoryReader
from polefuse.errors import InputError
from polefuse.results.batches import decode_batch, select_results
from polefuse.results.rendering import render_result, render_results

Outcomes = list[tuple[int, bytes]]
_BATCH_FRAMES: Final = 600
_TIMEOUT_S, _RETRY_INTERVAL_S = 10.0, 0.1


async def _iterate_batches(
    client: Client,
    sectors: Sequence[int],
    may_add_others: bool,
    frames: range,
    report_loss: Callable[[int, range], None],
) -> AsyncIterator[Outcomes]:
    """Read whole shards where sectors or may_add_others allows, which costs the nodes less."""
    shards = defaultdict[int, list[int]](list)  # Nodes may have forgotten an emptied sector.
    for item in sorted(
        (await client.get_topology()).sectors, key=lambda item: not item.intersections
    ):
        shards[item.shard_id].append(item.id)
    for members in shards.values():
        selected = [key for key in members if key in sectors]
        is_whole_shard = may_add_others or selected == members
        for group in [selected] if selected and is_whole_shard else ([key] for key in selected):
            async for outcomes in _read_sectors(client, group, is_whole_shard, frames, report_loss):
                yield outcomes


async def _read_sectors(
    client: Client,
    sectors: list[int],
    is_whole_shard: bool,
    frames: range,
    report_loss: Callable[[int, range], None],
) -> AsyncIterator[Outcomes]:
    """Yield the outcomes of one sector, or of the shard of sectors."""
    sector, frame, deadline_s, reader = (
        sectors[0],
        frames.start,
        time.monotonic() + _TIMEOUT_S,
        None,
    )
    while frame < frames.stop:
        outcomes: Outcomes = []
        try:
            if reader is None:
                topology = await client.get_topology()
                (item,) = (item for item in topology.sectors if item.id == sector)
                urls = [replica.url for replica in item.replicas]
                reader = HistoryReader(client.connection, sector, urls, is_whole_shard)
            stop_frame = min(frame + _BATCH_FRAMES, frames.stop)
            async for event in reader.iterate_events(frame, stop_frame):
                if not isinstance(event, HistoryGap):
                    outcomes.append(event)
                elif event.reason == "expired":
                    raise InputError(f"frame {frame} of sector {sector} has expired")
                elif event.reason == "lost":
                    for key in sectors:
                        report_loss(key, range(frame, min(event.stop_frame, frames.stop)))
                frame = event.stop_frame if isinstance(event, HistoryGap) else frame + 1
                deadline_s = time.monotonic() + _TIMEOUT_S
        except ServiceUnavailableError:
            if time.monotonic() > deadline_s:
                raise
            reader = None
            await asyncio.sleep(_RETRY_INTERVAL_S)
        yield outcomes


async def _write_tables(
    writer: Any, batches: AsyncIterator[Outcomes], intersection: int | None
) -> int:
    """Return the rows written. A thread encodes each table while the next one is read and built."""
    row_count, pending = 0, None
    with ThreadPoolExecutor(1) as thread:
        async for outcomes in batches:
            batch = decode_batch(outcomes)
            if intersection is not None:
                batch = select_results(batch, batch.results["intersection"] == intersection)
            if len(batch.results):
                table = build_export_table(batch)
                if pending is not None:
                    await asyncio.wrap_future(pending)
                pending, row_count = (
                    thread.submit(writer.write_table, table),
                    row_count + len(table),
                )
        if pending is not None:
            await asyncio.wrap_future(pending)
    return row_count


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
    batches = _iterate_batches(client, sectors, intersection is not None, frames, report_loss)
    row_count = 0
    if path.suffix.lower() == ".parquet":
        with pq.ParquetWriter(
            path,
            EXPORT_SCHEMA,
            compression="zstd",
            write_statistics=["intersection", "frame", "capture_time_ms"],
            write_batch_size=1 << 14,
        ) as writer:
            return await _write_tables(writer, batches, intersection)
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
