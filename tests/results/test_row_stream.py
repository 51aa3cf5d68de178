import asyncio

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.results.coverage import PROVISIONAL_BIT
from polefuse.results.packing import pack_abstain, pack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.row_records import iterate_records, parse_record
from polefuse.results.row_stream import render_record, split_outcome
from polefuse.results.row_types import ROW_DTYPES
from polefuse.results.schema import parse_result
from polefuse.results.tables import AbstainReason
from tests.support.outcomes import build_outcome

FRAME = 17_993_760_123


@settings(derandomize=True, max_examples=20, deadline=None)
@given(st.integers(0, 100), st.integers(1, 3000))
def test_records_render_the_same_json_for_any_chunk_size(seed, chunk_size):
    packed = pack_outcome(build_outcome(seed, intersection_count=4))
    body = b"".join(split_outcome(packed, FRAME).extract_contents().values())

    async def iterate_chunks():
        for start in range(0, len(body), chunk_size):
            yield body[start : start + chunk_size]

    async def render_stream():
        return [render_record(record) async for record in iterate_records(iterate_chunks())]

    assert asyncio.run(render_stream()) == list(render_results(packed, FRAME).values())


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.integers(0, 200), st.integers(0, 3), st.binary(max_size=3))
def test_damaged_record_is_rendered_or_raises_value_error(start, length, insertion):
    (prefixed,) = (
        split_outcome(pack_outcome(build_outcome(0, 1, 3, 5)), FRAME).extract_contents().values()
    )
    record = prefixed[4:]
    damaged = record[:start] + insertion + record[start + length :]
    try:
        parsed, rendered = parse_record(damaged), render_record(damaged)
    except ValueError:
        return
    assert rendered.startswith(b'{"intersection":%d,' % parsed.intersection)


def test_provisional_area_is_marked_in_json_and_in_records():
    outcome = build_outcome()
    outcome.is_incomplete[:] = False
    outcome.unobserved.user_masks[:] |= PROVISIONAL_BIT
    packed = pack_outcome(outcome)
    results = list(map(parse_result, render_results(packed, FRAME).values()))
    records = split_outcome(packed, FRAME).extract_contents().values()
    assert [parse_record(record[4:]) for record in records] == results
    flags = [item.unobserved_area_m.is_provisional for item in results if item.status == "result"]
    assert sum(flags) > 0 and not all(flags)


def test_rows_have_the_documented_layout_of_version_3():
    layouts = ["".join(dtype[name].char for name in dtype.names) for dtype in ROW_DTYPES]
    assert layouts == ["IBiHHHBBBHB", "IBHhhhhhBBBBbHHB", "IIBHHB", "IB", "BH", "IB", "hhhhB"]


@pytest.mark.parametrize("reason", AbstainReason)
def test_parsed_record_equals_parsed_json(reason):
    packed = (
        pack_abstain("ab", 0, np.arange(2), reason) if reason else pack_outcome(build_outcome())
    )
    records = split_outcome(packed, FRAME).extract_contents().values()
    expected = list(map(parse_result, render_results(packed, FRAME).values()))
    assert [parse_record(record[4:]) for record in records] == expected
