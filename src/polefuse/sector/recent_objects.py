"""The newest published objects of each intersection, also of one that abstains at the moment."""

import itertools
from collections.abc import Sequence

import numpy as np

from polefuse.constants import FRAME_PERIOD_S
from polefuse.results.packing import unpack_outcome
from polefuse.results.rows import decode_results_and_hazards
from polefuse.results.tables import ObjectTable, SectorOutcome

# The error of an extrapolated position, relative to the distance extrapolated.
_EXTRAPOLATION_ERROR = 0.2
# An object is steady if its mean acceleration over at least this many frames is below the limit.
_STEADY_FRAME_COUNT = 4
_MAX_STEADY_ACCELERATION_M_S2 = 1.0


def _extrapolate_objects(objects: ObjectTable, frame_count: int) -> ObjectTable:
    travel_xy_m = objects.velocity_xy_m_s * np.float32(frame_count * FRAME_PERIOD_S)
    covariance_m2 = objects.position_covariance_m2.copy()
    covariance_m2[:, ::2] += _EXTRAPOLATION_ERROR**2 * (travel_xy_m**2).sum(axis=1, keepdims=True)
    xy_m = objects.position_xy_m + travel_xy_m
    return objects._replace(position_xy_m=xy_m, position_covariance_m2=covariance_m2)


def find_steady_objects(new: ObjectTable, history: Sequence[tuple[int, bytes]]) -> list[int]:
    """Return the IDs of the objects whose velocity hardly changed before the end of history.

    history holds frames and packed outcomes in order, and new the objects of the last.
    """
    frame = history[-1][0]
    earlier = [item for item in history if 1 <= (frame - item[0]) / _STEADY_FRAME_COUNT <= 2]
    if not earlier:
        return []
    earlier_frame, earlier_packed = earlier[-1]
    old = unpack_outcome(earlier_packed).objects
    ids, rows, old_rows = np.intersect1d(new.object_ids, old.object_ids, return_indices=True)
    changes_m_s = np.hypot(*(new.velocity_xy_m_s[rows] - old.velocity_xy_m_s[old_rows]).T)
    limit_m_s = _MAX_STEADY_ACCELERATION_M_S2 * FRAME_PERIOD_S * (frame - earlier_frame)
    return list(ids[changes_m_s < limit_m_s].tolist())


def complete_objects(outcome: SectorOutcome, history: Sequence[tuple[int, bytes]]) -> ObjectTable:
    """Return outcome.objects, with those of its last result for each intersection that abstains.

    history holds frames and packed outcomes in order, and ends with outcome.
    """
    is_missing, newest_frame = outcome.abstain_reasons != 0, history[-1][0]
    if not is_missing.any():
        return outcome.objects
    tables = [outcome.objects] * len(is_missing)
    for frame, packed in reversed(history):
        results = decode_results_and_hazards(packed)[0]
        if not np.array_equal(results["intersection"], outcome.intersection_ids):
            break
        rows = np.flatnonzero(is_missing & (results["abstain_reason"] == 0))
        if len(rows):
            objects = _extrapolate_objects(unpack_outcome(packed).objects, newest_frame - frame)
            for row in rows:
                tables[row], is_missing[row] = objects, False
            if not is_missing.any():
                break
    parts, counts, start = [], [], 0
    for _, run in itertools.groupby(tables, id):  # consecutive intersections of one table
        table, stop = tables[start], start + len([*run])
        parts.append([column[table.offsets[start] : table.offsets[stop]] for column in table[1:]])
        counts.append(np.diff(table.offsets[start : stop + 1]))
        start = stop
    offsets = np.concatenate([[0], *counts]).cumsum()
    return ObjectTable._make((offsets, *map(np.concatenate, zip(*parts, strict=True))))
