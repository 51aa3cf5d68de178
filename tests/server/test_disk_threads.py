import asyncio
import threading

from polefuse.replication.storage_requests import ReadHistory, StorageCompletion, WriteVotes
from polefuse.server.disk_threads import DiskThreads


class StalledStorage:
    """Blocks vote writes until resumed is set."""

    def __init__(self):
        self.stalled, self.resumed = threading.Event(), threading.Event()

    def execute_requests(self, requests):
        if any(isinstance(request, WriteVotes) for request in requests):
            self.stalled.set()
            self.resumed.wait()
        return [StorageCompletion(request) for request in requests]


def test_stalled_write_blocks_no_read_and_later_writes_form_one_batch():
    async def run_requests():
        storage, batches = StalledStorage(), asyncio.Queue()
        disk = DiskThreads(storage, batches.put_nowait)
        disk.submit_request(WriteVotes([]))
        await asyncio.to_thread(storage.stalled.wait)
        for request in (WriteVotes([]), WriteVotes([]), ReadHistory(0, 1, 2)):
            disk.submit_request(request)
        completed = [await batches.get()]
        storage.resumed.set()
        completed += [await batches.get(), await batches.get()]
        await disk.close()
        return [[type(completion.request) for completion in batch] for batch in completed]

    assert asyncio.run(run_requests()) == [[ReadHistory], [WriteVotes], [WriteVotes, WriteVotes]]


def test_deferrable_completion_is_held_until_the_next_input():
    async def run_request():
        storage, batches = StalledStorage(), []
        storage.resumed.set()
        disk = DiskThreads(storage, batches.append)
        disk.submit_request(WriteVotes([], is_deferrable=True))
        await asyncio.to_thread(storage.stalled.wait)
        await disk.close()
        assert batches == []
        disk.deliver_completions()
        assert sum(map(len, batches)) == 1

    asyncio.run(run_request())


def test_deferrable_completion_wakes_the_loop_after_an_input():
    async def run_request():
        storage, batches = StalledStorage(), asyncio.Queue()
        disk = DiskThreads(storage, batches.put_nowait)
        disk.submit_request(WriteVotes([], is_deferrable=True))
        disk.deliver_completions()
        storage.resumed.set()
        assert len(await asyncio.wait_for(batches.get(), 30)) == 1
        await disk.close()

    asyncio.run(run_request())
