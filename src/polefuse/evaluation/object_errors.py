"""Missed, false and misclassified objects at the score from which consumers act."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec
import numpy as np

from polefuse.evaluation.areas import Areas
from polefuse.evaluation.columns import Columns, select_rows
from polefuse.evaluation.matching import UNMATCHED, match_predictions

MIN_ACTING_SCORE: Final = 0.5
MATCH_DISTANCE_M: Final = 2.0


class ObjectErrorCounts(NamedTuple):
    """Rows of results, so an object counts once per frame."""

    true_count: int
    missed_count: int
    false_count: int
    misclassified_count: int


class ObjectErrors(msgspec.Struct):
    """Errors per 100 true objects. A rate is None if there is no true object."""

    true_count: int
    missed_per_100: float | None
    false_per_100: float | None
    misclassified_per_100: float | None


def count_object_errors(
    objects: Columns, truth: Columns, areas: Areas | None = None
) -> ObjectErrorCounts:
    """Match objects from MIN_ACTING_SCORE to truth within MATCH_DISTANCE_M, and count the errors.

    Objects of equal class are matched first. A match among the remaining ones is misclassified.
    """
    objects = select_rows(objects, objects["score"] >= MIN_ACTING_SCORE)
    (same_class,) = match_predictions(objects, truth, (MATCH_DISTANCE_M,), areas)
    is_found = np.isin(np.arange(len(truth["frame"])), same_class.truth_rows)
    objects, truth = (
        {**table, "class": np.zeros_like(table["class"])}
        for table in (
            select_rows(objects, same_class.truth_rows == UNMATCHED),
            select_rows(truth, ~is_found),
        )
    )
    (any_class,) = match_predictions(objects, truth, (MATCH_DISTANCE_M,), areas)
    is_matched = any_class.truth_rows != UNMATCHED
    misclassified_count = int(np.sum(any_class.is_prediction_scored & is_matched))
    return ObjectErrorCounts(
        true_count=int(same_class.is_truth_scored.sum()),
        missed_count=int(any_class.is_truth_scored.sum()) - misclassified_count,
        false_count=int(np.sum(any_class.is_prediction_scored & ~is_matched)),
        misclassified_count=misclassified_count,
    )


def sum_object_errors(parts: Sequence[ObjectErrorCounts]) -> ObjectErrorCounts:
    """Return the sum of each count of parts, of which there is at least one."""
    return ObjectErrorCounts(*map(sum, zip(*parts, strict=True)))


def compute_object_errors(counts: ObjectErrorCounts) -> ObjectErrors:
    """Return counts per 100 true objects."""
    true_count, *error_counts = counts
    return ObjectErrors(
        true_count, *(100 * count / true_count if true_count else None for count in error_counts)
    )
