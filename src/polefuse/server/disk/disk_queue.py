"""Executes a sector's storage requests without blocking the event loop."""

import asyncio
import contextlib
import operator
import os
import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Final

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.logs import abort_worker
from polefuse.storage.direct_writer import DirectWriter
from polefuse.storage.executor import Storage
from polefuse.storage.requests import Lane, StorageCompletion, StorageRequest

# Direct writes resume only after the thread has executed a submission within this time.
_MAX_SUBMISSION_NS: Final = 20 * MILLISECOND_NS
# After a failed direct write, the thread writes the votes for this long.
_SUSPENSION_NS: Final = 10 * SECOND_NS
_is_deferrable: Final = operator.attrgetter("is_deferrable")

# Requests of one lane, and the number of inputs before them.
_Submission = tuple[list[StorageRequest], int]


class DiskQueue:
    """Appends votes with writer if it can, and gives everything else to one thread per lane.

    The requests that arrive during a write form the next batch of their lane, which is the group
    commit. The replica bounds the number of its outstanding requests.
    """

    def __init__(
        self,
        storage: Storage,
        writer: DirectWriter,
        handle_completions: Callable[[list[StorageCompletion]], None],
        finish_wake_up: Callable[[], None] = lambda: None,
    ) -> None:
        self.pending_count = 0  # of the requests whose completions have not been delivered
        self._storage = storage
        self._writer = writer  # The votes' thread owns it while _thread_vote_count is not 0.
        self._handle_completions = handle_completions
        self._finish_wake_up = finish_wake_up
        self._loop = asyncio.get_running_loop()
        self._queues = {lane: queue.SimpleQueue[_Submission | None]() for lane in Lane}
        self._completed_batches: deque[list[StorageCompletion]] = deque()
        self._direct_votes: list[StorageRequest] = []
        self._waiting_votes: list[StorageRequest] = []
        self._input_count = self._thread_vote_count = self._resumption_ns = 0
        self._vote_start_ns = self._vote_write_ns = 0
        # The loop watches the second eventfd only once a deferrable write is overdue.
        self._urgent_event = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._deferrable_event = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._is_deferred = False
        self._loop.add_reader(self._urgent_event, self._handle_urgent_event)
        self._threads = [
            threading.Thread(target=self._run_lane, args=(lane,), name=lane.name, daemon=True)
            for lane in Lane
        ]
        for thread in self._threads:
            thread.start()

    def submit_requests(self, requests: list[StorageRequest]) -> None:
        """Start requests; their completions reach handle_completions on the event loop."""
        self.pending_count += len(requests)
        for request in requests:
            if request.lane is Lane.VOTES:
                self._waiting_votes.append(request)
            else:
                self._queues[request.lane].put(([request], self._input_count))
        if self._waiting_votes:
            if self._direct_votes:
                self._watch_deferred_write()
            else:
                self._start_votes()

    def deliver_completions(self) -> None:
        """Pass on the held completions. Call it before each input while pending_count is not 0."""
        # A thread appends before it reads the count, so either it or this loop sees the other.
        self._input_count += 1
        if self._direct_votes:
            self._poll_direct_votes()
        while self._completed_batches:
            completions = self._completed_batches.popleft()
            self.pending_count -= len(completions)
            if completions[0].request.lane is Lane.VOTES:
                self._thread_vote_count -= len(completions)
            self._handle_completions(completions)

    def take_vote_write_ns(self, now_ns: int) -> int:
        """Return the longest vote write since the previous call, an unfinished one included."""
        duration_ns, self._vote_write_ns = self._vote_write_ns, 0
        return max(duration_ns, now_ns - (self._vote_start_ns or now_ns))

    async def close(self) -> None:
        """Wait until nothing can touch the files any more."""
        self._direct_votes, self._waiting_votes = [], []
        events = self._urgent_event, self._deferrable_event
        for event in events:
            self._loop.remove_reader(event)
        for requests in self._queues.values():
            requests.put(None)
        for thread in self._threads:
            await asyncio.to_thread(thread.join)
        await asyncio.to_thread(self._writer.close)
        for event in events:
            os.close(event)

    def _start_votes(self) -> None:
        requests, self._waiting_votes = self._waiting_votes, []
        start_ns = time.monotonic_ns()
        is_direct = not self._thread_vote_count and start_ns >= self._resumption_ns
        if is_direct and self._writer.is_open and (write := self._storage.encode_votes(requests)):
            is_deferred = all(map(_is_deferrable, requests))
            event = self._deferrable_event if is_deferred else self._urgent_event
            if self._writer.start_write(*write, event):
                self._direct_votes, self._is_deferred = requests, is_deferred
                self._vote_start_ns = start_ns
                return
        self._thread_vote_count += len(requests)
        self._queues[Lane.VOTES].put((requests, self._input_count))

    def _poll_direct_votes(self) -> None:
        if (is_durable := self._writer.poll_write()) is None:
            self._watch_deferred_write()
            return
        requests, self._direct_votes = self._direct_votes, []
        self._finish_vote_write()
        if is_durable:
            self.pending_count -= len(requests)
            self._handle_completions(self._storage.complete_votes(requests))
        else:
            self._resumption_ns = time.monotonic_ns() + _SUSPENSION_NS
            self._waiting_votes[:0] = requests
        if self._waiting_votes:  # An input has followed them, so they are not deferred.
            self._start_votes()
            self._input_count += 1
            self._watch_deferred_write()

    def _finish_vote_write(self) -> None:
        self._vote_write_ns = self.take_vote_write_ns(time.monotonic_ns())
        self._vote_start_ns, self._is_deferred = 0, False

    def _watch_deferred_write(self) -> None:
        if self._is_deferred:
            self._is_deferred = False
            self._loop.add_reader(self._deferrable_event, self._handle_deferrable_event)

    def _handle_deferrable_event(self) -> None:
        """The count may stem from earlier writes. In that case, the poll watches it again."""
        self._loop.remove_reader(self._deferrable_event)
        os.eventfd_read(self._deferrable_event)
        self._is_deferred = bool(self._direct_votes)
        self._handle_wake_up()

    def _handle_urgent_event(self) -> None:
        os.eventfd_read(self._urgent_event)
        self._handle_wake_up()

    def _handle_wake_up(self) -> None:
        self.deliver_completions()
        self._finish_wake_up()

    def _run_lane(self, lane: Lane) -> None:
        submissions = self._queues[lane]
        requests: list[StorageRequest] = []
        while (submission := submissions.get()) is not None:
            requests += submission[0]
            if submissions.empty():
                self._execute_batch(requests)
                is_overdue = submission[1] != self._input_count
                if is_overdue or requests[1:] or not requests[0].is_deferrable:
                    self._loop.call_soon_threadsafe(self._handle_wake_up)
                requests = []
        if requests:
            self._execute_batch(requests)

    def _execute_batch(self, requests: list[StorageRequest]) -> None:
        is_votes = requests[0].lane is Lane.VOTES
        execute = self._execute_votes if is_votes else self._storage.execute_requests
        try:
            self._completed_batches.append(execute(requests))
        except Exception as error:
            abort_worker(error)

    def _execute_votes(self, requests: list[StorageRequest]) -> list[StorageCompletion]:
        self._vote_start_ns = start_ns = time.monotonic_ns()
        self._writer.close_file()
        completions = self._storage.execute_requests(requests)
        self._finish_vote_write()
        # A slow disk stays with this thread, whose completions open_file would delay further.
        is_quick = self._resumption_ns <= time.monotonic_ns() < start_ns + _MAX_SUBMISSION_NS
        if is_quick and completions[-1].error is None:
            with contextlib.suppress(OSError):
                self._writer.open_file(*self._storage.locate_vote_append())
        return completions
