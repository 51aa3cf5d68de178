"""The requests to one SNMP agent, and the choice among its addresses. It performs no I/O."""

import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Final

from polefuse.adapters.snmp import GET_RESPONSE, Message, encode_message, parse_message

REQUEST_ID_MODULUS: Final = 2**31
_MAX_UNANSWERED_COUNT: Final = 256
# After this time without an accepted probe, probes go to all addresses.
_ADDRESS_TIMEOUT_S: Final = 2.0


@dataclass(slots=True, eq=False)
class Exchange:
    """Requests that were sent together. responses has the first one to each, by its index."""

    sent_s: float
    report_answer: Callable[["Exchange", float], None]
    is_probe: bool
    request_ids: list[int] = field(default_factory=list)
    responses: dict[int, Message] = field(default_factory=dict)
    accepted_ids: dict[str, set[int]] = field(default_factory=dict)  # by address

    @property
    def is_answered(self) -> bool:
        return len(self.responses) == len(self.request_ids)


class SnmpClient:
    """Times are monotonic. The caller sets addresses, and sends and clears datagrams.

    A host name can have addresses that are dead, or at which another agent refuses requests. A
    probe is a request that may be repeated, and the address that accepts one is selected.
    """

    def __init__(self, community: str, first_request_id: int) -> None:
        self.addresses: list[str] = []
        self.datagrams: list[tuple[bytes, str]] = []  # with their addresses
        self._community, self._request_ids = community.encode(), itertools.count(first_request_id)
        self._selected_address, self._selection_end_s = "", -math.inf
        self._exchanges: dict[int, Exchange] = {}  # by request ID, oldest first

    def list_destinations(self, now_s: float) -> list[str]:
        """Return the selected address, or else all."""
        is_selected = self._selected_address in self.addresses and now_s < self._selection_end_s
        return [self._selected_address] if is_selected else self.addresses

    def send_requests(
        self,
        pdu_type: int,
        encoded_bindings: Sequence[bytes],
        report_answer: Callable[[Exchange, float], None],
        now_s: float,
        *,
        is_probe: bool = False,
    ) -> Exchange:
        """Send a request for each of encoded_bindings.

        report_answer gets the exchange and the time once all are answered, however late.
        """
        exchange = Exchange(now_s, report_answer, is_probe)
        for bindings in encoded_bindings:
            exchange.request_ids.append(request_id := next(self._request_ids) % REQUEST_ID_MODULUS)
            self._exchanges[request_id] = exchange
            if len(self._exchanges) > _MAX_UNANSWERED_COUNT:
                del self._exchanges[next(iter(self._exchanges))]
            data = encode_message(Message(self._community, pdu_type, request_id, "", 0, bindings))
            self.datagrams += [(data, address) for address in self.list_destinations(now_s)]
        return exchange

    def receive_datagram(self, data: bytes, address: str, now_s: float) -> None:
        """Handle a datagram from one of addresses. Anything but a response is dropped."""
        try:
            response = parse_message(data)
            exchange = self._exchanges[response.request_id]
        except (ValueError, KeyError):
            return
        if response.pdu_type != GET_RESPONSE:
            return
        if not exchange.is_probe:
            del self._exchanges[response.request_id]
        elif not response.error:
            self._record_acceptance(exchange, address, response.request_id, now_s)
        index = exchange.request_ids.index(response.request_id)
        if exchange.responses.setdefault(index, response) is response and exchange.is_answered:
            exchange.report_answer(exchange, now_s)

    def _record_acceptance(
        self, exchange: Exchange, address: str, request_id: int, now_s: float
    ) -> None:
        """Select address once it has accepted all of exchange. Until then, another one can."""
        accepted_ids = exchange.accepted_ids.setdefault(address, set())
        accepted_ids.add(request_id)
        if len(accepted_ids) == len(exchange.request_ids):
            self._selected_address, self._selection_end_s = address, now_s + _ADDRESS_TIMEOUT_S
            for accepted_id in accepted_ids:
                self._exchanges.pop(accepted_id, None)
