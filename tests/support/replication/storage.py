"""Shared helpers for the tests of storage."""

import pytest

from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.requests import LoadVotes, ReadHistory, WriteVotes
from polefuse.storage.values import HistoryEntry

FRAME = 4_400_000 * SEGMENT_FRAMES


@pytest.fixture(params=["local", "memory"])
def file_system(request, tmp_path):
    return LocalFileSystem(tmp_path / "sector") if request.param == "local" else MemoryDisk()


def execute_request(storage, request):
    return storage.execute_requests([request])[0]


def open_storage(file_system):
    storage = Storage(file_system)
    records = execute_request(storage, LoadVotes()).records
    assert execute_request(storage, WriteVotes(records, is_checkpoint=True)).error is None
    return storage


def build_entries(start, stop, padding=b""):
    return [HistoryEntry(frame, frame + 1, b"%d" % frame + padding) for frame in range(start, stop)]


def read_entries(storage, start, stop):
    return execute_request(storage, ReadHistory(0, start, stop)).entries
