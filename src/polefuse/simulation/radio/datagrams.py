"""Batches of the datagrams that pass through one sector's radio."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import kernel
from polefuse.wire.body import copy_bytes

LOST_NS: Final = -1  # as delivered_ns
DATAGRAM: Final = np.dtype(
    [(name, "i8") for name in ("pole_row", "node", "sent_ns", "delivered_ns", "start", "end")]
)
# Pole row, node ID, sent_ns, delivered_ns and payload.
Datagram = tuple[int, int, int, int, bytes]


class Datagrams(NamedTuple):
    """The payload of a row of table is content[start:end]."""

    table: NDArray[np.void]  # [datagram], DATAGRAM
    content: bytes

    def list_payloads(self) -> list[bytes]:
        content, bounds = self.content, (self.table[name].tolist() for name in ("start", "end"))
        return [content[start:end] for start, end in zip(*bounds, strict=True)]

    def select_rows(self, rows: slice | NDArray[np.int64]) -> "Datagrams":
        """Return some of the datagrams, which share content."""
        return Datagrams(
            self.table[rows] if isinstance(rows, slice) else self.table.take(rows), self.content
        )

    def sort_by(self, field: str) -> "Datagrams":
        return self.select_rows(self.table[field].argsort(kind="stable"))


def pack_datagrams(datagrams: Sequence[Datagram]) -> Datagrams:
    """Return datagrams as a batch."""
    fields: list[int] = []
    end = 0
    for pole_row, node, sent_ns, delivered_ns, payload in datagrams:
        fields += pole_row, node, sent_ns, delivered_ns, end, (end := end + len(payload))
    content = b"".join([datagram[-1] for datagram in datagrams])
    return Datagrams(np.array(fields, np.int64).view(DATAGRAM), content)


@kernel
def _append_payloads(table: NDArray[np.void], content: bytes, output: bytearray, end: int) -> int:
    """Copy the payloads to output[end:], point table at the copies, and return the new end."""
    source, target = np.frombuffer(content, np.uint8), np.frombuffer(output, np.uint8)
    for datagram in table:
        length = copy_bytes(source[datagram["start"] : datagram["end"]], target[end:])
        datagram["start"], datagram["end"], end = end, end + length, end + length
    return end


def concatenate_datagrams(batches: Sequence[Datagrams]) -> Datagrams:
    """Return a copy of batches, whose content has their payloads only."""
    table = np.frombuffer(bytearray().join([batch.table.tobytes() for batch in batches]), DATAGRAM)
    output, start, end = bytearray((table["end"] - table["start"]).sum()), 0, 0
    for part, content in batches:
        end = _append_payloads(table[start : start + len(part)], content, output, end)
        start += len(part)
    return Datagrams(table, bytes(output))
