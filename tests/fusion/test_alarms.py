"""The alarm rule, and the pairs that must have no alarm."""

import numba
import numpy as np
import pytest

from polefuse.fusion.alarms import decide_alarm, set_alarms
from polefuse.fusion.pair_history import PAIR_DTYPE
from tests.support.fusion.scenes import FIRST_FRAME, Actor, Scene


@numba.njit
def run_rule(pairs):
    return decide_alarm(pairs[0], 2.5)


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


@pytest.mark.parametrize("duplicate_row", [None, 0, 1])
def test_object_has_no_alarm_with_its_possible_duplicate(duplicate_row):
    scene = Scene([Actor(-30 + 0j, 10 + 0j), Actor(4.5 + 0j)])
    objects, fusion = scene.advance_frames(21).objects, scene.fusion
    if duplicate_row is not None:
        objects.duplicate_ids[duplicate_row] = objects.object_ids[1 - duplicate_row]
    set_alarms(fusion.table, fusion._workspace.poles, objects, fusion.pairs)
    assert fusion.pairs["is_alarm"].tolist() == [duplicate_row is None]


@pytest.mark.parametrize(
    ("doubtful_poles", "has_shared_view", "expected"),
    [
        ([], False, True),
        ([2], False, True),
        ([2, 3], False, False),
        ([0, 1, 2, 3], False, False),
        ([0, 1, 2, 3], True, True),
    ],
)
def test_object_of_only_doubtful_poles_needs_a_shared_view_for_an_alarm(
    doubtful_poles, has_shared_view, expected
):
    scene = Scene([Actor(-30 + 0j, 10 + 0j), Actor(4.5 + 0j)])
    for scene.step in range(23):
        pole_rows, indices, measurements = scene.measure_actors(range(4))
        # Poles 0 and 1 see the moving car, and the others the waiting one.
        rows = np.flatnonzero((pole_rows // 2 == indices) | has_shared_view & (pole_rows == 3))
        batch = pole_rows[rows], indices[rows], measurements._make(x[rows] for x in measurements)
        scene.fusion._workspace.poles["is_doubtful"][doubtful_poles] = 1
        hazards = scene.fusion.fuse_frame(FIRST_FRAME + scene.step, *batch).hazards
    assert hazards.scores.item() > 0.5
    assert hazards.is_alarm.item() == expected
