"""The UDP sockets to one controller."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterator
from typing import Any, Final, NoReturn

from polefuse.name_resolution import resolve_host

_LOOKUP_INTERVAL_S: Final = 0.5  # resolve_host caches the addresses for longer


class ControllerLink(asyncio.DatagramProtocol):
    """A socket for each address of host. receive_datagram gets each answer with its address.

    No socket is connected, because that would fix this host's address and the controller's.
    """

    def __init__(
        self, host: str, port: int, receive_datagram: Callable[[bytes, str], None]
    ) -> None:
        self.error = ""  # of the newest lookup or datagram
        self._host, self._port, self._receive_datagram = host, port, receive_datagram
        self._transports: dict[str, asyncio.DatagramTransport] = {}  # by address

    async def maintain_sockets(self, report_addresses: Callable[[list[str]], None]) -> NoReturn:
        """Follow the addresses of the controller, until cancelled."""
        try:
            while True:
                with self._record_error():
                    addresses = set(await resolve_host(self._host))
                    previous = list(self._transports)
                    for address in addresses - self._transports.keys():
                        with self._record_error():
                            await self._open_socket(address)
                    self._close_other_sockets(addresses)
                    if list(self._transports) != previous:
                        report_addresses(list(self._transports))
                await asyncio.sleep(_LOOKUP_INTERVAL_S)
        finally:
            self._close_other_sockets(set())

    @contextlib.contextmanager
    def _record_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self.error = str(error)

    async def _open_socket(self, address: str) -> None:
        self._transports[address], _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: self, family=socket.AF_INET6 if ":" in address else socket.AF_INET
        )

    def _close_other_sockets(self, kept_addresses: set[str]) -> None:
        for address in self._transports.keys() - kept_addresses:
            self._transports.pop(address).close()

    def send_datagram(self, data: bytes, address: str) -> None:
        """Send data, unless the socket of address has been closed."""
        if transport := self._transports.get(address):
            self.error = ""
            transport.sendto(data, (address, self._port))

    def error_received(self, exc: Exception) -> None:
        self.error = str(exc)

    def datagram_received(self, data: bytes, addr: Any) -> None:
        host = addr[0].partition("%")[0]
        address = next((item for item in self._transports if item.partition("%")[0] == host), "")
        if address and addr[1] == self._port:
            self._receive_datagram(data, address)
