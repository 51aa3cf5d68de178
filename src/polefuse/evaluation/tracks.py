"""Identity switches (CLEAR MOT), velocity error and the coverage of the position ellipse."""

import math
from collections import Counter, defaultdict
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment

from polefuse.evaluation.columns import Columns, Mask, select_rows
from polefuse.evaluation.object_errors import MATCH_DISTANCE_M, MIN_ACTING_SCORE

VELOCITY_STEP_M_S: Final = 0.01
# The 95% quantile of the chi-squared distribution with two degrees of freedom.
ELLIPSE_LIMIT: Final = -2 * math.log(0.05)
_UNMATCHED_COST_M: Final = 1e6


class TrackStatistics(NamedTuple):
    track_count: int  # an object counts once at each intersection
    identity_switch_count: int
    inside_ellipse_count: int
    velocity_errors: dict[int, int]  # matches by error, in steps of VELOCITY_STEP_M_S


def _sort_by_result(table: Columns, is_selected: Mask) -> Columns:
    rows = np.flatnonzero(is_selected)
    return select_rows(table, rows[np.lexsort((table["frame"][rows], table["intersection"][rows]))])


def _group_rows(table: Columns) -> dict[tuple[int, int], range]:
    """Return the rows of each (intersection, frame) of a table that is sorted by them."""
    keys = np.column_stack([table["intersection"], table["frame"]])
    starts = np.flatnonzero(np.diff(keys, axis=0, prepend=-1).any(axis=1))
    bounds = [*starts.tolist(), len(keys)]
    return {
        (intersection, frame): range(*bounds[index : index + 2])
        for index, (intersection, frame) in enumerate(keys[starts].tolist())
    }


class TrackMeter:
    """Follows which published ID each true object has, over consecutive ranges of frames."""

    def __init__(self) -> None:
        # By intersection and true ID: the published ID of the newest match.
        self._published_ids: defaultdict[int, dict[int, int]] = defaultdict(dict)
        self._tracks: set[tuple[int, int]] = set()
        self._switch_count = self._inside_count = 0
        self._velocity_errors: Counter[int] = Counter()

    def add_frames(self, objects: Columns, truth: Columns, is_truth_scored: Mask) -> None:
        """Add rows of the records' tables, whose frames follow those of the previous call."""
        objects = _sort_by_result(objects, objects["score"] >= MIN_ACTING_SCORE)
        truth = _sort_by_result(
            {**truth, "is_scored": is_truth_scored}, np.ones_like(is_truth_scored)
        )
        positions, true_positions = (item["x_m"] + 1j * item["y_m"] for item in (objects, truth))
        ids, true_ids = objects["id"].tolist(), truth["id"].tolist()
        is_scored, object_rows = truth["is_scored"].tolist(), _group_rows(objects)
        matches = []
        for key, true_rows in _group_rows(truth).items():
            rows, published_ids = object_rows.get(key, range(0)), self._published_ids[key[0]]
            distances_m = np.abs(
                true_positions[true_rows.start : true_rows.stop, None]
                - positions[rows.start : rows.stop]
            )
            columns_by_id = {ids[row]: column for column, row in enumerate(rows)}
            previous = [columns_by_id.get(published_ids.get(true_ids[row])) for row in true_rows]
            for column, index in _match_frame(distances_m, previous).items():
                row, true_row = rows[column], true_rows[index]
                if is_scored[true_row]:
                    matches.append((row, true_row))
                    previous_id = published_ids.get(true_ids[true_row], ids[row])
                    self._switch_count += previous_id != ids[row]
                    published_ids[true_ids[true_row]] = ids[row]
        scored = select_rows(truth, truth["is_scored"])
        self._tracks.update(
            zip(scored["intersection"].tolist(), scored["id"].tolist(), strict=True)
        )
        pairs = np.array(matches, np.int64).reshape(-1, 2)
        self._add_errors(select_rows(objects, pairs[:, 0]), select_rows(truth, pairs[:, 1]))

    def get_statistics(self) -> TrackStatistics:
        """Return the totals of all frames added."""
        return TrackStatistics(
            len(self._tracks), self._switch_count, self._inside_count, dict(self._velocity_errors)
        )

    def _add_errors(self, objects: Columns, truth: Columns) -> None:
        vx_m_s, vy_m_s = (objects[name] - truth[name] for name in ("vx_m_s", "vy_m_s"))
        steps = np.rint(np.hypot(vx_m_s, vy_m_s) / VELOCITY_STEP_M_S)
        self._velocity_errors.update(steps[np.isfinite(steps)].astype(np.int64).tolist())
        self._inside_count += int(
            np.sum(compute_squared_distances(objects, truth) <= ELLIPSE_LIMIT)
        )


def compute_squared_distances(objects: Columns, truth: Columns) -> NDArray[np.float64]:
    """Return the squared Mahalanobis distance from each object to the same row of truth."""
    x_m, y_m = (objects[name] - truth[name] for name in ("x_m", "y_m"))
    xx, xy, yy = (objects[f"covariance_{entry}_m2"] for entry in ("xx", "xy", "yy"))
    return np.asarray((yy * x_m**2 - 2 * xy * x_m * y_m + xx * y_m**2) / (xx * yy - xy**2))


def _match_frame(
    distances_m: NDArray[np.float64], previous_columns: list[int | None]
) -> dict[int, int]:
    """Return the row of each matched column of distances_m [truth, prediction].

    A row keeps its previous column while that is in range. The others minimize total distance.
    """
    matches: dict[int, int] = {}
    free_rows = []
    for row, column in enumerate(previous_columns):
        if column is None or column in matches or distances_m[row, column] > MATCH_DISTANCE_M:
            free_rows.append(row)
        else:
            matches[column] = row
    if free_rows and len(matches) < distances_m.shape[1]:
        costs_m = distances_m[free_rows].astype(np.float64)
        costs_m[costs_m > MATCH_DISTANCE_M] = costs_m[:, list(matches)] = _UNMATCHED_COST_M
        for index, free_column in zip(*linear_sum_assignment(costs_m), strict=True):
            if costs_m[index, free_column] <= MATCH_DISTANCE_M:
                matches[int(free_column)] = free_rows[index]
    return matches
