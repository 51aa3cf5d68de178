"""TLS contexts of a node."""

import ssl
from typing import NamedTuple

from polefuse.config.site import Node
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError


class TlsContexts(NamedTuple):
    """api is None on a loopback node, which serves plain HTTP."""

    api: ssl.SSLContext | None
    peer_server: ssl.SSLContext
    peer_client: ssl.SSLContext


def load_tls_contexts(directory: SiteDirectory, node: Node) -> TlsContexts:
    """Return contexts that present node's certificate and trust only the site's authority."""
    certificate_path = directory.get_certificate_path(node)
    api = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    peer_server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    peer_client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # Neither peers nor the client library resume sessions, and tickets take up to a millisecond.
    api.num_tickets = peer_server.num_tickets = 0
    try:
        for context in (api, peer_server, peer_client):
            context.load_cert_chain(certificate_path)
    except OSError as error:
        raise InputError(f"{certificate_path}: {error.strerror}") from None
    try:
        for context in (peer_server, peer_client):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_verify_locations(directory.ca_path)
    except OSError as error:
        raise InputError(f"{directory.ca_path}: {error.strerror}") from None
    return TlsContexts(None if node.is_loopback else api, peer_server, peer_client)
