import numpy as np
import pytest

from polefuse.evaluation.alarms import measure_alarms, measure_conflicts
from polefuse.evaluation.matching import match_predictions
from polefuse.evaluation.object_errors import count_object_errors
from polefuse.evaluation.scoring import score_predictions

OBJECT_COLUMNS = ("class", "x_m", "score")
HAZARD_COLUMNS = ("frame", "a_x_m", "b_x_m", "score", "time_to_collision_s")


def build_table(names, rows):
    zero_columns = ("intersection", "frame", "y_m", "a_y_m", "b_y_m", "a_id", "b_id")
    table = dict.fromkeys(zero_columns, np.zeros(len(rows), int))
    for index, name in enumerate(names):
        table[name] = np.array([row[index] for row in rows], int if index == 0 else float)
    return table


def score_rows(objects, truth, hazards=(), truth_hazards=()):
    return score_predictions(
        build_table(OBJECT_COLUMNS, objects),
        build_table(OBJECT_COLUMNS[:2], truth),
        build_table(HAZARD_COLUMNS[:4], hazards),
        build_table(HAZARD_COLUMNS[:3], truth_hazards),
    )


@pytest.mark.parametrize(
    ("objects", "truth", "expected"),
    [
        pytest.param([(0, 1.5, 0.9)], [(0, 0)], 50, id="matches at 2 m only"),
        pytest.param([(1, 0, 0.9)], [(0, 0)], 0, id="wrong class"),
        pytest.param([(0, 0, 0.5), (0, 9, 0.5)], [(0, 0)], 50, id="equal scores are one step"),
        pytest.param([(0, 0, 0.4), (0, 0.9, 0.8)], [(0, 0)], 100, id="higher score matches first"),
        pytest.param(
            [(0, 20, 0.9), (0, 0, 0.8), (0, 9, 0.7)], [(0, 0), (0, 9)], 200 / 3, id="interpolation"
        ),
        pytest.param(
            [(0, 39.9, 0.9), (0, -41, 0.9), (0, 0, 0.1)], [(0, 0), (0, 40.5)], 100, id="boundary"
        ),
        pytest.param([(0, 40.2, 0.9)], [(0, 39.9)], 100, id="match from outside the boundary"),
        pytest.param([(0, 0, 0.9)], [(0, 0), (4, 5)], 50, id="mean over classes present"),
    ],
)
def test_mean_ap(objects, truth, expected):
    assert score_rows(objects, truth).mean_ap == pytest.approx(expected)


@pytest.mark.parametrize(
    ("objects", "truth", "expected"),
    [
        pytest.param([(0, 1.9, 0.5), (0, 9, 0.49)], [(0, 0)], (1, 0, 0, 0), id="correct"),
        pytest.param([(0, 0, 0.49)], [(0, 0)], (1, 1, 0, 0), id="low score"),
        pytest.param([(0, 2.1, 0.9)], [(0, 0)], (1, 1, 1, 0), id="misplaced"),
        pytest.param([(0, 0, 0.9), (0, 1, 0.6)], [(0, 0)], (1, 0, 1, 0), id="duplicate"),
        pytest.param([(1, 0, 0.9)], [(0, 0)], (1, 0, 0, 1), id="wrong class"),
        pytest.param([(1, 0, 0.9), (0, 1, 0.6)], [(0, 0)], (1, 0, 1, 0), id="own class first"),
        pytest.param([(1, 39.9, 0.9), (0, -41, 0.9)], [(0, 41)], (0, 0, 0, 0), id="boundary"),
        pytest.param([], [], (0, 0, 0, 0), id="empty"),
    ],
)
def test_true_missed_false_and_misclassified_counts(objects, truth, expected):
    tables = build_table(OBJECT_COLUMNS, objects), build_table(OBJECT_COLUMNS[:2], truth)
    assert count_object_errors(*tables) == expected


def test_hazard_matches_in_either_order_and_needs_both_members():
    result = score_rows(
        [(0, 0, 1)], [(0, 0)], [(0, 11, 1, 0.9), (1, 0, 12.5, 0.8)], [(0, 0, 10), (1, 0, 10)]
    )
    assert (result.hazard_ap, result.accuracy) == (50, 85)


def test_events_warning_time_and_false_alarms():
    truth = build_table(
        HAZARD_COLUMNS, [(frame, 0, 5, 0, 1.5 - frame / 10) for frame in (0, 1, 2, 9)]
    )
    scores = {0: 0.4, 1: 0.6, 2: 0.9, 3: 0.9, 5: 0.9, 6: 0.9}
    hazards = build_table(HAZARD_COLUMNS, [(frame, 0, 5, scores[frame], 0) for frame in scores])
    (matches,) = match_predictions(hazards, truth, (2.0,))
    assert measure_alarms(hazards, truth, matches) == (2, [1.4], 1, 2)


def test_conflicts_are_long_events_and_use_the_alarm_flag():
    frames = [*range(5), *range(10, 14), *range(20, 25)]
    truth = build_table(HAZARD_COLUMNS, [(frame, 0, 5, 0, 3 - frame / 10) for frame in frames])
    hazards = build_table(HAZARD_COLUMNS, [(frame, 0, 5, 0.9, 0) for frame in [*frames, 30]])
    hazards["is_alarm"] = np.isin(hazards["frame"], (2, 3, 13, 30))
    (matches,) = match_predictions(hazards, truth, (2.0,))
    assert measure_conflicts(hazards, truth, matches) == (2, [2.8], 1, 3)
