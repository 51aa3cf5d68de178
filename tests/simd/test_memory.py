import numba
import numpy as np
import pytest

from polefuse.jit import nonallocating_kernel
from polefuse.simd.memory import copy_memory, view_buffer


def copy_rows(source, target, offset):
    return copy_memory(source, target, offset)


@nonallocating_kernel
def add_words(source, target):
    words, sums = view_buffer(source, np.int64), view_buffer(target, np.int64)
    for index, word in enumerate(words):
        sums[index] += word
    return len(words)


def test_copy_takes_the_bytes_of_records_and_may_overlap():
    copy = numba.njit(copy_rows)
    content = np.arange(12, dtype=np.uint8)
    assert copy(content[:6].view([("a", "u1"), ("b", "<u2")]), content, 2) == 8
    assert content.tolist() == [0, 1, 0, 1, 2, 3, 4, 5, 8, 9, 10, 11]


@pytest.mark.parametrize("offset", [-1, 3, 9])
def test_bounds_check_refuses_a_copy_past_either_end(offset):
    copy, target = numba.njit(copy_rows, boundscheck=True), np.zeros(8, np.uint8)
    assert copy(np.ones(3, np.uint16), target, 2) == 8
    with pytest.raises(IndexError):
        copy(np.ones(3, np.uint16), target, offset)


def test_kernel_without_allocation_reads_and_writes_buffers():
    target = bytearray(np.array([1, 2]).tobytes())
    assert add_words(np.array([10, -20]).tobytes(), target) == 2
    assert np.frombuffer(target, np.int64).tolist() == [11, -18]
