from collections import namedtuple

import psutil
import pytest

from polefuse.server import cpu_meter

CoreTimes = namedtuple("CoreTimes", "user nice idle iowait steal")


@pytest.mark.parametrize(
    ("thread_s", "core", "expected_share"),
    [
        (0.3, CoreTimes(0.5, 0, 0.3, 0.1, 0.1), 0.6),
        (0.3, CoreTimes(0.3, 0.7, 0, 0, 0), 0.3),
        (0.8, CoreTimes(0.1, 0, 0.9, 0, 0), 0.8),
        (0.2, CoreTimes(0, 0, 0, 0, 0), 0.2),
    ],
)
def test_share_covers_the_thread_and_its_cores(monkeypatch, thread_s, core, expected_share):
    def set_times(thread_s, wall_s, core):
        monkeypatch.setattr(cpu_meter.time, "thread_time", lambda: thread_s)
        monkeypatch.setattr(cpu_meter.time, "monotonic", lambda: wall_s)
        monkeypatch.setattr(psutil, "cpu_times", lambda percpu: [core] * 1024)

    set_times(0, 0, CoreTimes(0, 0, 0, 0, 0))
    meter = cpu_meter.CpuMeter()
    set_times(thread_s, 1, core)
    assert meter.measure_share() == pytest.approx(expected_share)
