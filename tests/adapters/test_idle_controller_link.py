"""The addresses of an NTCIP standby that has never had an answer from its controller."""

import pytest

from benchmarks.controllers import HOST
from polefuse.adapters.controller_file import ControllerSettings
from polefuse.adapters.controller_session import ControllerSession, SessionOptions
from tests.support.adapters.actuator import ZONES


@pytest.mark.parametrize("addresses", [[HOST, "127.0.0.2"], ["127.0.0.3", "127.0.0.2", HOST]])
def test_idle_standby_keeps_the_working_address(addresses):
    settings = ControllerSettings(0, "cabinet", "standby", ZONES)
    session = ControllerSession(settings, SessionOptions(is_standby=True), 0, 0)
    session.client.addresses = addresses
    for now_s in (0, 4, 4.5):
        session.client.datagrams.clear()
        session.advance_time(now_s, now_s)
        assert [address for _, address in session.client.datagrams] == addresses
