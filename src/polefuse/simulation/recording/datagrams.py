"""Records of the grants and uploads that the radio relays, taken from their bytes."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_NS, IP_UDP_HEADER_BYTES
from polefuse.evaluation.records import RecordBuffer, build_list_column
from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.sector_context import SectorContext
from polefuse.wire.inspector import WireInspector

# Payload, sent_ns, and delivered_ns or None if the datagram is lost.
LoggedDatagram = tuple[bytes, int, int | None]

_LOST_NS = -1


class DatagramLog(NamedTuple):
    downlink: list[LoggedDatagram]
    uplink: list[LoggedDatagram]


class DatagramRecorder:
    """Fills the tables `grants`, `downlink` and `uploads`."""

    def __init__(self, context: SectorContext, records: RecordBuffer) -> None:
        self._sector = context.sector.id
        self._phase_ns = context.layout.phase_ns
        self._records = records
        self._inspector = WireInspector(
            context.layout, context.sector.hello_period, context.pole_keys
        )

    def record_log(self, log: DatagramLog) -> None:
        """Record the datagrams that follow those of the previous call."""
        if log.downlink:
            payloads, sent_ns, delivered_ns = _split_columns(log.downlink)
            rows, columns = self._inspector.inspect_grants(payloads)
            self._append_rows("grants", columns, sent_ns[rows], delivered_ns[rows])
            downlink = {
                "sector": np.full(len(payloads), self._sector),
                "frame": (sent_ns - self._phase_ns) // FRAME_PERIOD_NS,
                "wire_bytes": [IP_UDP_HEADER_BYTES + len(payload) for payload in payloads],
            }
            self._records.append_rows("downlink", downlink)
        if log.uplink:
            payloads, sent_ns, delivered_ns = _split_columns(log.uplink)
            rows, columns = self._inspector.inspect_uploads(payloads, sent_ns)
            if len(rows) != len(payloads):
                raise InvalidRunError("the radio could not account for an uplink datagram")
            self._append_rows("uploads", columns, sent_ns, delivered_ns)

    def _append_rows(
        self,
        name: str,
        columns: dict[str, Any],
        sent_ns: NDArray[np.int64],
        delivered_ns: NDArray[np.int64],
    ) -> None:
        for list_name in ("token_indices", "token_rates"):
            columns[list_name] = build_list_column(columns["token_offsets"], columns[list_name])
        columns["sector"] = np.full(len(sent_ns), self._sector)
        columns["sent_ns"], columns["delivered_ns"] = sent_ns, delivered_ns
        self._records.append_rows(name, columns)


def _split_columns(
    datagrams: list[LoggedDatagram],
) -> tuple[tuple[bytes, ...], NDArray[np.int64], NDArray[np.int64]]:
    payloads, sent_ns, delivered_ns = zip(*datagrams, strict=True)
    return payloads, np.array(sent_ns), np.array([time_ns or _LOST_NS for time_ns in delivered_ns])
