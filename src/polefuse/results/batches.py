"""The rows of many stored outcomes, decoded into one table of each kind."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.results.row_types import HAZARD_ROW, OBJECT_ROW, RESULT_ROW, ROW_DTYPES, Rows
from polefuse.results.rows import decode_table_bytes, parse_header

_STORED_DTYPES: Final = (RESULT_ROW, HAZARD_ROW, OBJECT_ROW, *ROW_DTYPES[3:])
_TABLES_WITHOUT_TOKENS: Final = (0, 1, 2, -2, -1)


class OutcomeBatch(NamedTuple):
    """Outcomes in frame order. Counts in a row delimit the rows that belong to it."""

    frames: NDArray[np.int64]  # [result]
    phases_ns: NDArray[np.int64]  # [result]
    model_hashes: NDArray[np.bytes_]  # [result]
    results: Rows
    hazards: Rows
    objects: Rows
    poles: Rows
    tokens: Rows
    impairments: Rows
    rectangles: Rows


def take_rows(rows: Rows, indices: NDArray[np.integer] | NDArray[np.bool_] | slice) -> Rows:
    """Return rows[indices], ten times as fast as NumPy copies packed records field by field."""
    return rows.view((np.void, rows.itemsize))[indices].view(rows.dtype)


def decode_batch(outcomes: Sequence[tuple[int, bytes]], has_tokens: bool = True) -> OutcomeBatch:
    """Decode pairs of a frame and its stored outcome.

    Without has_tokens, the tables of poles and tokens get no rows.
    """
    indices = range(len(_STORED_DTYPES)) if has_tokens else _TABLES_WITHOUT_TOKENS
    headers = [parse_header(packed) for _, packed in outcomes]
    row_counts = np.array([item[3] for item in headers], np.int64).reshape(-1, len(_STORED_DTYPES))
    tables = [np.empty(0, dtype) for dtype in _STORED_DTYPES]
    for index in indices:
        tables[index] = np.empty(row_counts[:, index].sum(), _STORED_DTYPES[index])
    remainders = [table.view(np.uint8) for table in tables]
    for _, packed in outcomes:
        contents = decode_table_bytes(packed)[2]
        for index in indices:
            remainders[index][: len(contents[index])] = contents[index]
            remainders[index] = remainders[index][len(contents[index]) :]
    columns = (
        np.array([frame for frame, _ in outcomes], np.int64),
        np.array([item[1] for item in headers], np.int64),
        np.array([item[0] for item in headers], np.bytes_),
    )
    return OutcomeBatch._make([column.repeat(row_counts[:, 0]) for column in columns] + tables)


def select_results(batch: OutcomeBatch, is_selected: NDArray[np.bool_]) -> OutcomeBatch:
    """Return the results of batch for which is_selected holds. batch must have its tokens."""
    if is_selected.all():
        return batch
    results = batch.results
    is_pole_selected = is_selected.repeat(results["pole_count"])
    return OutcomeBatch(
        batch.frames[is_selected],
        batch.phases_ns[is_selected],
        batch.model_hashes[is_selected],
        take_rows(results, is_selected),
        take_rows(batch.hazards, is_selected.repeat(results["hazard_count"])),
        take_rows(batch.objects, is_selected.repeat(results["object_count"])),
        take_rows(batch.poles, is_pole_selected),
        take_rows(batch.tokens, is_pole_selected.repeat(batch.poles["token_count"])),
        take_rows(batch.impairments, is_selected.repeat(results["impairment_count"])),
        take_rows(batch.rectangles, is_selected.repeat(results["rectangle_count"])),
    )
