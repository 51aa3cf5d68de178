"""Host name lookups that a slow or failed name server delays at most once per name."""

import asyncio
import contextlib
import ipaddress
import math
import socket
import threading
import time
from concurrent.futures import Future
from typing import Final

from aiohttp.abc import AbstractResolver, ResolveResult

_REFRESH_INTERVAL_S: Final = 5.0
_RETRY_INTERVAL_S: Final = 0.1  # for a name that has never had an address
# How long a connection waits for newer addresses before it uses the previous ones.
_REFRESH_TIMEOUT_S: Final = 0.05


class _HostEntry:
    """The newest addresses of host. A lookup outlives the callers that have timed out."""

    def __init__(self, host: str) -> None:
        self.addresses: list[str] = []
        self.error = ""
        self._host = host
        self._lookup: Future[None] | None = None
        self._expiry_s = -math.inf

    def refresh_addresses(self) -> Future[None]:
        """Return the newest lookup, after starting one if the addresses have expired."""
        if self._lookup is None or time.monotonic() >= self._expiry_s:
            self._lookup, self._expiry_s = Future(), math.inf
            self._lookup.set_running_or_notify_cancel()
            # In an executor, a blocked lookup would delay disk work and the exit of the process.
            threading.Thread(target=self._run_lookup, args=[self._lookup], daemon=True).start()
        return self._lookup

    def _run_lookup(self, lookup: Future[None]) -> None:
        try:
            results = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
            # getnameinfo keeps the zone of a link-local address.
            flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
            self.addresses = [socket.getnameinfo(item[4], flags)[0] for item in results]
        except Exception as error:
            self.error = str(error)
        interval_s = _REFRESH_INTERVAL_S if self.addresses else _RETRY_INTERVAL_S
        self._expiry_s = time.monotonic() + interval_s
        lookup.set_result(None)


_entries: dict[str, _HostEntry] = {}


async def resolve_host(host: str) -> list[str]:
    """Return the numeric addresses of host, which are the previous ones if the lookup fails.

    Only a host without previous addresses waits for the lookup. Every failure raises OSError.
    """
    with contextlib.suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    entry = _entries.setdefault(host, _HostEntry(host))
    if not (lookup := entry.refresh_addresses()).done():
        with contextlib.suppress(TimeoutError):
            timeout_s = _REFRESH_TIMEOUT_S if entry.addresses else None
            await asyncio.wait_for(asyncio.wrap_future(lookup), timeout_s)
    if not entry.addresses:
        raise socket.gaierror(socket.EAI_FAIL, f"cannot resolve host {host!r}: {entry.error}")
    return entry.addresses


class HostResolver(AbstractResolver):
    """resolve_host for aiohttp. Limit sock_connect, since the connect timeout includes lookups."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address,
                port=port,
                family=socket.AF_INET6 if ":" in address else socket.AF_INET,
                proto=0,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for address in await resolve_host(host)
        ]

    async def close(self) -> None:
        """Keep the addresses, which belong to the process."""
