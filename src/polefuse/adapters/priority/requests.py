"""Keeps a controller's NTCIP 1211 request for one strategy equal to a demand. It performs no I/O.

The fields that identify a request depend only on the settings and the strategy. Any process can
therefore continue or withdraw what another has requested. See journal/bus-priority.md.
"""

import math
import struct
from collections.abc import Callable
from enum import Enum
from typing import Final

from polefuse.adapters import object_ids
from polefuse.adapters.controller_file import PrioritySettings
from polefuse.adapters.priority.buses import Demand
from polefuse.adapters.priority.status import (
    CLOSED_CANCELED,
    CLOSED_COMPLETED,
    CLOSED_STATUS_NAMES,
    StatusPoller,
)
from polefuse.adapters.snmp import NO_SUCH_NAME, SET_REQUEST, encode_bindings
from polefuse.adapters.snmp_client import Exchange, SnmpClient

VEHICLE_ID: Final = b"POLEFUSE-PRIORITY"
# The request ID, the vehicle ID, the class type, the class level and the strategy.
KEY_FORMAT: Final = struct.Struct(">B17sBBB")
# The seconds until service and until departure. Version 2 appends the Unix time of the request.
TIMES_FORMAT: Final = struct.Struct(">HH")
_MAX_SECONDS: Final = 2**16 - 1
_MIN_ANSWER_TIMEOUT_S: Final = 0.5
_RETRY_INTERVAL_S: Final = 1.0
_MIN_UPDATE_INTERVAL_S: Final = 1.0
# An update also shows whether the controller still has the request.
_MAX_UPDATE_INTERVAL_S: Final = 3.0
_MAX_ARRIVAL_ERROR_S: Final = 1.0
_MIN_PROBE_TIMEOUT_S: Final = 0.1
# Two processes without contact must not probe at once, or both would request. They take turns: the
# primary has the first second of a demand and the even seconds of the site's clock, and the standby
# the odd ones. A turn's probes and its request are sent early enough to arrive within it.
_TURN_S: Final = 1.0
_LATEST_PROBE_S: Final = 0.6
_LATEST_REQUEST_S: Final = 0.7
# Covers the overlap of two processes, and a delayed datagram.
_SWEEP_DELAY_S: Final = 2.0


class _Step(Enum):
    """The next message."""

    NONE = "none"
    PROBE = "probe"  # a clear, which removes a closed request and is refused for an open one
    REQUEST = "request"
    UPDATE = "update"
    CLOSED = "closed"  # no message: the controller has ended the request, and the demand remains
    CANCEL = "cancel"
    CLEAR = "clear"


_WITHDRAWAL_STEPS: Final = (_Step.CANCEL, _Step.CLEAR)


class PriorityRequester:
    """Has at most one message under way. report_change gets whether a request has begun or ended.

    Attributes:
        refusal: Why the controller has refused or closed the newest request.
    """

    def __init__(
        self,
        settings: PrioritySettings,
        strategy: int,
        client: SnmpClient,
        is_standby: bool,
        report_change: Callable[[bool], None],
    ) -> None:
        self.refusal, self.is_requesting = "", False
        self._version, self._client, self._is_standby = settings.version, client, is_standby
        self._report_change = report_change
        self._key = KEY_FORMAT.pack(
            strategy, VEHICLE_ID, settings.class_type, settings.class_level, strategy
        )
        self._step, self._due_s = _Step.NONE, -math.inf
        self._exchange: Exchange | None = None  # that is under way
        self._poller: StatusPoller | None = None  # of the request in _Step.UPDATE
        self._demand: Demand | None = None  # as last sent
        self._sent_s = self._turn_start_s = self._handover_end_s = -math.inf
        self._sequence: int | None = None  # of the present demand
        self._demand_start_s = -math.inf
        self._has_cancelled = self._is_request_unanswered = False  # since the last _Step.NONE
        # When to withdraw a request that this process does not know of.
        self._sweep_times_s: list[float] = []

    @property
    def is_idle(self) -> bool:
        """Whether the controller has no request that this process knows of."""
        return self._step is _Step.NONE

    def discard_state(self) -> None:
        """Call this instead of send_message while another process drives the controller."""
        self._step, self._exchange, self.is_requesting = _Step.NONE, None, False
        self._poller = None

    def schedule_sweeps(self, now_s: float) -> None:
        """Record that another process may have made a request, or may just be making one."""
        self._sweep_times_s = [now_s, now_s + _SWEEP_DELAY_S]
        self._handover_end_s = now_s + _SWEEP_DELAY_S

    def postpone_sweeps(self, now_s: float) -> None:
        """Start no sweep at now_s, because another process's request may still have a bus."""
        earliest_s = math.nextafter(now_s, math.inf)
        self._sweep_times_s = [max(time_s, earliest_s) for time_s in self._sweep_times_s]

    def send_message(
        self, demand: Demand | None, round_trip_s: float, now_s: float, unix_s: float
    ) -> None:
        """Send the next message if one is due. Call it after each answer, and every 0.1 s."""
        if (sequence := demand.sequence if demand else None) != self._sequence:
            self._sequence, self._demand_start_s = sequence, now_s
        if self._exchange:
            timeout_s = max(_MIN_ANSWER_TIMEOUT_S, 3 * round_trip_s)
            if self._step is _Step.PROBE:  # It may be repeated, and its turn is short.
                timeout_s = max(_MIN_PROBE_TIMEOUT_S, 2 * round_trip_s)
            if now_s - self._exchange.sent_s < timeout_s:
                return
            self._handle_timeout(now_s)
        self._select_step(demand, now_s)
        self._follow_status(round_trip_s, now_s)
        if self._step in (_Step.NONE, _Step.CLOSED) or now_s < self._due_s:
            return
        # On a slower link, a turn is too short for a probe and a request.
        latest_s = _LATEST_REQUEST_S if round_trip_s < _LATEST_PROBE_S else 2 * round_trip_s
        if self._step is _Step.REQUEST and now_s - self._turn_start_s > latest_s:
            self._step = _Step.PROBE
        if self._step is _Step.PROBE:
            self._turn_start_s = self._find_turn_start_s(now_s, unix_s)
            if now_s - self._turn_start_s > _LATEST_PROBE_S:
                return
        # Two addresses of one controller would each deliver the request.
        if len(self._client.list_destinations(now_s)) != 1:
            return
        object_id, value = object_ids.PRIORITY_CLEAR, self._key
        if self._step is _Step.CANCEL:
            object_id = object_ids.PRIORITY_CANCEL
        elif demand and self._step in (_Step.REQUEST, _Step.UPDATE):
            is_update = self._step is _Step.UPDATE
            if is_update and not self._needs_update(demand, now_s):
                return
            objects = object_ids.PRIORITY_UPDATE if is_update else object_ids.PRIORITY_REQUEST
            object_id, value = (
                objects[self._version],
                value + self._encode_times(demand, now_s, unix_s),
            )
            self._demand, self._sent_s = demand, now_s
        self._exchange = self._client.send_requests(
            SET_REQUEST, [encode_bindings({object_id: value})], self._handle_answer, now_s
        )

    def _select_step(self, demand: Demand | None, now_s: float) -> None:
        if self._step is _Step.NONE:
            self._has_cancelled = self._is_request_unanswered = False
            if demand:
                self._step, self._demand, self._due_s = _Step.PROBE, demand, now_s
            elif self._sweep_times_s and now_s >= self._sweep_times_s[0]:
                self._step, self._due_s = _Step.CANCEL, now_s
                del self._sweep_times_s[0]
        elif self._step not in _WITHDRAWAL_STEPS and not self._is_same_demand(demand):
            self._step, self._due_s = _Step.CANCEL, now_s
            # This withdrawal replaces the sweeps that are due. The primary may also be requesting.
            is_shared = self._is_standby or bool(self._sweep_times_s)
            self._sweep_times_s = [now_s + _SWEEP_DELAY_S] * is_shared
            self.is_requesting = False

    def _is_same_demand(self, demand: Demand | None) -> bool:
        """An open request passes to another object, which may be the same bus under a new ID."""
        if not (demand and self._demand and demand.sequence == self._demand.sequence):
            return False
        return self._step is not _Step.CLOSED or demand.object_id == self._demand.object_id

    def _follow_status(self, round_trip_s: float, now_s: float) -> None:
        if self._step is not _Step.UPDATE or not self.is_requesting:
            self._poller = None
            return
        poller = self._poller = self._poller or StatusPoller(self._key, self._client, now_s)
        if poller.status not in CLOSED_STATUS_NAMES:
            poller.poll_status(round_trip_s, now_s)
            return
        self._poller = None
        if poller.status != CLOSED_COMPLETED:
            self.refusal = f"{CLOSED_STATUS_NAMES[poller.status]} for a priority request"
        if poller.status == CLOSED_CANCELED:  # Another process has done that, and has reported it.
            self._step, self._due_s = _Step.PROBE, now_s + _RETRY_INTERVAL_S
            return
        self._step, self.is_requesting, self._has_cancelled = _Step.CLOSED, False, True
        self._report_change(False)

    def _find_turn_start_s(self, now_s: float, unix_s: float) -> float:
        """Return when this process's latest turn began."""
        start_s = now_s - (unix_s + _TURN_S * self._is_standby) % (2 * _TURN_S)
        if self._is_standby:
            return start_s if now_s - self._demand_start_s >= _TURN_S else -math.inf
        # Just after a handover, this process may have learned of the demand later than the other.
        return max(start_s, self._demand_start_s) if now_s >= self._handover_end_s else start_s

    def _needs_update(self, demand: Demand, now_s: float) -> bool:
        assert self._demand is not None
        has_moved = abs(demand.arrival_s - self._demand.arrival_s) >= _MAX_ARRIVAL_ERROR_S
        interval_s = _MIN_UPDATE_INTERVAL_S if has_moved else _MAX_UPDATE_INTERVAL_S
        return now_s - self._sent_s >= interval_s

    def _encode_times(self, demand: Demand, now_s: float, unix_s: float) -> bytes:
        # Version 2 counts from the whole second in its last field.
        origin_s = now_s - unix_s % 1 if self._version == 2 else now_s
        arrival = min(max(round(demand.arrival_s - origin_s), 1), _MAX_SECONDS)
        departure = min(max(math.ceil(demand.departure_s - origin_s), arrival), _MAX_SECONDS)
        suffix = int(unix_s).to_bytes(4) if self._version == 2 else b""
        return TIMES_FORMAT.pack(arrival, departure) + suffix

    def _handle_timeout(self, now_s: float) -> None:
        """A request may have arrived, or may still do so, so it is never simply repeated."""
        self._exchange, self._sent_s = None, -math.inf
        if self._step is _Step.REQUEST:
            self._step, self._due_s = _Step.PROBE, now_s + _RETRY_INTERVAL_S
            self._sweep_times_s, self._is_request_unanswered = [now_s + _SWEEP_DELAY_S], True

    def _handle_answer(self, exchange: Exchange, now_s: float) -> None:
        if exchange is not self._exchange:
            return
        self._exchange = None
        step, error = self._step, exchange.responses[0].error
        is_absent = error in ("", NO_SUCH_NAME)  # after a clear
        if step is _Step.PROBE:
            self._step, self._sent_s = _Step.REQUEST if is_absent else _Step.UPDATE, -math.inf
        elif step is _Step.CANCEL:
            self._step = _Step.NONE if error == NO_SUCH_NAME else _Step.CLEAR
            # The process that ends a request reports that, whichever has made it.
            if not (error or self._has_cancelled):
                self._has_cancelled = True
                self._report_change(False)
        elif step is _Step.CLEAR:
            # The controller refuses it until it has ended the strategy.
            self._step = _Step.NONE if is_absent else _Step.CANCEL
            self._due_s = now_s + _RETRY_INTERVAL_S
        elif error:
            self._step, self._due_s = _Step.PROBE, now_s + _RETRY_INTERVAL_S
            if step is _Step.REQUEST or error != NO_SUCH_NAME:
                self.refusal = f"{error} for a priority {step.value}"
        else:
            self._step, self.refusal = _Step.UPDATE, ""
            if not self.is_requesting and (step is _Step.REQUEST or self._is_request_unanswered):
                self._report_change(True)
            self.is_requesting = True
