import pytest

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.server.sector.batching import ClosePredictor
from polefuse.server.sector.shedding import LoadShedder


@pytest.mark.parametrize(
    ("commit_times_ms", "expected_ms"),
    [([20] * 16, 112), ([20] * 15 + [900], 112), ([45] * 2, 92), ([200] * 16, 92)],
)
def test_last_batch_leaves_time_to_commit_before_a_takeover(commit_times_ms, expected_ms):
    predictor = ClosePredictor()
    for time_ms in commit_times_ms:
        predictor.observe_commit(time_ms * MILLISECOND_NS)
    assert predictor.choose_last_batch_offset_ns() == expected_ms * MILLISECOND_NS


def test_first_batch_is_the_earliest_recent_close_except_for_probes():
    predictor = ClosePredictor()
    for offset_ms in [72, 112] * 8:
        predictor.observe_close(offset_ms * MILLISECOND_NS)
    offsets_ns = map(predictor.choose_first_batch_offset_ns, range(16))
    assert [offset_ns // MILLISECOND_NS for offset_ns in offsets_ns] == [52] + [72] * 15


def test_pause_sheds_nothing():
    shedder = LoadShedder()
    for frame, lag_ns in enumerate([0, 5 * SECOND_NS, 40 * MILLISECOND_NS, 0, 0], 1000):
        shedder.observe_lag(lag_ns)
        shedder.observe_decision(90 * MILLISECOND_NS + lag_ns)
        shedder.update_level(frame)
        assert not shedder.is_shedding


def test_sustained_overload_settles_below_capacity_and_ends_with_its_cause():
    shedder, capacity_fraction, late_count, admitted_count = LoadShedder(), 0.15, 0, 0
    for frame in range(1000, 2000):
        is_late = shedder.level.fraction > capacity_fraction
        shedder.observe_lag((50 if is_late else 13) * MILLISECOND_NS)
        shedder.observe_decision((260 if is_late else 120) * MILLISECOND_NS)
        shedder.update_level(frame)
        late_count, admitted_count = late_count + is_late, admitted_count + shedder.admit_frame()
    assert late_count < 100
    assert 250 < admitted_count < 500
    for frame in range(2000, 2040):
        shedder.observe_lag(MILLISECOND_NS)
        shedder.update_level(frame)
    assert not shedder.is_shedding


@pytest.mark.parametrize(("decision_ms", "plan_mode"), [(140, 0), (220, 2)])
def test_busy_worker_that_meets_its_deadlines_skips_no_frame(decision_ms, plan_mode):
    shedder = LoadShedder()
    for frame in range(1000, 1100):
        shedder.observe_lag(50 * MILLISECOND_NS)
        shedder.observe_decision(decision_ms * MILLISECOND_NS)
        shedder.update_level(frame)
        assert shedder.admit_frame() and shedder.can_fuse(decision_ms * MILLISECOND_NS)
    assert shedder.plan_mode == plan_mode


def test_busy_worker_stops_skipping_frames_after_a_short_overload():
    shedder, is_admitted = LoadShedder(), []
    for frame, decision_ms in enumerate([160] * 10 + [260, 280, 270] + [160] * 100, 1000):
        shedder.observe_lag(25 * MILLISECOND_NS)
        shedder.observe_decision(decision_ms * MILLISECOND_NS)
        shedder.update_level(frame)
        is_admitted.append(shedder.admit_frame())
    assert not all(is_admitted) and all(is_admitted[-15:])
