"""Keeps a worker's resident memory near its live memory. See journal/worker-memory.md.

NumPy and malloc cache small blocks indefinitely. Those split the space that large temporary
buffers have freed, so the heap grows, and malloc by itself returns only the heap's end.
"""

import contextlib
import ctypes
import mmap
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Final

_LIBC: Final = ctypes.CDLL(None)
_IS_GLIBC: Final = hasattr(_LIBC, "gnu_get_libc_version")
_M_MMAP_THRESHOLD, _M_ARENA_MAX = -3, -8
_MADV_COLLAPSE: Final = 25
_HUGE_PAGE_BYTES: Final = 2 << 20
_HUGE_PAGE_SETTING: Final = Path("/sys/kernel/mm/transparent_hugepage/enabled")
# The kernel may have to compact fragmented memory first.
_COLLAPSE_TIMEOUT_S: Final = 0.3


def use_single_arena() -> None:
    """Make the threads that start later share one heap; under the GIL they do not contend."""
    if _IS_GLIBC:
        _LIBC.mallopt(_M_ARENA_MAX, 1)


def map_large_blocks() -> None:
    """Make malloc return each freed block from 1 MiB to the kernel, at the cost of page faults."""
    if _IS_GLIBC:
        _LIBC.mallopt(_M_MMAP_THRESHOLD, 1 << 20)


def _list_private_huge_pages() -> Iterator[int]:
    """Yield the address of each aligned huge page within the private, anonymous mappings."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, permissions, _, _, inode, *_ = line.split()
        if (permissions, inode) == (b"rw-p", b"0"):
            start, stop = (int(text, 16) for text in addresses.split(b"-"))
            first = start + -start % _HUGE_PAGE_BYTES
            yield from range(first, stop - _HUGE_PAGE_BYTES + 1, _HUGE_PAGE_BYTES)


def collapse_huge_pages() -> None:
    """Back the memory that is mostly resident with huge pages, where Linux 6.1 or later allows.

    It saves about 3% of the CPU time, takes 0.13 s, and unshares the pages that fork inherited.
    """
    residency = ctypes.create_string_buffer(_HUGE_PAGE_BYTES // mmap.PAGESIZE)
    deadline_s = time.monotonic() + _COLLAPSE_TIMEOUT_S
    with contextlib.suppress(OSError):
        is_enabled = "[never]" not in _HUGE_PAGE_SETTING.read_text()
        for address in _list_private_huge_pages():
            if not is_enabled or time.monotonic() > deadline_s:
                return
            page = ctypes.c_void_p(address), ctypes.c_size_t(_HUGE_PAGE_BYTES)
            if not _LIBC.mincore(*page, residency) and 2 * residency.raw.count(0) < len(residency):
                _LIBC.madvise(*page, _MADV_COLLAPSE)


def release_free_pages() -> None:
    """Return the heap's unused pages to the kernel, which takes 1 to 2 ms."""
    if _IS_GLIBC:
        _LIBC.malloc_trim(ctypes.c_size_t(0))
