"""Remembers the ground that the poles do not see even without a fault, such as buildings.

A result does not say which part of its unobserved area a fault has added, and a fault can outlast
the archiver and the saved results. So each shard has a file, with a row for each minute in which
that ground has changed. It is what the last complete result of every 20 s has left unobserved,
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
from polefuse.studies.crossing_areas import AREA_RADIUS_M, HiddenGround

_SHAPE: Final = (2, 2 * AREA_RADIUS_M, 2 * AREA_RADIUS_M)  # is_pedestrian, x, y
_SAMPLE_FRAMES: Final = 200
_MAX_ROW_COUNT: Final = 16  # of one intersection; the older ones only serve to fill gaps


class _Row(NamedTuple):
    """cells has the packed bits of an array of _SHAPE, or is empty if they are unknown.

    unseen_cells is like its vehicles' half, but a provisional area counts like any other.
    """

    intersection: int
    frame: int
    latitude: float
    longitude: float
    cells: bytes
    unseen_cells: bytes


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


def _find_last_areas(batch: OutcomeBatch, first_frame: int) -> dict[int, Rows]:
    """Return the rectangles of each intersection's last complete result in _SAMPLE_FRAMES."""
    results, stops = batch.results, batch.results["rectangle_count"].cumsum(dtype=np.int64)
    is_complete = (results["abstain_reason"] == 0) & (results["incomplete_flag"] == 0)
    is_complete &= (batch.frames >= first_frame) & (batch.frames < first_frame + _SAMPLE_FRAMES)
    rows = np.flatnonzero(is_complete & (results["has_coverage"] != 0))[::-1]
    ids, indices = np.unique(results["intersection"][rows], return_index=True)
    return {
        key: batch.rectangles[stops[row] - results["rectangle_count"][row] : stops[row]]
        for key, row in zip(ids.tolist(), rows[indices].tolist(), strict=True)
    }


def _intersect_cells(previous: bytes, bits: NDArray[np.uint8]) -> bytes:
    return bytes(bits & np.frombuffer(previous, np.uint8) if previous else bits)


def _unpack_cells(cells: bytes) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(cells, np.uint8)).view(np.bool_).reshape(-1, *_SHAPE[1:])


def update_hidden_ground(
    store: Store, unit: Unit, batch: OutcomeBatch, centres: Mapping[int, Centre]
) -> HiddenGround:
    """Save what the results of unit show, and return the cells that are then known."""
    path = get_hidden_ground_path(unit.shard)
    rows = {
        row.intersection: row for row in _read_rows(store, path) if row.frame < unit.first_frame
    }
    rows = {
        key: row
        for key, row in rows.items()
        if centres.get(key) == Centre(row.latitude, row.longitude)
    }
    earlier_rows, frames = dict(rows), range(unit.first_frame, unit.stop_frame, _SAMPLE_FRAMES)
    samples = (item for frame in frames for item in _find_last_areas(batch, frame).items())
    for key, rectangles in samples:
        if (centre := centres.get(key)) is None:
            continue
        previous = rows.get(key, _Row(key, 0, centre.latitude, centre.longitude, b"", b""))
        bits = _pack_cells(rectangles)
        is_provisional = (rectangles["user_mask"] & PROVISIONAL_BIT).any()
        rows[key] = previous._replace(
            cells=b"" if is_provisional else _intersect_cells(previous.cells, bits),
            unseen_cells=_intersect_cells(previous.unseen_cells, bits[: len(bits) // 2]),
        )
    changed_rows = (row for key, row in rows.items() if row != earlier_rows.get(key))
    new_rows = [row._replace(frame=unit.first_frame) for row in changed_rows]
    if new_rows:
        store.update_file(
            path, _encode_rows(new_rows), lambda _: _encode_rows(_read_rows(store, path) + new_rows)
        )
    return HiddenGround(
        {key: _unpack_cells(row.cells) for key, row in rows.items() if row.cells},
        {key: _unpack_cells(row.unseen_cells)[0] for key, row in rows.items()},
    )
