"""The site's certificate authority and the node certificates that it signs."""

import contextlib
import ipaddress
import re
import secrets
from datetime import UTC, datetime, timedelta
from typing import Final, NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from polefuse.config.site import Node
from polefuse.errors import InputError

_VALIDITY: Final = timedelta(days=3650)
# A node whose clock is behind must still accept its peers.
_BACKDATING: Final = timedelta(days=30)


class PemPair(NamedTuple):
    """A certificate and its private key."""

    certificate: str
    private_key: str


def format_peer_name(node_id: int) -> str:
    """Return the DNS name by which peers identify a node, whatever its host."""
    return f"node-{node_id}.polefuse.internal"


def load_private_key(pem: str) -> ec.EllipticCurvePrivateKey:
    """Return the first private key in pem."""
    key = serialization.load_pem_private_key(pem.encode(), None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError("the private key is not an elliptic-curve key")
    return key


def load_certificate(pem: str) -> x509.Certificate:
    """Return the first certificate in pem."""
    return x509.load_pem_x509_certificate(pem.encode())


def find_private_key(certificate: str, private_keys: str) -> str:
    """Return the PEM block of private_keys that belongs to certificate."""
    public_key = x509.load_pem_x509_certificate(certificate.encode()).public_key()
    for match in re.finditer(r"-----BEGIN[^-]+-----[^-]+-----END[^-]+-----\n?", private_keys):
        if load_private_key(match[0]).public_key() == public_key:
            return match[0]
    raise InputError(
        "it lacks the key of the authority in use, which is in the site directory in which "
        "`polefuse keys rotate-authority` ran"
    )


def is_issued_by(certificate: x509.Certificate, authorities_pem: str) -> bool:
    """Return whether one of the authorities signed certificate, whatever its validity period."""
    for authority in x509.load_pem_x509_certificates(authorities_pem.encode()):
        with contextlib.suppress(ValueError, TypeError, InvalidSignature):
            certificate.verify_directly_issued_by(authority)
            return True
    return False


def names_node(certificate: x509.Certificate, node_id: int) -> bool:
    """Return whether certificate identifies the node with node_id to its peers."""
    return any(
        x509.DNSName(format_peer_name(node_id)) in extension.value
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
    )


def compute_expiry(pem: str, authorities_pem: str) -> datetime:
    """Return when the certificate in pem, or its issuer in authorities_pem, expires."""
    try:
        certificate = x509.load_pem_x509_certificate(pem.encode())
    except ValueError:
        raise InputError("node.pem holds no valid certificate") from None
    authorities = x509.load_pem_x509_certificates(authorities_pem.encode())
    issuers = [item for item in authorities if item.subject == certificate.issuer]
    return min(item.not_valid_after_utc for item in (certificate, *issuers))


def create_authority() -> PemPair:
    """Return a new self-signed certificate authority."""
    key = ec.generate_private_key(ec.SECP256R1())
    # During a rotation, verifiers tell the two authorities apart by name.
    name = _build_name(f"polefuse site CA {secrets.token_hex(4)}")
    builder = _start_certificate(name, key, is_authority=True).issuer_name(name)
    return _sign_certificate(builder, key, key)


def create_node_certificate(authority: PemPair, node: Node) -> PemPair:
    """Return a certificate for node's HTTP API and for both ends of its peer links."""
    authority_key = load_private_key(authority.private_key)
    host_name: x509.GeneralName
    try:
        host_name = x509.IPAddress(ipaddress.ip_address(node.host))
    except ValueError:
        host_name = x509.DNSName(node.host)
    key = ec.generate_private_key(ec.SECP256R1())
    names = x509.SubjectAlternativeName([x509.DNSName(format_peer_name(node.id)), host_name])
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        _start_certificate(_build_name(f"polefuse node {node.id}"), key, is_authority=False)
        .issuer_name(x509.load_pem_x509_certificate(authority.certificate.encode()).subject)
        .add_extension(names, critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    return _sign_certificate(builder, key, authority_key)


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _BACKDATING)
        .not_valid_after(now + _VALIDITY)
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _sign_certificate(
    builder: x509.CertificateBuilder,
    key: ec.EllipticCurvePrivateKey,
    authority_key: ec.EllipticCurvePrivateKey,
) -> PemPair:
    identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    builder = builder.add_extension(identifier, critical=False)
    pem = serialization.Encoding.PEM
    return PemPair(
        builder.sign(authority_key, hashes.SHA256()).public_bytes(pem).decode(),
        key.private_bytes(
            pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        ).decode(),
    )
