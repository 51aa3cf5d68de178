"""Parsing of the result streams that a node sends."""

from collections.abc import AsyncIterable, AsyncIterator, Callable
from typing import Final, NamedTuple

import msgspec
from aiohttp import StreamReader

from polefuse.results.row_records import (
    ROW_STREAM_TYPE,
    iterate_records,
    parse_record,
    parse_record_frame,
    parse_record_intersection,
)
from polefuse.results.schema import Result, parse_result

RESULT_EVENT: Final = b"message"
GAP_EVENT: Final = b"gap"


class StreamFormat(NamedTuple):
    """iterate_results yields each copy's frame and content; only the first copy is parsed."""

    media_type: str
    iterate_results: Callable[[StreamReader], AsyncIterator[tuple[int, bytes]]]
    parse_intersection: Callable[[bytes], int]
    parse_result: Callable[[bytes], Result]


async def iterate_events(lines: AsyncIterable[bytes]) -> AsyncIterator[tuple[bytes, bytes, bytes]]:
    """Yield the type, the ID and the data of each complete Server-Sent Event."""
    fields: dict[bytes, bytes] = {}
    async for line in lines:
        if line := line.rstrip(b"\r\n"):
            name, _, value = line.partition(b":")
            value = value.removeprefix(b" ")
            is_continuation = name == b"data" and name in fields
            fields[name] = fields[name] + b"\n" + value if is_continuation else value
            continue
        if b"data" in fields:
            yield fields.get(b"event") or RESULT_EVENT, fields.get(b"id", b""), fields[b"data"]
        fields.clear()


async def iterate_result_events(lines: AsyncIterable[bytes]) -> AsyncIterator[tuple[int, bytes]]:
    """Yield the frame and JSON of each complete result event, skipping events of other types."""
    async for event_type, event_id, data in iterate_events(lines):
        if event_type == RESULT_EVENT:
            yield int(event_id), data


async def _iterate_result_records(content: StreamReader) -> AsyncIterator[tuple[int, bytes]]:
    async for record in iterate_records(content.iter_any()):
        yield parse_record_frame(record), record


class _ResultKey(msgspec.Struct):
    intersection: int


def _parse_event_intersection(data: bytes) -> int:
    return msgspec.json.decode(data, type=_ResultKey).intersection


EVENT_FORMAT: Final = StreamFormat(
    "text/event-stream", iterate_result_events, _parse_event_intersection, parse_result
)
BINARY_FORMAT: Final = StreamFormat(
    ROW_STREAM_TYPE, _iterate_result_records, parse_record_intersection, parse_record
)
