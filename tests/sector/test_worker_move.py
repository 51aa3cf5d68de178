"""A replica that moves between two workers of its node keeps voting, if another node fails."""

import pytest

from polefuse.constants import MILLISECOND_NS
from tests.support.sector.worker_move import list_late_frames


@pytest.mark.parametrize("failed_node", [0, 1])
@pytest.mark.parametrize("failure_delay_ms", [0, 60])
@pytest.mark.parametrize("offset_frames", [0, 0.25, 0.5, 0.75])
def test_node_fault_during_a_move_makes_nothing_late(offset_frames, failure_delay_ms, failed_node):
    assert list_late_frames(offset_frames, failed_node, failure_delay_ms, move_duration_ms=40) == []


@pytest.mark.parametrize(("moved_node", "failed_node"), [(0, 1), (0, 2), (1, 0)])
@pytest.mark.parametrize("failure_delay_ms", [0, 150, 250])
def test_node_fault_after_a_move_of_the_owner_or_standby_makes_nothing_late(
    failure_delay_ms, moved_node, failed_node
):
    assert list_late_frames(0.35, failed_node, failure_delay_ms, 40, moved_node) == []


@pytest.mark.parametrize("moved_node", [0, 1])
@pytest.mark.parametrize("move_duration_ms", [100, 200, 300])
def test_move_among_distant_members_makes_nothing_late(monkeypatch, move_duration_ms, moved_node):
    monkeypatch.setattr("tests.support.sector_cluster.PEER_DELAY_NS", 29 * MILLISECOND_NS)
    monkeypatch.setattr("tests.support.sector_cluster.RADIO_DELAY_NS", 45 * MILLISECOND_NS)
    for offset_frames in (10, 10.5):
        assert list_late_frames(offset_frames, None, 0, move_duration_ms, moved_node) == []
