"""The link of an NTCIP standby that has never had an answer from its controller."""

import asyncio

import pytest

from benchmarks.controllers import HOST
from polefuse.adapters.controller_link import ControllerLink
from tests.support.adapters.actuator import build_settings, start_controller


@pytest.mark.parametrize("addresses", [[HOST, "127.0.0.2"], ["127.0.0.3", "127.0.0.2", HOST]])
def test_idle_standby_keeps_the_working_address(monkeypatch, addresses):
    async def resolve_host(_):
        return addresses

    async def write_after_suspension():
        controller, is_open = await start_controller(), asyncio.Event()
        link = ControllerLink(build_settings(controller, "cabinet"), lambda _: None)
        task = asyncio.create_task(link.maintain_socket(is_open.set))
        await is_open.wait()
        controller.lost_request_count = 1
        for delay_s in (4, 0.5):
            link.send_write({("vehicle", 1): 1})
            await asyncio.sleep(delay_s)
        task.cancel()
        controller.transport.close()
        return controller.calls

    monkeypatch.setattr("polefuse.adapters.controller_link.resolve_host", resolve_host)
    assert asyncio.run(write_after_suspension())
