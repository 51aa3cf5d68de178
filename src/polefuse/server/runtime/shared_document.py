"""A large, immutable document that the processes of a node share instead of copying."""

import ctypes
import mmap
import os
import weakref
from typing import Final

_MFD_CLOEXEC: Final = 1
# Interpreters that were built against an old C library, such as conda's, lack os.memfd_create.
_memfd_create: Final = ctypes.CDLL(None, use_errno=True).memfd_create


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new file that exists only in memory."""
    descriptor: int = _memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


class SharedDocument:
    """Owns descriptor, a memory file that another process can receive over a Unix socket."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.content = memoryview(mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ))
        weakref.finalize(self, os.close, descriptor)


def create_document(content: bytes) -> SharedDocument:
    """Return a document with content."""
    descriptor = create_memory_file("polefuse-document")
    with os.fdopen(descriptor, "wb", closefd=False) as file:
        file.write(content)
    return SharedDocument(descriptor)
