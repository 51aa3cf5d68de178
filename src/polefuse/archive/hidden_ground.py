"""Remembers the ground that the poles do not see even without a fault, such as buildings.

A result does not say which part of its unobserved area a fault has added, and a fault can outlast
the archiver and the saved results. So each shard has a file, with a row for each minute in which
that ground has changed. It is what the last complete result of every minute has left unobserved,
since the centre last moved. A provisional area resets it, because a road can lack traffic so far.
"""

import contextlib
import itertools
from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from polefuse.archive.layout import SCHEMAS, Unit, get_hidden_ground_path
from polefuse.archive.store import DamagedFileError, Store, encode_table
from polefuse.config.topology import Centre
from polefuse.results.batches import OutcomeBatch
from polefuse.results.coverage import PEDESTRIAN_BIT, PROVISIONAL_BIT, VEHICLE_BIT
from polefuse.results.row_types import Rows
from polefuse.studies.crossing_areas import AREA_RADIUS_M

_SHAPE: Final = (2, 2 * AREA_RADIUS_M, 2 * AREA_RADIUS_M)  # is_pedestrian, x, y
_MAX_ROW_COUNT: Final = 16  # of one intersection; the older ones only serve to fill gaps


class _Row(NamedTuple):
    """cells has the packed bits of an array of _SHAPE, or is empty if they are unknown."""

    intersection: int
    frame: int
    latitude: float
    longitude: float
    cells: bytes


def _read_rows(store: Store, path: str) -> list[_Row]:
    with contextlib.suppress(DamagedFileError):
        columns = store.read_table(path, _Row._fields).to_pydict().values()
        return list(itertools.starmap(_Row, zip(*columns, strict=True)))
    return []


def _encode_rows(rows: list[_Row]) -> bytes:
    """Return a file with the newest changes in rows. Of two with one frame, the later counts."""
    unique = sorted({(row.intersection, row.frame): row for row in rows}.values())
    changes = (next(run) for _, run in itertools.groupby(unique, lambda row: row._replace(frame=0)))
    groups = itertools.groupby(changes, lambda row: row.intersection)
    kept = [row._asdict() for _, group in groups for row in list(group)[-_MAX_ROW_COUNT:]]
    return bytes(encode_table(pa.Table.from_pylist(kept, SCHEMAS["hidden_ground"])))


def _pack_cells(rectangles: Rows) -> NDArray[np.uint8]:
    is_hidden = np.zeros(_SHAPE, np.bool_)
    edges = np.array([rectangles[f"{side}_m"] for side in ("west", "east", "south", "north")]).T
    for (west, east, south, north), mask in zip(
        (edges + AREA_RADIUS_M).clip(min=0).tolist(), rectangles["user_mask"].tolist(), strict=True
    ):
        for layer, bit in enumerate((VEHICLE_BIT, PEDESTRIAN_BIT)):
            if mask & bit:
                is_hidden[layer, west:east, south:north] = True
    return np.packbits(is_hidden)


def _find_last_areas(batch: OutcomeBatch, unit: Unit) -> dict[int, Rows]:
    """Return the rectangles of each intersection's last complete result in unit."""
    results, stops = batch.results, batch.results["rectangle_count"].cumsum(dtype=np.int64)
    is_complete = (results["abstain_reason"] == 0) & (results["incomplete_flag"] == 0)
    is_complete &= (batch.frames >= unit.first_frame) & (batch.frames < unit.stop_frame)
    rows = np.flatnonzero(is_complete & (results["has_coverage"] != 0))[::-1]
    ids, indices = np.unique(results["intersection"][rows], return_index=True)
    return {
        key: batch.rectangles[stops[row] - results["rectangle_count"][row] : stops[row]]
        for key, row in zip(ids.tolist(), rows[indices].tolist(), strict=True)
    }


def update_hidden_ground(
    store: Store, unit: Unit, batch: OutcomeBatch, centres: Mapping[int, Centre]
) -> dict[int, NDArray[np.bool_]]:
    """Save what the results of unit show. Return the known cells by ID: [is_pedestrian, x, y]."""
    path = get_hidden_ground_path(unit.shard)
    rows = {
        row.intersection: row for row in _read_rows(store, path) if row.frame < unit.first_frame
    }
    cells = {
        key: row.cells
        for key, row in rows.items()
        if centres.get(key) == Centre(row.latitude, row.longitude)
    }
    new_rows = []
    for key, rectangles in _find_last_areas(batch, unit).items():
        previous, cells[key] = cells.get(key, b""), b""
        if (centre := centres.get(key)) is None:
            continue
        if not (rectangles["user_mask"] & PROVISIONAL_BIT).any():
            bits = _pack_cells(rectangles)
            cells[key] = bytes(bits & np.frombuffer(previous, np.uint8) if previous else bits)
        if cells[key] != previous:
            new_rows.append(
                _Row(key, unit.first_frame, centre.latitude, centre.longitude, cells[key])
            )
    if new_rows:
        store.update_file(
            path, _encode_rows(new_rows), lambda _: _encode_rows(_read_rows(store, path) + new_rows)
        )
    return {
        key: np.unpackbits(np.frombuffer(item, np.uint8)).view(np.bool_).reshape(_SHAPE)
        for key, item in cells.items()
        if item
    }
