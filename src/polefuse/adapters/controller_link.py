"""Writing detector bits to one NTCIP 1202 v03 controller."""

import asyncio
import contextlib
import itertools
import math
import secrets
import socket
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Final, NoReturn

from polefuse.adapters.detectors import ControllerSettings, GroupBits
from polefuse.adapters.snmp import ObjectId, encode_set_request, parse_response
from polefuse.name_resolution import resolve_host

_ASC_OID: Final = (1, 3, 6, 1, 4, 1, 1206, 4, 2, 1)
_ACTUATION_OIDS: Final[dict[str, ObjectId]] = {
    "vehicle": (*_ASC_OID, 2, 12, 1, 2),  # vehicleDetectorControlGroupActuation
    "pedestrian": (*_ASC_OID, 2, 13, 1, 2),  # pedestrianDetectorControlGroupActuation
}
# An SNMPv1 agent need not accept more than 484 bytes, and a group takes 23.
_MAX_GROUPS_PER_REQUEST: Final = 16
_REQUEST_ID_MODULUS: Final = 2**31
_MAX_UNANSWERED_COUNT: Final = 128
_LOOKUP_INTERVAL_S: Final = 0.5  # resolve_host caches the addresses for longer
# After this time without an accepted write, writes go to all addresses of the host.
_ADDRESS_TIMEOUT_S: Final = 2.0


@dataclass(slots=True, eq=False)
class Write:
    """The requests that set all groups to bits. sent_s is monotonic."""

    bits: GroupBits
    sent_s: float
    unanswered_ids: set[int] = field(default_factory=set)
    request_count: int = 0
    accepted_ids: dict[str, set[int]] = field(default_factory=dict)  # by address
    error: str = ""  # why the controller refused it


class ControllerLink(asyncio.DatagramProtocol):
    """A UDP socket to a controller. report_answer gets each answered write, however late.

    The socket is not connected, because that would fix this host's address and the controller's.
    """

    def __init__(
        self, settings: ControllerSettings, report_answer: Callable[[Write], None]
    ) -> None:
        self.error = ""  # of the newest lookup or datagram
        self._settings, self._report_answer = settings, report_answer
        self._transports: dict[str, asyncio.DatagramTransport] = {}  # by address
        self._answering_address = ""
        self._address_deadline_s = -math.inf  # until which only that address gets the writes
        self._request_ids = itertools.count(secrets.randbelow(_REQUEST_ID_MODULUS))
        self._requests: dict[int, tuple[Write, GroupBits]] = {}  # by ID, oldest first

    @property
    def is_open(self) -> bool:
        return bool(self._transports)

    async def maintain_socket(self, report_open: Callable[[], None]) -> NoReturn:
        """Keep a socket for each address of the controller, until cancelled."""
        try:
            while True:
                with self._record_error():
                    addresses = set(await resolve_host(self._settings.host))
                    was_open = self.is_open
                    for address in addresses - self._transports.keys():
                        with self._record_error():
                            await self._open_socket(address)
                    self._close_other_sockets(addresses)
                    if self.is_open and not was_open:
                        report_open()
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

    def send_write(self, bits: GroupBits) -> Write:
        """Send the requests that set all groups. The link must be open."""
        assert self._transports
        write, groups, self.error = Write(bits, time.monotonic()), list(bits.items()), ""
        addresses = list(self._transports)
        if self._answering_address in addresses and write.sent_s < self._address_deadline_s:
            addresses = [self._answering_address]
        for start in range(0, len(groups), _MAX_GROUPS_PER_REQUEST):
            part = dict(groups[start : start + _MAX_GROUPS_PER_REQUEST])
            request_id = next(self._request_ids) % _REQUEST_ID_MODULUS
            write.unanswered_ids.add(request_id)
            write.request_count += 1
            self._requests[request_id] = write, part
            if len(self._requests) > _MAX_UNANSWERED_COUNT:
                del self._requests[next(iter(self._requests))]
            values = {(*_ACTUATION_OIDS[key[0]], key[1]): value for key, value in part.items()}
            request = encode_set_request(self._settings.community, request_id, values)
            for address in addresses:
                self._transports[address].sendto(request, (address, self._settings.port))
        return write

    def error_received(self, exc: Exception) -> None:
        self.error = str(exc)

    def datagram_received(self, data: bytes, addr: Any) -> None:
        host = addr[0].partition("%")[0]
        address = next((item for item in self._transports if item.partition("%")[0] == host), "")
        if not address or addr[1] != self._settings.port:
            return
        try:
            response = parse_response(data)
            write, part = self._requests[response.request_id]
        except (ValueError, KeyError):
            return
        if not (error := response.error):
            self._record_acceptance(write, address, response.request_id)
        if response.request_id not in write.unanswered_ids:
            return
        if error and 0 < response.error_index <= len(part):
            # An agent that refuses one value applies none of the request's others.
            kind, group = list(part)[response.error_index - 1]
            error = f"{error} for {kind} detector group {group}"
        write.error = write.error or error
        write.unanswered_ids.remove(response.request_id)
        if not write.unanswered_ids:
            self._report_answer(write)

    def _record_acceptance(self, write: Write, address: str, request_id: int) -> None:
        """Select address once it has accepted all of write. Until then, another one still can."""
        accepted_ids = write.accepted_ids.setdefault(address, set())
        accepted_ids.add(request_id)
        if len(accepted_ids) == write.request_count:
            self._address_deadline_s = time.monotonic() + _ADDRESS_TIMEOUT_S
            self._answering_address = address
            for accepted_id in accepted_ids:
                self._requests.pop(accepted_id, None)
