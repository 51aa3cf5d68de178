"""Reads grant datagrams in batches, as a holder of the pole keys."""

import functools
import struct
from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.wire.crypto import PoleKey
from polefuse.wire.downlink import (
    GRANT_TYPE,
    decode_grant_records,
    open_downlink,
    parse_downlink_header,
)
from polefuse.wire.grant import unpack_grants
from polefuse.wire.plan import allocate_plan

_MAX_RECEIVER_COUNT: Final = 8
_SCALAR_NAMES: Final = (
    "datagram_index",
    "pole",
    "pole_row",
    "boot_id",
    "first_frame",
    "frame_count",
    "receivers_frame",
    "receiver_count",
)
_SCALARS: Final = struct.Struct(f"={len(_SCALAR_NAMES)}q")
_RECEIVERS: Final = struct.Struct(f"={_MAX_RECEIVER_COUNT}H")
_ROUTING: Final = np.dtype(
    [*((name, "i8") for name in _SCALAR_NAMES), ("receivers", "u2", _MAX_RECEIVER_COUNT)]
)
# A GrantRecord with its datagram's header, and its grant under the field names of Plan.
GRANT: Final = np.dtype(
    [
        *_ROUTING.descr,
        *((name, item.dtype, item.shape[1:]) for name, item in allocate_plan(0)._asdict().items()),
    ],
    align=True,
)


@functools.lru_cache
def _pack_receivers(receivers: tuple[int, ...]) -> bytes:
    return _RECEIVERS.pack(*receivers, *[0] * (_MAX_RECEIVER_COUNT - len(receivers)))


def read_grants(
    keys: Mapping[int, PoleKey], datagrams: Sequence[bytes]
) -> tuple[NDArray[np.void], list[bytes]]:
    """Return the GRANT rows of the authentic datagrams, and their bodies. keys is by pole ID."""
    fields: list[bytes] = []
    bodies: list[bytes] = []
    for index, datagram in enumerate(datagrams):
        header = parse_downlink_header(datagram)
        if not header or header.datagram_type != GRANT_TYPE or header.pole not in keys:
            continue
        plaintext = open_downlink(keys[header.pole], datagram, header)
        for record in decode_grant_records(plaintext) if plaintext else ():
            scalars = _SCALARS.pack(
                index,
                header.pole,
                header.pole_row,
                header.boot_id,
                record.first_frame,
                record.frame_count,
                record.receivers_frame,
                len(record.receivers),
            )
            fields += scalars, _pack_receivers(record.receivers)
            bodies.append(record.body)
    grants = np.empty(len(bodies), GRANT)
    if bodies:
        routing = np.frombuffer(b"".join(fields), np.uint8).reshape(len(bodies), -1)
        grants.view(np.uint8).reshape(len(bodies), -1)[:, : _ROUTING.itemsize] = routing
        plan = unpack_grants(b"".join(bodies), range(len(bodies)), len(bodies))
        for name, column in zip(plan._fields, plan, strict=True):
            grants[name] = column
    return grants, bodies
