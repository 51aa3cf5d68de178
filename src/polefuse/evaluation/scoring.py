"""Average precision and on-time accuracy, from counts that add across sectors and machines."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, CLASS_NAMES
from polefuse.evaluation.areas import Areas
from polefuse.evaluation.columns import Columns, Integers
from polefuse.evaluation.matching import UNMATCHED, Matches, match_predictions

# mAP averages the first two thresholds; the third is reported beside it.
OBJECT_THRESHOLDS_M: Final = (1.0, 2.0, 0.5)
HAZARD_THRESHOLD_M: Final = 2.0
HAZARD_WEIGHT: Final = 0.3
# One precision-recall curve per threshold and class, and a last one for hazards.
HAZARD_CURVE: Final = len(OBJECT_THRESHOLDS_M) * CLASS_COUNT
CURVE_COUNT: Final = HAZARD_CURVE + 1
# Results carry scores in steps of 0.001, so this histogram is exact.
SCORE_STEP_COUNT: Final = 1000


class ScoreCounts(NamedTuple):
    """Histograms of scored predictions."""

    true_positives: NDArray[np.int32]  # [intersection, curve, SCORE_STEP_COUNT + 1]
    false_positives: NDArray[np.int32]  # [intersection, curve, SCORE_STEP_COUNT + 1]
    truth: NDArray[np.int32]  # [intersection, curve]

    def pool_intersections(self, rows: Integers | slice = slice(None)) -> "ScoreCounts":
        """Return the sum of the given intersection rows, as one row."""
        return ScoreCounts(*(counts[rows].sum(axis=0, keepdims=True) for counts in self))


class Accuracy(msgspec.Struct):
    """Scores from 0 to 100. A score is None if there is no ground truth for it."""

    accuracy: float | None
    mean_ap: float | None
    mean_ap_at_half_metre: float | None
    mean_ap_at_one_metre: float | None
    hazard_ap: float | None
    ap_by_class: dict[str, float | None]


def allocate_counts(intersection_count: int) -> ScoreCounts:
    """Return zero counts."""
    shape = (intersection_count, CURVE_COUNT, SCORE_STEP_COUNT + 1)
    return ScoreCounts(*(np.zeros(size, np.int32) for size in (shape, shape, shape[:2])))


def sum_counts(parts: Sequence[ScoreCounts]) -> ScoreCounts:
    """Return the element-wise sum of parts."""
    return ScoreCounts(*(np.sum(arrays, axis=0) for arrays in zip(*parts, strict=True)))


def _increment_bins(histogram: NDArray[np.int32], bins: Integers) -> None:
    histogram += np.bincount(bins, minlength=histogram.size).reshape(histogram.shape)


def count_matches(
    counts: ScoreCounts,
    intersection_ids: Integers,
    predictions: Columns,
    truth: Columns,
    areas: Areas | None = None,
) -> list[Matches]:
    """Match objects or hazards and add them to counts, whose rows are sorted intersection_ids."""
    is_objects = "class" in truth
    curves, truth_curves = (
        np.searchsorted(intersection_ids, table["intersection"]) * CURVE_COUNT
        + table.get("class", HAZARD_CURVE)
        for table in (predictions, truth)
    )
    steps = np.rint(np.clip(predictions["score"], 0, 1) * SCORE_STEP_COUNT).astype(np.int64)
    thresholds_m = OBJECT_THRESHOLDS_M if is_objects else (HAZARD_THRESHOLD_M,)
    all_matches = match_predictions(predictions, truth, thresholds_m, areas)
    for threshold_index, matches in enumerate(all_matches):
        curve_offset = threshold_index * CLASS_COUNT
        bins = (curves + curve_offset) * (SCORE_STEP_COUNT + 1) + steps
        is_matched = matches.truth_rows != UNMATCHED
        _increment_bins(counts.true_positives, bins[matches.is_prediction_scored & is_matched])
        _increment_bins(counts.false_positives, bins[matches.is_prediction_scored & ~is_matched])
        _increment_bins(counts.truth, truth_curves[matches.is_truth_scored] + curve_offset)
    return all_matches


def _compute_average_precision(counts: ScoreCounts) -> NDArray[np.float64]:
    """Return [curve]: all-point interpolated AP in percent, NaN for a curve without truth."""
    true_positives, false_positives, truth = (array[0] for array in counts.pool_intersections())
    # Scores ascend along the last axis, so a suffix sum counts predictions at or above a score.
    true_above = true_positives[:, ::-1].cumsum(axis=1)[:, ::-1]
    false_above = false_positives[:, ::-1].cumsum(axis=1)[:, ::-1]
    precision = true_above / np.maximum(true_above + false_above, 1)
    area = (np.maximum.accumulate(precision, axis=1) * true_positives).sum(axis=1)
    return np.where(truth > 0, 100 * area / np.maximum(truth, 1), np.nan)


def _average_defined(values: NDArray[np.float64]) -> float | None:
    defined = values[~np.isnan(values)]
    return float(defined.mean()) if len(defined) else None


def compute_accuracy(counts: ScoreCounts) -> Accuracy:
    """Score all intersections of counts, pooled. Without true hazards, accuracy equals mAP."""
    average_precision = _compute_average_precision(counts)
    object_ap = average_precision[:HAZARD_CURVE].reshape(len(OBJECT_THRESHOLDS_M), CLASS_COUNT)
    accuracy = mean_ap = _average_defined(object_ap[:2])
    hazard_ap = _average_defined(average_precision[HAZARD_CURVE:])
    if mean_ap is not None and hazard_ap is not None:
        accuracy = (1 - HAZARD_WEIGHT) * mean_ap + HAZARD_WEIGHT * hazard_ap
    ap_by_class = dict(zip(CLASS_NAMES, map(_average_defined, object_ap[:2].T), strict=True))
    return Accuracy(
        accuracy,
        mean_ap,
        _average_defined(object_ap[2]),
        _average_defined(object_ap[0]),
        hazard_ap,
        ap_by_class,
    )


def score_predictions(
    objects: Columns, truth_objects: Columns, hazards: Columns, truth_hazards: Columns
) -> Accuracy:
    """Score tables with the records' column names, where `class` indexes CLASS_NAMES."""
    tables = (objects, truth_objects, hazards, truth_hazards)
    intersection_ids = np.unique(np.concatenate([table["intersection"] for table in tables]))
    counts = allocate_counts(len(intersection_ids))
    count_matches(counts, intersection_ids, objects, truth_objects)
    count_matches(counts, intersection_ids, hazards, truth_hazards)
    return compute_accuracy(counts)
