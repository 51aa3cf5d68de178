"""The rows of many stored outcomes, decoded into one table of each kind."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.results.row_types import HAZARD_ROW, OBJECT_ROW, RESULT_ROW, ROW_DTYPES, Rows
from polefuse.results.rows import decode_table_bytes

_STORED_DTYPES: Final = (RESULT_ROW, HAZARD_ROW, OBJECT_ROW, *ROW_DTYPES[3:])
_TABLES_WITHOUT_TOKENS: Final = (0, 1, 2, -1)
_NO_BYTES: Final = np.zeros(0, np.uint8)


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

    Without has_tokens, the tables of poles, tokens and impairments are empty.
    """
    parts: list[list[NDArray[np.uint8]]] = [[_NO_BYTES] for _ in _STORED_DTYPES]
    headers, indices = [], range(len(parts)) if has_tokens else _TABLES_WITHOUT_TOKENS
    for frame, packed in outcomes:
        model_hash, phase_ns, tables = decode_table_bytes(packed)
        headers.append((frame, phase_ns, model_hash, len(tables[0]) // RESULT_ROW.itemsize))
        for index in indices:
            parts[index].append(tables[index])
    frames, phases_ns, model_hashes, counts = zip(*headers or [(0, 0, b"", 0)], strict=True)
    return OutcomeBatch(
        np.repeat(frames, counts),
        np.repeat(phases_ns, counts),
        np.repeat(model_hashes, counts),
        *(np.concatenate(item).view(row) for item, row in zip(parts, _STORED_DTYPES, strict=True)),
    )


def _count_rows(results: Rows, poles: Rows) -> list[int]:
    """Return the rows that results have in each table after their own. poles starts with theirs."""
    names = "hazard_count", "object_count", "pole_count", "impairment_count", "rectangle_count"
    counts = [int(results[name].sum()) for name in names]
    counts.insert(3, int(poles["token_count"][: counts[2]].sum()))
    return counts


def drop_early_frames(batch: OutcomeBatch, first_frame: int) -> OutcomeBatch:
    """Return a copy of the part of batch from first_frame on."""
    start = int(np.searchsorted(batch.frames, first_frame))
    starts = [start] * 4 + _count_rows(batch.results[:start], batch.poles)
    return concatenate_batches(
        [OutcomeBatch(*(table[index:] for table, index in zip(batch, starts, strict=True)))]
    )


def concatenate_batches(batches: Sequence[OutcomeBatch]) -> OutcomeBatch:
    """Return one batch with the rows of batches, of which there is at least one."""
    columns = list(zip(*batches, strict=True))
    return OutcomeBatch._make(
        [np.concatenate(arrays) for arrays in columns[:3]]
        + [
            np.concatenate([rows.view(np.uint8) for rows in tables]).view(tables[0].dtype)
            for tables in columns[3:]
        ]
    )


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
