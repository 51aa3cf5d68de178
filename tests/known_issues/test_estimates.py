"""Errors that no field of a result states, and that no bound shows to be forced."""

import numpy as np

from benchmarks.pole_calibration import record_health
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.calibration import estimate_visibilities
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a bearing in which no object has appeared keeps its prior of 0.5")
def test_every_bearing_behind_a_camera_is_estimated_as_invisible():
    visibilities, angles_deg = estimate_visibilities()
    assert visibilities[angles_deg > 70].max() < 0.2


@mark_known_issue("few uploads leave the comparisons of a pole ambiguous", False)
def test_only_the_moved_poles_are_named_with_few_uploads():
    event = {"kind": "degrade_poles", "mode": "misaligned", "at_s": 2}
    settings = {
        "duration_s": 10,
        "site": {"intersections": 9, "budget_mbit_s": 0.09},
        "sensors": {"profile": "field"},
        "events": [event | {"angle_deg": 5, "offset_m": 3}],
    }
    for seed in (9002, 9004, 9005):
        scenario = parse_scenario(settings | {"seed": seed})
        is_reported = np.array([health.is_misaligned for health in record_health(scenario)])
        is_moved = select_poles(scenario, scenario.events[0])
        assert (is_reported.any(axis=0) == is_moved).all() and (is_reported[-1] == is_moved).all()
