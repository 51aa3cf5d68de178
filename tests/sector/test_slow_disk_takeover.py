"""A takeover in a radio delay spike, while every disk is slow, in virtual time."""

import pytest

from polefuse.constants import DEADLINE_NS
from tests.support.sector.slow_disks import measure_slowest_takeover_ns


@pytest.mark.parametrize(("write_ms", "offset_frames"), [(25, 0), (25, 0.3), (25, 0.6), (40, 0)])
def test_takeover_in_a_radio_spike_with_slow_writes_is_on_time(
    monkeypatch, write_ms, offset_frames
):
    assert measure_slowest_takeover_ns(monkeypatch, write_ms, offset_frames) <= DEADLINE_NS
