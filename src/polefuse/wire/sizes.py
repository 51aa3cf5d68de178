"""The sizes of uplink datagrams. Wire bytes include the IP and UDP headers.

The constants are those of IPv4. extra_header_bytes is what the IP header in use adds per datagram.
"""

import ipaddress
from collections.abc import Iterable
from typing import Final

from polefuse.constants import (
    IP_UDP_HEADER_BYTES,
    IPV6_EXTRA_HEADER_BYTES,
    MAX_DATAGRAM_WIRE_BYTES,
    MILLISECOND_NS,
)
from polefuse.jit import kernel
from polefuse.wire.index_code import MAX_INDEX_CODE_BYTES, get_index_code_bytes

# What a pole sends after its data datagrams. Plans are stored, so only append values.
PROTECTION_NONE: Final = 0
PROTECTION_REPEAT: Final = 1  # one copy of the first datagram
# Longer than a mean loss burst, and short enough for the copy to arrive before most frames close.
REPEAT_DELAY_NS: Final = 35 * MILLISECOND_NS

UPLOAD_HEADER_BYTES: Final = 4
UPLOAD_TAG_BYTES: Final = 8
# A replica asks for this tag once many verifications have failed. The pole counts the difference
# like extra_header_bytes.
LONG_UPLOAD_TAG_BYTES: Final = 10
LONG_TAG_EXTRA_BYTES: Final = LONG_UPLOAD_TAG_BYTES - UPLOAD_TAG_BYTES
UPLOAD_TAG_LENGTHS: Final = UPLOAD_TAG_BYTES, LONG_UPLOAD_TAG_BYTES
DATAGRAM_OVERHEAD_BYTES: Final = IP_UDP_HEADER_BYTES + UPLOAD_HEADER_BYTES + UPLOAD_TAG_BYTES
MAX_SUMMARY_BYTES: Final = 16
MAX_DATA_DATAGRAMS: Final = 60
MAX_BODY_BYTES: Final = MAX_DATAGRAM_WIRE_BYTES - DATAGRAM_OVERHEAD_BYTES - LONG_TAG_EXTRA_BYTES
# The token bytes that one datagram holds, and so the highest usable rate.
MAX_DATAGRAM_TOKEN_BYTES: Final = MAX_BODY_BYTES - MAX_INDEX_CODE_BYTES - MAX_SUMMARY_BYTES


def compute_extra_header_bytes(hosts: Iterable[str]) -> int:
    """Return the highest extra_header_bytes of a datagram to hosts. A name may resolve to IPv6."""
    try:
        for host in hosts:
            ipaddress.IPv4Address(host)
    except ValueError:
        return IPV6_EXTRA_HEADER_BYTES
    return 0


@kernel
def compute_upload_wire_bytes(
    token_count: int,
    payload_bytes: int,
    summary_bytes: int,
    protection: int,
    extra_header_bytes: int,
) -> int:
    """Return the wire bytes of one pole's upload, whose tokens' rates sum to payload_bytes.

    It is exact for one datagram, and for tokens of one rate. Otherwise it assumes the mean rate.
    """
    tokens_per_datagram = max(token_count, 1)
    full_payload_bytes = payload_bytes
    if payload_bytes > MAX_DATAGRAM_TOKEN_BYTES:
        tokens_per_datagram = max(MAX_DATAGRAM_TOKEN_BYTES * token_count // payload_bytes, 1)
        full_payload_bytes = tokens_per_datagram * payload_bytes // token_count
    full_count = max(token_count // tokens_per_datagram, 1)
    remainder = token_count % tokens_per_datagram
    fixed_bytes = DATAGRAM_OVERHEAD_BYTES + extra_header_bytes
    overhead = fixed_bytes + get_index_code_bytes(min(tokens_per_datagram, token_count))
    total = full_count * overhead + payload_bytes + summary_bytes
    if remainder:
        total += fixed_bytes + get_index_code_bytes(remainder)
    first_bytes = overhead + full_payload_bytes + summary_bytes
    return total + protection * first_bytes
