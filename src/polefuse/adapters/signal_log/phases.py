"""Polls the state of a group of eight phases, and derives their events. It performs no I/O."""

import functools
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Final

from polefuse.adapters.controller_lease import ControllerLease
from polefuse.adapters.object_ids import (
    PHASE_RING_COLUMN,
    PHASES_PER_GROUP,
    RING_STATUS_COLUMN,
    PhaseColumn,
    Termination,
)
from polefuse.adapters.signal_log.records import Event, EventCode
from polefuse.adapters.snmp import GET_REQUEST, NO_SUCH_NAME, ObjectId, encode_bindings
from polefuse.adapters.snmp_client import Exchange, SnmpClient

POLL_INTERVAL_S: Final = 0.1
# A change between two polls that are further apart has no usable time, and is not logged.
MAX_UNCERTAINTY_S: Final = 1.0
_KEPT_INTERVAL_COUNT: Final = 3
_REQUIRED_COLUMNS: Final = (PhaseColumn.REDS, PhaseColumn.YELLOWS, PhaseColumn.GREENS)
_RISING_CODES: Final = {
    PhaseColumn.PHASE_ONS: EventCode.PHASE_ON,
    PhaseColumn.GREENS: EventCode.BEGIN_GREEN,
    PhaseColumn.WALKS: EventCode.BEGIN_WALK,
    PhaseColumn.PEDESTRIAN_CLEARS: EventCode.BEGIN_PEDESTRIAN_CLEARANCE,
    PhaseColumn.VEHICLE_CALLS: EventCode.PHASE_CALL_REGISTERED,
    PhaseColumn.PEDESTRIAN_CALLS: EventCode.PEDESTRIAN_CALL_REGISTERED,
}

Bits = dict[PhaseColumn, int]


@dataclass(slots=True)
class _RedInterval:
    """The phase was certainly red from certain_s to end_s. start_s is the best estimate."""

    start_s: float
    certain_s: float
    end_s: float


class RedIntervals:
    """The recent reds whose start was seen. A red that flashes or is of unknown age is none."""

    def __init__(self) -> None:
        self.by_phase = defaultdict[int, deque[_RedInterval]](
            lambda: deque(maxlen=_KEPT_INTERVAL_COUNT)
        )

    def find_red_s(self, phase: int, unix_s: float) -> float | None:
        """Return for how long phase had been red at unix_s, or None unless it certainly was."""
        intervals = (
            item for item in self.by_phase[phase] if item.certain_s <= unix_s <= item.end_s
        )
        return next((unix_s - item.start_s for item in intervals), None)


class PhasePoller:
    """Reads the objects of group that the controller has. The three colours are required.

    Attributes:
        refusal: The error of the newest answer.
    """

    def __init__(
        self,
        group: int,
        client: SnmpClient,
        lease: ControllerLease,
        reds: RedIntervals,
        report_event: Callable[[Event], None],
    ) -> None:
        self.refusal = ""
        self._client, self._lease, self._reds, self._report_event = (
            client,
            lease,
            reds,
            report_event,
        )
        self._first_phase = PHASES_PER_GROUP * (group - 1) + 1
        self._columns = {column.get_object_id(group): column for column in PhaseColumn}
        self._required_ids = {column.get_object_id(group) for column in _REQUIRED_COLUMNS}
        self._start_discovery()
        self._poll: Exchange | None = None  # the newest
        self._bits: Bits = {}
        self._sent_s = self._received_s = -math.inf  # of the poll that gave _bits
        # The masks of the phases in a yellow after green, and in a red after that.
        self._changing_mask = self._red_mask = 0

    def send_poll(
        self, interval_s: float, is_heartbeat: bool, now_s: float, unix_s: float
    ) -> float:
        """Send a poll if one is due, and return when the next one is."""
        if now_s >= self._get_due_s(interval_s):
            handle_answer = functools.partial(
                self._handle_answer, self._objects, is_heartbeat, unix_s - now_s
            )
            self._poll = self._client.send_requests(
                GET_REQUEST, [self._bindings], handle_answer, now_s, is_probe=is_heartbeat
            )
        return self._get_due_s(interval_s)

    def _get_due_s(self, interval_s: float) -> float:
        if (poll := self._poll) is None:
            return -math.inf
        retry_s = -math.inf if poll.is_answered else self._lease.get_retry_s(poll.sent_s)
        return max(poll.sent_s + interval_s, retry_s)

    def _set_objects(self, objects: list[ObjectId]) -> None:
        self._objects, self._bindings = objects, encode_bindings(dict.fromkeys(objects))

    def _start_discovery(self) -> None:
        """Make the next polls read the rings, and find out which optional objects exist."""
        self._rings: dict[int, int] | None = None  # by phase
        self._set_objects([(*PHASE_RING_COLUMN, phase) for phase in self._list_phases(0xFF)])

    def _set_rings(self, rings: dict[int, int]) -> None:
        self._rings, self._poll = rings, None
        ring_objects = [(*RING_STATUS_COLUMN, ring) for ring in sorted(set(rings.values()) - {0})]
        self._set_objects([*self._columns, *ring_objects])

    def _handle_answer(
        self,
        objects: list[ObjectId],
        is_heartbeat: bool,
        offset_s: float,
        poll: Exchange,
        now_s: float,
    ) -> None:
        """offset_s converts monotonic times to Unix times."""
        if objects is not self._objects or poll.sent_s <= self._sent_s:
            return
        response = poll.responses[0]
        try:
            values = response.decode_bindings()
        except ValueError:
            return
        numbers = {key: value for key, value in values.items() if isinstance(value, int)}
        absent = [] if response.error else [key for key in objects if key not in numbers]
        if response.error == NO_SUCH_NAME and 0 < response.error_index <= len(objects):
            absent = [objects[response.error_index - 1]]
        if absent and self._required_ids.isdisjoint(absent):
            self._set_objects([key for key in objects if key not in absent])
            self._poll = None
            if not self._objects:
                self._set_rings({})
        elif self._rings is None:
            self._set_rings({key[-1]: ring for key, ring in numbers.items() if 0 <= ring < 128})
        else:
            error = response.error or ("a value that is no integer" if absent else "")
            was_refused = bool(self.refusal)
            self.refusal = error and f"{error} for the status of phase {self._first_phase}"
            if is_heartbeat:
                self._lease.add_answer(poll.sent_s, self.refusal, now_s)
            if not error:
                self._add_sample(numbers, poll.sent_s, now_s, offset_s)
                if was_refused:  # The optional objects may have been absent for the same reason.
                    self._start_discovery()

    def _add_sample(
        self, values: dict[ObjectId, int], sent_s: float, received_s: float, offset_s: float
    ) -> None:
        bits = {column: values.get(key, 0) & 0xFF for key, column in self._columns.items()}
        reds, yellows, greens = (bits[column] for column in _REQUIRED_COLUMNS)
        if received_s - self._sent_s > MAX_UNCERTAINTY_S:
            self._changing_mask = self._red_mask = 0
        elif bits != self._bits:
            time_s = offset_s + (self._sent_s + self._received_s + sent_s + received_s) / 4
            for code, mask in self._list_changes(bits):
                for phase in self._list_phases(mask):
                    if code is EventCode.END_GREEN:
                        self._report_termination(phase, values, time_s)
                    self._report_event(Event(time_s, code, phase))
            started_mask = self._get_starting_reds(bits)
            for phase in self._list_phases(started_mask):
                interval = _RedInterval(time_s, offset_s + received_s, -math.inf)
                self._reds.by_phase[phase].append(interval)
            self._changing_mask = (self._changing_mask | self._bits[PhaseColumn.GREENS]) & yellows
            self._red_mask = (self._red_mask | started_mask) & reds & ~greens
        for phase in self._list_phases(self._red_mask):
            self._reds.by_phase[phase][-1].end_s = offset_s + sent_s
        self._bits, self._sent_s, self._received_s = bits, sent_s, received_s

    def _get_starting_reds(self, bits: Bits) -> int:
        ended_mask = self._changing_mask | self._bits[PhaseColumn.GREENS]
        reds, yellows, greens = (bits[column] for column in _REQUIRED_COLUMNS)
        return ended_mask & reds & ~yellows & ~greens

    def _list_changes(self, bits: Bits) -> Iterator[tuple[EventCode, int]]:
        """Yield each code with the mask of the phases that have it between _bits and bits."""
        previous = self._bits
        fallen = {column: previous[column] & ~bits[column] for column in PhaseColumn}
        for column, code in _RISING_CODES.items():
            yield code, bits[column] & ~previous[column]
        yield EventCode.END_GREEN, fallen[PhaseColumn.GREENS]
        yield EventCode.BEGIN_YELLOW, fallen[PhaseColumn.GREENS] & bits[PhaseColumn.YELLOWS]
        yield EventCode.END_YELLOW, self._changing_mask & fallen[PhaseColumn.YELLOWS]
        yield EventCode.BEGIN_RED_CLEARANCE, self._get_starting_reds(bits)
        yield EventCode.END_RED_CLEARANCE, fallen[PhaseColumn.PHASE_ONS]
        yield EventCode.PHASE_INACTIVE, fallen[PhaseColumn.PHASE_ONS]
        yield EventCode.PHASE_CALL_DROPPED, fallen[PhaseColumn.VEHICLE_CALLS]
        # The don't walk output flashes during the clearance, so its own edges mean nothing.
        columns = PhaseColumn.WALKS, PhaseColumn.PEDESTRIAN_CLEARS
        before, after = (item[columns[0]] | item[columns[1]] for item in (previous, bits))
        yield EventCode.BEGIN_DONT_WALK, before & ~after

    def _report_termination(self, phase: int, values: dict[ObjectId, int], time_s: float) -> None:
        status = values.get((*RING_STATUS_COLUMN, (self._rings or {}).get(phase, 0)), 0)
        if reasons := [reason for reason in Termination if status & reason]:
            self._report_event(Event(time_s, EventCode[max(reasons).name], phase))

    def _list_phases(self, mask: int) -> list[int]:
        bits = range(mask.bit_length())
        return [self._first_phase + bit for bit in bits if mask >> bit & 1]
