"""The intersection's centre in the hints of corrected poles and of agents of protocol 3."""

import numpy as np
import pytest

from polefuse.constants import PLAN_LEAD_FRAMES
from polefuse.planner.hints import CENTRE_STEP_M, get_hint_headers
from polefuse.planner.sector_planner import SectorPlanner, create_policies
from polefuse.wire.crypto import LEGACY_BOOT_FLAG, tag_boot_id
from polefuse.wire.grant import parse_grant
from tests.support.fusion.calibration import (
    fuse_batches,
    replace_fields,
    simulate_world,
    survey_wrongly,
)
from tests.support.planner.centres import LEGACY_HEADER_BYTES
from tests.support.planner.sectors import load_cached_bundle
from tests.support.pole.detectors import Detector, DetectorCluster, build_cars


@pytest.mark.parametrize("budget_bytes", [2_000, 200_000])
def test_centre_follows_the_corrected_pose(budget_bytes):
    layout, batches, _ = simulate_world()
    # The views of pole 0 fit this survey for the first 5 s, and then the true pose.
    wrong_layout = survey_wrongly(layout, np.arange(layout.pole_count) == 0, 25)
    rotations = np.exp(1j * (layout.pole_heading_rad - wrong_layout.pole_heading_rad))
    earlier = []
    for batch in batches[:50]:
        positions_m = batch[3].position_xy_m @ [1, 1j] * rotations[batch[1]]
        earlier.append(replace_fields(batch, position_xy_m=positions_m[:, None].view(float)))
    fusion = fuse_batches(wrong_layout, earlier + batches[50:])[0]
    bundle = load_cached_bundle("compact")
    policies = create_policies("marginal", wrong_layout, bundle, fusion.slot_count)
    plan = SectorPlanner(wrong_layout, bundle, policies, fusion).plan_frame(
        fusion.newest_frame + PLAN_LEAD_FRAMES, [budget_bytes], np.ones(layout.pole_count, bool)
    )
    header = get_hint_headers(plan.hints)[0]
    offset_m = (layout.intersection_xy_m[0] - layout.pole_xy_m[0]) @ [1, 1j]
    expected_m = offset_m * np.exp(-1j * layout.pole_heading_rad[0])
    assert abs(CENTRE_STEP_M * complex(header["centre_x"], header["centre_y"]) - expected_m) < 2


def test_agent_of_protocol_3_finds_its_levels_after_its_own_header(monkeypatch):
    hints = []

    def parse_legacy_grant(body):
        grant = parse_grant(body)
        if not len(grant.hint):
            return grant
        hints.append(grant.hint)
        return grant._replace(hint=np.insert(grant.hint, LEGACY_HEADER_BYTES, [0, 0]))

    monkeypatch.setattr("polefuse.pole.agent.parse_grant", parse_legacy_grant)
    monkeypatch.setattr(
        "polefuse.pole.agent.tag_boot_id",
        lambda *arguments: tag_boot_id(*arguments) ^ LEGACY_BOOT_FLAG,
    )
    DetectorCluster(4 * [[Detector(build_cars())]], budget_mbit_s=0.02).run_frames(100)
    level_counts = [np.unpackbits(hint[:8]).sum() for hint in hints]
    assert max(level_counts) > 0
    for hint, level_count in zip(hints, level_counts, strict=True):
        assert len(hint) == LEGACY_HEADER_BYTES + (level_count + 1) // 2
