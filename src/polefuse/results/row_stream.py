"""Binary streams, which carry fixed-point rows instead of JSON and are a fifth of its size."""

import struct
from collections.abc import AsyncIterable, AsyncIterator
from typing import Final

import numpy as np

from polefuse.constants import CLASS_COUNT
from polefuse.jit import internal_kernel, kernel
from polefuse.results.chunks import (
    CHUNK_HEADER_BYTES,
    CHUNK_TRAILER_BYTES,
    Chunks,
    Ranges,
    Text,
    close_chunk,
    write_rows,
    write_text,
)
from polefuse.results.coverage import ImpairmentReason, SurveyStatus
from polefuse.results.rendering import render_decoded
from polefuse.results.row_records import RECORD_HEADER, RECORD_SIZE, iterate_records
from polefuse.results.row_types import (
    ABSENT_FLAG,
    HAZARD_ROW,
    IMPAIRMENT_ROW,
    OBJECT_EXTENSION,
    OBJECT_ROW,
    POLE_ROW,
    RECTANGLE_ROW,
    RESULT_EXTENSION,
    RESULT_ROW,
    ROW_DTYPES,
    TOKEN_ROW,
    OutcomeRows,
    Rows,
)
from polefuse.results.rows import count_table_bytes, decode_all_tables, encode_rows, parse_header
from polefuse.results.tables import AbstainReason, HazardKind

_FRAME: Final = struct.Struct("<q")
_SIZE_BYTES: Final = RECORD_SIZE.size
_FRAMING_BYTES: Final = CHUNK_HEADER_BYTES + _SIZE_BYTES + CHUNK_TRAILER_BYTES
_MAX_FRAME: Final = 2**36  # the capture time must fit in 64 bits
_RESULT_EXTENSION_BYTES: Final = sum(RESULT_ROW[name].itemsize for name in RESULT_EXTENSION)
_OBJECT_EXTENSION_BYTES: Final = sum(OBJECT_ROW[name].itemsize for name in OBJECT_EXTENSION)


@internal_kernel
def _write_row_prefixes(buffer: Text, end: int, rows: Rows, omitted_bytes: int) -> int:
    """Append each of rows without its last omitted_bytes."""
    if not omitted_bytes:
        return write_rows(buffer, end, rows)
    for index in range(len(rows)):
        end = write_rows(buffer, end, rows[index : index + 1]) - omitted_bytes
    return end


@kernel
def _write_records(
    packed: bytes,
    word_count: int,
    row_counts: tuple[int, ...],
    prefix: bytes,
    buffer: Text,
    is_basic: bool,
) -> Ranges:
    """Fill buffer, and return the ranges of Chunks. With cold caches, each NumPy call is slow."""
    tables = decode_all_tables(packed, word_count, row_counts)
    results, objects, hazards, poles, tokens, impairments, rectangles = tables
    omitted_bytes = is_basic * _RESULT_EXTENSION_BYTES, is_basic * _OBJECT_EXTENSION_BYTES
    header = np.frombuffer(prefix, np.uint8)
    end, ranges = 0, np.empty((len(results), 3), np.int64)
    for index, result in enumerate(results):
        object_count, hazard_count = result["object_count"], result["hazard_count"]
        pole_count, token_count = result["pole_count"], 0
        for pole in poles[:pole_count]:
            token_count += pole["token_count"]
        start, record_start = end, end + CHUNK_HEADER_BYTES + _SIZE_BYTES
        end = write_text(buffer, record_start, header)
        end = _write_row_prefixes(buffer, end, results[index : index + 1], omitted_bytes[0])
        end = _write_row_prefixes(buffer, end, objects[:object_count], omitted_bytes[1])
        objects = objects[object_count:]
        end, hazards = write_rows(buffer, end, hazards[:hazard_count]), hazards[hazard_count:]
        end, poles = write_rows(buffer, end, poles[:pole_count]), poles[pole_count:]
        end, tokens = write_rows(buffer, end, tokens[:token_count]), tokens[token_count:]
        if not is_basic:
            count = result["impairment_count"]
            end, impairments = write_rows(buffer, end, impairments[:count]), impairments[count:]
            count = result["rectangle_count"]
            end, rectangles = write_rows(buffer, end, rectangles[:count]), rectangles[count:]
        for byte in range(_SIZE_BYTES):
            buffer[start + CHUNK_HEADER_BYTES + byte] = (end - record_start) >> 8 * byte
        end = close_chunk(buffer, start, end, result["intersection"], ranges[index])
    return ranges


def split_outcome(packed: bytes, frame: int, is_basic: bool = False) -> Chunks:
    """Return one size-prefixed record per intersection of the stored outcome of frame.

    The records are those of BASIC_ROW_STREAM_TYPE if is_basic, and else of ROW_STREAM_TYPE.
    """
    model_hash, phase_ns, word_count, row_counts = parse_header(packed)
    header = RECORD_HEADER.pack(frame, phase_ns, len(model_hash)) + model_hash
    byte_count = row_counts[0] * (_FRAMING_BYTES + len(header)) + count_table_bytes(row_counts)
    buffer = np.empty(byte_count, np.uint8)
    ranges = _write_records(packed, word_count, row_counts, header, buffer, is_basic)
    return Chunks(buffer.data, ranges)


def format_outcome_record(frame: int, packed: bytes) -> bytes:
    """Return the size-prefixed record of the stored outcome of frame."""
    return RECORD_SIZE.pack(_FRAME.size + len(packed)) + _FRAME.pack(frame) + packed


async def iterate_outcomes(chunks: AsyncIterable[bytes]) -> AsyncIterator[tuple[int, bytes]]:
    """Yield each frame and stored outcome of a response body of OUTCOME_STREAM_TYPE."""
    async for record in iterate_records(chunks):
        yield _FRAME.unpack_from(record)[0], record[_FRAME.size :]


async def iterate_outcome_records(chunks: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    """Like iterate_records for ROW_STREAM_TYPE, but for a response body of OUTCOME_STREAM_TYPE."""
    async for frame, packed in iterate_outcomes(chunks):
        for record in split_outcome(packed, frame).extract_contents(_SIZE_BYTES).values():
            yield record


def compile_outcome_decoder() -> None:
    """Compile the kernels of iterate_outcome_records, or load them from the cache."""
    split_outcome(encode_rows(OutcomeRows("", 0, *(np.zeros(0, row) for row in ROW_DTYPES))), 0)


def render_record(record: bytes) -> bytes:
    """Return the JSON of a record from iterate_records. Raise ValueError if it is malformed."""
    if len(record) < RECORD_HEADER.size:
        raise ValueError(f"record has {len(record)} bytes, expected at least {RECORD_HEADER.size}")
    frame, phase_ns, hash_length = RECORD_HEADER.unpack_from(record)
    # Arrays over bytes are read-only, which Numba compiles as a separate type.
    buffer, offset = bytearray(record), RECORD_HEADER.size + hash_length
    model_hash = str(record[RECORD_HEADER.size : offset], "ascii")

    def read_table(dtype: np.dtype[np.void], row_count: int) -> Rows:
        nonlocal offset
        table = np.frombuffer(buffer, dtype, row_count, offset)
        offset += table.nbytes
        return table

    results = read_table(RESULT_ROW, 1)
    intersection, abstain_reason, _, object_count, hazard_count, pole_count, *rest = results.item()
    flag, _, impairment_count, rectangle_count, survey_status = rest
    objects = read_table(OBJECT_ROW, object_count)
    hazards = read_table(HAZARD_ROW, hazard_count)
    poles = read_table(POLE_ROW, pole_count)
    tokens = read_table(TOKEN_ROW, sum(poles["token_count"].tobytes()))
    impairments = read_table(IMPAIRMENT_ROW, impairment_count)
    rectangles = read_table(RECTANGLE_ROW, rectangle_count)
    # The rendering kernel does not check its indices.
    if (
        offset != len(record)
        or not 0 <= frame < _MAX_FRAME
        or abstain_reason >= len(AbstainReason)
        or survey_status >= len(SurveyStatus)
        or max(objects["class_index"].tobytes(), default=0) >= CLASS_COUNT
        or max(objects["alternative_class_number"].tobytes(), default=0) > CLASS_COUNT
        or max(objects["duplicate_number"].tolist(), default=0) > object_count
        or max(impairments["reason"].tobytes(), default=0) >= len(ImpairmentReason)
        or max(hazards["kind"].tobytes(), default=0) >= len(HazardKind)
        or max(flag, 0, *hazards["alarm_flag"].tobytes()) > ABSENT_FLAG
    ):
        raise ValueError(f"record of frame {frame} has an invalid length, frame or enumeration")
    tables = results, objects, hazards, poles, tokens, impairments, rectangles
    return render_decoded(OutcomeRows(model_hash, phase_ns, *tables), frame)[intersection]
