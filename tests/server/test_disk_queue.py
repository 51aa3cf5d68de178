import asyncio
import threading

import pytest

from polefuse.server.disk import disk_queue
from polefuse.server.disk.disk_queue import DiskQueue
from polefuse.storage import direct_writer
from polefuse.storage.direct_writer import DirectWriter
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.requests import (
    LoadVotes,
    ReadHistory,
    StorageCompletion,
    WriteVotes,
)
from tests.support.server.disk_queue import RealDisk, build_vote


class StalledStorage:
    """Blocks vote writes until resumed is set."""

    def __init__(self):
        self.stalled, self.resumed = threading.Event(), threading.Event()

    def locate_vote_append(self):
        raise OSError("there is no vote log")

    def execute_requests(self, requests):
        if any(isinstance(request, WriteVotes) for request in requests):
            self.stalled.set()
            self.resumed.wait()
        return [StorageCompletion(request) for request in requests]


def test_stalled_write_blocks_no_read_and_later_writes_form_one_batch():
    async def run_requests():
        storage, batches = StalledStorage(), asyncio.Queue()
        disk = DiskQueue(storage, DirectWriter(None), batches.put_nowait)
        disk.submit_requests([WriteVotes([])])
        await asyncio.to_thread(storage.stalled.wait)
        for request in (WriteVotes([]), WriteVotes([]), ReadHistory(0, 1, 2)):
            disk.submit_requests([request])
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
        disk = DiskQueue(storage, DirectWriter(None), batches.append)
        disk.submit_requests([WriteVotes([], is_deferrable=True)])
        await asyncio.to_thread(storage.stalled.wait)
        await disk.close()
        assert batches == []
        disk.deliver_completions()
        assert sum(map(len, batches)) == 1

    asyncio.run(run_request())


def test_deferrable_completion_wakes_the_loop_after_an_input():
    async def run_request():
        storage, batches = StalledStorage(), asyncio.Queue()
        disk = DiskQueue(storage, DirectWriter(None), batches.put_nowait)
        disk.submit_requests([WriteVotes([], is_deferrable=True)])
        disk.deliver_completions()
        storage.resumed.set()
        assert len(await asyncio.wait_for(batches.get(), 30)) == 1
        await disk.close()

    asyncio.run(run_request())


@pytest.fixture(autouse=True)
def allow_slow_disk(monkeypatch):
    monkeypatch.setattr(disk_queue, "_MAX_SUBMISSION_NS", 10**12)


@pytest.mark.parametrize("failing_frame", [None, 10])
def test_direct_and_blocking_writes_form_one_log(tmp_path, failing_frame):
    votes = [build_vote(frame, 1 + frame**3 % 20_011) for frame in range(1, 91)]

    async def write_votes():
        async with RealDisk(tmp_path) as disk:
            for index in range(0, len(votes), 3):
                if index + 1 == failing_frame:
                    disk.writer.poll_write = lambda: DirectWriter.poll_write(disk.writer) and False
                requests = [WriteVotes([item], False, index % 2 == 0) for item in votes[index:][:3]]
                assert await disk.execute_requests(requests[0]) == [None]
                assert await disk.execute_requests(*requests[1:]) == [None, None]

    asyncio.run(write_votes())
    (loaded,) = Storage(LocalFileSystem(tmp_path)).execute_requests([LoadVotes()])
    assert (loaded.records[1:], loaded.corrupt_record_count) == (votes, 0)


def test_direct_write_to_a_deleted_file_fails(tmp_path):
    async def write_vote():
        async with RealDisk(tmp_path) as disk:
            (tmp_path / disk.storage.locate_vote_append()[0]).unlink()
            return await disk.execute_requests(WriteVotes([build_vote(1, 100)]))

    assert "was deleted" in asyncio.run(write_vote())[0]


@pytest.mark.parametrize("is_deferrable", [False, True])
@pytest.mark.parametrize("is_refused", [False, True])
def test_frozen_file_system_blocks_no_read(tmp_path, monkeypatch, is_refused, is_deferrable):
    call_system, thawed = direct_writer._call_system, threading.Event()
    write, read = WriteVotes([build_vote(1, 100)], False, is_deferrable), ReadHistory(0, 1, 2)

    def call_frozen_system(number, *arguments):
        if number is direct_writer._SUBMIT:
            assert thawed.wait(20)
            if is_refused:
                return -1
        return call_system(number, *arguments)

    async def write_vote():
        async with RealDisk(tmp_path) as disk:
            for name in ("_call_system", "_call_blocking"):
                monkeypatch.setattr(direct_writer, name, call_frozen_system, raising=False)
            disk.queue.submit_requests([write, read])
            assert [item.request for item in await disk.batches.get()] == [read]
            thawed.set()
            assert await asyncio.wait_for(disk.batches.get(), 30) == [StorageCompletion(write)]

    asyncio.run(write_vote())
    (loaded,) = Storage(LocalFileSystem(tmp_path)).execute_requests([LoadVotes()])
    assert loaded.records[1:] == write.records
