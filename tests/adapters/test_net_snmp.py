"""Priority, failover and phase polls through Net-SNMP's agent."""

import asyncio
import sys
import time

from msgspec.structs import replace

from benchmarks.controllers import HOST
from polefuse.adapters.controller_file import ControllerSettings, PrioritySettings
from polefuse.adapters.controller_session import SessionOptions
from polefuse.adapters.ntcip import ControllerDriver
from polefuse.adapters.signal_log.records import Event
from tests.support.adapters import priority_agent
from tests.support.adapters.fixtures import run_snmp_agent
from tests.support.adapters.virtual_signal import build_context, build_frame, build_road_user
from tests.support.maps import build_map, build_south_approach
from tests.support.server.peer_links import wait_until

STATUS_OID = "1.3.6.1.4.1.1206.4.2.1.1.4.1.{}.1"
REQUEST, UPDATE, CANCEL, CLEAR = "8 29 1", "9 29 1", "5 21 1", "6 21 0"


def start_driver(port, objects, records):
    async def generate_results():
        while True:
            yield replace(build_frame(objects, 0), capture_time_ms=int(time.time() * 1000))
            await asyncio.sleep(0.1)

    settings = ControllerSettings(0, HOST, "secret", port=port, priority=PrioritySettings())
    driver = ControllerDriver(settings, options=SessionOptions(report_record=records.append))
    driver.session.set_map(build_map(build_south_approach(priority_strategy=2)), build_context())
    return driver, asyncio.create_task(driver.drive_controller(generate_results()))


def test_successor_continues_and_clears_a_request_and_logs_the_phases(tmp_path):
    def read_messages():
        return path.read_text().splitlines()

    async def pass_bus(port):
        objects, records = [build_road_user("bus", -100, 10)], []
        first, first_task = start_driver(port, objects, [])
        await wait_until(lambda: REQUEST in read_messages())
        first.suspend_writes(3600)  # It is silent from now on, as after a crash.
        second, second_task = start_driver(port, objects, records)
        await wait_until(lambda: second.session.request_count)
        options = "-v1", "-c", "secret", f"{HOST}:{port}"
        values = STATUS_OID.format(4), "i", "0", STATUS_OID.format(3), "i", "2"
        await (await asyncio.create_subprocess_exec("snmpset", *options, *values)).wait()
        await wait_until(
            lambda: any(isinstance(item, Event) and item.code == 8 for item in records)
        )
        objects[0] = build_road_user("bus", -9, 10)
        await wait_until(lambda: CLEAR in read_messages())
        assert not first_task.done() and not second_task.done()

    (path := tmp_path / "messages").touch()
    command = f"{sys.executable} {priority_agent.__file__} {path}"
    settings = f"pass_persist .1.3.6.1.4.1.1206.4.2.11.2 {command}\n" + "".join(
        f"override -rw .{STATUS_OID.format(column)} integer {value}\n"
        for column, value in ((2, 0), (3, 0), (4, 2))
    )
    with run_snmp_agent(tmp_path, settings) as port:
        asyncio.run(pass_bus(port))
    messages = read_messages()
    assert messages[-2:] == [CANCEL, CLEAR] and UPDATE in messages
    assert set(messages) == {REQUEST, UPDATE, CANCEL, CLEAR}  # There never are two rows.
