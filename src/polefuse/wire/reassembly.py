"""Recovers each pole's data bodies from the uploads of one frame, in any order.

An upload log is the concatenation of one entry per authentic datagram: ENTRY_HEADER, then the
body. Replicas relay logs unchanged, so the owner does no work per datagram outside this kernel.
"""

import struct
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import LATEST_CLOSE_NS
from polefuse.jit import inline_kernel, internal_kernel, kernel
from polefuse.simd.memory import view_buffer
from polefuse.wire.sizes import (
    DATAGRAM_OVERHEAD_BYTES,
    UPLOAD_HEADER_BYTES,
)
from polefuse.wire.upload import (
    REPEAT_ORDINAL,
    Upload,
    pack_upload_header,
    read_upload_header,
    read_view_code,
)
from polefuse.wire.view_code import ViewState, decode_view_code

_ENTRY_FIELDS: Final = {
    "offset_ns": "q",  # from capture to arrival
    "length": "H",  # of the body
}
# The datagram's header, to which packing truncates a whole datagram, then _ENTRY_FIELDS.
ENTRY_HEADER: Final = struct.Struct(f"<{UPLOAD_HEADER_BYTES}s" + "".join(_ENTRY_FIELDS.values()))
_ENTRY: Final = np.dtype([(name, f"<{code}") for name, code in _ENTRY_FIELDS.items()])
_ENTRY_BYTES: Final = ENTRY_HEADER.size
_REPEAT_STATES: Final = int(ViewState.PARTLY_BLIND), int(ViewState.NO_NEW_IMAGE)
# The masks have one bit per ordinal.
_POLE_STATE: Final = np.dtype(
    [
        ("wire_bytes", "i8"),
        ("received_mask", "i8"),
        ("body_mask", "i8"),
        ("sent_mask", "i8"),  # 0 until the last datagram arrives
    ]
)


class Arrivals(NamedTuple):
    """The granted datagrams of one frame, repeats included and hellos excluded."""

    pole_rows: NDArray[np.int64]  # [datagram]
    ordinals: NDArray[np.int64]  # [datagram], position in its pole's send order, from 0
    wire_bytes: NDArray[np.int64]  # [datagram]
    offsets_ns: NDArray[np.int64]  # [datagram], from the frame's capture time to arrival


class Bodies(NamedTuple):
    """Distinct data bodies."""

    pole_rows: NDArray[np.int64]  # [body]
    ordinals: NDArray[np.int64]  # [body]
    starts: NDArray[np.int64]  # [body], in the log
    lengths: NDArray[np.int64]  # [body]


class Reassembly(NamedTuple):
    """What the entries from some position in a log add to those before it."""

    arrivals: Arrivals
    bodies: Bodies
    is_complete: NDArray[np.bool_]  # [pole]
    view_codes: NDArray[np.uint8]  # [body]
    arrived_wire_bytes: int
    ungranted_count: int  # datagrams beyond their pole's byte limit


def pack_log_entry(upload: Upload, offset_ns: int = 0) -> bytes:
    """Return the entry that a replica logs for upload, which arrived offset_ns after capture."""
    body = upload[-1]
    return ENTRY_HEADER.pack(pack_upload_header(0, upload, False, 0), offset_ns, len(body)) + body


@inline_kernel
def _append_column(table: NDArray[np.int64], count: int, values: tuple[int, ...]) -> int:
    for field in range(len(values)):
        table[field, count] = values[field]
    return count + 1


@kernel
def _split_rows(table: NDArray[np.int64], count: int) -> tuple[NDArray[np.int64], ...]:
    """Return the first count values of each of the four rows of table."""
    return table[0][:count], table[1][:count], table[2][:count], table[3][:count]


@inline_kernel
def _read_entry(log: NDArray[np.uint8], position: int) -> Any:
    return log[position + UPLOAD_HEADER_BYTES : position + _ENTRY_BYTES].view(_ENTRY)[0]


@inline_kernel
def write_entry_header(
    log: NDArray[np.uint8], position: int, datagram: NDArray[np.uint8], offset_ns: int, length: int
) -> None:
    """Write the ENTRY_HEADER of datagram, whose body has length bytes, at position in log."""
    for index in range(UPLOAD_HEADER_BYTES):
        log[position + index] = datagram[index]
    entry = _read_entry(log, position)
    entry["offset_ns"], entry["length"] = offset_ns, length


@internal_kernel
def _count_entries(log: NDArray[np.uint8], pole_count: int) -> int:
    """Return the number of entries before the first one that is truncated or out of range."""
    count, position = 0, 0
    while position + _ENTRY_BYTES <= len(log):
        pole_row, _, _ = read_upload_header(log, position)
        position += _ENTRY_BYTES + _read_entry(log, position)["length"]
        if position > len(log) or pole_row >= pole_count:
            break
        count += 1
    return count


@kernel
def list_sender_rows(log: bytes, pole_count: int) -> NDArray[np.int64]:
    """Return the pole row of each entry of log."""
    content, position = view_buffer(log, np.uint8), 0
    rows = np.empty(_count_entries(content, pole_count), np.int64)
    for index in range(len(rows)):
        rows[index], _, _ = read_upload_header(content, position)
        position += _ENTRY_BYTES + _read_entry(content, position)["length"]
    return rows


@kernel
def find_repeating_poles(log: NDArray[np.uint8], pole_count: int) -> NDArray[np.bool_]:
    """Return, per pole, whether log has its punctual report that it has no new image."""
    is_repeating, position = np.zeros(pole_count, np.bool_), 0
    for _ in range(_count_entries(log, pole_count)):
        entry, (row, _, _) = _read_entry(log, position), read_upload_header(log, position)
        state, _, _ = decode_view_code(read_view_code(log, position))
        is_repeating[row] |= state in _REPEAT_STATES and entry["offset_ns"] < LATEST_CLOSE_NS
        position += _ENTRY_BYTES + entry["length"]
    return is_repeating


@kernel
def reassemble_uploads(
    log: NDArray[np.uint8], first_position: int, byte_limits: NDArray[np.int64]
) -> Reassembly:
    """Enforce byte_limits and remove duplicates."""
    states = np.zeros(len(byte_limits), _POLE_STATE)
    entry_count = _count_entries(log, len(states))
    view_codes = np.empty(entry_count, np.uint8)
    arrivals, bodies = np.empty((4, entry_count), np.int64), np.empty((4, entry_count), np.int64)
    end = arrival_count = body_count = arrived_bytes = ungranted_count = 0
    for _ in range(entry_count):
        entry = _read_entry(log, end)
        row, ordinal, is_last = read_upload_header(log, end)
        length = int(np.int64(entry["length"]))
        start, end, state = end + _ENTRY_BYTES, end + _ENTRY_BYTES + length, states[row]
        wire_bytes, is_new = length + DATAGRAM_OVERHEAD_BYTES, start > first_position
        if state["received_mask"] >> ordinal & 1:
            continue
        if state["wire_bytes"] + wire_bytes > byte_limits[row]:
            ungranted_count += is_new
            continue
        state["received_mask"] |= 1 << ordinal
        state["wire_bytes"] += wire_bytes
        if is_new:
            arrival = (row, ordinal, wire_bytes, entry["offset_ns"])
            arrival_count = _append_column(arrivals, arrival_count, arrival)
            arrived_bytes += wire_bytes
        ordinal = ordinal if ordinal < REPEAT_ORDINAL else 0
        if is_last:
            state["sent_mask"] = (2 << ordinal) - 1
        if is_new and not state["body_mask"] >> ordinal & 1:
            view_codes[body_count] = read_view_code(log, start - _ENTRY_BYTES)
            body_count = _append_column(bodies, body_count, (row, ordinal, start, length))
        state["body_mask"] |= 1 << ordinal

    is_complete = np.empty(len(states), np.bool_)
    for row, state in enumerate(states):
        is_complete[row] = 0 != state["sent_mask"] == state["body_mask"]
    return Reassembly(
        Arrivals(*_split_rows(arrivals, arrival_count)),
        Bodies(*_split_rows(bodies, body_count)),
        is_complete,
        view_codes[:body_count],
        arrived_bytes,
        ungranted_count,
    )
