"""The link of an NTCIP standby that has never had an answer from its controller."""

import asyncio

from benchmarks.controllers import HOST
from polefuse.adapters.controller_link import ControllerLink
from tests.adapters.test_actuator import build_settings, start_controller
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("one unanswered write moves an idle link to the next address")
def test_idle_standby_keeps_the_working_address(monkeypatch):
    async def resolve_host(_):
        return [HOST, "127.0.0.2"]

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
