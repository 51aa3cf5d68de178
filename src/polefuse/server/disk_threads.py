"""Execution of a sector's storage requests outside the event loop."""

import asyncio
import queue
import threading
import time
from collections import deque
from collections.abc import Callable

from polefuse.replication.storage import Storage
from polefuse.replication.storage_requests import Lane, StorageCompletion, StorageRequest
from polefuse.server.logs import abort_worker

# A request, and the number of inputs before it.
_Submission = tuple[StorageRequest, int]


class DiskThreads:
    """One thread per lane, so that neither history nor reads delay a vote's fsync.

    A thread executes everything that was queued during its previous call as one batch, which is
    the group commit. The replica bounds the number of its outstanding requests.
    """

    def __init__(
        self,
        storage: Storage,
        handle_completions: Callable[[list[StorageCompletion]], None],
        finish_wake_up: Callable[[], None] = lambda: None,
    ) -> None:
        self._storage = storage
        self._handle_completions = handle_completions
        self._finish_wake_up = finish_wake_up
        self._loop = asyncio.get_running_loop()
        self._queues = {lane: queue.SimpleQueue[_Submission | None]() for lane in Lane}
        self._completed_batches: deque[list[StorageCompletion]] = deque()
        self._input_count = 0
        self._vote_start_ns = self._vote_write_ns = 0
        self._threads = [
            threading.Thread(target=self._run_lane, args=(lane,), name=lane.name, daemon=True)
            for lane in Lane
        ]
        for thread in self._threads:
            thread.start()

    def submit_request(self, request: StorageRequest) -> None:
        """Queue request; its completion reaches handle_completions on the event loop."""
        self._queues[request.lane].put((request, self._input_count))

    def deliver_completions(self) -> None:
        """Pass the held completions to handle_completions. Call before each message and timer."""
        # A thread appends before it reads the count, so either it or this loop sees the other.
        self._input_count += 1
        while self._completed_batches:
            self._handle_completions(self._completed_batches.popleft())

    def take_vote_write_ns(self, now_ns: int) -> int:
        """Return the longest vote write since the previous call, an unfinished one included."""
        duration_ns, self._vote_write_ns = self._vote_write_ns, 0
        return max(duration_ns, now_ns - (self._vote_start_ns or now_ns))

    async def close(self) -> None:
        """Wait until no thread can touch the files any more."""
        for requests in self._queues.values():
            requests.put(None)
        for thread in self._threads:
            await asyncio.to_thread(thread.join)

    def _handle_wake_up(self) -> None:
        self.deliver_completions()
        self._finish_wake_up()

    def _run_lane(self, lane: Lane) -> None:
        submissions = self._queues[lane]
        requests: list[StorageRequest] = []
        while (submission := submissions.get()) is not None:
            request, input_count = submission
            requests.append(request)
            if submissions.empty():
                if lane is Lane.VOTES:
                    self._vote_start_ns = time.monotonic_ns()
                self._execute_batch(requests)
                if lane is Lane.VOTES:
                    self._vote_write_ns = self.take_vote_write_ns(time.monotonic_ns())
                    self._vote_start_ns = 0
                if not request.is_deferrable or input_count != self._input_count or requests[1:]:
                    self._loop.call_soon_threadsafe(self._handle_wake_up)
                requests = []
        self._execute_batch(requests)

    def _execute_batch(self, requests: list[StorageRequest]) -> None:
        try:
            self._completed_batches.append(self._storage.execute_requests(requests))
        except Exception as error:
            abort_worker(error)
