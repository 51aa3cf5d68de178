"""Datagrams to a pole: a header, and sealed grant records or a sealed reply to a hello."""

import struct
from typing import Final, NamedTuple

import msgspec

from polefuse.config.pole_file import ReplicaAddress
from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES
from polefuse.wire.crypto import FULL_TAG_BYTES, NONCE_BYTES, PoleKey, decrypt_full_tag

# The first byte identifies the type and its version.
GRANT_TYPE: Final = 0x22
HELLO_REPLY_TYPE: Final = 0x32

_HEADER: Final = struct.Struct(">BqIHqQ")  # a DownlinkHeader; its last NONCE_BYTES are the nonce
DOWNLINK_HEADER_BYTES: Final = _HEADER.size
COUNTER_BYTES: Final = 8
_MIN_DATAGRAM_BYTES: Final = _HEADER.size + FULL_TAG_BYTES
MAX_DOWNLINK_BODY_BYTES: Final = MAX_DATAGRAM_WIRE_BYTES - IP_UDP_HEADER_BYTES - _MIN_DATAGRAM_BYTES


class DownlinkHeader(NamedTuple):
    """The plaintext part of a datagram."""

    datagram_type: int
    boot_id: int
    pole: int
    pole_row: int  # identifies the pole in the uploads under this datagram's grants
    incarnation: int
    counter: int


class GrantRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One grant for each of frame_count frames from first_frame.

    The receivers are not part of the grant: a copy with a higher receivers_frame replaces them.
    """

    first_frame: int
    frame_count: int
    receivers_frame: int  # of the plan that named receivers
    receivers: tuple[int, ...]
    body: bytes  # see polefuse.wire.grant

    @property
    def frames(self) -> range:
        return range(self.first_frame, self.first_frame + self.frame_count)


class HelloReply(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a pole needs to know about the service."""

    hello_frame: int | None  # None in an unsolicited announcement
    arrival_ns: int  # of the hello, on the group clock
    departure_ns: int  # of this reply
    bundle_hashes: tuple[str, ...]  # those that the replica accepts, the preferred one first
    revision: int  # of the site; see polefuse.pole.site_revision
    replicas: tuple[ReplicaAddress, ...]
    long_tag_end_frame: int = 0  # the uploads of earlier frames need LONG_UPLOAD_TAG_BYTES
    pose: tuple[float, float, float] | None = None  # the pole's latitude, longitude and heading_deg
    # The sector's phase_ms and hello_period. A key file from before a restore may have others.
    schedule: tuple[int, int] | None = None


encode_downlink_body: Final = msgspec.msgpack.Encoder().encode
decode_grant_records: Final = msgspec.msgpack.Decoder(list[GrantRecord]).decode
decode_hello_reply: Final = msgspec.msgpack.Decoder(HelloReply).decode


class DownlinkSealer:
    """Encrypts the datagrams of one replica run, whose incarnation is random."""

    def __init__(self, incarnation: int) -> None:
        self.incarnation = incarnation
        self._counter = 0

    def reserve_counters(self, count: int) -> int:
        """Return the first of count counters that no other datagram will have."""
        self._counter += count
        return self._counter - count + 1

    def pack_header(
        self, datagram_type: int, boot_id: int, pole: int, pole_row: int, counter: int
    ) -> bytes:
        """Return the header of a datagram of this run."""
        return _HEADER.pack(datagram_type, boot_id, pole, pole_row, self.incarnation, counter)

    def seal_datagram(
        self, key: PoleKey, datagram_type: int, boot_id: int, pole: int, pole_row: int, body: bytes
    ) -> bytes:
        """Return the datagram of body, which comes from encode_downlink_body."""
        header = self.pack_header(datagram_type, boot_id, pole, pole_row, self.reserve_counters(1))
        cipher = key.get_downlink_cipher(boot_id, self.incarnation)
        return header + cipher.encrypt(header[-NONCE_BYTES:], body, header)


def parse_downlink_header(datagram: bytes) -> DownlinkHeader | None:
    """Return the unauthenticated header, or None if datagram is malformed."""
    if len(datagram) < _MIN_DATAGRAM_BYTES or datagram[0] not in (GRANT_TYPE, HELLO_REPLY_TYPE):
        return None
    return DownlinkHeader._make(_HEADER.unpack_from(datagram))


def open_downlink(key: PoleKey, datagram: bytes, header: DownlinkHeader) -> bytes | None:
    """Return the body of datagram, which parsed to header; None if it is not authentic."""
    cipher = key.get_downlink_cipher(header.boot_id, header.incarnation)
    packed_header, sealed = datagram[: _HEADER.size], datagram[_HEADER.size :]
    return decrypt_full_tag(cipher, packed_header[-NONCE_BYTES:], sealed, packed_header)
