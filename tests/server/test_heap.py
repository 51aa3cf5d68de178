import math
import mmap
import resource
from types import SimpleNamespace

import numpy as np

from polefuse.server.runtime import heap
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


def test_huge_page_is_collapsed_again_only_after_a_split_or_a_trim(monkeypatch, tmp_path):
    absent_counts, collapsed = {1: 0, 2: 0, 3: 500}, []

    def read_residency(address, _, residency):
        residency.raw = bytes(absent_counts[address.value]).ljust(len(residency), b"\1")
        return 0

    def list_collapsed():
        collapsed.clear()
        heap.collapse_huge_pages(math.inf)
        return collapsed

    library = SimpleNamespace(
        mincore=read_residency,
        madvise=lambda address, *_: collapsed.append(address.value),
        malloc_trim=lambda _: 0,
    )
    (setting := tmp_path / "enabled").write_text("always [madvise] never")
    monkeypatch.setattr(heap, "_LIBC", library)
    monkeypatch.setattr(heap, "_HUGE_PAGE_SETTING", setting)
    monkeypatch.setattr(heap, "_collapsed_addresses", set())
    monkeypatch.setattr(heap, "_list_private_huge_pages", absent_counts.keys)
    assert list_collapsed() == [1, 2]
    assert list_collapsed() == []
    absent_counts[2] = 1
    assert list_collapsed() == [2]
    absent_counts[2] = 0
    heap.release_free_pages()
    assert list_collapsed() == [1, 2]


def test_working_arrays_of_a_replica_are_contiguous():
    for replica in start_cluster().replicas.values():
        arrays = replica.list_working_arrays()
        assert arrays and all(array.flags.c_contiguous for array in arrays)
