"""A controller whose name also has an address at which another agent refuses writes."""

import pytest

from benchmarks.controllers import HOST
from polefuse.adapters.controller_file import ControllerSettings, Zone
from polefuse.adapters.controller_session import ControllerSession, SessionOptions
from tests.support.adapters.actuator import ZONES

OTHER_HOST = "127.0.0.2"


def build_response(request, is_refused):
    response = request.replace(b"\xa3", b"\xa2", 1)
    status = b"\x02\x01\x02" if is_refused else b"\x02\x01\x00"
    return response.replace(b"\x02\x01\x00\x02\x01\x00\x30", status + b"\x02\x01\x00\x30", 1)


def exchange_writes(group_count, refused_indices):
    """Return the errors of three writes, and the addresses that got the last one.

    refused_indices has, by address in the order of their answers, the requests that it refuses.
    """
    zones = [Zone("vehicle", 8 * group + 1, ZONES[0].polygon_m) for group in range(group_count)]
    settings = ControllerSettings(0, "cabinet", "primary", zones)
    session, errors = ControllerSession(settings, SessionOptions(), 1000, 0), []
    session.client.addresses = [HOST, OTHER_HOST]
    for now_s in (0, 0.5, 1):
        session.advance_time(now_s, now_s)
        datagrams, session.client.datagrams = session.client.datagrams, []
        for address, indices in refused_indices.items():
            for index, request in enumerate(data for data, key in datagrams if key == address):
                session.client.receive_datagram(
                    build_response(request, index in indices), address, now_s
                )
        errors.append(bool(session.lease.refusal))
    return errors, {address for _, address in datagrams}


@pytest.mark.parametrize(("group_count", "indices"), [(1, [0]), (20, [0]), (20, [1])])
def test_writes_leave_an_address_that_refuses_them_first(group_count, indices):
    errors, addresses = exchange_writes(group_count, {OTHER_HOST: indices, HOST: []})
    assert errors == [True, False, False] and addresses == {HOST}


def test_refusals_are_reported_while_the_other_address_is_silent():
    errors, addresses = exchange_writes(1, {OTHER_HOST: [0]})
    assert errors == [True] * 3 and addresses == {HOST, OTHER_HOST}


def test_first_of_two_accepting_addresses_gets_the_writes():
    errors, addresses = exchange_writes(20, {OTHER_HOST: [], HOST: []})
    assert errors == [False] * 3 and addresses == {OTHER_HOST}
