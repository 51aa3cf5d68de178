"""Binary streams, which carry fixed-point rows instead of JSON and are a sixth of its size."""

import io
import struct
from collections.abc import AsyncIterable, AsyncIterator
from typing import Final

import numpy as np

from polefuse.constants import CLASS_COUNT
from polefuse.results.rendering import render_decoded
from polefuse.results.row_records import RECORD_HEADER, RECORD_SIZE, iterate_records
from polefuse.results.rows import (
    HAZARD_ROW,
    OBJECT_ROW,
    POLE_ROW,
    RESULT_ROW,
    TOKEN_ROW,
    OutcomeRows,
    Rows,
)
from polefuse.results.tables import AbstainReason, HazardKind

# A sector's history without rendering: each record is a frame and its stored outcome.
OUTCOME_STREAM_TYPE: Final = "application/vnd.polefuse.outcomes.v1"

_FRAME: Final = struct.Struct("<q")
_MAX_FRAME: Final = 2**36  # the capture time must fit in 64 bits


def split_rows(rows: OutcomeRows, frame: int) -> dict[int, bytes]:
    """Return one size-prefixed record per intersection ID of the outcome of frame."""
    header = (
        RECORD_HEADER.pack(frame, rows.phase_ns, len(rows.model_hash)) + rows.model_hash.encode()
    )
    read_result, read_objects, read_hazards, read_poles, read_tokens = (
        io.BytesIO(table.tobytes()).read for table in rows[2:]
    )
    read_token_counts = io.BytesIO(rows.poles["token_count"].tobytes()).read
    records = {}
    for intersection, _, _, object_count, hazard_count, pole_count in rows.results.tolist():
        record = b"".join(
            (
                header,
                read_result(RESULT_ROW.itemsize),
                read_objects(object_count * OBJECT_ROW.itemsize),
                read_hazards(hazard_count * HAZARD_ROW.itemsize),
                read_poles(pole_count * POLE_ROW.itemsize),
                read_tokens(sum(read_token_counts(pole_count)) * TOKEN_ROW.itemsize),
            )
        )
        records[intersection] = RECORD_SIZE.pack(len(record)) + record
    return records


def format_outcome_record(frame: int, packed: bytes) -> bytes:
    """Return the size-prefixed record of the stored outcome of frame."""
    return RECORD_SIZE.pack(_FRAME.size + len(packed)) + _FRAME.pack(frame) + packed


async def iterate_outcomes(chunks: AsyncIterable[bytes]) -> AsyncIterator[tuple[int, bytes]]:
    """Yield each frame and stored outcome of a response body of OUTCOME_STREAM_TYPE."""
    async for record in iterate_records(chunks):
        yield _FRAME.unpack_from(record)[0], record[_FRAME.size :]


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
    intersection, abstain_reason, _, object_count, hazard_count, pole_count = results.item()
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
    ):
        raise ValueError(f"record of frame {frame} has an invalid length, frame or enumeration")
    rows = OutcomeRows(model_hash, phase_ns, results, objects, hazards, poles, tokens)
    return bytes(render_decoded(rows, frame, intersection)[intersection])
