"""A sector whose poles have all been silent for longer than any object is tracked."""

import pytest

from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.sector.pipeline import SectorPipeline
from tests.support.sector_cluster import RADIO_DELAY_NS, start_cluster

IDLE_FRAME_COUNT = 150


def play_outage(monkeypatch, budget_mbit_s, can_skip):
    """Return the stored outcomes of an uplink outage, and the unpacked ones that follow it."""
    with monkeypatch.context() as patch:
        cluster = start_cluster(budget_mbit_s=budget_mbit_s)
        cluster.run_frames(20)
        if not can_skip:
            patch.setattr(SectorPipeline, "_check_idle", lambda *_: False)
        return interrupt_uplink(cluster)


def interrupt_uplink(cluster):
    cluster.filter_uplink = lambda transmission: None
    cluster.run_frames(IDLE_FRAME_COUNT)
    stored_outcomes = list(cluster.outcomes.values())
    cluster.filter_uplink = lambda transmission: RADIO_DELAY_NS if transmission.pole else None
    return stored_outcomes, cluster.run_frames(50)


def describe_outcomes(outcomes):
    return [
        [
            column.tolist()
            for column in (
                outcome.abstain_reasons,
                outcome.impairments.pole_ids,
                outcome.impairments.reasons,
            )
        ]
        for outcome in outcomes
    ]


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.05])
def test_skipping_fusion_changes_no_abstain_and_no_recovery(monkeypatch, budget_mbit_s):
    fused_frames, fuse_frame = [], SectorFusion.fuse_in_steps

    def record_frame(fusion, frame, *arguments):
        fused_frames.append(frame)
        return fuse_frame(fusion, frame, *arguments)

    monkeypatch.setattr(SectorFusion, "fuse_in_steps", record_frame)
    stored_outcomes, later_outcomes = play_outage(monkeypatch, budget_mbit_s, True)
    skipping_count = len(fused_frames)
    fused_frames.clear()
    expected_outcomes, expected_later_outcomes = play_outage(monkeypatch, budget_mbit_s, False)
    assert len(fused_frames) - skipping_count >= 30
    assert stored_outcomes == expected_outcomes
    assert describe_outcomes(later_outcomes) == describe_outcomes(expected_later_outcomes)
    assert not later_outcomes[-1].abstain_reasons.any()
    assert later_outcomes[-1].objects.offsets[-1] == pytest.approx(
        expected_later_outcomes[-1].objects.offsets[-1], rel=0.1
    )
    assert 0 in later_outcomes[-1].impairments.pole_ids
