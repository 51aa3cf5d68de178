"""Blocking requests from the launcher to the nodes' HTTP API."""

import contextlib
import http.client
import ssl
import time
from collections.abc import Iterator
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from multiprocessing.connection import wait
from urllib.parse import urlsplit

import msgspec

from polefuse.admin.cluster_client import build_proof_header
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import SECOND_NS
from polefuse.node_api.status import NodeStatus

_TIMEOUT_S = 0.5
_CLOCK_MEASUREMENT_S = 3.2
_CLOCK_REQUEST_INTERVAL_S = 0.003


class NodeApi:
    """Keeps one connection per base_url, because a TLS handshake delays the node's frames."""

    def __init__(self, directory: SiteDirectory) -> None:
        self.headers = {"Authorization": f"Bearer {directory.load_token('subscriber')}"}
        self._status_headers = self.headers | build_proof_header(directory)
        self.tls_context = ssl.create_default_context(cafile=directory.ca_path)
        self._connections: dict[str, http.client.HTTPConnection] = {}

    def fetch_status(self, base_url: str) -> NodeStatus | None:
        """Return the status of the node at base_url, or None if it does not answer."""
        with self._connect(base_url) as connection:
            connection.request("GET", "/v1/status", headers=self._status_headers)
            response = connection.getresponse()
            body = response.read()
            if response.status == HTTPStatus.OK:
                return msgspec.json.decode(body, type=NodeStatus)
        return None

    def measure_clock_offset_ns(self, base_url: str) -> int | None:
        """Return the node's wall clock minus this machine's, or None if it does not answer.

        Each Date header bounds the offset to one second. Requests on both sides of the instant
        at which the header changes narrow that to a few round trips.
        """
        lower_bounds_s, upper_bounds_s = [], []
        with self._connect(base_url) as connection:
            end_s = time.time() + _CLOCK_MEASUREMENT_S
            while (sent_s := time.time()) < end_s:
                connection.request("GET", "/healthz")
                response = connection.getresponse()
                received_s = time.time()
                response.read()
                node_s = parsedate_to_datetime(response.headers["Date"]).timestamp()
                lower_bounds_s.append(node_s - received_s)
                upper_bounds_s.append(node_s + 1 - sent_s)
                time.sleep(_CLOCK_REQUEST_INTERVAL_S)
            return round((max(lower_bounds_s) + min(upper_bounds_s)) / 2 * SECOND_NS)
        return None

    @contextlib.contextmanager
    def _connect(self, base_url: str) -> Iterator[http.client.HTTPConnection]:
        """Yield a connection. A network error ends the block without an exception."""
        if base_url not in self._connections:
            self._connections[base_url] = self._create_connection(base_url)
        connection = self._connections[base_url]
        # An idle socket is readable only if the node has closed it. The next request reconnects.
        if connection.sock and wait([connection.sock], timeout=0):
            connection.close()
        try:
            yield connection
        except (OSError, http.client.HTTPException):
            connection.close()

    def _create_connection(self, base_url: str) -> http.client.HTTPConnection:
        url = urlsplit(base_url)
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=_TIMEOUT_S)
        return http.client.HTTPSConnection(url.netloc, timeout=_TIMEOUT_S, context=self.tls_context)
