"""TLS contexts of a node."""

import contextlib
import os
import ssl
from collections.abc import Iterator

from polefuse.config.site import Node
from polefuse.server.network.credentials import Credentials


class TlsContexts:
    """Present node's certificate and trust only the site's authorities.

    api is None on a loopback node, which serves plain HTTP.
    """

    def __init__(self, node: Node, credentials: Credentials) -> None:
        self.api = None if node.is_loopback else _create_server_context()
        # A context cannot stop trusting an authority, so each handshake switches to the newest one.
        self.peer_server = _require_peer(_create_server_context())
        self.peer_server.sni_callback = self._select_context
        self._pems = ("", "")
        self.set_credentials(credentials)

    def set_credentials(self, credentials: Credentials) -> None:
        """Use credentials for new connections. Open connections continue."""
        if (pems := (credentials.secrets.pem, credentials.authorities_pem)) == self._pems:
            return
        pem, authorities_pem = self._pems = pems
        self._newest_peer_server = _require_peer(_create_server_context())
        self.peer_client = _require_peer(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        for context in (self._newest_peer_server, self.peer_client):
            context.load_verify_locations(cadata=authorities_pem)
        for context in filter(None, (self.api, self._newest_peer_server, self.peer_client)):
            with _open_pipe(pem) as certificate_path, _open_pipe(pem) as key_path:
                context.load_cert_chain(certificate_path, key_path)

    def _select_context(self, connection: ssl.SSLObject, *_: object) -> None:
        connection.context = self._newest_peer_server


def _create_server_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    # Neither peers nor the client library resume sessions, and tickets take up to a millisecond.
    context.num_tickets = 0
    return context


def _require_peer(context: ssl.SSLContext) -> ssl.SSLContext:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    return context


@contextlib.contextmanager
def _open_pipe(text: str) -> Iterator[str]:
    """Provide a path from which text can be read once; ssl loads private keys only from paths."""
    read_descriptor, write_descriptor = os.pipe()
    try:
        with os.fdopen(write_descriptor, "w") as pipe:
            pipe.write(text)
        yield f"/dev/fd/{read_descriptor}"
    finally:
        os.close(read_descriptor)
