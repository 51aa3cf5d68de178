"""Hazard events and conflicts, their warning times, and false alarms."""

from typing import Final, NamedTuple

import numpy as np

from polefuse.evaluation.columns import Columns, Integers, Mask, select_rows
from polefuse.evaluation.matching import UNMATCHED, Matches
from polefuse.results.tables import DEFAULT_ALARM_THRESHOLD

MIN_CONFLICT_FRAMES: Final = 5


class AlarmStatistics(NamedTuple):
    event_count: int
    warning_times_s: list[float]  # one per event that raised an alarm
    false_alarm_count: int
    alarm_count: int


def label_events(hazards: Columns) -> Integers:
    """Give one label to each run of consecutive frames of one pair at one intersection."""
    lower_ids = np.minimum(hazards["a_id"], hazards["b_id"])
    higher_ids = np.maximum(hazards["a_id"], hazards["b_id"])
    keys = np.stack([hazards["frame"], higher_ids, lower_ids, hazards["intersection"]])
    order = np.lexsort(keys)
    steps = np.diff(keys[:, order], axis=1)
    labels = np.zeros(len(order), np.int64)
    labels[order[1:]] = np.cumsum((steps[0] > 1) | steps[1:].any(axis=0))
    return labels


def measure_alarms(hazards: Columns, truth: Columns, matches: Matches) -> AlarmStatistics:
    """Measure scores of at least DEFAULT_ALARM_THRESHOLD against hazard events of any length."""
    return _measure_events(hazards, truth, matches, hazards["score"] >= DEFAULT_ALARM_THRESHOLD, 1)


def measure_conflicts(hazards: Columns, truth: Columns, matches: Matches) -> AlarmStatistics:
    """Measure the results' is_alarm against events of at least MIN_CONFLICT_FRAMES."""
    is_alarm = hazards["is_alarm"].astype(np.bool_)
    return _measure_events(hazards, truth, matches, is_alarm, MIN_CONFLICT_FRAMES)


def _measure_events(
    hazards: Columns, truth: Columns, matches: Matches, is_alarm: Mask, min_frame_count: int
) -> AlarmStatistics:
    """An alarm is a pair's run of frames with is_alarm. It is false if none of them matches."""
    truth_rows = matches.truth_rows[is_alarm]
    alarm_labels = label_events(select_rows(hazards, is_alarm))
    alarms = np.unique(alarm_labels[matches.is_prediction_scored[is_alarm]])
    false_alarms = np.setdiff1d(alarms, alarm_labels[truth_rows != UNMATCHED])

    scored_rows = np.flatnonzero(matches.is_truth_scored)
    scored_rows = scored_rows[np.argsort(truth["frame"][scored_rows])]
    event_labels = label_events(select_rows(truth, scored_rows))
    is_long = np.bincount(event_labels)[event_labels] >= min_frame_count
    scored_rows, event_labels = scored_rows[is_long], event_labels[is_long]
    is_alarmed = np.isin(scored_rows, truth_rows)
    _, first_alarms = np.unique(event_labels[is_alarmed], return_index=True)
    warning_times_s = truth["time_to_collision_s"][scored_rows[is_alarmed][first_alarms]]
    return AlarmStatistics(
        len(np.unique(event_labels)), warning_times_s.tolist(), len(false_alarms), len(alarms)
    )
