"""A detector mirrors the headings of a slowly turning car."""

import numpy as np

from tests.support.fusion.mirrored_headings import run_mirrored_turn
from tests.support.known_issues import check_precondition, mark_known_issue


@mark_known_issue("a mirrored heading counts below 2 m/s, and the car may then reverse for 10 m")
def test_car_with_mirrored_headings_never_faces_backwards_after_a_slow_turn():
    objects = [outcome.objects for outcome in run_mirrored_turn()[110:]]
    headings_rad = np.concatenate([item.heading_rad for item in objects])
    check_precondition(len(headings_rad) == len(objects), "each result has one object")
    assert np.sin(headings_rad).min() > 0
