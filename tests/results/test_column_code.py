import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from polefuse.results.column_code import describe_fields, encode_tables
from polefuse.results.packing import pack_outcome
from polefuse.results.row_types import ROW_DTYPES, OutcomeRows
from polefuse.results.rows import decode_rows, encode_rows
from tests.support.outcomes import build_outcome


def assert_round_trip(tables):
    packed = encode_rows(OutcomeRows("ab", 5, *tables))
    for actual, expected in zip(decode_rows(packed)[2:], tables, strict=True):
        assert actual.tolist() == expected.tolist()
    return packed


@settings(derandomize=True, max_examples=60, deadline=None)
@given(st.tuples(*(arrays(dtype, st.integers(0, 40)) for dtype in ROW_DTYPES)))
def test_tables_with_extreme_outliers_decode_exactly(tables):
    assert_round_trip(tables)


@pytest.mark.parametrize("row_count", [1, 2, 3, 500])
def test_incompressible_tables_grow_only_by_their_headers(row_count):
    generator = np.random.default_rng(row_count)
    tables = [
        generator.integers(0, 256, row_count * dtype.itemsize, np.uint8).view(dtype)
        for dtype in ROW_DTYPES
    ]
    assert len(assert_round_trip(tables)) < sum(table.nbytes for table in tables) + 240


def test_words_do_not_depend_on_uninitialized_memory():
    fields = describe_fields([np.dtype([("value", "u1")])])
    for row_count in range(64):
        content, results = np.frombuffer(bytes(range(row_count)), np.uint8), []
        for fill_value in (0, 2**64 - 1):
            words = np.full(20, fill_value, np.uint64)
            word_count = encode_tables(content, fields, (row_count, *[0] * 6), words)
            results.append(words[:word_count].tolist())
        assert results[0] == results[1]


def test_any_changed_byte_or_truncation_is_refused():
    packed = pack_outcome(build_outcome(intersection_count=1))
    for position in range(len(packed)):
        damaged = bytearray(packed)
        damaged[position] ^= 0x10
        with pytest.raises(ValueError, match=r"checksum|version"):
            decode_rows(bytes(damaged))
        with pytest.raises(ValueError, match="bytes"):
            decode_rows(packed[:position])
