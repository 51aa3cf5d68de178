"""Records of the grants and uploads that the radio relays, taken from their bytes."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_NS, IP_UDP_HEADER_BYTES
from polefuse.evaluation.records import RecordBuffer, build_list_column
from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.radio.datagrams import Datagrams
from polefuse.simulation.recording.inspector import WireInspector
from polefuse.simulation.sector_context import SectorContext


class DatagramRecorder:
    """Fills the tables `grants`, `downlink` and `uploads`."""

    def __init__(self, context: SectorContext, records: RecordBuffer) -> None:
        self._sector = context.sector.id
        self._phase_ns = context.layout.phase_ns
        self._records = records
        self._inspector = WireInspector(
            context.layout, context.sector.hello_period, context.pole_keys, context.first_pole_row
        )

    def record_datagrams(self, downlink: Datagrams, uplink: Datagrams) -> None:
        """Record the datagrams that follow those of the previous call."""
        if len(table := downlink.table):
            rows, columns = self._inspector.inspect_grants(downlink.list_payloads())
            self._append_rows("grants", columns, table.take(rows))
            sizes = {
                "sector": np.full(len(table), self._sector),
                "frame": (table["sent_ns"] - self._phase_ns) // FRAME_PERIOD_NS,
                "wire_bytes": table["end"] - table["start"] + IP_UDP_HEADER_BYTES,
            }
            self._records.append_rows("downlink", sizes)
        if len(table := uplink.table):
            rows, columns = self._inspector.inspect_uploads(
                uplink.list_payloads(), table["sent_ns"]
            )
            if len(rows) != len(table):
                raise InvalidRunError("the radio could not account for an uplink datagram")
            self._append_rows("uploads", columns, table)

    def _append_rows(self, name: str, columns: dict[str, Any], table: NDArray[np.void]) -> None:
        for list_name in ("token_indices", "token_rates"):
            columns[list_name] = build_list_column(columns["token_offsets"], columns[list_name])
        columns["sent_ns"], columns["delivered_ns"] = table["sent_ns"], table["delivered_ns"]
        self._records.append_rows(name, columns)
