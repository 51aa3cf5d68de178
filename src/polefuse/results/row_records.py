"""The subscriber's side of the binary streams, which needs no compiled code.

The docstring of this package specifies the records. row_stream.py writes them.
"""

import functools
import itertools
import struct
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterator, Sequence
from typing import Any, Final

from polefuse.constants import CLASS_NAMES, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.results.coverage import (
    PEDESTRIAN_BIT,
    PROVISIONAL_BIT,
    VEHICLE_BIT,
    ImpairmentReason,
    SurveyStatus,
)
from polefuse.results.row_types import ROW_DTYPES
from polefuse.results.schema import (
    DetectedObject,
    Hazard,
    ImpairedPole,
    PoleTokens,
    Result,
    UnobservedArea,
)
from polefuse.results.tables import (
    CORRELATION_STEP_COUNT,
    SIGMA_STEP_CM,
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
    HazardKind,
)

ROW_STREAM_TYPE: Final = "application/vnd.polefuse.rows.v3"
# The same records without the columns and tables that outcome format 4 appended.
BASIC_ROW_STREAM_TYPE: Final = "application/vnd.polefuse.rows.v2"
# Each record is a frame and a whole sector's stored outcome, which only row_stream.py can decode.
OUTCOME_STREAM_TYPE: Final = "application/vnd.polefuse.outcomes.v1"
# The Accept header that lets the node choose the smaller of the two.
PACKED_STREAM_TYPES: Final = f"{OUTCOME_STREAM_TYPE}, {ROW_STREAM_TYPE}"
RECORD_SIZE: Final = struct.Struct("<I")  # of the record that follows
RECORD_HEADER: Final = struct.Struct("<qIB")  # frame, phase_ns, length of the model hash

_RESULT, _OBJECT, _HAZARD, _POLE, _TOKEN, _IMPAIRMENT, _RECTANGLE = (
    struct.Struct("<" + "".join(dtype[name].char for name in dtype.names or ()))
    for dtype in ROW_DTYPES
)
_REASON_NAMES: Final = tuple(reason.name.lower() if reason else None for reason in AbstainReason)
_FLAG_VALUES: Final = (False, True, None)
_KIND_NAMES: Final = tuple(kind.name.lower() for kind in HazardKind)
_IMPAIRMENT_NAMES: Final = tuple(reason.name.lower() for reason in ImpairmentReason)
_SURVEY_NAMES: Final = tuple(status.name.lower() for status in SurveyStatus)
_CLASSES_BY_NUMBER: Final = (None, *CLASS_NAMES)
# By the value of a one-byte field.
_VARIANCES_M2: Final = tuple((steps * SIGMA_STEP_CM) ** 2 / 10_000 for steps in range(256))
_COVARIANCE_STEP_CM2: Final = SIGMA_STEP_CM**2 / CORRELATION_STEP_COUNT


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

    (result,) = read_table(_RESULT, 1)
    intersection, reason, age_ms, object_count, hazard_count, pole_count, incomplete = result[:7]
    has_coverage, impairment_count, rectangle_count, survey_status = result[7:]
    objects = _build_objects(list(read_table(_OBJECT, object_count)))
    hazards = [
        Hazard(
            a_id, b_id, _KIND_NAMES[kind], score_permille / 1000, time_cs / 100, _FLAG_VALUES[alarm]
        )
        for a_id, b_id, kind, score_permille, time_cs, alarm in read_table(_HAZARD, hazard_count)
    ]
    tokens = []
    for pole, token_count in read_table(_POLE, pole_count):
        start, offset = offset, offset + _TOKEN.size * token_count
        indices = list(itertools.accumulate(record[start : offset : _TOKEN.size]))
        tokens.append(
            PoleTokens(pole, indices, list(_build_rate_parser(token_count)(record, start)))
        )
    impaired_poles = [
        ImpairedPole(pole, _IMPAIRMENT_NAMES[index])
        for pole, index in read_table(_IMPAIRMENT, impairment_count)
    ]
    rectangles = list(read_table(_RECTANGLE, rectangle_count))
    area = UnobservedArea(
        [row[:4] for row in rectangles if row[4] & VEHICLE_BIT],
        [row[:4] for row in rectangles if row[4] & PEDESTRIAN_BIT],
        bool(rectangles and rectangles[0][4] & PROVISIONAL_BIT),
    )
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
        impaired_poles=impaired_poles if has_coverage else None,
        unobserved_area_m=area if has_coverage else None,
        survey_status=_SURVEY_NAMES[survey_status] if has_coverage else None,
    )


def _build_objects(rows: Sequence[tuple[int, ...]]) -> list[DetectedObject]:
    """Convert rows of OBJECT_ROW, whose field names give their units."""
    return [
        DetectedObject(
            key,
            CLASS_NAMES[kind],
            score / 1000,
            x / 100,
            y / 100,
            vx / 100,
            vy / 100,
            heading / 100,
            (length + extra_length) / 10,
            width / 10,
            (
                _VARIANCES_M2[sigma_x],
                int(sigma_x * sigma_y * rho * _COVARIANCE_STEP_CM2) / 10_000 if rho else 0.0,
                _VARIANCES_M2[sigma_y],
            ),
            rows[duplicate - 1][0] if duplicate else None,
            _CLASSES_BY_NUMBER[alternative],
        )
        for (
            key, kind, score, x, y, vx, vy, heading, length, width, sigma_x, sigma_y, rho,
            extra_length, duplicate, alternative,
        ) in rows
    ]  # fmt: skip


@functools.cache
def _build_rate_parser(token_count: int) -> Callable[[bytes, int], tuple[int, ...]]:
    """Return a function that reads the rates of token_count rows of TOKEN_ROW at an offset."""
    return struct.Struct("<" + "xH" * token_count).unpack_from
