"""Time start-up, reads and expiry of one worker's replicas with the files of 30 days of history."""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import typer

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.requests import (
    DeleteHistory,
    LoadVotes,
    ReadHistory,
    StorageRequest,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import HistoryEntry

FRAMES = range(0, 30 * 86_400 * FRAMES_PER_SECOND, SEGMENT_FRAMES)  # one for each segment


def time_request(label: str, storages: list[Storage], request: StorageRequest) -> None:
    """Execute request on all storages at once, as the disk threads of a worker do."""
    with ThreadPoolExecutor(len(storages)) as pool:
        start_s = time.perf_counter()
        for (completion,) in pool.map(lambda item: item.execute_requests([request]), storages):
            assert completion.error is None, completion.error
        print(f"{label}: {1000 * (time.perf_counter() - start_s):.1f} ms")


def measure_history(sector_count: int = 12) -> None:
    """Give each of sector_count replicas 6,329 segments of one frame."""
    disk, entries = MemoryDisk(), [HistoryEntry(frame, frame + 1, bytes(100)) for frame in FRAMES]
    Storage(disk).execute_requests([WriteVotes([], True), WriteHistory(entries)])
    with tempfile.TemporaryDirectory() as name:
        paths = [Path(name, str(sector)) for sector in range(sector_count)]
        storages = [Storage(LocalFileSystem(path)) for path in paths]
        for file_name, content in disk.take_snapshot().items():
            for path in paths:
                (path / file_name).write_bytes(content)
        time_request("start-up", storages, LoadVotes())
        time_request("read", storages, ReadHistory(0, FRAMES[3000], FRAMES[3000] + 1))
        time_request("first expiry", storages, DeleteHistory(FRAMES[1]))
        time_request("next expiry", storages, DeleteHistory(FRAMES[2]))


if __name__ == "__main__":
    typer.run(measure_history)
