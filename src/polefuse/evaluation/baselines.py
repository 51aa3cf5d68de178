"""The scores of the trackers that the replay of a recording is compared with."""

from typing import Final

import numpy as np

from polefuse.evaluation.areas import Areas
from polefuse.evaluation.columns import Columns, select_rows
from polefuse.evaluation.scoring import (
    ScoreCounts,
    allocate_counts,
    compute_accuracy,
    count_matches,
)

PLAIN_TRACKER: Final = "plain_tracker"  # on the detections as recorded
CALIBRATED_TRACKER: Final = "calibrated_plain_tracker"  # with the bundle's sensor calibration
SINGLE_POLE: Final = "best_single_pole"  # the calibrated tracker on each intersection's best pole
BASELINE_NAMES: Final = (PLAIN_TRACKER, CALIBRATED_TRACKER, SINGLE_POLE)


def count_objects(objects: Columns, truth: Columns, intersection: int, areas: Areas) -> ScoreCounts:
    """Return the counts of the objects of one intersection."""
    counts = allocate_counts(1)
    count_matches(counts, np.array([intersection]), objects, truth, areas)
    return counts


def compute_object_score(counts: ScoreCounts) -> float:
    """Return the mean of mAP at 0.5, 1 and 2 m, by which trackers and parameters are ranked."""
    accuracy = compute_accuracy(counts)
    return (2 * (accuracy.mean_ap or 0) + (accuracy.mean_ap_at_half_metre or 0)) / 3


def count_baselines(objects: Columns, truth: Columns, areas: Areas) -> ScoreCounts:
    """Score the table `baseline_objects`. The result has one row per name in BASELINE_NAMES."""
    totals = allocate_counts(len(BASELINE_NAMES))
    for intersection in np.unique(truth["intersection"]).tolist():
        own_truth = select_rows(truth, truth["intersection"] == intersection)
        own_objects = select_rows(objects, objects["intersection"] == intersection)
        for row, name in enumerate(BASELINE_NAMES):
            tracked = select_rows(own_objects, own_objects["baseline"] == name)
            poles = tracked["source_pole"]
            choices = [select_rows(tracked, poles == pole) for pole in np.unique(poles)] or [
                tracked
            ]
            counts = (count_objects(choice, own_truth, intersection, areas) for choice in choices)
            for total, values in zip(totals, max(counts, key=compute_object_score), strict=True):
                total[row] += values[0]
    return totals
