"""The part of a stored outcome that belongs to some of its intersections."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.results.row_types import Rows
from polefuse.results.rows import (
    Encoding,
    allocate_words,
    count_table_bytes,
    decode_all_tables,
    encode_all_tables,
    finish_outcome,
    parse_header,
)
from polefuse.simd.memory import copy_memory


@internal_kernel
def _move_rows(rows: Rows, cursors: NDArray[np.int64], count: int, is_kept: bool) -> None:
    """Pass the next count rows. cursors holds the numbers of rows passed and of rows kept."""
    if is_kept:
        moved = rows[cursors[0] : cursors[0] + count]
        copy_memory(moved, rows[cursors[1] :], 0)
        cursors[1] += len(moved)
    cursors[0] += count


@kernel
def _encode_selection(
    packed: bytes,
    word_count: int,
    row_counts: tuple[int, ...],
    intersection_ids: NDArray[np.int64],
    words: bytearray,
) -> Encoding:
    tables = decode_all_tables(packed, word_count, row_counts)
    results, objects, hazards, poles, tokens, impairments, rectangles = tables
    cursors = np.zeros((len(tables), 2), np.int64)
    for result in results:
        is_kept, token_count = False, 0
        for key in intersection_ids:
            is_kept |= key == result["intersection"]
        for pole in poles[cursors[3, 0] :][: result["pole_count"]]:
            token_count += pole["token_count"]
        _move_rows(objects, cursors[1], result["object_count"], is_kept)
        _move_rows(hazards, cursors[2], result["hazard_count"], is_kept)
        _move_rows(poles, cursors[3], result["pole_count"], is_kept)
        _move_rows(tokens, cursors[4], token_count, is_kept)
        _move_rows(impairments, cursors[5], result["impairment_count"], is_kept)
        _move_rows(rectangles, cursors[6], result["rectangle_count"], is_kept)
        _move_rows(results, cursors[0], 1, is_kept)
    kept_tables = (
        results[: cursors[0, 1]],
        objects[: cursors[1, 1]],
        hazards[: cursors[2, 1]],
        poles[: cursors[3, 1]],
        tokens[: cursors[4, 1]],
        impairments[: cursors[5, 1]],
        rectangles[: cursors[6, 1]],
    )
    return encode_all_tables(kept_tables, words)


def select_intersections(packed: bytes, intersection_ids: Collection[int]) -> bytes:
    """Return packed with only the results of intersection_ids, which render as before."""
    model_hash, phase_ns, word_count, row_counts = parse_header(packed)
    ids = np.fromiter(intersection_ids, np.int64, len(intersection_ids))
    words = allocate_words(count_table_bytes(row_counts))
    encoding = _encode_selection(packed, word_count, row_counts, ids, words)
    return finish_outcome(str(model_hash, "ascii"), phase_ns, words, encoding)
