import pytest

from polefuse.constants import MILLISECOND_NS
from polefuse.server.sector.batching import ClosePredictor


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
