"""The latency of a replica's disk in virtual time."""

import errno
from collections.abc import Callable
from dataclasses import dataclass, field

from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.simulation.scheduler import Scheduler
from polefuse.storage.executor import Storage
from polefuse.storage.requests import Lane, StorageCompletion, StorageRequest

_FSYNC_NS = 2_400_000
_READ_NS = 300_000


class InterruptibleDisk(MemoryDisk):
    """A MemoryDisk on which a write can stop between its append and its sync."""

    is_interrupted = False

    def sync(self, name: str) -> None:
        if self.is_interrupted:
            raise OSError(errno.EINTR, "the process was killed before the sync")
        super().sync(name)


@dataclass
class _LaneQueue:
    latency_ns: int
    start_ns: int = 0
    timer_ns: int = 0
    executing: list[StorageRequest] = field(default_factory=list)
    waiting: list[StorageRequest] = field(default_factory=list)


class StorageQueues:
    """Executes each lane's requests in batches, as a node's disk threads do."""

    def __init__(
        self,
        scheduler: Scheduler,
        disk: InterruptibleDisk,
        handle_completion: Callable[[StorageCompletion], None],
    ) -> None:
        self._scheduler = scheduler
        self._disk = disk
        self._storage = Storage(disk)
        self._handle_completion = handle_completion
        self._stall_ns = 0
        self._lanes = {
            lane: _LaneQueue(_READ_NS if lane is Lane.READS else _FSYNC_NS) for lane in Lane
        }

    def submit_request(self, request: StorageRequest) -> None:
        lane = self._lanes[request.lane]
        if not lane.executing and not lane.waiting:
            self._scheduler.call_at(self._scheduler.now_ns, self._advance_lane, lane)
        lane.waiting.append(request)

    def set_stall(self, stall_ns: int) -> None:
        """Make every batch, including those in progress, take stall_ns longer."""
        self._stall_ns = stall_ns
        for lane in self._lanes.values():
            self._advance_lane(lane)

    def interrupt(self) -> None:
        """Stop as a killed process does: the batches in progress are written but not synced."""
        self._disk.is_interrupted = True
        for lane in self._lanes.values():
            self._storage.execute_requests(lane.executing)
            lane.executing, lane.waiting = [], []
        self._disk.is_interrupted = False

    def _advance_lane(self, lane: _LaneQueue) -> None:
        now_ns, duration_ns = self._scheduler.now_ns, lane.latency_ns + self._stall_ns
        if lane.executing and now_ns >= lane.start_ns + duration_ns:
            for completion in self._storage.execute_requests(lane.executing):
                self._handle_completion(completion)
            lane.executing = []
        if not lane.executing:
            lane.executing, lane.waiting, lane.start_ns = lane.waiting, [], now_ns
        end_ns = lane.start_ns + duration_ns
        if lane.executing and end_ns != lane.timer_ns:
            lane.timer_ns = end_ns
            self._scheduler.call_at(end_ns, self._advance_lane, lane)
