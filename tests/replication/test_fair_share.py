"""Turns among the sectors of an overloaded worker, of which only one fits into a frame."""

import pytest

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.replication.load.fair_share import FrameCredit

CLOSE_NS, LIMIT_NS, FUSION_NS = 40 * MILLISECOND_NS, 80 * MILLISECOND_NS, 90 * MILLISECOND_NS


def count_fusions(phase_ns, has_uploads=True):
    """Return the fusions of a sector at phase 0 and of one at phase_ns, in 20 served frames."""
    worker, counts = FrameCredit(), [0, 0]
    sectors = FrameCredit(worker), FrameCredit(worker)
    for frame in range(2, 42, 2):
        captures_ns, idle_ns = (frame * FRAME_PERIOD_NS, frame * FRAME_PERIOD_NS + phase_ns), 0
        for sector, capture_ns in zip(sectors, captures_ns, strict=True):
            assert sector.claim_frame(capture_ns, share=1)
        for index, (sector, capture_ns) in enumerate(zip(sectors, captures_ns, strict=True)):
            start_ns = max(capture_ns + CLOSE_NS, idle_ns)
            may_start = start_ns <= capture_ns + LIMIT_NS and (has_uploads or index == 0)
            if may_start and sector.start_fusion(start_ns, FUSION_NS, LIMIT_NS):
                counts[index], idle_ns = counts[index] + 1, start_ns + FUSION_NS
            else:
                sector.refund_frame()
    return counts


@pytest.mark.parametrize("phase_ms", [0, 20, 40])
def test_sectors_whose_fusions_would_overlap_take_turns(phase_ms):
    assert count_fusions(phase_ms * MILLISECOND_NS) == [10, 10]


def test_sectors_whose_fusions_fit_in_turn_lose_no_frame():
    assert count_fusions(60 * MILLISECOND_NS) == [20, 20]


def test_sector_that_cannot_use_its_turns_leaves_the_other_its_half():
    assert count_fusions(40 * MILLISECOND_NS, has_uploads=False)[0] >= 10
