"""Proposals for a correct pole, or with wrong values."""

import numpy as np
import pytest

from benchmarks.pole_calibration import record_health
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.calibration import SETTINGS, fuse_batches, simulate_world, survey_wrongly
from tests.support.fusion.surveys_beside_pedestrians import check_common_heading_error
from tests.support.known_issues import mark_known_issue


@mark_known_issue("poles 13 to 15 move, the knock of 15 is missed, and 12 is blamed")
@pytest.mark.parametrize("angle_deg", [0, 5])
def test_correct_pole_beside_shifted_ones_is_never_reported(angle_deg):
    event = {"kind": "degrade_poles", "mode": "misaligned", "at_s": 2}
    settings = {
        "duration_s": 25,
        "site": {"intersections": 9, "budget_mbit_s": 0.09},
        "sensors": {"profile": "field"},
        "events": [event | {"angle_deg": angle_deg, "offset_m": 3}],
    }
    scenario = parse_scenario(SETTINGS | settings)
    is_moved = select_poles(scenario, scenario.events[0])
    is_reported = np.array([health.is_misaligned for health in record_health(scenario)])
    np.testing.assert_equal(is_reported.any(axis=0), is_moved)
    np.testing.assert_equal(is_reported[-1], is_moved)


@mark_known_issue("a shift of one pole is proposed first, and the common turn only after 26 s")
def test_common_heading_error_beside_a_pavement_is_proposed_within_15_s(monkeypatch):
    check_common_heading_error(monkeypatch, 1)


@mark_known_issue("the proposal for one of 16 poles is 1.03 degrees off")
def test_common_heading_error_of_5_degrees_is_proposed_to_within_a_degree():
    layout, batches, _ = simulate_world()
    health = fuse_batches(survey_wrongly(layout, np.ones(16), 5), batches)[0].pole_health
    np.testing.assert_allclose(np.degrees(health.heading_error_rad), 5, atol=1)
