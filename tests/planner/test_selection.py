import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.accuracy.replay import get_grant, tabulate_summaries
from polefuse.codec.decoding import read_measurements
from polefuse.planner.hints import HINT_HEADER, encode_priority
from polefuse.planner.observations import FrameBatch
from polefuse.planner.parameters import RankingWeights
from polefuse.planner.predictions import (
    PREDICTION,
    PREDICTION_BYTES,
    Prediction,
    decode_predictions,
    encode_prediction,
)
from polefuse.planner.token_history import decode_summaries
from polefuse.pole.encoder import EncodedFrame
from polefuse.pole.selection import TokenSelector
from polefuse.pole.tracker import TrackedView
from polefuse.wire.plan import allocate_plan
from polefuse.wire.sizes import compute_upload_wire_bytes
from tests.planner.sectors import load_cached_bundle, record_shared_sector


def get_busiest_view():
    recording = record_shared_sector()
    pole = np.count_nonzero(recording.salience[20], axis=1).argmax()
    arrays = recording.tokens, recording.salience, recording.location_xy_m
    return EncodedFrame(*(array[20, pole].copy() for array in arrays))


def build_grant(wildcard_count, predictions=b"", query_mask=0, byte_limit=1000):
    header = np.zeros(1, HINT_HEADER)
    header["novelty_priority"], header["query_mask"] = encode_priority(1.0), query_mask
    header["max_range_m"] = 255
    hint = np.frombuffer(bytearray(header.tobytes() + predictions), np.uint8)
    return get_grant(allocate_plan(1), 0)._replace(
        byte_limit=byte_limit, wildcard_count=wildcard_count, wildcard_rate=4, hint=hint
    )


def predict_tokens(encoded):
    """Return the indices of the tokens with a position, and a worthless prediction of each."""
    measurements = read_measurements(load_cached_bundle("compact"), encoded.tokens)
    has_position = np.isfinite(measurements.position_covariance_m2[:, 0])
    indices = np.flatnonzero(has_position & (encoded.salience > 0))
    predictions = np.zeros(len(indices), PREDICTION)
    predictions["x_m"], predictions["y_m"] = measurements.position_xy_m[indices].T
    predictions["priority"] = predictions["camera_priority"] = encode_priority(1e-5)
    return indices, predictions


def encode_predictions(rows):
    codes = (encode_prediction(Prediction(*row)) for row in rows)
    return b"".join(code.to_bytes(PREDICTION_BYTES, "little") for code in codes)


def build_view(encoded):
    return TrackedView(encoded, np.ones(64, np.int64), np.arange(64))


def select_once(encoded, grant):
    return TokenSelector(load_cached_bundle("compact")).select_tokens(
        100, build_view(encoded), grant
    )


def decode_coverage(grant, summary):
    no_rows, summaries = np.zeros(0, np.int64), tabulate_summaries({0: summary}, 1)
    batch = FrameBatch(0, no_rows, no_rows, None, *summaries, np.ones(1, bool), None)
    return decode_summaries(grant.hint[None], batch).coverage


def test_wildcard_goes_to_the_most_valuable_prediction():
    encoded = get_busiest_view()
    indices, predictions = predict_tokens(encoded)
    predictions["priority"][7] = predictions["camera_priority"][7] = encode_priority(1.0)
    assert select_once(
        encoded, build_grant(1, encode_predictions(predictions.tolist()))
    ).indices == [indices[7]]


def test_wildcard_goes_to_a_token_without_a_prediction():
    encoded = get_busiest_view()
    indices, predictions = predict_tokens(encoded)
    points = predictions["x_m"] + 1j * predictions["y_m"]
    is_near = abs(points) < RankingWeights().novelty_range_m
    most_isolated = (is_near * np.sort(abs(points[:, None] - points))[:, 1]).argmax()
    grant = build_grant(1, encode_predictions(np.delete(predictions, most_isolated).tolist()))
    assert select_once(encoded, grant).indices == [indices[most_isolated]]


@settings(derandomize=True, deadline=None)
@given(
    position_m=st.tuples(st.floats(-600, 600), st.floats(-600, 600)),
    speed_m_s=st.floats(-31, 31),
    variance_m2=st.floats(0.01, 6),
    priority=st.integers(60, 200),
    excess=st.integers(0, 25),
)
def test_prediction_is_decoded_within_its_precision(
    position_m, speed_m_s, variance_m2, priority, excess
):
    row = *position_m, speed_m_s, variance_m2, priority, priority + excess
    [decoded] = decode_predictions(np.array(bytearray(encode_predictions([row]))))
    tolerance_m = max(*np.abs(position_m), 5.2) / 250
    assert (decoded["x_m"], decoded["y_m"]) == pytest.approx(position_m, abs=tolerance_m)
    assert decoded["radial_speed_m_s"] == pytest.approx(speed_m_s, abs=0.26)
    assert 0.6 < decoded["variance_m2"] / variance_m2 < 1.6
    assert abs(decoded["camera_priority"] - priority - excess) <= 1
    assert abs(decoded["priority"] - priority) <= 5


def test_summary_reports_ended_and_replaced_candidates():
    encoded, selector = get_busiest_view(), TokenSelector(load_cached_bundle("compact"))
    view = build_view(encoded)
    sent = selector.select_tokens(100, view, build_grant(10)).indices
    encoded.salience[sent[0]] = 0
    view.track_ids[sent[1]] += 1
    grant = build_grant(0, query_mask=np.bitwise_or.reduce(1 << sent))
    summary = selector.select_tokens(101, view, grant).summary
    coverage = decode_coverage(grant, summary)
    assert len(summary) == 3
    assert set(np.flatnonzero(coverage.absent_tokens)) == set(sent[:2])
    assert set(np.flatnonzero(coverage.is_token_alive)) == set(sent[2:])


@settings(derandomize=True, deadline=None)
@given(summary=st.binary(max_size=16), query_mask=st.integers(0, 2**63 - 1))
def test_summary_of_the_wrong_length_is_ignored(summary, query_mask):
    coverage = decode_coverage(build_grant(0, b"", query_mask), summary)
    is_valid = len(summary) == 1 + (query_mask.bit_count() + 7) // 8
    reported = coverage.absent_tokens + coverage.is_token_alive
    assert reported.sum() == is_valid * query_mask.bit_count()


@settings(derandomize=True, deadline=None)
@given(length=st.integers(0, 100), byte_limit=st.integers(53, 400), seed=st.integers(0, 1000))
def test_any_hint_gives_a_selection_within_the_grant(length, byte_limit, seed):
    hint = np.random.default_rng(seed).choice(np.array([0, 1, 2, 3, 128, 255], np.uint8), length)
    grant = build_grant(20, byte_limit=byte_limit)._replace(hint=hint)
    indices, rates, summary = select_once(get_busiest_view(), grant)
    assert len(set(indices)) == len(indices) <= 20
    assert compute_upload_wire_bytes(len(indices), rates.sum(), len(summary), 0) <= byte_limit


def test_unmatched_token_beyond_the_novelty_range_is_not_sent():
    encoded = get_busiest_view()
    indices, predictions = predict_tokens(encoded)
    is_near = np.hypot(predictions["x_m"], predictions["y_m"]) <= RankingWeights().novelty_range_m
    assert not is_near.all()
    assert set(select_once(encoded, build_grant(64)).indices) == set(indices[is_near])


@pytest.mark.parametrize(("value", "expected_count"), [(2.0, 8), (50.0, 9)])
def test_second_datagram_is_sent_only_if_its_tokens_pay_for_it(value, expected_count):
    encoded = get_busiest_view()
    _, predictions = predict_tokens(encoded)
    for rows, row_value in ((slice(8), 100.0), (8, value)):
        for field in ("priority", "camera_priority"):
            predictions[field][rows] = encode_priority(row_value)
    grant = build_grant(64, encode_predictions(predictions.tolist()), byte_limit=5000)
    grant.hint[: HINT_HEADER.itemsize].view(HINT_HEADER)["min_priority"] = encode_priority(1.0)
    assert len(select_once(encoded, grant._replace(wildcard_rate=128)).indices) == expected_count
