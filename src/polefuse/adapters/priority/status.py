"""Reads the status of an accepted NTCIP 1211 request, which the controller may close by itself."""

import contextlib
from typing import Final

from polefuse.adapters import object_ids
from polefuse.adapters.snmp import GET_REQUEST, SET_REQUEST, encode_bindings
from polefuse.adapters.snmp_client import Exchange, SnmpClient

# Values of priorityRequestStatusInPRS.
READY_QUEUED, CLOSED_CANCELED, CLOSED_STRATEGY_ERROR, CLOSED_COMPLETED = 2, 8, 12, 13
CLOSED_STATUS_NAMES: Final = {
    CLOSED_CANCELED: "closedCanceled",
    9: "reserviceError",
    10: "closedTimeToLiveError",
    11: "closedTimerError",
    CLOSED_STRATEGY_ERROR: "closedStrategyError",
    CLOSED_COMPLETED: "closedCompleted",
    15: "closedFlash",
}
_POLL_INTERVAL_S: Final = 1.0
_STAGGER_S: Final = _POLL_INTERVAL_S / 8


class StatusPoller:
    """Polls one request. status is None until the controller has stated one for key."""

    def __init__(self, key: bytes, client: SnmpClient, now_s: float) -> None:
        self.status: int | None = None
        # Requests of several strategies that start together would keep overwriting the buffer.
        self._key, self._client, self._due_s = key, client, now_s + _STAGGER_S * (key[0] % 8)

    def poll_status(self, round_trip_s: float, now_s: float) -> None:
        """Ask the controller to copy the status to its buffer, if that is due."""
        if now_s >= self._due_s:
            self._due_s = now_s + max(_POLL_INTERVAL_S, 3 * round_trip_s)
            bindings = encode_bindings({object_ids.PRIORITY_STATUS_CONTROL: self._key})
            self._client.send_requests(SET_REQUEST, [bindings], self._read_buffer, now_s)

    def _read_buffer(self, exchange: Exchange, now_s: float) -> None:
        if not exchange.responses[0].error:
            bindings = encode_bindings({object_ids.PRIORITY_STATUS_BUFFER: None})
            self._client.send_requests(GET_REQUEST, [bindings], self._record_status, now_s)

    def _record_status(self, exchange: Exchange, now_s: float) -> None:
        with contextlib.suppress(ValueError, IndexError):
            value = exchange.responses[0].decode_bindings().get(object_ids.PRIORITY_STATUS_BUFFER)
            # All requesters share the buffer, so it may describe another request.
            if isinstance(value, bytes) and value.startswith(self._key):
                self.status = value[len(self._key)]
