"""Keeps a worker's resident memory near its live memory. See journal/worker-memory.md.

NumPy and malloc cache small blocks indefinitely. Those split the space that large temporary
buffers have freed, so the heap grows, and malloc by itself returns only the heap's end.
"""

import ctypes
from typing import Final

_LIBC: Final = ctypes.CDLL(None)
_IS_GLIBC: Final = hasattr(_LIBC, "gnu_get_libc_version")
_M_ARENA_MAX: Final = -8


def use_single_arena() -> None:
    """Make the threads that start later share one heap; under the GIL they do not contend."""
    if _IS_GLIBC:
        _LIBC.mallopt(_M_ARENA_MAX, 1)


def release_free_pages() -> None:
    """Return the heap's unused pages to the kernel, which takes 1 to 2 ms."""
    if _IS_GLIBC:
        _LIBC.malloc_trim(ctypes.c_size_t(0))
