"""Binary streams, which carry fixed-point rows instead of JSON and are a fifth of its size."""

import struct
from collections.abc import AsyncIterable, AsyncIterator
from typing import Final

import numpy as np

from polefuse.constants import CLASS_COUNT
from polefuse.jit import kernel
from polefuse.results.chunks import (
    CHUNK_HEADER_BYTES,
    CHUNK_TRAILER_BYTES,
    Chunks,
    close_chunk,
    write_rows,
    write_text,
)
from polefuse.results.rendering import render_decoded
from polefuse.results.row_records import RECORD_HEADER, RECORD_SIZE, iterate_records
from polefuse.results.row_types import (
    ABSENT_FLAG,
    HAZARD_ROW,
    OBJECT_ROW,
    POLE_ROW,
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


@kernel
def _write_records(
    packed: bytes, word_count: int, row_counts: tuple[int, ...], prefix: bytes, output: bytearray
) -> list[tuple[int, int, int]]:
    """Fill output, and return the ranges of Chunks. With cold caches, each NumPy call is slow."""
    results, objects, hazards, poles, tokens = decode_all_tables(packed, word_count, row_counts)
    header, buffer = np.frombuffer(prefix, np.uint8), np.frombuffer(output, np.uint8)
    end, ranges = 0, np.empty((len(results), 3), np.int64)
    for index, result in enumerate(results):
        object_count, hazard_count = result["object_count"], result["hazard_count"]
        pole_count, token_count = result["pole_count"], 0
        for pole in poles[:pole_count]:
            token_count += pole["token_count"]
        start, record_start = end, end + CHUNK_HEADER_BYTES + _SIZE_BYTES
        end = write_text(buffer, record_start, header)
        end = write_rows(buffer, end, results[index : index + 1])
        end, objects = write_rows(buffer, end, objects[:object_count]), objects[object_count:]
        end, hazards = write_rows(buffer, end, hazards[:hazard_count]), hazards[hazard_count:]
        end, poles = write_rows(buffer, end, poles[:pole_count]), poles[pole_count:]
        end, tokens = write_rows(buffer, end, tokens[:token_count]), tokens[token_count:]
        for byte in range(_SIZE_BYTES):
            buffer[start + CHUNK_HEADER_BYTES + byte] = (end - record_start) >> 8 * byte
        end = close_chunk(buffer, start, end, result["intersection"], ranges[index])
    return [(item[0], item[1], item[2]) for item in ranges]


def split_outcome(packed: bytes, frame: int) -> Chunks:
    """Return one size-prefixed record per intersection of the stored outcome of frame."""
    model_hash, phase_ns, word_count, row_counts = parse_header(packed)
    header = RECORD_HEADER.pack(frame, phase_ns, len(model_hash)) + model_hash
    buffer = bytearray(
        row_counts[0] * (_FRAMING_BYTES + len(header)) + count_table_bytes(row_counts)
    )
    return Chunks(
        memoryview(buffer), _write_records(packed, word_count, row_counts, header, buffer)
    )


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
    intersection, abstain_reason, _, object_count, hazard_count, pole_count, flag = results.item()
    objects = read_table(OBJECT_ROW, object_count)
    hazards = read_table(HAZARD_ROW, hazard_count)
    poles = read_table(POLE_ROW, pole_count)
    tokens = read_table(TOKEN_ROW, sum(poles["token_count"].tobytes()))
    # The rendering kernel does not check its indices.
    if (
        offset != len(record)
        or not 0 <= frame < _MAX_FRAME
        or abstain_reason >= len(AbstainReason)
        or max(objects["class_index"].tobytes(), default=0) >= CLASS_COUNT
        or max(hazards["kind"].tobytes(), default=0) >= len(HazardKind)
        or max(flag, 0, *hazards["alarm_flag"].tobytes()) > ABSENT_FLAG
    ):
        raise ValueError(f"record of frame {frame} has an invalid length, frame or enumeration")
    rows = OutcomeRows(model_hash, phase_ns, results, objects, hazards, poles, tokens)
    return render_decoded(rows, frame)[intersection]
