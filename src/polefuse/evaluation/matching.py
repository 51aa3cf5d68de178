"""Greedy matching of predicted objects and hazards to ground truth."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT
from polefuse.evaluation.areas import Areas, mark_scored_rows
from polefuse.evaluation.columns import Columns, Integers, Mask
from polefuse.jit import kernel

UNMATCHED: Final = -1


class Matches(NamedTuple):
    """The matching at one distance threshold."""

    truth_rows: Integers  # [prediction], or UNMATCHED
    is_prediction_scored: Mask  # [prediction], false for an ignored prediction
    is_truth_scored: Mask  # [truth], whether it lies in the scored area


@kernel
def _match_sorted(
    groups: Integers,
    pairs: NDArray[np.float64],
    truth_groups: Integers,
    truth_pairs: NDArray[np.float64],
    threshold_m: float,
) -> Integers:
    """Give each prediction, in order, the nearest free truth of its group. Groups are sorted."""
    truth_rows = np.full(len(groups), UNMATCHED)
    is_taken = np.zeros(len(truth_groups), np.bool_)
    group_start = 0
    for row in range(len(groups)):
        while group_start < len(truth_groups) and truth_groups[group_start] < groups[row]:
            group_start += 1
        a_x, a_y, b_x, b_y = pairs[row]
        best_m2 = np.inf
        for candidate in range(group_start, len(truth_groups)):
            if truth_groups[candidate] != groups[row]:
                break
            c_x, c_y, d_x, d_y = truth_pairs[candidate]
            direct_m2 = max(
                (a_x - c_x) ** 2 + (a_y - c_y) ** 2, (b_x - d_x) ** 2 + (b_y - d_y) ** 2
            )
            swapped_m2 = max(
                (a_x - d_x) ** 2 + (a_y - d_y) ** 2, (b_x - c_x) ** 2 + (b_y - c_y) ** 2
            )
            distance_m2 = min(direct_m2, swapped_m2)
            if not is_taken[candidate] and distance_m2 <= threshold_m**2 and distance_m2 < best_m2:
                best_m2, truth_rows[row] = distance_m2, candidate
        if truth_rows[row] != UNMATCHED:
            is_taken[truth_rows[row]] = True
    return truth_rows


def _get_pairs(table: Columns) -> NDArray[np.float64]:
    """Return [row, 4]: x and y of both members. An object is a pair with itself."""
    names = ("x_m", "y_m") * 2 if "class" in table else ("a_x_m", "a_y_m", "b_x_m", "b_y_m")
    return np.column_stack([table[name] for name in names]).astype(np.float64)


def _compute_groups(table: Columns, intersection_limit: int) -> Integers:
    results = np.asarray(table["frame"], np.int64) * intersection_limit + table["intersection"]
    return np.asarray(results * CLASS_COUNT + table.get("class", 0), np.int64)


def match_predictions(
    predictions: Columns,
    truth: Columns,
    thresholds_m: tuple[float, ...],
    areas: Areas | None = None,
) -> list[Matches]:
    """Match objects or hazards in descending score order, once per threshold."""
    limit = 1 + max(int(table["intersection"].max(initial=0)) for table in (predictions, truth))
    groups, truth_groups = _compute_groups(predictions, limit), _compute_groups(truth, limit)
    pairs, truth_pairs = _get_pairs(predictions), _get_pairs(truth)
    order = np.lexsort((-predictions["score"], groups))
    truth_order = np.argsort(truth_groups, kind="stable")
    inputs = groups[order], pairs[order], truth_groups[truth_order], truth_pairs[truth_order]
    is_inside, is_truth_scored = (
        mark_scored_rows(table, areas or {}) for table in (predictions, truth)
    )
    all_matches = []
    for threshold_m in thresholds_m:
        sorted_rows = _match_sorted(*inputs, threshold_m)
        is_matched = sorted_rows != UNMATCHED
        matched_rows = order[is_matched]
        truth_rows = np.full(len(order), UNMATCHED)
        truth_rows[matched_rows] = truth_order[sorted_rows[is_matched]]
        is_prediction_scored = is_inside.copy()
        is_prediction_scored[matched_rows] = is_truth_scored[truth_rows[matched_rows]]
        all_matches.append(Matches(truth_rows, is_prediction_scored, is_truth_scored))
    return all_matches
