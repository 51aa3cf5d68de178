"""Poles that move after calibration has settled, and intersections without a correct survey."""

import numpy as np
import pytest

from benchmarks.pole_calibration import record_health
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.calibration import fuse_batches, simulate_world, survey_wrongly


@pytest.mark.parametrize(("angle_deg", "offset_m"), [(0, 3), (8, 0)])
def test_poles_that_move_at_a_settled_intersection_are_reported_within_2_s(angle_deg, offset_m):
    event = {"kind": "degrade_poles", "mode": "misaligned", "at_s": 16}
    settings = {
        "seed": 21,
        "duration_s": 20,
        "site": {"intersections": 25, "budget_mbit_s": 0.25},
        "sensors": {"profile": "field"},
        "events": [event | {"angle_deg": angle_deg, "offset_m": offset_m}],
    }
    scenario = parse_scenario(settings)
    is_moved = select_poles(scenario, scenario.events[0])
    is_reported = np.array([health.is_misaligned for health in record_health(scenario)])
    assert is_reported[WARM_UP_FRAMES + 180, is_moved].mean() > 0.85
    assert not is_reported[:, ~is_moved].any()


@pytest.mark.parametrize("seed", range(8))
def test_intersection_with_four_wrong_surveys_stays_ambiguous(seed):
    layout, batches, _ = simulate_world(seed=seed, site={"intersections": 2})
    for row, offset_xy_m in enumerate([(3, 0), (0, 3), (-3, 0), (0, -3)]):
        layout = survey_wrongly(layout, np.arange(8) == row, 0, offset_xy_m)
    health = fuse_batches(layout, batches)[0].pole_health
    np.testing.assert_equal(health.is_ambiguous, np.arange(8) < 4)
    np.testing.assert_equal(health.is_doubtful, np.arange(8) < 4)
