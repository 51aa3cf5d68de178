"""The formats in which simulated subscribers receive live results."""

import functools
from collections.abc import AsyncIterable, AsyncIterator, Callable
from typing import NamedTuple

from polefuse.results.row_records import ROW_STREAM_TYPE, iterate_records
from polefuse.results.row_stream import render_record

_DATA_PREFIX = b"\ndata: "


class ResultFormat(NamedTuple):
    media_type: str
    iterate_messages: Callable[[AsyncIterable[bytes]], AsyncIterator[bytes]]
    convert_to_json: Callable[[bytes], bytes]


async def _iterate_events(chunks: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    remainder = b""
    async for chunk in chunks:
        *events, remainder = (remainder + chunk).split(b"\n\n")
        for event in events:
            if event.startswith(b"id:"):
                yield event


def _get_event_data(event: bytes) -> bytes:
    return event.partition(_DATA_PREFIX)[2]


RESULT_FORMATS = {
    "sse": ResultFormat("text/event-stream", _iterate_events, _get_event_data),
    "binary": ResultFormat(
        ROW_STREAM_TYPE, iterate_records, functools.lru_cache(maxsize=128)(render_record)
    ),
}
