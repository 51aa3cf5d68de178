"""Whatever the poles send and calibration estimates, fusion applies only a limited correction."""

import numpy as np
import pytest

from polefuse.fusion.calibration.priors import MAX_DEVIATIONS
from polefuse.fusion.sector_fusion import SectorFusion
from tests.support.fusion.calibration import replace_fields, simulate_world, survey_wrongly
from tests.support.fusion.scenes import BUNDLE

# The displacement is convex in the position, so its maximum within 40 m is on this circle.
POINTS_M = 40 * np.exp(2j * np.pi * np.arange(360) / 360)


def assert_limited(fusion, layout):
    """Check each pole without a knock, with the formulas that convert its tokens."""
    poles, (origins_m, headings_rad) = fusion.calibration._poles, fusion.compute_pole_poses()
    scales = poles["range_scale"] + poles["range_offset_m"] / 40
    applied_m = origins_m[:, None] + np.outer(scales * np.exp(1j * headings_rad), POINTS_M)
    surveyed_m = np.outer(np.exp(1j * layout.pole_heading_rad), POINTS_M)
    surveyed_m += (layout.pole_xy_m @ [1, 1j])[:, None]
    displacements_m = abs(applied_m - surveyed_m).max(axis=1)
    assert (displacements_m[~fusion.pole_health.is_knocked] < 1.501).all()
    assert (abs(poles["latency_s"] - layout.pole_latency_s) < 0.1001).all()
    return displacements_m


def test_no_estimate_moves_a_point_within_40_m_by_more_than_1_5_m():
    layout, generator = simulate_world(1)[0], np.random.default_rng(0)
    source, target, largest_m = SectorFusion(layout, BUNDLE), SectorFusion(layout, BUNDLE), 0
    errors = source.calibration._state.groups["estimate"]["errors"]
    for _ in range(300):
        sizes = np.minimum(MAX_DEVIATIONS, 100) * 10 ** generator.uniform(-4, 0, errors.shape)
        errors[:] = sizes * generator.uniform(-1, 1, errors.shape)
        target.calibration.restore_snapshot(source.calibration.pack_snapshot())
        assert not target.pole_health.is_knocked.any()
        largest_m = max(largest_m, assert_limited(target, layout).max())
    assert largest_m > 1.45


@pytest.mark.parametrize("seed", range(6))
def test_no_survey_and_no_drift_moves_a_pole_further(seed):
    """Each pole is surveyed wrongly, or its view turns, shifts and stretches too slowly to jump."""
    generator = np.random.default_rng(seed)
    layout, batches, _ = simulate_world()
    for row in generator.choice(16, 6, replace=False):
        size = 10 ** generator.uniform(-1, 0.7)
        offset_xy_m = size * generator.normal(0, 4, 2)
        layout = survey_wrongly(
            layout, np.arange(16) == row, size * generator.normal(0, 20), offset_xy_m
        )
    rates = generator.normal(0, 1, (2, 16, 2)) @ [1, 1j] * (generator.random(16) < 0.3)
    fusion, proposal_count = SectorFusion(layout, BUNDLE), 0
    for step, batch in enumerate(batches):
        factors, shifts_m = np.exp(step * 5e-4 * rates[0]), step * 0.015 * rates[1]
        positions_m = factors[batch[1]] * (batch[3].position_xy_m @ [1, 1j]) + shifts_m[batch[1]]
        fusion.fuse_frame(*replace_fields(batch, position_xy_m=positions_m[:, None].view(float)))
        fusion.calibration.monitor.run_steps()
        assert_limited(fusion, layout)
        assert not fusion.pole_health.is_knocked.any()
        proposal_count += fusion.pole_health.has_proposal.sum()
    assert proposal_count


def test_fusing_a_frame_runs_no_search_and_the_steps_are_deterministic():
    layout, batches, _ = simulate_world()
    layout = survey_wrongly(layout, np.arange(16) % 4 == 0, 20)
    idle, *searching = (SectorFusion(layout, BUNDLE) for _ in range(3))
    for batch in batches[:100]:
        for fusion in (idle, *searching):
            fusion.fuse_frame(*batch)
        for fusion in searching:
            fusion.calibration.monitor.run_steps()
    assert not idle.pole_health.has_proposal.any()
    assert searching[0].pole_health.has_proposal.sum() == 4
    assert len({fusion.calibration.pack_snapshot() for fusion in searching}) == 1
