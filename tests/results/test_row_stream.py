import asyncio

from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.results.packing import pack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.row_stream import iterate_records, render_record, split_rows
from polefuse.results.rows import decode_rows
from tests.results.outcomes import build_outcome

FRAME = 17_993_760_123


@settings(derandomize=True, max_examples=20, deadline=None)
@given(st.integers(0, 100), st.integers(1, 3000))
def test_records_render_the_same_json_for_any_chunk_size(seed, chunk_size):
    packed = pack_outcome(build_outcome(seed, intersection_count=4))
    body = b"".join(split_rows(decode_rows(packed), FRAME).values())

    async def iterate_chunks():
        for start in range(0, len(body), chunk_size):
            yield body[start : start + chunk_size]

    async def render_stream():
        return [render_record(record) async for record in iterate_records(iterate_chunks())]

    assert asyncio.run(render_stream()) == list(render_results(packed, FRAME).values())


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.integers(0, 200), st.integers(0, 3), st.binary(max_size=3))
def test_damaged_record_is_rendered_or_raises_value_error(start, length, insertion):
    (prefixed,) = split_rows(decode_rows(pack_outcome(build_outcome(0, 1, 3, 5))), FRAME).values()
    record = prefixed[4:]
    try:
        result = render_record(record[:start] + insertion + record[start + length :])
    except ValueError:
        return
    assert result.startswith(b'{"intersection":')
