import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.accuracy.replay import get_grant, tabulate_summaries
from polefuse.planner.hints import (
    HINT_HEADER,
    RANK_BY_VALUE,
    choose_base_priority,
    encode_priority,
    write_level,
)
from polefuse.planner.observations import FrameBatch
from polefuse.planner.summaries import decode_summaries
from polefuse.pole.selection import TokenSelector
from polefuse.pole.tracker import TOKEN, TOKEN_SOURCE, TrackedView
from polefuse.pole.tracks import NO_ROW
from polefuse.wire.plan import allocate_plan
from polefuse.wire.sizes import compute_upload_wire_bytes

TOKEN_COUNT = 20
PRICE = 0.015


def build_view():
    """Return TOKEN_COUNT equal tokens."""
    tokens = np.ones(64, TOKEN)
    tokens["range_m"], tokens["position_m"], tokens["view_count"] = 20, 20, 30
    tokens["confidence"], tokens["class_probabilities"] = 0.9, (0.96, 0.01, 0.01, 0.01, 0.01)
    tokens["source_row"][TOKEN_COUNT:] = NO_ROW
    return TrackedView(np.zeros((64, 128), np.uint16), tokens, np.zeros(64, TOKEN_SOURCE))


def build_grant(wildcard_count, values=(), byte_limit=1000, **header_fields):
    """values are those of the first token indices, relative to PRICE."""
    header = np.zeros(1, HINT_HEADER)
    header["ranking"], header["max_range_m"] = RANK_BY_VALUE, 100
    header["query_mask"] = 2 ** len(values) - 1
    for name, value in header_fields.items():
        header[name] = value
    header["base_priority"] = base_priority = choose_base_priority(PRICE)
    hint = np.array([*header.tobytes(), *bytes((len(values) + 1) // 2)], np.uint8)
    for position, value in enumerate(values):
        write_level(hint, position, PRICE * value, base_priority)
    return get_grant(allocate_plan(1), 0)._replace(
        byte_limit=byte_limit, wildcard_count=wildcard_count, wildcard_rate=4, hint=hint
    )


def create_selector():
    """Return a selector that has sent every token of build_view in frame 100."""
    selector = TokenSelector()
    assert len(selector.select_tokens(100, build_view(), build_grant(64)).indices) == TOKEN_COUNT
    return selector


def select_indices(view, grant):
    return create_selector().select_tokens(101, view, grant).indices.tolist()


def decode_coverage(grant, summary):
    no_rows, summaries = np.zeros(0, np.int64), tabulate_summaries({0: summary}, 1)
    batch = FrameBatch(0, no_rows, no_rows, None, *summaries, np.ones(1, bool), None)
    return decode_summaries(grant.hint[None], batch, np.zeros((1, 64), bool)).coverage


def test_wildcards_go_to_the_highest_priorities():
    values = np.full(TOKEN_COUNT, 0.01)
    values[[7, 3]] = 1.0, 0.5
    assert select_indices(build_view(), build_grant(2, values)) == [7, 3]


def test_new_track_does_not_inherit_the_low_priority_of_its_index():
    view = build_view()
    view.tokens["track_id"][11] += 1
    assert select_indices(view, build_grant(1, [0.01] * TOKEN_COUNT)) == [11]


def test_token_whose_speed_has_changed_is_preferred():
    view = build_view()
    view.tokens["radial_speed_m_s"][5] += 2
    assert select_indices(view, build_grant(1, [0.01] * TOKEN_COUNT)) == [5]


def test_priority_of_a_window_sets_how_often_a_token_is_sent():
    selector, values = create_selector(), np.geomspace(30, 0.03, TOKEN_COUNT)
    grant = build_grant(64, values, min_priority=encode_priority(PRICE))
    sent = [selector.select_tokens(frame, build_view(), grant).indices for frame in range(101, 113)]
    counts = np.bincount(np.concatenate(sent), minlength=TOKEN_COUNT)
    assert counts[0] == 12 and counts[-1] <= 1
    assert (np.diff(counts) <= 0).all() and len(set(counts)) >= 4


@pytest.mark.parametrize(("field", "value"), [("range_m", 101), ("variance_m2", np.inf)])
def test_token_out_of_range_or_without_a_position_is_not_sent(field, value):
    view = build_view()
    view.tokens[field][4] = value
    assert set(select_indices(view, build_grant(64))) == set(range(TOKEN_COUNT)) - {4}


def test_summary_reports_ended_and_replaced_candidates():
    view, grant = build_view(), build_grant(0, [1.0] * 10)
    view.tokens["source_row"][0] = NO_ROW
    view.tokens["track_id"][1] += 1
    summary = create_selector().select_tokens(101, view, grant).summary
    coverage = decode_coverage(grant, summary)
    assert len(summary) == 3
    assert set(np.flatnonzero(coverage.absent_tokens)) == {0, 1}
    assert set(np.flatnonzero(coverage.is_token_alive)) == set(range(2, 10))


@settings(derandomize=True, deadline=None)
@given(summary=st.binary(max_size=16), query_mask=st.integers(0, 2**63 - 1))
def test_summary_of_the_wrong_length_is_ignored(summary, query_mask):
    coverage = decode_coverage(build_grant(0, query_mask=query_mask), summary)
    is_valid = len(summary) == 1 + (query_mask.bit_count() + 7) // 8
    reported = coverage.absent_tokens + coverage.is_token_alive
    assert reported.sum() == is_valid * query_mask.bit_count()


@settings(derandomize=True, deadline=None)
@given(length=st.integers(0, 100), byte_limit=st.integers(54, 400), seed=st.integers(0, 1000))
def test_any_hint_gives_a_selection_within_the_grant(length, byte_limit, seed):
    hint = np.random.default_rng(seed).choice(np.array([0, 1, 2, 3, 128, 255], np.uint8), length)
    grant = build_grant(10, byte_limit=byte_limit)._replace(hint=hint)
    indices, rates, summary = create_selector().select_tokens(101, build_view(), grant)
    assert len(set(indices)) == len(indices) <= 10
    assert compute_upload_wire_bytes(len(indices), rates.sum(), len(summary), 0, 0) <= byte_limit


@pytest.mark.parametrize(("value", "expected_count"), [(3.0, 8), (50.0, 11)])
def test_second_datagram_is_sent_only_if_its_tokens_pay_for_it(value, expected_count):
    values = [100.0] * 8 + [value] * 3 + [1e-4] * (TOKEN_COUNT - 11)
    grant = build_grant(64, values, byte_limit=5000, min_priority=encode_priority(PRICE))
    assert len(select_indices(build_view(), grant._replace(wildcard_rate=128))) == expected_count
