"""A replica that moves between two workers of its node keeps voting, if another node fails."""

import pytest

from tests.support.sector.worker_move import list_late_frames


@pytest.mark.parametrize("failed_node", [0, 1])
@pytest.mark.parametrize("failure_delay_ms", [0, 60])
@pytest.mark.parametrize("offset_frames", [0, 0.25, 0.5, 0.75])
def test_node_fault_during_a_move_makes_nothing_late(offset_frames, failure_delay_ms, failed_node):
    assert list_late_frames(offset_frames, failed_node, failure_delay_ms, move_duration_ms=40) == []
