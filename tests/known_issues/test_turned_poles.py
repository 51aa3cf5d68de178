"""Heading errors that stay uncorrected and unreported."""

from tests.support.fusion.sudden_turns import measure_residual_turn
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the cars move too little to tell the turn from their own motion")
def test_small_turn_of_a_lone_pole_is_corrected():
    for seed in range(3):
        assert measure_residual_turn(seed, 4, 6) < 2, f"seed {seed}"
