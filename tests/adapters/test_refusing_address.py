"""A controller whose name also has an address at which another agent refuses writes."""

import pytest

from benchmarks.controllers import HOST
from polefuse.adapters.controller_link import ControllerLink
from polefuse.adapters.detectors import ControllerSettings
from tests.support.adapters.actuator import ZONES

OTHER_HOST, PORT = "127.0.0.2", 161


class RecordingTransport:
    def __init__(self):
        self.requests = []

    def sendto(self, data, _):
        self.requests.append(data)


def build_response(request, is_refused):
    response = request.replace(b"\xa3", b"\xa2", 1)
    status = b"\x02\x01\x02" if is_refused else b"\x02\x01\x00"
    return response.replace(b"\x02\x01\x00\x02\x01\x00\x30", status + b"\x02\x01\x00\x30", 1)


def exchange_writes(monkeypatch, group_count, refused_indices):
    """Return the errors of three writes, and the addresses that got the last one.

    refused_indices has, by address in the order of their answers, the requests that it refuses.
    """
    monkeypatch.setattr("secrets.randbelow", lambda _: 1000)
    writes = []
    link = ControllerLink(ControllerSettings(0, "cabinet", "primary", ZONES, PORT), writes.append)
    link._transports = {address: RecordingTransport() for address in (HOST, OTHER_HOST)}
    for _ in range(3):
        for transport in link._transports.values():
            transport.requests.clear()
        link.send_write({("vehicle", group + 1): 1 for group in range(group_count)})
        for address, indices in refused_indices.items():
            for index, request in enumerate(link._transports[address].requests):
                link.datagram_received(build_response(request, index in indices), (address, PORT))
    addresses = {address for address, item in link._transports.items() if item.requests}
    return [bool(write.error) for write in writes], addresses


@pytest.mark.parametrize(("group_count", "indices"), [(1, [0]), (20, [0]), (20, [1])])
def test_writes_leave_an_address_that_refuses_them_first(monkeypatch, group_count, indices):
    errors, addresses = exchange_writes(monkeypatch, group_count, {OTHER_HOST: indices, HOST: []})
    assert errors == [True, False, False] and addresses == {HOST}


def test_refusals_are_reported_while_the_other_address_is_silent(monkeypatch):
    errors, addresses = exchange_writes(monkeypatch, 1, {OTHER_HOST: [0]})
    assert errors == [True] * 3 and addresses == {HOST, OTHER_HOST}


def test_first_of_two_accepting_addresses_gets_the_writes(monkeypatch):
    errors, addresses = exchange_writes(monkeypatch, 20, {OTHER_HOST: [], HOST: []})
    assert errors == [False] * 3 and addresses == {OTHER_HOST}
