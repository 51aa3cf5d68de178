import pytest

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.replication.commit_meter import CommitMeter


def list_latest_closes_ms(durations_ms):
    """A duration of None stands for a frame of another owner."""
    meter, closes_ms = CommitMeter(), []
    for frame, duration_ms in enumerate(durations_ms):
        if duration_ms is not None:
            meter.record_close(frame, frame * FRAME_PERIOD_NS)
        now_ns = frame * FRAME_PERIOD_NS + (duration_ms or 0) * MILLISECOND_NS
        meter.record_decision(frame, now_ns, is_own=duration_ms is not None)
        closes_ms.append(meter.latest_close_offset_ns // MILLISECOND_NS)
    return closes_ms


def test_recurring_slow_commits_move_the_latest_close_until_they_end():
    closes_ms = list_latest_closes_ms([20] * 40 + [20, 20, 100, 40] * 20 + [20] * 40)
    assert (closes_ms[39], closes_ms[70], closes_ms[119], closes_ms[-1]) == (206, 110, 110, 206)


@pytest.mark.parametrize("start_frame", range(40, 48))
def test_one_stall_does_not_move_the_latest_close(start_frame):
    durations_ms = [20] * start_frame + [*range(800, 0, -100)] + [20] * 60
    assert set(list_latest_closes_ms(durations_ms)[40:]) == {206}


def test_measurements_expire_while_another_replica_owns_the_frames():
    assert list_latest_closes_ms([100] * 40 + [None] * 40)[-1] == 230
