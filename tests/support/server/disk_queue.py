"""Shared helpers for the tests of disk queue."""

import asyncio

import pytest

from polefuse.server.disk.disk_queue import DiskQueue
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.requests import (
    AcceptRecord,
    WriteVotes,
)
from polefuse.storage.values import Ballot, Span, Value


def build_vote(frame, byte_count):
    return AcceptRecord(Ballot(0, 0, 1), Span(frame, frame + 1, Value(bytes([frame]) * byte_count)))


class RealDisk:
    """A DiskQueue on directory, whose vote log has space for 80 kB after its checkpoint."""

    def __init__(self, directory):
        file_system, self.batches = LocalFileSystem(directory), asyncio.Queue()
        self.storage, self.writer = Storage(file_system), file_system.create_direct_writer()
        self.queue = DiskQueue(self.storage, self.writer, self.batches.put_nowait)

    async def __aenter__(self):
        await self.execute_requests(WriteVotes([build_vote(0, 500_000)], is_checkpoint=True))
        if not self.writer.is_open:
            pytest.skip("the file system has no direct I/O")
        return self

    async def __aexit__(self, *_):
        await self.queue.close()

    async def execute_requests(self, *requests):
        completions = []
        for request in requests:
            self.queue.submit_requests([request])
        self.queue.deliver_completions()
        while len(completions) < len(requests):
            completions += await asyncio.wait_for(self.batches.get(), 30)
        assert [item.request for item in completions] == list(requests)
        assert self.queue.pending_count == 0
        return [item.error for item in completions]
