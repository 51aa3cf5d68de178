"""Operations across lanes, on record fields and on triangles, against NumPy."""

import numba
import numpy as np
import pytest

from polefuse.simd.arrays import load_vector, store_vector
from polefuse.simd.blocks import load_rows, store_block
from polefuse.simd.lanes import (
    add_pair_products,
    count_bits,
    find_largest_lane,
    gather_field,
    get_lane,
    load_mask,
    prefetch_record,
    scatter_field,
)
from polefuse.simd.triangles import add_outer_product
from polefuse.simd.vectors import LANE_COUNT, get_lane_indices, pack_mask

RECORD_DTYPE = np.dtype([("flag", np.bool_), ("counts", np.int16, 3), ("weight", np.float32)])


@pytest.mark.parametrize("dtype", [np.int32, np.float32])
def test_lanes_are_extracted_and_reduced(dtype):
    @numba.njit
    def reduce_values(values, flags):
        vector, mask = load_vector(values, 0), pack_mask(load_mask(flags, 1))
        return get_lane(vector, 5), find_largest_lane(vector), mask, count_bits(mask)

    values = -3 - np.random.default_rng(0).permutation(LANE_COUNT).astype(dtype)
    assert reduce_values(values, np.arange(20) % 4 == 1) == (values[5], -3, 0x1111, 4)


def test_pair_products_of_signed_halves_are_added():
    @numba.njit
    def add_products(total, first, second):
        vectors = load_vector(total, 0), load_vector(first, 0), load_vector(second, 0)
        store_vector(total, 0, add_pair_products(*vectors))

    halves = np.random.default_rng(0).integers(-32767, 32767, (2, 2 * LANE_COUNT), np.int16)
    total = np.arange(LANE_COUNT, dtype=np.int32)
    expected = total + halves.astype(int).prod(axis=0).reshape(-1, 2).sum(axis=1)
    add_products(total, *halves.view(np.int32))
    assert total.tolist() == expected.tolist()


@numba.njit(boundscheck=True)
def update_fields(records, first_row):
    rows, columns = first_row + 2 * get_lane_indices(), get_lane_indices() & 1
    prefetch_record(records, 2**40, 128)
    counts = gather_field(records, rows, "counts", columns)
    scatter_field(records, rows, "weight", 0, gather_field(records, rows, "weight", 0) + counts)
    scatter_field(records, rows, "flag", 0, counts < 0)


def test_fields_of_unaligned_records_are_gathered_and_scattered():
    records = np.zeros(2 * LANE_COUNT, RECORD_DTYPE)
    records["counts"] = np.random.default_rng(0).integers(-9, 9, (len(records), 3))
    records["weight"] = 0.5
    expected, counts = records.copy(), records["counts"][1::2]
    counts = counts[np.arange(LANE_COUNT), np.arange(LANE_COUNT) % 2]
    expected["weight"][1::2], expected["flag"][1::2] = 0.5 + counts, counts < 0
    update_fields(records, 1)
    assert records.tobytes() == expected.tobytes()
    with pytest.raises(IndexError):
        update_fields(records, 2)


def test_outer_product_is_added_to_a_triangle():
    @numba.njit
    def add_products(triangles, values):
        block = load_rows(triangles, get_lane_indices(), 6)
        add_outer_product(block, load_rows(values, get_lane_indices(), 3), -2.0)
        store_block(triangles, get_lane_indices(), block)

    values = np.random.default_rng(0).normal(size=(LANE_COUNT, 3)).astype(np.float32)
    triangles, (rows, columns) = np.ones((LANE_COUNT, 6), np.float32), np.tril_indices(3)
    add_products(triangles, values)
    np.testing.assert_allclose(triangles, 1 - 2 * values[:, rows] * values[:, columns], atol=1e-5)
