"""The alarm rule on single pairs."""

import numba
import numpy as np
import pytest

from polefuse.fusion.alarms import decide_alarm, may_be_duplicate
from polefuse.fusion.pair_history import PAIR_DTYPE


@numba.njit
def run_rule(pairs):
    return decide_alarm(pairs[0]) and not may_be_duplicate(pairs[0])


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, True),
        ({"imminence": 0.6}, False),
        ({"conflict": 0.1}, False),
        ({"score": 0.2}, False),
        ({"time_to_collision_s": 0, "score": 0.95}, False),
        ({"time_to_collision_s": 0, "score": 0.95, "previous_score": 0.95}, True),
        ({"time_to_collision_s": 0, "is_alarm": True}, True),
    ],
)
def test_alarm_needs_a_probable_and_lasting_hazard(changes, expected):
    pairs = np.zeros(1, PAIR_DTYPE)
    fields = {"score": 0.5, "imminence": 0.9, "conflict": 0.6, "time_to_collision_s": 1.4}
    for name, value in (fields | changes).items():
        pairs[name] = value
    assert run_rule(pairs) == expected
