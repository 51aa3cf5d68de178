"""Challenges, with which a pole proves that the source address of its hellos reaches it.

A replica sends one when several addresses claim a pole. The pole repeats the proof in its later
hellos to that node, where it matches only the address to which the challenge went.
"""

import hmac
import struct
from typing import Final, NamedTuple

from polefuse.wire.crypto import PoleKey

ADDRESS_PROOF_BYTES: Final = 3
NO_ADDRESS_PROOF: Final = bytes(ADDRESS_PROOF_BYTES)

# The first byte identifies the type and its version, like those of polefuse.wire.downlink.
_CHALLENGE_TYPE: Final = 0x42
_HEADER: Final = struct.Struct(f">BH{ADDRESS_PROOF_BYTES}s")
# A challenge is shorter than a hello, so every hello can get one without amplification.
_TAG_BYTES: Final = 13


class Challenge(NamedTuple):
    """The proof that node expects in a pole's hellos."""

    node: int
    proof: bytes


def _compute_digest(key: PoleKey, boot_id: int, purpose: bytes, content: bytes) -> bytes:
    message = b"polefuse %s %d %s" % (purpose, boot_id, content)
    return hmac.digest(key.get_boot_secret(boot_id), message, "sha256")


def compute_address_proof(key: PoleKey, boot_id: int, address: bytes) -> bytes:
    """Return the proof that boot_id has received a challenge at address."""
    return _compute_digest(key, boot_id, b"address", address)[:ADDRESS_PROOF_BYTES]


def is_address_proven(key: PoleKey, boot_id: int, address: bytes, proof: bytes) -> bool:
    """Return whether proof, from an authentic hello of boot_id, is that of address."""
    return proof != NO_ADDRESS_PROOF and proof == compute_address_proof(key, boot_id, address)


def seal_challenge(key: PoleKey, boot_id: int, challenge: Challenge) -> bytes:
    """Return the datagram of challenge, which is valid only for boot_id."""
    header = _HEADER.pack(_CHALLENGE_TYPE, *challenge)
    return header + _compute_digest(key, boot_id, b"challenge", header)[:_TAG_BYTES]


def open_challenge(key: PoleKey, boot_id: int, datagram: bytes) -> Challenge | None:
    """Return the content of datagram, or None if it is no authentic challenge for boot_id."""
    if len(datagram) != _HEADER.size + _TAG_BYTES:
        return None
    challenge = Challenge._make(_HEADER.unpack_from(datagram)[1:])
    is_authentic = hmac.compare_digest(datagram, seal_challenge(key, boot_id, challenge))
    return challenge if is_authentic else None
