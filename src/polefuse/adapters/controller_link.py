"""Writing detector bits to one NTCIP 1202 v03 controller."""

import asyncio
import itertools
import secrets
from typing import Any, Final

from polefuse.adapters.detectors import ControllerSettings, GroupBits
from polefuse.adapters.snmp import ObjectId, Response, encode_set_request, parse_response

_ASC_OID: Final = (1, 3, 6, 1, 4, 1, 1206, 4, 2, 1)
_ACTUATION_OIDS: Final[dict[str, ObjectId]] = {
    "vehicle": (*_ASC_OID, 2, 12, 1, 2),  # vehicleDetectorControlGroupActuation
    "pedestrian": (*_ASC_OID, 2, 13, 1, 2),  # pedestrianDetectorControlGroupActuation
}
_REQUEST_TIMEOUT_S: Final = 0.4
# An SNMPv1 agent need not accept more than 484 bytes, and a group takes 23.
_MAX_GROUPS_PER_REQUEST: Final = 16
_REQUEST_ID_MODULUS: Final = 2**31


class ControllerLink(asyncio.DatagramProtocol):
    """A UDP socket to a controller. It is opened by the first write that can resolve the host."""

    def __init__(self, settings: ControllerSettings) -> None:
        self._settings = settings
        self._transport: asyncio.DatagramTransport | None = None
        self._request_ids = itertools.count(secrets.randbelow(_REQUEST_ID_MODULUS))
        self._responses: dict[int, asyncio.Future[Response]] = {}  # by request ID

    def datagram_received(self, data: bytes, addr: Any) -> None:
        try:
            response = parse_response(data)
        except ValueError:
            return
        if (future := self._responses.get(response.request_id)) and not future.done():
            future.set_result(response)

    async def write_bits(self, bits: GroupBits) -> str:
        """Set all groups. Return why the controller did not accept them, or an empty string."""
        groups = list(bits.items())
        try:
            if self._transport is None:
                self._transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
                    lambda: self, remote_addr=(self._settings.host, self._settings.port)
                )
            requests = [
                self._send_request(
                    self._transport, dict(groups[start : start + _MAX_GROUPS_PER_REQUEST])
                )
                for start in range(0, len(groups), _MAX_GROUPS_PER_REQUEST)
            ]
            async with asyncio.timeout(_REQUEST_TIMEOUT_S):
                return next(filter(None, await asyncio.gather(*requests)), "")
        except OSError as error:
            return str(error) or f"no response within {_REQUEST_TIMEOUT_S} s"

    def close(self) -> None:
        if self._transport is not None:
            self._transport.close()

    async def _send_request(self, transport: asyncio.DatagramTransport, bits: GroupBits) -> str:
        request_id = next(self._request_ids) % _REQUEST_ID_MODULUS
        values = {(*_ACTUATION_OIDS[kind], group): value for (kind, group), value in bits.items()}
        self._responses[request_id] = future = asyncio.get_running_loop().create_future()
        try:
            transport.sendto(encode_set_request(self._settings.community, request_id, values))
            response: Response = await future
        finally:
            del self._responses[request_id]
        if response.error and 0 < response.error_index <= len(bits):
            # An agent that refuses one value applies none of the request's others.
            kind, group = list(bits)[response.error_index - 1]
            return f"{response.error} for {kind} detector group {group}"
        return response.error
