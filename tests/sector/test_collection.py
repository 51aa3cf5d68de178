import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.sector.collection import FrameCollection
from polefuse.sector.frame_plan import FramePlan
from polefuse.wire.plan import allocate_plan
from polefuse.wire.reassembly import pack_log_entry
from polefuse.wire.sizes import PROTECTION_NONE, PROTECTION_REPEAT
from polefuse.wire.upload import list_uploads
from tests.support.wire.bodies import NO_NAMED_TOKENS, pack_bodies

PLAN = allocate_plan(1)
PLAN.byte_limits[:], PLAN.wildcard_counts[:], PLAN.wildcard_rates[:] = 6000, 10, 256


def collect_uploads(uploads, trailing_bytes=b""):
    collection = FrameCollection(0, 0, FramePlan((0,), 0), 0)
    collection.log += b"".join(map(pack_log_entry, uploads)) + trailing_bytes
    return collection.take_batch(PLAN)


@pytest.mark.parametrize(
    ("protection", "lost_positions", "expected_indices"),
    [
        (PROTECTION_NONE, [], range(10)),
        (PROTECTION_NONE, [2], range(8)),
        (PROTECTION_REPEAT, [], range(10)),
        (PROTECTION_REPEAT, [0], range(10)),
        (PROTECTION_REPEAT, [1, 2], range(4)),
    ],
)
def test_tokens_are_recovered_in_any_arrival_order(protection, lost_positions, expected_indices):
    uploads = list_uploads(
        0, pack_bodies(range(10), NO_NAMED_TOKENS, (10, 256), b"sum"), protection
    )
    delivered = [item for position, item in enumerate(uploads) if position not in lost_positions]
    for ordering in itertools.permutations(delivered):
        batch = collect_uploads(ordering * 2)
        assert sorted(batch.token_indices) == list(expected_indices)
        assert batch.log[batch.payload_offsets + 255].tolist() == batch.token_indices.tolist()
        assert batch.summaries[0, : batch.summary_lengths[0]].tobytes() == b"sum"
        assert batch.is_complete[0] == (len(expected_indices) == 10)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.lists(
        st.tuples(
            st.just(0),
            st.sampled_from([0, 1, 2, 59, 60, 62, 63]),
            st.booleans(),
            st.lists(st.sampled_from([0, 1, 2, 255]), min_size=1, max_size=8).map(bytes),
        )
    )
)
def test_authentic_uploads_with_arbitrary_content_yield_no_tokens(uploads):
    batch = collect_uploads(uploads)
    assert len(batch.rates) == 0
    assert len(batch.arrivals.ordinals) == len({upload[1] for upload in uploads})


@pytest.mark.parametrize(("pole_row", "end"), [(1, None), (0, -1), (0, 5)])
def test_log_ends_before_an_entry_that_is_out_of_range_or_truncated(pole_row, end):
    invalid_entry = pack_log_entry((pole_row, 1, True, b"\0"))[:end]
    assert collect_uploads([(0, 0, True, b"\0")], invalid_entry).arrivals.ordinals.tolist() == [0]
