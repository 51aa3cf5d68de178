import numpy as np
import pytest

from polefuse.constants import MILLISECOND_NS
from polefuse.planner.radio import RadioEstimate
from polefuse.wire.plan import allocate_plan
from polefuse.wire.reassembly import Arrivals

POLES = np.arange(100)


def predict_close_ms(frame_count, straggler_count=0, send_offset_ms=0):
    """Return the first batch after frames whose uploads take 20 ms, or 90 ms for stragglers."""
    radio, plan = RadioEstimate(POLES // 4), allocate_plan(len(POLES))
    plan.byte_limits[:], plan.send_offsets_ns[:] = 100, send_offset_ms * MILLISECOND_NS
    for frame in range(frame_count):
        delays_ms = np.where((POLES + 17 * frame) % len(POLES) < straggler_count, 90, 20)
        offsets_ns = plan.send_offsets_ns + delays_ms * MILLISECOND_NS
        radio.observe_frame(frame, plan, Arrivals(POLES, 0 * POLES, plan.byte_limits, offsets_ns))
    return radio.predict_batch_offsets_ns(plan)[0] / MILLISECOND_NS


@pytest.mark.parametrize(("straggler_count", "expected_ms"), [(0, 21), (4, 21), (11, 115)])
def test_frame_waits_only_for_frequent_stragglers(straggler_count, expected_ms):
    assert predict_close_ms(40, straggler_count) == expected_ms


def test_frame_on_a_full_link_waits_for_the_last_batch():
    assert predict_close_ms(40, send_offset_ms=87) == 115


def test_new_planner_assumes_a_typical_delay():
    assert predict_close_ms(0) == 30
