"""Datagram batches for replicas without sockets, in which an address is a short JSON value."""

from typing import Any

import msgspec

from polefuse.sector.datagram_batch import ADDRESS_BYTES, iterate_entries, pack_entry


def pack_uplink(datagram: bytes, address: int | str, arrival_ns: int) -> bytes:
    """Return the batch of one datagram from address."""
    return pack_entry(datagram, msgspec.json.encode(address).ljust(ADDRESS_BYTES), arrival_ns)


def unpack_downlink(batch: bytes) -> list[tuple[bytes, Any]]:
    """Return each datagram of batch with the address that pack_uplink was given."""
    return [(item, msgspec.json.decode(address)) for item, address, _ in iterate_entries(batch)]
