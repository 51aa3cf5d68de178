"""The stored outcome: a header, fixed-point rows with bit-packed columns, and a checksum."""

import functools
import struct
import zlib
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.results.column_code import (
    compute_max_word_count,
    decode_table,
    describe_fields,
    encode_table,
)

Rows = NDArray[Any]  # structured array

FORMAT_VERSION: Final = 2

RESULT_ROW: Final = np.dtype(
    [
        ("intersection", "<u4"),
        ("abstain_reason", "u1"),
        ("evidence_age_ms", "<i4"),
        ("object_count", "<u2"),
        ("hazard_count", "<u2"),
        ("pole_count", "<u2"),
    ]
)
OBJECT_ROW: Final = np.dtype(
    [
        ("id", "<u4"),
        ("class_index", "u1"),
        ("score_permille", "<u2"),
        ("x_cm", "<i2"),
        ("y_cm", "<i2"),
        ("vx_cm_s", "<i2"),
        ("vy_cm_s", "<i2"),
        ("heading_centirad", "<i2"),
        ("length_dm", "u1"),
        ("width_dm", "u1"),
        ("sigma_x_steps", "u1"),
        ("sigma_y_steps", "u1"),
        ("correlation_steps", "i1"),
    ]
)
HAZARD_ROW: Final = np.dtype(
    [
        ("a_id", "<u4"),
        ("b_id", "<u4"),
        ("kind", "u1"),
        ("score_permille", "<u2"),
        ("time_to_collision_cs", "<u2"),
    ]
)
POLE_ROW: Final = np.dtype([("pole", "<u4"), ("token_count", "u1")])
# index_step is the token's index minus the previous index of the same pole, or minus 0.
TOKEN_ROW: Final = np.dtype([("index_step", "u1"), ("rate", "<u2")])

ROW_DTYPES: Final = (RESULT_ROW, OBJECT_ROW, HAZARD_ROW, POLE_ROW, TOKEN_ROW)
# Results and hazards are stored first, so that a replica's status needs to decode nothing else.
_STORED_DTYPES: Final = (RESULT_ROW, HAZARD_ROW, OBJECT_ROW, POLE_ROW, TOKEN_ROW)
_STORED_FIELDS: Final = tuple(map(describe_fields, _STORED_DTYPES))
_FIELD_COUNT: Final = sum(map(len, _STORED_FIELDS))
# Version, whether any row is not an abstain, length of the model hash, phase_ns, word count, and
# one row count per entry of _STORED_DTYPES. Its size keeps the words aligned.
_HEADER: Final = struct.Struct("<B?HII5I")
_HAS_RESULT_OFFSET: Final = 1
_CHECKSUM: Final = struct.Struct("<I")
# The CRC-32 of any bytes that end with the CRC-32 of the others.
_CHECKSUM_RESIDUE: Final = zlib.crc32(_CHECKSUM.pack(zlib.crc32(b"")))


class OutcomeRows(NamedTuple):
    """A sector's outcome in fixed point. Counts in a row delimit the rows that belong to it."""

    model_hash: str
    phase_ns: int
    results: Rows
    objects: Rows
    hazards: Rows
    poles: Rows
    tokens: Rows


def encode_rows(rows: OutcomeRows) -> bytes:
    """Return the stored form of rows, whose tables are contiguous."""
    tables = rows.results, rows.hazards, rows.objects, rows.poles, rows.tokens
    content_bytes = sum([table.nbytes for table in tables])
    words, position = np.zeros(compute_max_word_count(content_bytes, _FIELD_COUNT), np.uint64), 0
    for table, fields in zip(tables, _STORED_FIELDS, strict=True):
        content = table.view(np.uint8).reshape(-1, table.itemsize)
        position = encode_table(content, fields, words, position)
    word_count, model_hash = position // 64 + 2, rows.model_hash.encode("ascii")
    has_result = 0 in rows.results["abstain_reason"].tobytes()
    header = _HEADER.pack(
        FORMAT_VERSION, has_result, len(model_hash), rows.phase_ns, word_count, *map(len, tables)
    )
    packed = header + words[:word_count].tobytes() + model_hash
    return packed + _CHECKSUM.pack(zlib.crc32(packed))


def has_any_result(packed: bytes) -> bool:
    """Return whether some intersection does not abstain, without decoding packed."""
    return bool(packed[_HAS_RESULT_OFFSET])


def _decode_tables(packed: bytes, table_count: int) -> tuple[str, int, list[Rows]]:
    """Return the model hash, phase_ns and the first table_count stored tables."""
    version, _, hash_length, phase_ns, word_count, *row_counts = _HEADER.unpack_from(packed)
    if version != FORMAT_VERSION:
        raise ValueError(f"outcome has format version {version}, expected {FORMAT_VERSION}")
    if zlib.crc32(packed) != _CHECKSUM_RESIDUE:
        raise ValueError(f"outcome of {len(packed)} bytes has a wrong checksum")
    words = np.frombuffer(packed, np.uint64, word_count, _HEADER.size)
    tables, position = [], 0
    for dtype, fields, row_count in zip(
        _STORED_DTYPES[:table_count], _STORED_FIELDS, row_counts, strict=False
    ):
        content = np.empty((row_count, dtype.itemsize), np.uint8)
        position = decode_table(content, fields, words, position)
        tables.append(np.ndarray(row_count, dtype, content))
    hash_start = _HEADER.size + words.nbytes
    return str(packed[hash_start : hash_start + hash_length], "ascii"), phase_ns, tables


def decode_results_and_hazards(packed: bytes) -> list[Rows]:
    """Return the results and the hazards of decode_rows, in a fraction of its time."""
    return _decode_tables(packed, 2)[2]


# A replica reads a decided outcome once for each format that its subscribers use.
@functools.lru_cache(maxsize=1)
def decode_rows(packed: bytes) -> OutcomeRows:
    """Invert encode_rows. Callers share the arrays and must not modify them."""
    model_hash, phase_ns, tables = _decode_tables(packed, len(_STORED_DTYPES))
    results, hazards, objects, poles, tokens = tables
    return OutcomeRows(model_hash, phase_ns, results, objects, hazards, poles, tokens)
