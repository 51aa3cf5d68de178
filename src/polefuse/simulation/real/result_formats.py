"""The formats in which simulated subscribers receive live results and reread history."""

import functools
from collections.abc import AsyncIterable, AsyncIterator, Callable
from typing import NamedTuple

import msgspec

from polefuse.results.rendering import render_results
from polefuse.results.row_records import (
    OUTCOME_STREAM_TYPE,
    PACKED_STREAM_TYPES,
    ROW_STREAM_TYPE,
    iterate_records,
    parse_record_frame,
)
from polefuse.results.row_stream import iterate_outcomes, render_record
from polefuse.simulation.recording.results import compute_digest

# A frame, and the digests of some of its results by intersection.
FrameDigests = tuple[int, dict[int, str]]

_DATA_PREFIX = b"\ndata: "
# Equal copies from several replicas are rendered once, unless they are further apart than this.
_CACHED_RECORD_COUNT, _CACHED_OUTCOME_COUNT = 128, 2048


class ResultFormat(NamedTuple):
    live_media_type: str
    iterate_messages: Callable[[AsyncIterable[bytes]], AsyncIterator[bytes]]
    parse_frame: Callable[[bytes], int]
    convert_to_json: Callable[[bytes], bytes]
    history_media_type: str
    iterate_history: Callable[[AsyncIterable[bytes]], AsyncIterator[FrameDigests]]


class _ResultKey(msgspec.Struct):
    intersection: int
    frame: int


_decode_key = msgspec.json.Decoder(_ResultKey).decode


async def _iterate_events(chunks: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    remainder = b""
    async for chunk in chunks:
        *events, remainder = (remainder + chunk).split(b"\n\n")
        for event in events:
            if event.startswith(b"id:"):
                yield event


def _parse_event_frame(event: bytes) -> int:
    return int(event.partition(_DATA_PREFIX)[0].removeprefix(b"id:"))


def _get_event_data(event: bytes) -> bytes:
    return event.partition(_DATA_PREFIX)[2]


async def _iterate_line_digests(chunks: AsyncIterable[bytes]) -> AsyncIterator[FrameDigests]:
    remainder = b""
    async for chunk in chunks:
        *lines, remainder = (remainder + chunk).split(b"\n")
        for line in lines:
            key = _decode_key(line)
            yield key.frame, {key.intersection: compute_digest(line)}


@functools.lru_cache(_CACHED_OUTCOME_COUNT)
def _compute_digests(outcome: bytes, frame: int) -> dict[int, str]:
    results = render_results(outcome, frame)
    return {intersection: compute_digest(data) for intersection, data in results.items()}


async def _iterate_outcome_digests(chunks: AsyncIterable[bytes]) -> AsyncIterator[FrameDigests]:
    async for frame, outcome in iterate_outcomes(chunks):
        yield frame, _compute_digests(outcome, frame)


RESULT_FORMATS = {
    "sse": ResultFormat(
        "text/event-stream",
        _iterate_events,
        _parse_event_frame,
        _get_event_data,
        "application/x-ndjson",
        _iterate_line_digests,
    ),
    "binary": ResultFormat(
        ROW_STREAM_TYPE,
        iterate_records,
        parse_record_frame,
        functools.lru_cache(_CACHED_RECORD_COUNT)(render_record),
        OUTCOME_STREAM_TYPE,
        _iterate_outcome_digests,
    ),
}
RESULT_FORMATS["packed"] = RESULT_FORMATS["binary"]._replace(live_media_type=PACKED_STREAM_TYPES)
