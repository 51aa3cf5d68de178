import mmap
import resource

import numpy as np

from polefuse.server.runtime.heap import populate_pages
from tests.support.sector_cluster import start_cluster

PAGE_COUNT = 300


def count_page_faults():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt


def test_populated_array_keeps_its_content_and_takes_writes_without_page_faults():
    pages = mmap.mmap(-1, 2 * PAGE_COUNT * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    pages.madvise(mmap.MADV_NOHUGEPAGE)
    populated, other = np.split(np.frombuffer(pages, np.uint8), 2)
    populated[5000] = 7
    populate_pages([populated[3:-3], other[:0]])
    assert np.flatnonzero(populated).tolist() == [5000]
    fault_counts = []
    for array in (populated, other):
        start_count = count_page_faults()
        array[:] = 1
        fault_counts.append(count_page_faults() - start_count)
    assert fault_counts[0] < PAGE_COUNT // 10 and fault_counts[1] >= PAGE_COUNT


def test_working_arrays_of_a_replica_are_contiguous():
    for replica in start_cluster().replicas.values():
        arrays = replica.list_working_arrays()
        assert arrays and all(array.flags.c_contiguous for array in arrays)
