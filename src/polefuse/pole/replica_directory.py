"""Resolves a pole's replica addresses, and saves changes to them in its key file."""

import logging
import socket
import time
from pathlib import Path
from typing import Any, Final

import msgspec

from polefuse.config.files import SECRET_MODE, replace_file
from polefuse.config.pole_file import PoleFile, ReplicaAddress, format_pole_file, load_pole_file
from polefuse.constants import IPV6_EXTRA_HEADER_BYTES
from polefuse.errors import InputError

_REFRESH_INTERVAL_S: Final = 60.0
_RETRY_INTERVAL_S: Final = 5.0

logger = logging.getLogger(__name__)


Endpoint = tuple[socket.AddressFamily, Any]


class NodeRoute:
    """Chooses among the addresses of one node, of which the pole may be able to reach only some.

    A hello after an unanswered one tries the next address. Uploads use the last that answered.
    """

    def __init__(self, endpoints: list[Endpoint]) -> None:
        self.endpoints, self.upload_endpoint = endpoints, endpoints[0]
        self._hello_index, self._is_answered = 0, True

    @property
    def extra_header_bytes(self) -> int:
        return IPV6_EXTRA_HEADER_BYTES * any(item[0] == socket.AF_INET6 for item in self.endpoints)

    def select_hello_endpoint(self) -> Endpoint:
        """Return the destination of the next hello."""
        self._hello_index = (self._hello_index + (not self._is_answered)) % len(self.endpoints)
        self._is_answered = False
        return self.endpoints[self._hello_index]

    def confirm_endpoint(self) -> None:
        """Record that the newest hello was answered."""
        self.upload_endpoint, self._is_answered = self.endpoints[self._hello_index], True


class ReplicaDirectory:
    """Its methods block. Another thread may use routes, which are by node ID."""

    def __init__(self, path: Path, pole_file: PoleFile) -> None:
        self.routes: dict[int, NodeRoute] = {}
        self._path, self._replicas = path, pole_file.replicas
        self._refresh_time_s = 0.0
        self._resolve_hosts()

    def update_replicas(self, replicas: tuple[ReplicaAddress, ...]) -> None:
        """Resolve replicas if they have changed or their addresses are due for a refresh."""
        has_changed, self._replicas = replicas != self._replicas, replicas
        if has_changed or time.monotonic() >= self._refresh_time_s:
            self._resolve_hosts()
        if has_changed:
            self._save_replicas()

    def _resolve_hosts(self) -> None:
        interval_s = _REFRESH_INTERVAL_S
        for replica in self._replicas:
            try:
                results = socket.getaddrinfo(replica.host, replica.port, type=socket.SOCK_DGRAM)
            except (OSError, UnicodeError) as error:
                logger.warning("cannot resolve host %s: %s", replica.host, error)
                interval_s = _RETRY_INTERVAL_S
            else:
                endpoints: list[Endpoint] = [(family, address) for family, *_, address in results]
                route = self.routes.get(replica.node)
                if route is None or set(route.endpoints) != set(endpoints):
                    self.routes[replica.node] = NodeRoute(endpoints)
        self._refresh_time_s = time.monotonic() + interval_s

    def _save_replicas(self) -> None:
        # The file is read again, because a new key may have been installed since the start.
        try:
            pole_file = msgspec.structs.replace(load_pole_file(self._path), replicas=self._replicas)
            replace_file(self._path, format_pole_file(pole_file), SECRET_MODE)
        except (OSError, InputError) as error:
            logger.warning("cannot save the new replica addresses in %s: %s", self._path, error)
