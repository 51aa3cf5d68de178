"""Keeps a worker's resident memory near its live memory. See journal/worker-memory.md.

NumPy and malloc cache small blocks indefinitely. Those split the space that large temporary
buffers have freed, so the heap grows, and malloc by itself returns only the heap's end.
"""

import contextlib
import ctypes
import itertools
import math
import mmap
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Final

from numpy.typing import NDArray

_LIBC: Final = ctypes.CDLL(None)
_IS_GLIBC: Final = hasattr(_LIBC, "gnu_get_libc_version")
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MADV_POPULATE_WRITE, _MADV_COLLAPSE = 23, 25
_HUGE_PAGE_BYTES: Final = 2 << 20
_HUGE_PAGE_SETTING: Final = Path("/sys/kernel/mm/transparent_hugepage/enabled")
# The kernel may have to compact fragmented memory first.
_COLLAPSE_TIMEOUT_S: Final = 0.3
# Replicas allocate their state in the first seconds, and touch more of it after a takeover.
_FIRST_INTERVALS_S, _INTERVAL_S = (2, 4, 12), 30
# A trim splits the huge pages around all free space, so it is rare.
_INTERVALS_PER_TRIM: Final = 10
_BACKGROUND_PAUSE_FACTOR: Final = 20
# Other threads cannot map memory during a call, which takes about 0.3 ms for this size.
_POPULATED_BYTES_PER_CALL: Final = 256 << 10
_POPULATION_PAUSE_S: Final = 0.003
_RELEASE_DELAY_S: Final = 1.0
_ALLOCATION_LOCK: Final = threading.Lock()
# Since the latest trim. Repeating the call for such a page would still interrupt every core.
_collapsed_addresses: Final[set[int]] = set()
os.register_at_fork(after_in_child=_collapsed_addresses.clear)


def use_single_arena() -> None:
    """Make the threads that start later share one heap; under the GIL they do not contend."""
    if _IS_GLIBC:
        _LIBC.mallopt(_M_ARENA_MAX, 1)


def keep_large_blocks() -> None:
    """Make malloc reuse freed blocks of up to 32 MiB, whose pages would otherwise fault again."""
    if _IS_GLIBC:
        _LIBC.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        _LIBC.mallopt(_M_TRIM_THRESHOLD, 256 << 20)


def _list_private_huge_pages() -> Iterator[int]:
    """Yield the address of each aligned huge page within the private, anonymous mappings."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, permissions, _, _, inode, *_ = line.split()
        if (permissions, inode) == (b"rw-p", b"0"):
            start, stop = (int(text, 16) for text in addresses.split(b"-"))
            first = start + -start % _HUGE_PAGE_BYTES
            yield from range(first, stop - _HUGE_PAGE_BYTES + 1, _HUGE_PAGE_BYTES)


def collapse_huge_pages(timeout_s: float = _COLLAPSE_TIMEOUT_S, pause_factor: float = 0) -> None:
    """Back the memory that is mostly resident with huge pages, where Linux 6.1 or later allows.

    It saves 5 to 10% of the CPU time, and unshares the pages that fork inherited. Each page takes
    about 2 ms, which is followed by a pause of pause_factor times as long.
    """
    residency = ctypes.create_string_buffer(_HUGE_PAGE_BYTES // mmap.PAGESIZE)
    deadline_s = time.monotonic() + timeout_s
    with contextlib.suppress(OSError):
        is_enabled = "[never]" not in _HUGE_PAGE_SETTING.read_text()
        for address in _list_private_huge_pages():
            if not is_enabled or time.monotonic() > deadline_s:
                return
            page = ctypes.c_void_p(address), ctypes.c_size_t(_HUGE_PAGE_BYTES)
            if _LIBC.mincore(*page, residency):
                continue
            if absent_count := residency.raw.count(0):
                _collapsed_addresses.discard(address)
            if 2 * absent_count < len(residency) and address not in _collapsed_addresses:
                start_s = time.thread_time()
                if not _LIBC.madvise(*page, _MADV_COLLAPSE):
                    _collapsed_addresses.add(address)
                time.sleep(pause_factor * (time.thread_time() - start_s))


def populate_pages(arrays: Iterable[NDArray[Any]]) -> None:
    """Make the contiguous arrays resident without changing them, on Linux 5.14 or later.

    Other threads may use them meanwhile. See journal/first-takeover.md.
    """
    for array in filter(len, arrays):
        start, stop = array.ctypes.data, array.ctypes.data + array.nbytes
        for address in range(start - start % mmap.PAGESIZE, stop, _POPULATED_BYTES_PER_CALL):
            size = ctypes.c_size_t(min(_POPULATED_BYTES_PER_CALL, stop - address))
            _LIBC.madvise(ctypes.c_void_p(address), size, _MADV_POPULATE_WRITE)
            time.sleep(_POPULATION_PAUSE_S)


def start_population(arrays: Iterable[NDArray[Any]]) -> None:
    """Run populate_pages in a thread. The loop's executor must stay free for disk work."""
    threading.Thread(target=populate_pages, args=(arrays,), name="POPULATE", daemon=True).start()


def start_allocation(allocate_arrays: Callable[[], Iterable[NDArray[Any]]]) -> None:
    """Run allocate_arrays in a thread, and then populate_pages on its result.

    The calls of a worker run in turn and take half of the time, since they compete for the GIL.
    """

    def allocate_and_populate() -> None:
        with _ALLOCATION_LOCK:
            start_s = time.thread_time()
            arrays = allocate_arrays()
            time.sleep(time.thread_time() - start_s)
        populate_pages(arrays)

    threading.Thread(target=allocate_and_populate, name="ALLOCATE", daemon=True).start()


def release_in_thread(value: object) -> None:
    """Hold value for _RELEASE_DELAY_S, so that a thread unmaps its memory instead of the caller."""
    values = [value]

    def release_value() -> None:
        time.sleep(_RELEASE_DELAY_S)
        values.clear()
        release_free_pages()

    threading.Thread(target=release_value, name="RELEASE", daemon=True).start()


def release_free_pages() -> None:
    """Return the heap's unused pages to the kernel, which takes 1 to 2 ms."""
    if _IS_GLIBC:
        _LIBC.malloc_trim(ctypes.c_size_t(0))
    _collapsed_addresses.clear()


def start_heap_maintenance() -> None:
    """Start a thread that keeps the memory in huge pages, and releases what a burst has freed."""

    def maintain_forever() -> None:
        intervals_s = itertools.chain(_FIRST_INTERVALS_S, itertools.repeat(_INTERVAL_S))
        for count, interval_s in enumerate(intervals_s, 1):
            time.sleep(interval_s)
            if count % _INTERVALS_PER_TRIM == 0:
                release_free_pages()
            collapse_huge_pages(math.inf, _BACKGROUND_PAUSE_FACTOR)

    threading.Thread(target=maintain_forever, name="HEAP", daemon=True).start()
