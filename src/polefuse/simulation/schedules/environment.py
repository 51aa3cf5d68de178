"""The event loop, network and disks on which simulated nodes run."""

import heapq
import itertools
import re
from collections.abc import Callable
from random import Random
from typing import Any, Final

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.simulation.schedules.schedule import Fault, FaultKind, Schedule, draw_duration_ns
from polefuse.simulation.schedules.trace import Trace

_OUTCOME_PATTERN: Final = re.compile(rb"<\w+ \d+>")
_MAX_LINK_DELAY_NS: Final = 2 * MILLISECOND_NS


class Environment:
    """Simulated time, the random source and the active faults of one run of a schedule."""

    def __init__(self, schedule: Schedule, log: Callable[[str], None] | None) -> None:
        self.now_ns = 0
        self.rng = Random(f"environment {schedule.seed}")
        self.trace = Trace(schedule)
        self.active_faults: list[Fault] = []
        self.core_idle_ns = 0
        self.delayed_arrival_ns = -SECOND_NS  # of the last message that a fault has delayed
        self.log = log
        self._end_ns = schedule.end_ns
        self._events: list[tuple[int, int, Callable[..., None], tuple[Any, ...]]] = []
        self._event_ids = itertools.count()
        self._link_arrivals_ns: dict[tuple[int, int], int] = {}

    def call_at(self, time_ns: int, callback: Callable[..., None], *arguments: Any) -> None:
        """Schedule callback(*arguments)."""
        event = (max(time_ns, self.now_ns), next(self._event_ids), callback, arguments)
        heapq.heappush(self._events, event)

    def run_until(self, time_ns: int) -> None:
        """Run the events up to time_ns."""
        while self._events and self._events[0][0] <= time_ns:
            self.now_ns, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now_ns = time_ns

    def find_fault(self, node: int, kind: FaultKind) -> Fault | None:
        """Return an active fault of that kind on node."""
        for fault in self.active_faults:
            if fault.node == node and fault.kind is kind:
                return fault
        return None

    def draw_arrivals_ns(self, source: int, destination: int) -> list[int]:
        """Return the arrival time of each copy of a message. Without faults, a link is FIFO."""
        rng, schedule = self.rng, self.trace.schedule
        if any(_blocks_link(fault, source, destination) for fault in self.active_faults):
            return []
        arrival_ns = self._link_arrivals_ns[source, destination] = max(
            self.now_ns + schedule.link_delay_ns + int(rng.random() * _MAX_LINK_DELAY_NS),
            self._link_arrivals_ns.get((source, destination), 0),
        )
        if self.now_ns >= self._end_ns:
            return [arrival_ns]
        arrivals_ns = []
        for _ in range(1 + (rng.random() < schedule.duplicate_probability)):
            if rng.random() >= schedule.loss_probability:
                is_delayed = rng.random() < schedule.delay_probability
                arrivals_ns.append(
                    arrival_ns + (draw_duration_ns(rng, 1, 3000) if is_delayed else 0)
                )
                if is_delayed:
                    self.delayed_arrival_ns = max(self.delayed_arrival_ns, arrivals_ns[-1])
        return arrivals_ns


def _blocks_link(fault: Fault, source: int, destination: int) -> bool:
    if fault.node == destination:
        return fault.kind in (FaultKind.ISOLATE, FaultKind.DROP_RECEIVED)
    if fault.kind is FaultKind.DROP_TO_PEER:
        return (fault.node, fault.amount) == (source, destination)
    return fault.node == source and fault.kind in (FaultKind.ISOLATE, FaultKind.DROP_SENT)


class ProcessKilledError(Exception):
    """Interrupts a storage request between a write and its sync."""


class ObservedDisk(MemoryDisk):
    """Records in the trace which outcomes become durable, by searching the written bytes."""

    def __init__(self, environment: Environment, node: int) -> None:
        super().__init__()
        self.is_process_killed = False
        self._environment = environment
        self._node = node
        self._unsynced_outcomes: dict[str, list[bytes]] = {}

    def append(self, name: str, data: bytes) -> None:
        self.is_full = self._environment.find_fault(self._node, FaultKind.FILL_DISK) is not None
        super().append(name, data)
        self._unsynced_outcomes.setdefault(name, []).extend(_OUTCOME_PATTERN.findall(data))

    def overwrite(self, name: str, offset: int, data: bytes) -> None:
        self.is_full = self._environment.find_fault(self._node, FaultKind.FILL_DISK) is not None
        if not self.is_full:
            self._unsynced_outcomes.setdefault(name, []).extend(_OUTCOME_PATTERN.findall(data))
        super().overwrite(name, offset, data)

    def sync(self, name: str) -> None:
        environment = self._environment
        if self.is_process_killed and environment.rng.random() < 0.7:
            raise ProcessKilledError
        super().sync(name)
        for outcome in self._unsynced_outcomes.pop(name, ()):
            environment.trace.sync_times_ns[outcome].setdefault(self._node, environment.now_ns)
            if name.startswith("history-"):
                environment.trace.history_syncs[outcome].append((self._node, environment.now_ns))

    def delete(self, name: str) -> None:
        super().delete(name)
        self._unsynced_outcomes.pop(name, None)

    def lose_power(self, rng: Random) -> None:
        super().lose_power(rng)
        self._unsynced_outcomes.clear()
