"""Hellos: token-free, authenticated datagrams that a pole sends under its standing grant."""

import hmac
import struct
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.site import HELLO_WIRE_BYTES
from polefuse.constants import (
    IP_UDP_HEADER_BYTES,
    LEGACY_POLE_PROTOCOL_VERSION,
    MAX_HELLO_WIRE_BYTES,
    POLE_PROTOCOL_VERSION,
    PREVIOUS_POLE_PROTOCOL_VERSIONS,
)
from polefuse.wire.address_proof import ADDRESS_PROOF_BYTES, NO_ADDRESS_PROOF
from polefuse.wire.crypto import PoleKey

BUNDLE_FINGERPRINT_BYTES: Final = 4
# At the shortest period, a pole with grants sends hellos only in slots that are multiples of this.
KEEPALIVE_STRIDE: Final = 4

# The high bit is 0, unlike an upload's. A flag, four bits of version and two flags follow.
_VERSION_SHIFT, _VERSION_BIAS = 2, 2
_TYPE: Final = (POLE_PROTOCOL_VERSION + _VERSION_BIAS) << _VERSION_SHIFT
_LEGACY_TYPE: Final = (LEGACY_POLE_PROTOCOL_VERSION + _VERSION_BIAS) << _VERSION_SHIFT
_PREVIOUS_TYPES: Final = tuple(
    (version + _VERSION_BIAS) << _VERSION_SHIFT for version in PREVIOUS_POLE_PROTOCOL_VERSIONS
)
_TYPES: Final = (_TYPE, *_PREVIOUS_TYPES, _LEGACY_TYPE)
_VERIFIED_FLAG, _UPLOADING_FLAG, _IPV6_FLAG = 1, 2, 0x40
_TYPE_MASK: Final = ~(_VERIFIED_FLAG | _UPLOADING_FLAG | _IPV6_FLAG)
_POLE_BYTES, _FRAME_BYTES, _TAG_BYTES = 3, 5, 13
_HEADER: Final = struct.Struct(
    f">B{_POLE_BYTES}s{_FRAME_BYTES}s{ADDRESS_PROOF_BYTES}sq{BUNDLE_FINGERPRINT_BYTES}s"
)
# The nonce holds every field that varies within a boot, so equal nonces mean equal datagrams.
_NONCE: Final = struct.Struct(f">{_FRAME_BYTES + ADDRESS_PROOF_BYTES}sH?B")  # then node and flags

assert IP_UDP_HEADER_BYTES + _HEADER.size + _TAG_BYTES == HELLO_WIRE_BYTES <= MAX_HELLO_WIRE_BYTES


class Hello(NamedTuple):
    """A pole's announcement of its boot and its bundle."""

    pole: int
    frame: int
    boot_id: int
    bundle_fingerprint: bytes  # the first BUNDLE_FINGERPRINT_BYTES of the bundle's hash
    is_clock_verified: bool  # the pole has compared its clock with the service's since it booted
    is_uploading: bool  # the pole is spending grants, so the hello only keeps a path open
    uses_ipv6: bool = False  # the pole counts the longer header against its grants


def compute_bundle_tag(bundle_hash: str) -> int:
    """Return the fingerprint of the bundle with the hexadecimal bundle_hash, as a number."""
    return int(bundle_hash[: 2 * BUNDLE_FINGERPRINT_BYTES], 16)


def compute_hello_bytes(
    pole_ids: NDArray[np.int64],
    frame: int | NDArray[np.int64],
    hello_period: int,
    extra_header_bytes: int = 0,
) -> NDArray[np.int64]:
    """Return the wire bytes of each pole's standing grant in frame."""
    return np.where(
        (frame + pole_ids) % hello_period == 0, HELLO_WIRE_BYTES + extra_header_bytes, 0
    )


def seal_hello(
    key: PoleKey, hello: Hello, node: int, address_proof: bytes = NO_ADDRESS_PROOF
) -> bytes:
    """Return the datagram of hello, which is valid only at node."""
    frame = hello.frame.to_bytes(_FRAME_BYTES, signed=True)
    flags = hello.is_clock_verified * _VERIFIED_FLAG | hello.is_uploading * _UPLOADING_FLAG
    flags |= hello.uses_ipv6 * _IPV6_FLAG
    header = _HEADER.pack(
        (_LEGACY_TYPE if key.is_legacy_boot(hello.boot_id) else _TYPE) | flags,
        hello.pole.to_bytes(_POLE_BYTES),
        frame,
        address_proof,
        hello.boot_id,
        hello.bundle_fingerprint,
    )
    return header + _compute_tag(key, header, hello, node)


def _compute_tag(key: PoleKey, header: bytes, hello: Hello, node: int) -> bytes:
    flags = header[0] & ~_TYPE_MASK
    nonce = _NONCE.pack(header[1 + _POLE_BYTES :], node, hello.is_clock_verified, flags >> 1)
    return key.get_hello_cipher(hello.boot_id).encrypt(nonce, b"", header)[:_TAG_BYTES]


def parse_hello(datagram: bytes) -> Hello | None:
    """Return the unauthenticated content of datagram, or None if it is not a hello."""
    if len(datagram) != _HEADER.size + _TAG_BYTES or datagram[0] & _TYPE_MASK not in _TYPES:
        return None
    first_byte, pole, frame, _, boot_id, fingerprint = _HEADER.unpack_from(datagram)
    frame = int.from_bytes(frame, signed=True)
    flags = first_byte & _VERIFIED_FLAG != 0, first_byte & _UPLOADING_FLAG != 0
    uses_ipv6 = first_byte & _IPV6_FLAG != 0
    return Hello(int.from_bytes(pole), frame, boot_id, fingerprint, *flags, uses_ipv6)


def read_address_proof(datagram: bytes) -> bytes:
    """Return the address proof of a hello. Poles of release 0.3.0 put other values there."""
    return datagram[1 + _POLE_BYTES + _FRAME_BYTES :][:ADDRESS_PROOF_BYTES]


def parse_foreign_hello(datagram: bytes) -> tuple[int, int] | None:
    """Return the pole ID and the version if datagram may be a hello of another protocol version.

    Every version starts its hellos with these two fields.
    """
    if len(datagram) <= _POLE_BYTES + _TAG_BYTES or datagram[0] & _TYPE_MASK in _TYPES:
        return None
    version = (datagram[0] >> _VERSION_SHIFT) - _VERSION_BIAS
    return int.from_bytes(datagram[1 : 1 + _POLE_BYTES]), version


def verify_hello(key: PoleKey, datagram: bytes, hello: Hello, node: int) -> bool:
    """Return whether datagram, which parsed to hello, is authentic and was sent to node."""
    header, tag = datagram[: _HEADER.size], datagram[_HEADER.size :]
    is_legacy = header[0] & _TYPE_MASK == _LEGACY_TYPE
    is_authentic = hmac.compare_digest(tag, _compute_tag(key, header, hello, node))
    return is_authentic and is_legacy == key.is_legacy_boot(hello.boot_id)
