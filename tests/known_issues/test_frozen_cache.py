"""Writes that block the event loop while their volume is frozen."""

import asyncio
import threading

import pytest

from polefuse.storage.executor import Storage
from polefuse.storage.requests import WriteVotes
from tests.support.known_issues import mark_known_issue
from tests.support.server.disk_queue import RealDisk, build_vote


@mark_known_issue("the event loop stores the host record after each direct write")
def test_frozen_cache_volume_blocks_no_event_loop(tmp_path, monkeypatch):
    threads = set()
    monkeypatch.setattr(
        Storage, "_update_host_record", lambda *_: threads.add(threading.get_ident())
    )

    async def write_votes():
        async with RealDisk(tmp_path) as disk:
            for frame in range(1, 20):
                await disk.execute_requests(WriteVotes([build_vote(frame, 100)]))

    complete_votes, direct_batches = Storage.complete_votes, []

    def record_batch(storage, requests):
        direct_batches.append(requests)
        return complete_votes(storage, requests)

    monkeypatch.setattr(Storage, "complete_votes", record_batch)
    asyncio.run(write_votes())
    if not direct_batches:
        pytest.skip("the file system took no direct write")
    assert threading.get_ident() not in threads
