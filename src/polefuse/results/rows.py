"""The stored outcome: a header, fixed-point rows with bit-packed columns, and a checksum."""

import struct
import zlib
from itertools import accumulate, pairwise
from operator import mul
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.results.chunks import write_rows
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
    Tables,
)

FORMAT_VERSION: Final = 4
# Whether any row is not an abstain, the word count, and the stored row counts.
Encoding = tuple[bool, int, tuple[int, ...]]

# Results and hazards are stored first, so that a replica's status needs to decode nothing else.
_STORED_DTYPES: Final = (RESULT_ROW, HAZARD_ROW, OBJECT_ROW, *ROW_DTYPES[3:])
_STORED_FIELDS: Final = describe_fields(_STORED_DTYPES)
_FIELD_NAMES: Final = [name for dtype in _STORED_DTYPES for name in dtype.names or ()]
_IS_EXTENSION: Final = np.isin(_FIELD_NAMES, RESULT_EXTENSION + OBJECT_EXTENSION)
_IS_FLAG: Final = np.isin(_FIELD_NAMES, ("incomplete_flag", "alarm_flag"))
_VERSION_3_FIELDS: Final = _STORED_FIELDS[~_IS_EXTENSION]
_VERSION_2_FIELDS: Final = _STORED_FIELDS[~(_IS_EXTENSION | _IS_FLAG)]
_ROW_BYTES: Final = tuple(dtype.itemsize for dtype in _STORED_DTYPES)
# Version, whether any row is not an abstain, length of the model hash, phase_ns, word count, and
# one row count per entry of _STORED_DTYPES. Its size keeps the words aligned.
_HEADER: Final = struct.Struct("<B?HII7I")
# Versions 2 and 3 have no tables of impairments and rectangles.
_SHORT_HEADER: Final = struct.Struct("<B?HII5I")
_HEADERS: Final = {2: _SHORT_HEADER, 3: _SHORT_HEADER, FORMAT_VERSION: _HEADER}
_HEADER_BYTES, _SHORT_HEADER_BYTES = _HEADER.size, _SHORT_HEADER.size
_WORD_BYTES: Final = 8
# The edges of rectangles are stored as their ranks in this order, so that the usual ones, of blocks
# and then of cells, need few bits. Changing it changes the format.
_MAX_EDGE_M: Final = 42
_EDGES_M: Final = np.array(
    sorted(range(-_MAX_EDGE_M, _MAX_EDGE_M + 1), key=lambda edge_m: (edge_m % 2, edge_m % 6 > 0)),
    np.int16,
)
_EDGE_CODES: Final = (np.argsort(_EDGES_M) - _MAX_EDGE_M).astype(np.int16)
_HAS_RESULT_OFFSET: Final = 1
_CHECKSUM: Final = struct.Struct("<I")
# The CRC-32 of any bytes that end with the CRC-32 of the others.
_CHECKSUM_RESIDUE: Final = zlib.crc32(_CHECKSUM.pack(zlib.crc32(b"")))


def allocate_words(table_bytes: int) -> bytearray:
    """Return the output of encode_all_tables for tables of at most table_bytes in total."""
    return bytearray(_WORD_BYTES * compute_max_word_count(table_bytes, len(_FIELD_NAMES)))


@internal_kernel
def _count_content_bytes(row_counts: tuple[int, ...]) -> int:
    byte_count = 0
    for index in range(len(row_counts)):
        byte_count += _ROW_BYTES[index] * row_counts[index]
    return byte_count


@internal_kernel
def _translate_edge(edge: np.int16, table: NDArray[np.int16]) -> np.int16:
    return np.int16(table[edge + _MAX_EDGE_M]) if -_MAX_EDGE_M <= edge <= _MAX_EDGE_M else edge


@internal_kernel
def _translate_edges(rectangles: Rows, table: NDArray[np.int16]) -> None:
    for row in rectangles:
        row["west_m"] = _translate_edge(row["west_m"], table)
        row["south_m"] = _translate_edge(row["south_m"], table)
        row["east_m"] = _translate_edge(row["east_m"], table)
        row["north_m"] = _translate_edge(row["north_m"], table)


@kernel
def encode_all_tables(tables: Tables, words: bytearray) -> Encoding:
    """Write OutcomeRows.tables to words, and return the values that finish_outcome needs."""
    results, objects, hazards, poles, tokens, impairments, rectangles = tables
    first_counts = len(results), len(hazards), len(objects), len(poles), len(tokens)
    row_counts = (*first_counts, len(impairments), len(rectangles))
    content = np.empty(_count_content_bytes(row_counts), np.uint8)
    end = write_rows(content, write_rows(content, 0, results), hazards)
    end = write_rows(content, write_rows(content, write_rows(content, end, objects), poles), tokens)
    end = write_rows(content, end, impairments)
    write_rows(content, end, rectangles)
    _translate_edges(content[end:].view(RECTANGLE_ROW), _EDGE_CODES)
    word_count = encode_tables(content, _STORED_FIELDS, row_counts, np.frombuffer(words, np.uint64))
    has_result = False
    for result in results:
        has_result |= result["abstain_reason"] == 0
    return has_result, word_count, row_counts


def finish_outcome(model_hash: str, phase_ns: int, words: bytearray, encoding: Encoding) -> bytes:
    """Return the stored outcome, given what encode_all_tables wrote and returned."""
    has_result, word_count, row_counts = encoding
    header = _HEADER.pack(
        FORMAT_VERSION, has_result, len(model_hash), phase_ns, word_count, *row_counts
    )
    packed = b"".join((header, words[: _WORD_BYTES * word_count], model_hash.encode("ascii")))
    return packed + _CHECKSUM.pack(zlib.crc32(packed))


def encode_rows(rows: OutcomeRows) -> bytes:
    """Return the stored form of rows, whose tables are contiguous."""
    words = allocate_words(sum(table.nbytes for table in rows.tables))
    encoding = encode_all_tables(rows.tables, words)
    return finish_outcome(rows.model_hash, rows.phase_ns, words, encoding)


def has_any_result(packed: bytes) -> bool:
    """Return whether some intersection does not abstain, without decoding packed."""
    return bool(packed[_HAS_RESULT_OFFSET])


def parse_header(
    packed: bytes, verifies_checksum: bool = True
) -> tuple[bytes, int, int, tuple[int, ...]]:
    """Verify packed, and return its model hash, phase_ns, word count and stored row counts."""
    if len(packed) < _HEADER.size:
        raise ValueError(f"outcome has {len(packed)} bytes, expected at least {_HEADER.size}")
    if (header := _HEADERS.get(packed[0])) is None:
        raise ValueError(f"outcome has format version {packed[0]}, expected one of {[*_HEADERS]}")
    _, _, hash_length, phase_ns, word_count, *row_counts = header.unpack_from(packed)
    row_counts += [0] * (len(_STORED_DTYPES) - len(row_counts))
    max_word_count = (len(packed) - header.size) // _WORD_BYTES
    is_damaged = verifies_checksum and zlib.crc32(packed) != _CHECKSUM_RESIDUE
    if is_damaged or not MIN_WORD_COUNT <= word_count <= max_word_count:
        raise ValueError(f"outcome of {len(packed)} bytes has a wrong checksum or word count")
    hash_start = header.size + _WORD_BYTES * word_count
    return packed[hash_start : hash_start + hash_length], phase_ns, word_count, tuple(row_counts)


def count_table_bytes(row_counts: tuple[int, ...]) -> int:
    """Return the size of the decoded tables."""
    return sum(map(mul, _ROW_BYTES, row_counts))


@kernel
def _decode_content(
    packed: bytes, word_count: int, row_counts: tuple[int, ...], byte_count: int
) -> NDArray[np.uint8]:
    """Return the first stored tables, whose sizes sum to byte_count."""
    version, header_bytes, fields = packed[0], _HEADER_BYTES, _STORED_FIELDS
    if version != FORMAT_VERSION:
        header_bytes = _SHORT_HEADER_BYTES
        fields = _VERSION_2_FIELDS if version == 2 else _VERSION_3_FIELDS
    body = np.frombuffer(packed, np.uint8)[header_bytes:][: _WORD_BYTES * word_count]
    content = np.zeros(byte_count, np.uint8)
    decode_tables(content, fields, row_counts, body.view(np.uint64))
    if byte_count == _count_content_bytes(row_counts):
        start = byte_count - _ROW_BYTES[-1] * row_counts[-1]
        _translate_edges(content[start:].view(RECTANGLE_ROW), _EDGES_M)
    if version == 2:
        end = _ROW_BYTES[0] * row_counts[0]
        for result in content[:end].view(RESULT_ROW):
            result["incomplete_flag"] = ABSENT_FLAG
        for hazard in content[end : end + _ROW_BYTES[1] * row_counts[1]].view(HAZARD_ROW):
            hazard["alarm_flag"] = ABSENT_FLAG
    return content


@kernel
def decode_all_tables(packed: bytes, word_count: int, row_counts: tuple[int, ...]) -> Tables:
    """Return OutcomeRows.tables to a kernel. The counts come from parse_header."""
    ends = np.zeros(len(row_counts), np.int64)
    for index in range(len(ends)):
        ends[index] = ends[index - 1] + _ROW_BYTES[index] * row_counts[index]
    content = _decode_content(packed, word_count, row_counts, ends[-1])
    return (
        content[: ends[0]].view(RESULT_ROW),
        content[ends[1] : ends[2]].view(OBJECT_ROW),
        content[ends[0] : ends[1]].view(HAZARD_ROW),
        content[ends[2] : ends[3]].view(POLE_ROW),
        content[ends[3] : ends[4]].view(TOKEN_ROW),
        content[ends[4] : ends[5]].view(IMPAIRMENT_ROW),
        content[ends[5] :].view(RECTANGLE_ROW),
    )


def decode_table_bytes(packed: bytes) -> tuple[bytes, int, list[NDArray[np.uint8]]]:
    """Return the model hash, phase_ns and the bytes of each stored table."""
    model_hash, phase_ns, word_count, row_counts = parse_header(packed)
    offsets = list(accumulate(map(mul, _ROW_BYTES, row_counts), initial=0))
    content = _decode_content(packed, word_count, row_counts, offsets[-1])
    return model_hash, phase_ns, [content[start:end] for start, end in pairwise(offsets)]


def decode_results_and_hazards(packed: bytes) -> tuple[Rows, Rows]:
    """Return the results and the hazards of decode_rows, in a fraction of its time.

    It skips the checksum, so packed must come from a vote, a peer or a history file, which
    have their own.
    """
    _, _, word_count, row_counts = parse_header(packed, verifies_checksum=False)
    result_bytes = _ROW_BYTES[0] * row_counts[0]
    byte_count = result_bytes + _ROW_BYTES[1] * row_counts[1]
    content = _decode_content(packed, word_count, row_counts, byte_count)
    return (
        np.ndarray(row_counts[0], RESULT_ROW, content),
        np.ndarray(row_counts[1], HAZARD_ROW, content, result_bytes),
    )


def decode_rows(packed: bytes) -> OutcomeRows:
    """Invert encode_rows."""
    model_hash, phase_ns, contents = decode_table_bytes(packed)
    results, hazards, objects, *others = map(np.ndarray.view, contents, _STORED_DTYPES)
    return OutcomeRows(str(model_hash, "ascii"), phase_ns, results, objects, hazards, *others)
