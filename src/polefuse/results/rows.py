"""The stored outcome: a header, fixed-point rows with bit-packed columns, and a checksum."""

import struct
import zlib
from itertools import accumulate
from operator import mul
from typing import Final

import numpy as np

from polefuse.results.column_code import (
    MIN_WORD_COUNT,
    compute_max_word_count,
    decode_tables,
    describe_fields,
    encode_tables,
)
from polefuse.results.row_types import (
    ABSENT_FLAG,
    HAZARD_ROW,
    OBJECT_ROW,
    POLE_ROW,
    RESULT_ROW,
    TOKEN_ROW,
    OutcomeRows,
    Rows,
)

FORMAT_VERSION: Final = 3

# Results and hazards are stored first, so that a replica's status needs to decode nothing else.
_STORED_DTYPES: Final = (RESULT_ROW, HAZARD_ROW, OBJECT_ROW, POLE_ROW, TOKEN_ROW)
_STORED_FIELDS: Final = describe_fields(_STORED_DTYPES)
_FIELD_NAMES: Final = [name for dtype in _STORED_DTYPES for name in dtype.names or ()]
_FIELDS_BY_VERSION: Final = {
    2: _STORED_FIELDS[~np.isin(_FIELD_NAMES, ("incomplete_flag", "alarm_flag"))],
    FORMAT_VERSION: _STORED_FIELDS,
}
_ROW_BYTES: Final = tuple(dtype.itemsize for dtype in _STORED_DTYPES)
# Version, whether any row is not an abstain, length of the model hash, phase_ns, word count, and
# one row count per entry of _STORED_DTYPES. Its size keeps the words aligned.
_HEADER: Final = struct.Struct("<B?HII5I")
_HAS_RESULT_OFFSET: Final = 1
_CHECKSUM: Final = struct.Struct("<I")
# The CRC-32 of any bytes that end with the CRC-32 of the others.
_CHECKSUM_RESIDUE: Final = zlib.crc32(_CHECKSUM.pack(zlib.crc32(b"")))


def encode_rows(rows: OutcomeRows) -> bytes:
    """Return the stored form of rows."""
    tables = rows.results, rows.hazards, rows.objects, rows.poles, rows.tokens
    row_counts, model_hash = tuple(map(len, tables)), rows.model_hash.encode("ascii")
    content = np.frombuffer(b"".join(map(np.ndarray.tobytes, tables)), np.uint8)
    words = np.empty(compute_max_word_count(len(content), len(_STORED_FIELDS)), np.uint64)
    word_count = encode_tables(content, _STORED_FIELDS, row_counts, words)
    has_result = 0 in rows.results["abstain_reason"].tobytes()
    header = _HEADER.pack(
        FORMAT_VERSION, has_result, len(model_hash), rows.phase_ns, word_count, *row_counts
    )
    packed = header + words[:word_count].tobytes() + model_hash
    return packed + _CHECKSUM.pack(zlib.crc32(packed))


def has_any_result(packed: bytes) -> bool:
    """Return whether some intersection does not abstain, without decoding packed."""
    return bool(packed[_HAS_RESULT_OFFSET])


def _decode_tables(packed: bytes, table_count: int) -> tuple[str, int, list[Rows]]:
    """Return the model hash, phase_ns and the first table_count stored tables."""
    if len(packed) < _HEADER.size:
        raise ValueError(f"outcome has {len(packed)} bytes, expected at least {_HEADER.size}")
    version, _, hash_length, phase_ns, word_count, *row_counts = _HEADER.unpack_from(packed)
    if version not in _FIELDS_BY_VERSION:
        raise ValueError(
            f"outcome has format version {version}, expected one of {list(_FIELDS_BY_VERSION)}"
        )
    if zlib.crc32(packed) != _CHECKSUM_RESIDUE or word_count < MIN_WORD_COUNT:
        raise ValueError(f"outcome of {len(packed)} bytes has a wrong checksum or word count")
    words = np.frombuffer(packed, np.uint64, word_count, _HEADER.size)
    *offsets, content_bytes = accumulate(map(mul, _ROW_BYTES[:table_count], row_counts), initial=0)
    content = np.full(content_bytes, ABSENT_FLAG, np.uint8)
    decode_tables(content, _FIELDS_BY_VERSION[version], tuple(row_counts), words)
    tables: list[Rows] = [
        np.ndarray(row_counts[index], _STORED_DTYPES[index], content, offset)
        for index, offset in enumerate(offsets)
    ]
    hash_start = _HEADER.size + words.nbytes
    return str(packed[hash_start : hash_start + hash_length], "ascii"), phase_ns, tables


def decode_results_and_hazards(packed: bytes) -> list[Rows]:
    """Return the results and the hazards of decode_rows, in a fraction of its time."""
    return _decode_tables(packed, 2)[2]


_cached_rows: list[tuple[bytes, OutcomeRows]] = []


def cache_rows(packed: bytes, rows: OutcomeRows) -> None:
    """Let decode_rows(packed) return rows, so that a proposer need not decode its own outcome."""
    _cached_rows[:] = [(packed, rows)]


def decode_rows(packed: bytes) -> OutcomeRows:
    """Invert encode_rows. Callers share the arrays and must not modify them."""
    for cached_packed, rows in _cached_rows:
        if packed == cached_packed:
            return rows
    model_hash, phase_ns, tables = _decode_tables(packed, len(_STORED_DTYPES))
    results, hazards, objects, poles, tokens = tables
    return OutcomeRows(model_hash, phase_ns, results, objects, hazards, poles, tokens)
