"""Parsing of the result streams that a node sends."""

import functools
from collections.abc import AsyncIterable, AsyncIterator, Callable
from typing import Final, NamedTuple

import msgspec
from aiohttp import ClientResponse

from polefuse.results.row_records import (
    OUTCOME_STREAM_TYPE,
    PACKED_STREAM_TYPES,
    ROW_STREAM_TYPE,
    iterate_records,
    parse_record,
    parse_record_frame,
    parse_record_intersection,
)
from polefuse.results.schema import Result, parse_result

RESULT_EVENT: Final = b"message"
GAP_EVENT: Final = b"gap"
COMMENT_EVENT: Final = b":"

Event = tuple[bytes, bytes, bytes]  # type, ID and data
RecordIterator = Callable[[AsyncIterable[bytes]], AsyncIterator[bytes]]


class StreamFormat(NamedTuple):
    """iterate_results yields each copy's frame and content; only the first copy is parsed."""

    media_type: str
    iterate_results: Callable[[ClientResponse], AsyncIterator[tuple[int, bytes]]]
    parse_intersection: Callable[[bytes], int]
    parse_result: Callable[[bytes], Result]


async def iterate_events(lines: AsyncIterable[bytes]) -> AsyncIterator[Event]:
    """Yield each complete Server-Sent Event, and each lone comment as a COMMENT_EVENT."""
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
        elif b"" in fields:
            yield COMMENT_EVENT, b"", fields[b""]
        fields.clear()


async def iterate_result_events(lines: AsyncIterable[bytes]) -> AsyncIterator[tuple[int, bytes]]:
    """Yield the frame and JSON of each complete result event, skipping events of other types."""
    async for event_type, event_id, data in iterate_events(lines):
        if event_type == RESULT_EVENT:
            yield int(event_id), data


async def _iterate_result_records(
    response: ClientResponse, iterate_packed: RecordIterator = iterate_records
) -> AsyncIterator[tuple[int, bytes]]:
    iterate = iterate_packed if response.content_type == OUTCOME_STREAM_TYPE else iterate_records
    async for record in iterate(response.content.iter_any()):
        yield parse_record_frame(record), record


class _ResultKey(msgspec.Struct):
    intersection: int


def _parse_event_intersection(data: bytes) -> int:
    return msgspec.json.decode(data, type=_ResultKey).intersection


EVENT_FORMAT: Final = StreamFormat(
    "text/event-stream",
    lambda response: iterate_result_events(response.content),
    _parse_event_intersection,
    parse_result,
)
BINARY_FORMAT: Final = StreamFormat(
    ROW_STREAM_TYPE, _iterate_result_records, parse_record_intersection, parse_record
)


@functools.cache
def load_packed_format() -> StreamFormat:
    """Return a BINARY_FORMAT that also accepts stored outcomes. Only this loads Numba."""
    from polefuse.results.row_stream import compile_outcome_decoder, iterate_outcome_records

    compile_outcome_decoder()
    iterate = functools.partial(_iterate_result_records, iterate_packed=iterate_outcome_records)
    return BINARY_FORMAT._replace(media_type=PACKED_STREAM_TYPES, iterate_results=iterate)
