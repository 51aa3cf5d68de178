"""A node's secrets after a rotation, which travel encrypted inside the access list.

They are encrypted to the key in the node's installed node.pem. So a node that was down receives
them with the configuration, and a removed node, for which none are issued, learns nothing.
"""

from typing import Final

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from polefuse.config.certificates import load_private_key
from polefuse.config.site import Record
from polefuse.errors import InputError

_SUITE: Final = hpke.Suite(hpke.KEM.P256, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_CONTEXT: Final = b"polefuse node secrets"


class NodeSecrets(Record, frozen=True):
    """pem holds the private key and the certificate that the node presents."""

    pem: str
    root_keys: tuple[bytes, ...]

    def __repr__(self) -> str:
        return "NodeSecrets(...)"


def extract_public_key(pem: str) -> bytes:
    """Return the public key to which the secrets of the node with pem are encrypted."""
    return (
        load_private_key(pem)
        .public_key()
        .public_bytes(serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint)
    )


def encrypt_secrets(secrets: NodeSecrets, public_key: bytes) -> bytes:
    """Return secrets in a form that only the holder of public_key can read."""
    recipient = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), public_key)
    return _SUITE.encrypt(msgspec.msgpack.encode(secrets), recipient, _CONTEXT)


def decrypt_secrets(content: bytes, pem: str) -> NodeSecrets:
    """Invert encrypt_secrets with the private key in pem."""
    try:
        plaintext = _SUITE.decrypt(content, load_private_key(pem), _CONTEXT)
        return msgspec.msgpack.decode(plaintext, type=NodeSecrets)
    except (InvalidTag, ValueError):
        raise InputError("its rotated secrets were encrypted for another node.pem") from None
