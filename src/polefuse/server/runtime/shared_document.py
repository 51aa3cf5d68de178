"""A large, immutable document that the processes of a node share instead of copying."""

import mmap
import os
import weakref


class SharedDocument:
    """Owns descriptor, a memory file that another process can receive over a Unix socket."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.content = memoryview(mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ))
        weakref.finalize(self, os.close, descriptor)


def create_document(content: bytes) -> SharedDocument:
    """Return a document with content."""
    descriptor = os.memfd_create("polefuse-document")
    with os.fdopen(descriptor, "wb", closefd=False) as file:
        file.write(content)
    return SharedDocument(descriptor)
