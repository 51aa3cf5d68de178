"""The formats in which simulated subscribers receive live results and reread history."""

import functools
from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence
from typing import NamedTuple

import msgspec

from polefuse.results.rendering import render_results
from polefuse.results.row_records import (
    OUTCOME_STREAM_TYPE,
    PACKED_STREAM_TYPES,
    RECORD_SIZE,
    ROW_STREAM_TYPE,
    parse_record_frame,
    parse_record_intersection,
)
from polefuse.results.row_stream import iterate_outcomes
from polefuse.simulation.recording.results import Delivery, DeliveryRecorder, compute_digest
from polefuse.simulation.recording.row_batches import list_outcome_records

# A frame, and the digests of some of its results by intersection.
FrameDigests = tuple[int, dict[int, str]]

_DATA_PREFIX = b"\ndata: "
_FRAME_BYTES = 8  # at the start of a record of OUTCOME_STREAM_TYPE
# Equal copies from several replicas are rendered once, unless they are further apart than this.
_CACHED_OUTCOME_COUNT = 2048

# Returns the complete messages at the start of a stream's content, and the remainder.
MessageSplitter = Callable[[bytes], tuple[list[bytes], bytes]]


class ResultFormat(NamedTuple):
    live_media_type: str
    split_messages: MessageSplitter
    parse_frame: Callable[[bytes], int]
    parse_intersection: Callable[[bytes], int]
    record_deliveries: Callable[[DeliveryRecorder, Sequence[Delivery]], None]
    history_media_type: str
    iterate_history: Callable[[AsyncIterable[bytes]], AsyncIterator[FrameDigests]]


class _ResultKey(msgspec.Struct):
    intersection: int
    frame: int


_decode_key = msgspec.json.Decoder(_ResultKey).decode


def _split_events(content: bytes) -> tuple[list[bytes], bytes]:
    *events, remainder = content.split(b"\n\n")
    return [event for event in events if event.startswith(b"id:")], remainder


def _split_records(content: bytes) -> tuple[list[bytes], bytes]:
    records, end = [], 0
    while (start := end + RECORD_SIZE.size) <= len(content):
        size: int = RECORD_SIZE.unpack_from(content, end)[0]
        if start + size > len(content):
            break
        records.append(content[start : (end := start + size)])
    return records, content[end:]


def split_outcome_records(content: bytes) -> tuple[list[bytes], bytes]:
    """Split a stream of OUTCOME_STREAM_TYPE into the messages of ROW_STREAM_TYPE."""
    outcomes, remainder = _split_records(content)
    records: list[bytes] = []
    for outcome in outcomes:
        frame = int.from_bytes(outcome[:_FRAME_BYTES], "little")
        records += list_outcome_records(outcome[_FRAME_BYTES:], frame).values()
    return records, remainder


def _parse_event_frame(event: bytes) -> int:
    return int(event.partition(_DATA_PREFIX)[0].removeprefix(b"id:"))


def _parse_event_intersection(event: bytes) -> int:
    return _decode_key(event.partition(_DATA_PREFIX)[2]).intersection


def _record_events(recorder: DeliveryRecorder, deliveries: Sequence[Delivery]) -> None:
    for event, received_ns in deliveries:
        recorder.record_delivery(event.partition(_DATA_PREFIX)[2], received_ns)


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
        _split_events,
        _parse_event_frame,
        _parse_event_intersection,
        _record_events,
        "application/x-ndjson",
        _iterate_line_digests,
    ),
    "binary": ResultFormat(
        ROW_STREAM_TYPE,
        _split_records,
        parse_record_frame,
        parse_record_intersection,
        DeliveryRecorder.record_row_deliveries,
        OUTCOME_STREAM_TYPE,
        _iterate_outcome_digests,
    ),
}
RESULT_FORMATS["packed"] = RESULT_FORMATS["binary"]._replace(live_media_type=PACKED_STREAM_TYPES)
