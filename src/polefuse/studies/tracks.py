"""Regroups the objects of consecutive frames by intersection and ID."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.results.batches import OutcomeBatch
from polefuse.results.row_types import Rows
from polefuse.simd.lanes import prefetch_record

_HASH_MULTIPLIER: Final = np.uint64(0x9E3779B97F4A7C15)
_PREFETCH_RESULT_COUNT: Final = 3


class Tracks(NamedTuple):
    """Objects sorted by intersection, ID and frame. Track i has rows offsets[i]:offsets[i + 1]."""

    intersections: NDArray[np.int64]  # [track]
    offsets: NDArray[np.int64]  # [track + 1]
    frames: NDArray[np.int64]  # [row]
    objects: Rows  # [row], of OBJECT_ROW


class TrackRows(NamedTuple):
    """Objects that are not grouped into tracks."""

    intersections: NDArray[np.int64]  # [row]
    frames: NDArray[np.int64]  # [row]
    objects: Rows  # [row], of OBJECT_ROW


def select_rows(tracks: Tracks, intersections: NDArray[np.int64]) -> TrackRows:
    """Return the objects of the non-empty intersections."""
    starts, stops = (
        tracks.offsets[np.searchsorted(tracks.intersections, keys)]
        for keys in (intersections, intersections + 1)
    )
    rows = np.concatenate([np.arange(*pair) for pair in zip(starts, stops, strict=True)])
    keys = intersections.repeat(stops - starts)
    return TrackRows(keys, tracks.frames[rows], tracks.objects.take(rows))


def group_rows(parts: Sequence[TrackRows]) -> Tracks:
    """Return the objects of parts as tracks. An object's frames must ascend through parts."""
    intersections, frames, objects = map(np.concatenate, zip(*parts, strict=True))
    keys = intersections << 32 | objects["id"]
    order = np.argsort(keys, kind="stable")
    firsts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    offsets = np.append(firsts, len(order))
    return Tracks(intersections[order[firsts]], offsets, frames[order], objects.take(order))


@internal_kernel
def _find_slot(table: NDArray[np.int32], ids: NDArray[np.int64], key: int) -> int:
    """Return the slot of key, or a free one. A slot holds 0, or 1 + an index of ids."""
    slot = np.int64(np.uint64(key) * _HASH_MULTIPLIER >> np.uint64(32)) & len(table) - 1
    while table[slot] and ids[table[slot] - 1] != key:
        slot = (slot + 1) & len(table) - 1
    return int(slot)


@kernel
def _label_rows(
    objects: Rows, starts: NDArray[np.int64], results: NDArray[np.int64], labels: NDArray[np.int32]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Fill labels for the objects of results, and return each label's ID and row count."""
    ids, counts = np.empty(len(labels), np.int64), np.empty(len(labels), np.int64)
    table, label_count, index = np.zeros(1024, np.int32), 0, 0
    for position, result in enumerate(results):
        ahead = results[min(position + _PREFETCH_RESULT_COUNT, len(results) - 1)]
        for row in range(starts[ahead], starts[ahead + 1], 2):  # A cache line holds two.
            prefetch_record(objects, row, 1)
        while len(table) < 4 * (label_count + starts[result + 1] - starts[result]):
            table = np.zeros(2 * len(table), np.int32)
            for label in range(label_count):
                table[_find_slot(table, ids, ids[label])] = label + 1
        for row in range(starts[result], starts[result + 1]):
            slot = _find_slot(table, ids, int(objects[row]["id"]))
            if not table[slot]:
                ids[label_count], counts[label_count] = objects[row]["id"], 0
                label_count += 1
                table[slot] = label_count
            labels[index] = table[slot] - 1
            counts[labels[index]] += 1
            index += 1
    return ids[:label_count], counts[:label_count]


@kernel
def _copy_rows(
    frames: NDArray[np.int64],
    objects: Rows,
    starts: NDArray[np.int64],
    results: NDArray[np.int64],
    labels: NDArray[np.int32],
    cursors: NDArray[np.int64],
    output: tuple[NDArray[np.int64], Rows],
) -> None:
    """Copy the frames and the objects of results to output. cursors has each label's first row."""
    (sorted_frames, sorted_objects), index = output, 0
    for result in results:
        for row in range(starts[result], starts[result + 1]):
            target = cursors[labels[index]]
            sorted_frames[target], sorted_objects[target] = frames[result], objects[row]
            cursors[labels[index]] += 1
            index += 1


def build_tracks(batch: OutcomeBatch) -> Tracks:
    """Return all objects of batch as tracks. Each intersection's rows fit into the CPU's cache."""
    objects, object_counts = batch.objects, batch.results["object_count"].astype(np.int64)
    starts = np.append(0, np.cumsum(object_counts))
    order = np.argsort(batch.results["intersection"], kind="stable")
    keys, firsts = np.unique(batch.results["intersection"][order], return_index=True)
    output = np.empty(len(objects), np.int64), np.empty_like(objects)
    stops, stop = [np.zeros(1, np.int64)], 0
    for results in np.split(order, firsts)[1:]:
        labels = np.empty(object_counts[results].sum(), np.int32)
        ids, counts = _label_rows(objects, starts, results, labels)
        by_id, cursors = np.argsort(ids), np.empty_like(counts)
        stops.append(stop + np.cumsum(counts[by_id]))
        cursors[by_id], stop = stops[-1] - counts[by_id], stop + len(labels)
        _copy_rows(batch.frames, objects, starts, results, labels, cursors, output)
    intersections = keys.astype(np.int64).repeat(np.array(list(map(len, stops[1:])), np.int64))
    return Tracks(intersections, np.concatenate(stops), *output)
