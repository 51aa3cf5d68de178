"""The request table of an NTCIP 1211 priority request server."""

from dataclasses import dataclass
from typing import Final

from polefuse.adapters import object_ids
from polefuse.adapters.priority.requests import KEY_FORMAT, TIMES_FORMAT
from polefuse.adapters.priority.status import CLOSED_CANCELED, CLOSED_STRATEGY_ERROR, READY_QUEUED
from polefuse.adapters.snmp import NO_SUCH_NAME, ObjectId

_ROW_COUNT: Final = 10
_TIME_TO_LIVE_S: Final = 120.0
_KEY_LENGTHS: Final[dict[ObjectId, int]] = dict.fromkeys(
    (object_ids.PRIORITY_STATUS_CONTROL, object_ids.PRIORITY_CANCEL, object_ids.PRIORITY_CLEAR),
    KEY_FORMAT.size,
)
MESSAGE_LENGTHS: Final[dict[ObjectId, int]] = _KEY_LENGTHS | {
    objects[version]: KEY_FORMAT.size + TIMES_FORMAT.size + 4 * (version == 2)
    for objects in (object_ids.PRIORITY_REQUEST, object_ids.PRIORITY_UPDATE)
    for version in objects
}


@dataclass(slots=True, eq=False)
class PriorityRow:
    """Times are Unix times."""

    key: bytes
    expiry_s: float
    arrival_s: float = 0.0
    is_open: bool = True
    closed_status: int = CLOSED_STRATEGY_ERROR  # applies unless is_open

    @property
    def strategy(self) -> int:
        return self.key[-1]


class PriorityServer:
    """A repeated request takes a second row, so that a test notices a duplicate."""

    def __init__(self) -> None:
        self.rows: list[PriorityRow] = []
        self.request_count, self.status_buffer = 0, b""

    def expire_rows(self, unix_s: float) -> None:
        """Remove the rows whose time to live has passed."""
        self.rows = [row for row in self.rows if unix_s < row.expiry_s]

    def apply_message(self, object_id: ObjectId, value: bytes, unix_s: float) -> str:
        """Return the SNMP error of setting one of MESSAGE_LENGTHS, or an empty string."""
        if len(value) != MESSAGE_LENGTHS[object_id]:
            return "badValue"
        key, times = value[: KEY_FORMAT.size], value[KEY_FORMAT.size :]
        row = next((row for row in self.rows if row.key == key), None)
        if object_id in object_ids.PRIORITY_REQUEST.values():
            if len(self.rows) == _ROW_COUNT:
                return NO_SUCH_NAME
            self.request_count += 1
            self.rows.append(row := PriorityRow(key, unix_s + _TIME_TO_LIVE_S))
        if row is None:
            return NO_SUCH_NAME
        if object_id == object_ids.PRIORITY_STATUS_CONTROL:
            self.status_buffer = key + bytes([READY_QUEUED if row.is_open else row.closed_status])
        elif object_id == object_ids.PRIORITY_CANCEL:
            row.is_open, row.closed_status = False, CLOSED_CANCELED
        elif object_id == object_ids.PRIORITY_CLEAR:
            if row.is_open:
                return "genErr"
            self.rows.remove(row)
        else:
            origin_s = int.from_bytes(times[TIMES_FORMAT.size :]) or unix_s
            row.arrival_s = origin_s + TIMES_FORMAT.unpack_from(times)[0]
        return ""
