"""The single timer of a worker, and the order of its replicas' work within one wake-up."""

import asyncio
import time
from collections.abc import Callable, Mapping
from typing import Final, Protocol

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.logs import abort_worker
from polefuse.sector.replica import STARTED_FUSION_RANK
from polefuse.server.runtime.deadline_timer import DeadlineTimer

CHECK_INTERVAL_NS: Final = 250 * MILLISECOND_NS
# Periodic checks wait this long for a replica's timer, whose wake-up they then share.
_CHECK_SLACK_NS: Final = FRAME_PERIOD_NS
# Once timers have run this long, their messages are sent and the sockets are read.
_MAX_TIMER_RUN_NS: Final = 3 * MILLISECOND_NS // 2
# A timer waits up to this long for another, whose wake-up it then shares.
_TIMER_SLACK_NS: Final = 3 * MILLISECOND_NS // 2


class ScheduledReplica(Protocol):
    """What the scheduler needs from a SectorDriver."""

    deadline_ns: int  # monotonic

    def get_timer_rank(self, now_ns: int) -> int:
        """Return 0 if handle_timer will not fuse a frame, and else the order of that fusion."""

    def handle_timer(self) -> None:
        """Do the work that is due, and queue the resulting peer messages."""

    def apply_effects(self) -> None:
        """Carry out the other effects of the inputs since the previous call."""


class Scheduler:
    """Runs the timers of replicas, and calls run_checks every CHECK_INTERVAL_NS.

    The messages that one group of inputs causes leave together, through flush_messages, before
    any result is sent. flush_messages returns the time at which it must be called again.
    """

    def __init__(
        self,
        replicas: Mapping[int, ScheduledReplica],
        flush_messages: Callable[[], int],
        run_checks: Callable[[], None],
    ) -> None:
        # Replicas add themselves after each input. The values are unused; a set has no order.
        self.unapplied: dict[ScheduledReplica, None] = {}
        self._replicas = replicas.values()
        self._flush_messages = flush_messages
        self._run_checks = run_checks
        self._loop = asyncio.get_running_loop()
        self._check_ns = self._timer_ns = time.monotonic_ns()
        self._timer = DeadlineTimer(self._handle_timeout)
        self._loop.call_soon(self._run_timers)
        self._is_run_queued = True

    def finish_inputs(self, has_read_peers: bool = False) -> None:
        """Carry out the effects of the inputs since the previous call, and set the timer.

        A vote that has arrived must precede a takeover. Timers that are due thus run at once
        only with has_read_peers, and otherwise after the loop has polled its sockets.
        """
        deadline_ns = min(self._apply_effects(), self._check_ns + _CHECK_SLACK_NS)
        if self._is_run_queued:
            return
        for replica in self._replicas:
            if replica.deadline_ns < deadline_ns:
                deadline_ns = replica.deadline_ns
        if deadline_ns > time.monotonic_ns():
            latest_ns = deadline_ns + _TIMER_SLACK_NS
            for replica in self._replicas:
                if deadline_ns < replica.deadline_ns < latest_ns:
                    deadline_ns = replica.deadline_ns
            if deadline_ns != self._timer_ns:
                self._timer_ns = deadline_ns
                self._timer.set_deadline(deadline_ns)
        elif has_read_peers:
            self._run_timers()
        else:
            self._queue_run()

    def _queue_run(self) -> None:
        self._loop.call_soon(self._loop.call_soon, self._run_timers)  # The loop polls in between.
        self._is_run_queued = True

    def _apply_effects(self) -> int:
        try:
            flush_ns = self._flush_messages()
            for replica in self.unapplied:
                replica.apply_effects()
        except Exception as error:
            abort_worker(error)
        self.unapplied.clear()
        return flush_ns

    def _handle_timeout(self) -> None:
        lag_ns, self._timer_ns = time.monotonic_ns() - self._timer_ns, 0
        if self._is_run_queued:
            return
        if lag_ns < _MAX_TIMER_RUN_NS:
            self._run_timers()
        else:
            self._queue_run()

    def _run_timers(self) -> None:
        """Run due timers for _MAX_TIMER_RUN_NS. Fusions come last, as peers await the others.

        A fusion that has started always gets a step: on a saturated worker, a short timer is always
        due, and that fusion's replica handles no vote until it has ended.
        """
        self._is_run_queued = False
        now_ns = time.monotonic_ns()
        due = [(0, replica) for replica in self._replicas if replica.deadline_ns <= now_ns]
        if len(due) > 1 or self.unapplied:
            due = [(replica.get_timer_rank(now_ns), replica) for _, replica in due]
            due.sort(key=lambda item: (item[0], item[1].deadline_ns))
        has_time = True
        for rank, replica in due:
            if not has_time and rank != STARTED_FUSION_RANK:
                continue
            if self.unapplied and rank:
                self._apply_effects()
            replica.handle_timer()
            if rank:
                break
            has_time = time.monotonic_ns() - now_ns <= _MAX_TIMER_RUN_NS
        is_check_due = now_ns >= self._check_ns
        if is_check_due:
            # A pause of this process counts as one interval.
            self._check_ns = max(self._check_ns, now_ns - _CHECK_SLACK_NS) + CHECK_INTERVAL_NS
        self.finish_inputs()
        if is_check_due:
            try:
                self._run_checks()
            except Exception as error:
                abort_worker(error)
