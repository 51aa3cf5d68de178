"""Vectors and blocks against NumPy."""

import numba
import numpy as np
import pytest
from numba.core.errors import TypingError

from polefuse.simd import transposition
from polefuse.simd.arrays import (
    allocate_aligned,
    gather_vector,
    get_block_rows,
    load_short_array,
    load_vector,
    prefetch_rows,
    scatter_vector,
    store_short_array,
    store_vector,
)
from polefuse.simd.blocks import allocate_rows, load_fields, load_rows, store_block
from polefuse.simd.functions import compute_angle, compute_direction, compute_exp, compute_log
from polefuse.simd.vectors import (
    LANE_COUNT,
    convert_to_int32,
    find_lowest_bit,
    get_lane_indices,
    pack_mask,
    select_lanes,
    sum_lanes,
)

INNER_DTYPE = np.dtype([("weight", np.float32), ("counts", np.int32, 3)])
RECORD_DTYPE = np.dtype(
    [("key", np.int64), ("inner", INNER_DTYPE), ("values", np.float32, 19), ("flags", "B", 4)]
)
RESULT_COUNT = 8


@numba.njit
def evaluate_functions(first, second, out):
    for start in range(0, len(first), LANE_COUNT):
        rows, results = get_block_rows(start, len(first)), allocate_rows(RESULT_COUNT)
        x, y = gather_vector(first, rows), gather_vector(second, rows)
        results[0], results[1] = compute_direction(x)
        results[2], results[3] = compute_angle(x, y), compute_log(abs(x) + 1e-3)
        results[4] = compute_exp(x)
        results[5] = select_lanes((x > 0) & ~(y > 0), min(x, 2), max(-y, x) / 3) ** 2
        results[6] = convert_to_int32(abs(x)) << 3 >> 1 ^ rows & 7
        results[7] = (x < y) + 2 * (x == y)
        store_block(out, rows, results)


@pytest.mark.parametrize("count", [1, 15, 16, 17, 5000])
def test_operators_and_functions_match_numpy(count):
    inputs = np.random.default_rng(0).uniform(-7, 7, (2, count)).astype(np.float32)
    inputs[0, ::5], inputs[1, ::7] = 0, 0
    actual = np.full((count + 1, RESULT_COUNT), -1, np.float32)
    evaluate_functions(*inputs, actual)
    x, y = inputs.astype(float)
    expected = [np.cos(x), np.sin(x), np.arctan2(y, x), np.log(abs(x) + 1e-3), np.exp(x)]
    expected.append(np.where((x > 0) & (y <= 0), x.clip(max=2), np.maximum(-y, x) / 3) ** 2)
    expected += [4 * abs(x).astype(int) ^ np.arange(count) % 8, (x < y) + 2 * (x == y)]
    np.testing.assert_allclose(actual[:-1].T, expected, rtol=1e-6, atol=1e-6)
    assert (actual[-1] == -1).all()


@numba.njit
def update_records(records, indices):
    for start in range(0, len(indices), LANE_COUNT):
        rows = gather_vector(indices, get_block_rows(start, len(indices)))
        block = load_fields(records, rows, "inner", "values")
        block.inner.counts[2] += 1
        block.values[18] += block.inner.weight
        store_block(records, rows, block)


def test_stored_block_changes_only_its_rows_and_fields():
    generator, records = np.random.default_rng(0), allocate_aligned(100, RECORD_DTYPE)
    records.view(np.float32)[:] = generator.random(records.nbytes // 4)
    indices, expected = generator.permutation(100)[:37], records.copy()
    expected["inner"]["counts"][indices, 2] += 1
    expected["values"][indices, 18] += expected["inner"]["weight"][indices]
    update_records(records, indices)
    assert records.tobytes() == expected.tobytes()
    assert records.ctypes.data % 64 == 0


def test_field_outside_the_loaded_range_does_not_compile():
    @numba.njit
    def read_values(records):
        return sum_lanes(load_fields(records, get_lane_indices(), "inner", "inner").values[0])

    with pytest.raises(TypingError, match="Unknown attribute 'values'"):
        read_values(np.zeros(LANE_COUNT, RECORD_DTYPE))


def test_reductions_of_a_loaded_vector():
    @numba.njit
    def reduce_values(values):
        prefetch_rows(values, 2**40, 3)
        vector = load_vector(values, 1)
        return sum_lanes(vector), pack_mask(vector > 3), find_lowest_bit(pack_mask(vector > 99))

    assert reduce_values(np.arange(-1, 20, dtype=np.int16)) == (120, 0xFFF0, 64)


@pytest.mark.parametrize(
    "access_lanes",
    [
        lambda array, start: sum_lanes(load_vector(array, start)),
        lambda array, start: store_vector(array, start, load_vector(array, 0)),
        lambda array, start: sum_lanes(gather_vector(array, start + get_lane_indices())),
        lambda array, start: scatter_vector(
            array, start + get_lane_indices(), load_vector(array, 0)
        ),
        lambda array, start: sum_lanes(load_rows(array, start + get_lane_indices(), 1)[0]),
    ],
)
def test_bounds_check_covers_every_lane(access_lanes):
    function = numba.njit(boundscheck=True)(access_lanes)
    # The view's base is longer on both sides, so an unchecked access is harmless.
    array = np.ones((3 * LANE_COUNT, 1), np.float32)[LANE_COUNT : 2 * LANE_COUNT]
    function(array, 0)
    for start in (-1, 1):
        with pytest.raises(IndexError):
            function(array, start)


@pytest.mark.parametrize("is_one_register", [False, True])
@pytest.mark.parametrize("width", [3, 4, 7, 16, 21])
def test_rows_are_transposed_with_each_register_width(monkeypatch, is_one_register, width):
    monkeypatch.setattr(transposition, "IS_VECTOR_ONE_REGISTER", is_one_register)

    @numba.njit
    def swap_columns(matrix, rows, columns):
        block = load_rows(matrix, load_vector(rows, 0), width)
        for column in range(width):
            store_vector(columns, column * LANE_COUNT, block[column])
            block[column] = -block[column]
        store_block(matrix, load_vector(rows, 0), block)

    matrix = np.arange(40 * width, dtype=np.float32).reshape(-1, width)
    rows = np.random.default_rng(0).permutation(len(matrix))[:LANE_COUNT].astype(np.int32)
    expected, columns = matrix.copy(), np.zeros((width, LANE_COUNT), np.float32)
    swap_columns(matrix, rows, columns)
    assert columns.tolist() == expected[rows].T.tolist()
    expected[rows] *= -1
    assert matrix.tolist() == expected.tolist()


def test_short_array_is_padded_with_zeros_and_stored_within_its_field():
    @numba.njit
    def increment_values(records):
        vector = load_short_array(records[0].values)
        store_short_array(records[0].values, vector + 1)
        return sum_lanes(vector)

    records = np.array([([1, 2, 3], 9)], [("values", np.float32, 3), ("next", np.float32)])
    assert increment_values(records) == 6
    assert records.view(np.float32).tolist() == [2, 3, 4, 9]
