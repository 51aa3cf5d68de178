"""Regroups the objects of consecutive frames by intersection and ID."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import kernel
from polefuse.results.batches import OutcomeBatch
from polefuse.results.row_types import Rows

_HASH_MULTIPLIER: Final = np.uint64(0x9E3779B97F4A7C15)
_ID_BITS: Final = 32


class Tracks(NamedTuple):
    """Objects sorted by intersection, ID and frame. Track i has rows offsets[i]:offsets[i + 1]."""

    intersections: NDArray[np.int64]  # [track]
    offsets: NDArray[np.int64]  # [track + 1]
    frames: NDArray[np.int64]  # [row]
    objects: Rows  # [row], of OBJECT_ROW


@kernel
def _label_rows(results: Rows, objects: Rows) -> tuple[NDArray[np.int32], NDArray[np.int64]]:
    """Return a label for each of objects, and each label's intersection and ID as one key."""
    labels, keys = np.empty(len(objects), np.int32), np.empty(len(objects), np.int64)
    bit_count, key_count, row = 4, 0, 0
    while 1 << bit_count < 2 * len(objects):
        bit_count += 1
    table = np.zeros(1 << bit_count, np.int32)  # open addressing; 0, or 1 + a label
    for result in results:
        for _ in range(result["object_count"]):
            key = np.int64(result["intersection"]) << _ID_BITS | np.int64(objects[row]["id"])
            slot = np.int64(np.uint64(key) * _HASH_MULTIPLIER >> np.uint64(64 - bit_count))
            while table[slot] and keys[table[slot] - 1] != key:
                slot = (slot + 1) & len(table) - 1
            if not table[slot]:
                keys[key_count], table[slot] = key, key_count + 1
                key_count += 1
            labels[row] = table[slot] - 1
            row += 1
    return labels, keys[:key_count]


@kernel
def _sort_rows(
    frames: NDArray[np.int64],
    results: Rows,
    objects: Rows,
    labels: NDArray[np.int32],
    cursors: NDArray[np.int64],
) -> tuple[NDArray[np.int64], Rows]:
    """Return the frames and objects by track. cursors has the first row of each label."""
    sorted_frames, sorted_objects, row = np.empty(len(objects), np.int64), np.empty_like(objects), 0
    for index in range(len(results)):
        for _ in range(results[index]["object_count"]):
            target = cursors[labels[row]]
            sorted_frames[target], sorted_objects[target] = frames[index], objects[row]
            cursors[labels[row]] += 1
            row += 1
    return sorted_frames, sorted_objects


def build_tracks(batch: OutcomeBatch) -> Tracks:
    """Return all objects of batch as tracks."""
    labels, keys = _label_rows(batch.results, batch.objects)
    order = np.argsort(keys)
    offsets = np.append(0, np.cumsum(np.bincount(labels, minlength=len(keys))[order]))
    cursors = np.empty_like(keys)
    cursors[order] = offsets[:-1]
    rows = _sort_rows(batch.frames, batch.results, batch.objects, labels, cursors)
    return Tracks(keys[order] >> _ID_BITS, offsets, *rows)
