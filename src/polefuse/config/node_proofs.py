"""How a node proves its identity to a peer's HTTP API, whichever rotations it has missed.

A proof is signed with two keys. That of the node's certificate outlasts a rotation of the root key.
That of its installed node.pem also outlasts the authority, once the peer has learned it.
"""

import base64
from collections.abc import Mapping
from typing import Final, NamedTuple

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from polefuse.config.certificates import (
    is_issued_by,
    load_certificate,
    load_private_key,
    names_node,
)
from polefuse.config.node_secrets import extract_public_key

NODE_PROOF_HEADER: Final = "Polefuse-Node-Proof"
_ALGORITHM: Final = ec.ECDSA(hashes.SHA256())


class NodeIdentity(NamedTuple):
    """public_key is that of the node's installed node.pem."""

    node: int
    public_key: bytes


class _Proof(NamedTuple):
    identity: NodeIdentity
    certificate: bytes
    certificate_signature: bytes
    installed_signature: bytes


def _encode_statement(identity: NodeIdentity, recipient: int) -> bytes:
    # Naming the recipient keeps it from presenting the proof to a third node.
    return msgspec.msgpack.encode(("polefuse node proof", identity, recipient))


def create_node_proof(node: int, recipient: int, installed_pem: str, current_pem: str) -> str:
    """Return the value of NODE_PROOF_HEADER for the requests of node to the node recipient."""
    identity = NodeIdentity(node, extract_public_key(installed_pem))
    statement = _encode_statement(identity, recipient)
    certificate = load_certificate(current_pem)
    proof = _Proof(
        identity,
        certificate.public_bytes(serialization.Encoding.DER),
        load_private_key(current_pem).sign(statement, _ALGORITHM),
        load_private_key(installed_pem).sign(statement, _ALGORITHM),
    )
    return base64.b64encode(msgspec.msgpack.encode(proof)).decode()


def verify_node_proof(
    text: str, recipient: int, authorities_pem: str, known_keys: Mapping[int, bytes]
) -> NodeIdentity | None:
    """Return the sender of the proof in text, if it is valid. known_keys is by node ID.

    An expired certificate is accepted, because its node needs the configuration that renews it.
    """
    try:
        proof = msgspec.msgpack.decode(base64.b64decode(text), type=_Proof)
        identity, statement = proof.identity, _encode_statement(proof.identity, recipient)
        key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), identity.public_key)
        key.verify(proof.installed_signature, statement, _ALGORITHM)
        if known_keys.get(identity.node) == identity.public_key:
            return identity
        certificate = x509.load_der_x509_certificate(proof.certificate)
        if is_issued_by(certificate, authorities_pem) and names_node(certificate, identity.node):
            certified_key = certificate.public_key()
            if isinstance(certified_key, ec.EllipticCurvePublicKey):
                certified_key.verify(proof.certificate_signature, statement, _ALGORITHM)
                return identity
    except (
        ValueError,
        msgspec.DecodeError,
        InvalidSignature,
        UnsupportedAlgorithm,
        x509.InvalidVersion,
    ):
        pass
    return None
