"""The subscriber's side of the binary streams, which needs no compiled code.

docs/api.md specifies the records. row_stream.py writes them.
"""

import itertools
import struct
from collections.abc import AsyncIterable, AsyncIterator, Iterator
from typing import Any, Final

from polefuse.constants import CLASS_NAMES, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.results.row_types import ROW_DTYPES
from polefuse.results.schema import DetectedObject, Hazard, PoleTokens, Result
from polefuse.results.tables import (
    CORRELATION_STEP_COUNT,
    SIGMA_STEP_CM,
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
    HazardKind,
)

ROW_STREAM_TYPE: Final = "application/vnd.polefuse.rows.v2"
RECORD_SIZE: Final = struct.Struct("<I")  # of the record that follows
RECORD_HEADER: Final = struct.Struct("<qIB")  # frame, phase_ns, length of the model hash

_RESULT, _OBJECT, _HAZARD, _POLE, _TOKEN = (
    struct.Struct("<" + "".join(dtype[name].char for name in dtype.names or ()))
    for dtype in ROW_DTYPES
)
_REASON_NAMES: Final = tuple(reason.name.lower() if reason else None for reason in AbstainReason)
_FLAG_VALUES: Final = (False, True, None)
_KIND_NAMES: Final = tuple(kind.name.lower() for kind in HazardKind)


async def iterate_records(chunks: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    """Yield the records of a response body. Copies from different replicas are identical."""
    buffer = b""
    async for chunk in chunks:
        buffer, start = buffer + chunk, 0
        while len(buffer) - start >= RECORD_SIZE.size:
            end = start + RECORD_SIZE.size + RECORD_SIZE.unpack_from(buffer, start)[0]
            if len(buffer) < end:
                break
            yield buffer[start + RECORD_SIZE.size : end]
            start = end
        buffer = buffer[start:]


def parse_record_frame(record: bytes) -> int:
    """Return the frame in a record of ROW_STREAM_TYPE."""
    return int(RECORD_HEADER.unpack_from(record)[0])


def parse_record_intersection(record: bytes) -> int:
    """Return the intersection ID in a record of ROW_STREAM_TYPE."""
    offset = RECORD_HEADER.size + RECORD_HEADER.unpack_from(record)[-1]
    return int(_RESULT.unpack_from(record, offset)[0])


def parse_record(record: bytes) -> Result:
    """Return the result in a record of ROW_STREAM_TYPE. Raise ValueError if it is malformed."""
    try:
        return _parse_tables(record)
    except (struct.error, IndexError) as error:
        raise ValueError(f"record of {len(record)} bytes is malformed: {error}") from None


def _parse_tables(record: bytes) -> Result:
    frame, phase_ns, hash_length = RECORD_HEADER.unpack_from(record)
    offset = RECORD_HEADER.size + hash_length
    model_hash = str(record[RECORD_HEADER.size : offset], "ascii")

    def read_table(row: struct.Struct, row_count: int) -> Iterator[tuple[Any, ...]]:
        nonlocal offset
        start, offset = offset, offset + row.size * row_count
        return row.iter_unpack(record[start:offset])

    ((intersection, reason, age_ms, object_count, hazard_count, pole_count, incomplete),) = (
        read_table(_RESULT, 1)
    )
    objects = list(map(_build_object, read_table(_OBJECT, object_count)))
    hazards = [
        Hazard(
            a_id, b_id, _KIND_NAMES[kind], score_permille / 1000, time_cs / 100, _FLAG_VALUES[alarm]
        )
        for a_id, b_id, kind, score_permille, time_cs, alarm in read_table(_HAZARD, hazard_count)
    ]
    tokens = [
        _build_tokens(pole, list(read_table(_TOKEN, token_count)))
        for pole, token_count in read_table(_POLE, pole_count)
    ]
    if offset != len(record):
        raise ValueError(f"record of frame {frame} has {len(record)} bytes, expected {offset}")
    return Result(
        intersection=intersection,
        frame=frame,
        capture_time_ms=(frame * FRAME_PERIOD_NS + phase_ns) // MILLISECOND_NS,
        status="abstain" if reason else "result",
        abstain_reason=_REASON_NAMES[reason],
        evidence_age_ms=None if age_ms == UNKNOWN_EVIDENCE_AGE_MS else age_ms,
        objects=objects,
        hazards=hazards,
        tokens=tokens,
        model_hash=model_hash,
        is_incomplete=_FLAG_VALUES[incomplete],
    )


def _build_object(row: tuple[int, ...]) -> DetectedObject:
    object_id, class_index, score_permille, x_cm, y_cm, vx_cm_s, vy_cm_s, heading_centirad = row[:8]
    length_dm, width_dm, sigma_x_steps, sigma_y_steps, correlation_steps = row[8:]
    sigma_x_cm, sigma_y_cm = sigma_x_steps * SIGMA_STEP_CM, sigma_y_steps * SIGMA_STEP_CM
    xy_cm2 = int(sigma_x_cm * sigma_y_cm * correlation_steps / CORRELATION_STEP_COUNT)
    return DetectedObject(
        object_id,
        CLASS_NAMES[class_index],
        score_permille / 1000,
        x_cm / 100,
        y_cm / 100,
        vx_cm_s / 100,
        vy_cm_s / 100,
        heading_centirad / 100,
        length_dm / 10,
        width_dm / 10,
        (sigma_x_cm * sigma_x_cm / 10_000, xy_cm2 / 10_000, sigma_y_cm * sigma_y_cm / 10_000),
    )


def _build_tokens(pole: int, rows: list[tuple[int, ...]]) -> PoleTokens:
    indices = itertools.accumulate([index_step for index_step, _ in rows])
    return PoleTokens(pole, list(indices), [rate for _, rate in rows])
