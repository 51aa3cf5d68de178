"""The NTCIP adapter against controllers that lose datagrams, stall or move."""

import asyncio
import contextlib
import itertools
import socket
import time

import pytest

from benchmarks.controllers import HOST
from polefuse import name_resolution
from polefuse.adapters.controller_file import ControllerSettings
from polefuse.adapters.fleet import drive_controllers
from polefuse.adapters.ntcip import ControllerDriver
from polefuse.adapters.site_clock import SiteClock
from tests.support.adapters.actuator import ZONES, build_settings, start_controller
from tests.support.adapters.fixtures import build_client, build_object, build_result
from tests.support.process_cluster import find_free_port
from tests.support.server.peer_links import wait_until


@contextlib.asynccontextmanager
async def drive_controller(controller, host=HOST):
    """Yield the actuator and its queue of results, once the controller has an empty road."""
    results, actuator = asyncio.Queue(), ControllerDriver(build_settings(controller, host))

    async def generate_results():
        while True:
            yield await results.get()

    results.put_nowait(build_result([]))
    task = asyncio.create_task(actuator.drive_controller(generate_results()))
    await wait_until(lambda: controller.calls[-1:] == [0])
    yield actuator, results
    task.cancel()
    await asyncio.wait([task])


async def generate_empty_road(_, age_s=0):
    while True:
        yield build_result([], int((time.time() - age_s) * 1000))
        await asyncio.sleep(0.1)


@pytest.mark.parametrize("loss", ["lost_reply_count", "lost_request_count"])
def test_short_occupancy_calls_although_datagrams_are_lost(loss):
    async def pass_vehicle():
        controller = await start_controller()
        async with drive_controller(controller) as (_, results):
            setattr(controller, loss, 3)
            await wait_until(lambda: getattr(controller, loss) < 3)
            controller.calls.clear()
            for objects in ([build_object("car", 0, 0)], []):
                results.put_nowait(build_result(objects))
            await wait_until(lambda: controller.calls[-2:] == [0, 0] and 1 in controller.calls)

    asyncio.run(asyncio.wait_for(pass_vehicle(), 8))


@pytest.mark.parametrize("is_python_3_11_2", [False, True])
def test_final_write_is_repeated(monkeypatch, is_python_3_11_2):
    async def enter_without_cancellation_count(timeout, enter=asyncio.Timeout.__aenter__):
        """In a task that was cancelled before, the timeout then raises CancelledError."""
        await enter(timeout)
        timeout._cancelling = 0
        return timeout

    if is_python_3_11_2:
        monkeypatch.setattr(asyncio.Timeout, "__aenter__", enter_without_cancellation_count)

    async def stop_adapter():
        controller = await start_controller()
        async with drive_controller(controller):
            controller.lost_request_count = 2
        return controller.calls[-1]

    assert asyncio.run(stop_adapter()) == 1


def test_final_write_is_repeated_after_an_error_reply():
    def refuse_request(controller, data, address):
        del controller.datagram_received
        reply = data.replace(b"\xa3", b"\xa2", 1)
        # The error status, which precedes the error index, becomes genErr.
        reply = reply.replace(b"\x02\x01\x00\x02\x01\x000", b"\x02\x01\x05\x02\x01\x000", 1)
        controller.transport.sendto(reply, address)

    async def stop_adapter():
        controller = await start_controller()
        async with drive_controller(controller):
            controller.datagram_received = lambda *request: refuse_request(controller, *request)
        return controller.calls[-1]

    assert asyncio.run(stop_adapter()) == 1


def test_lease_ends_soon_after_the_last_accepted_write():
    async def cut_route():
        controller = await start_controller()
        async with drive_controller(controller) as (actuator, _):
            await wait_until(lambda: 0 < actuator.remaining_lease_s <= 0.6)
            controller.lost_request_count = 10**6
            await wait_until(lambda: not actuator.is_writing)
            controller.lost_request_count = 0

    asyncio.run(cut_route())


def test_backlog_of_a_slow_controller_drains_and_the_standby_stops():
    async def stall_controller():
        controller, port = await start_controller(), find_free_port()
        controller.service_s, client = 0.3, build_client(generate_empty_road)
        primary, standby = (
            [build_settings(controller, HOST, name)] for name in ("primary", "standby")
        )
        tasks = [
            asyncio.create_task(drive_controllers(client, primary, listen_address=(HOST, port))),
            asyncio.create_task(drive_controllers(client, standby, None, f"http://{HOST}:{port}")),
        ]
        await wait_until(lambda: len(controller.calls) > 3)
        controller.service_s = 2
        await asyncio.sleep(0.5)
        controller.service_s = 0.3
        await wait_until(lambda: controller.queue.qsize() > 3)
        await wait_until(lambda: controller.queue.empty() and not any(controller.writers[-3:]))
        assert not any(task.done() for task in tasks)
        controller.service_s = 0

    asyncio.run(stall_controller())


def test_writes_follow_the_address_of_the_controller_s_name(monkeypatch):
    async def move_name():
        first = await start_controller()
        second = await start_controller("127.0.0.2", first.port)
        async with drive_controller(first, "localhost") as (actuator, _):
            # A connected socket would also keep this host's previous address.
            (transport,) = actuator._link._transports.values()
            assert transport.get_extra_info("peername") is None
            addresses.append("127.0.0.2")
            await wait_until(lambda: second.calls)

    addresses, get_addresses = [HOST], socket.getaddrinfo
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda _, *rest, **options: get_addresses(addresses[-1], *rest, **options),
    )
    monkeypatch.setattr(name_resolution, "_entries", {})
    monkeypatch.setattr(name_resolution, "_REFRESH_INTERVAL_S", 0)
    monkeypatch.setattr("polefuse.adapters.controller_link._LOOKUP_INTERVAL_S", 0.1, raising=False)
    asyncio.run(move_name())


def test_writes_reach_a_controller_at_its_second_address(monkeypatch):
    async def resolve_host(_):
        return ["127.0.0.2", HOST]

    async def drive_second_address():
        controller = await start_controller()
        silent = await start_controller("127.0.0.2", controller.port)
        silent.lost_request_count = 10**6
        async with drive_controller(controller, "cabinet"):
            remaining_count = silent.lost_request_count
            await asyncio.sleep(3)
            assert silent.lost_request_count == remaining_count

    monkeypatch.setattr("polefuse.adapters.controller_link.resolve_host", resolve_host)
    asyncio.run(drive_second_address())


def test_address_that_has_answered_gets_writes_while_another_is_tried(monkeypatch):
    async def resolve_host(_):
        return [HOST, "127.0.0.2"]

    async def interrupt_controller():
        controller = await start_controller()
        silent = await start_controller("127.0.0.2", controller.port)
        silent.lost_request_count = 10**6
        async with drive_controller(controller, "cabinet"), asyncio.timeout(30):
            controller.lost_request_count = 10**6
            remaining_counts = []
            for request_count in (1, 3):
                while silent.lost_request_count > 10**6 - request_count:
                    await asyncio.sleep(0.01)
                remaining_counts.append(controller.lost_request_count)
            assert remaining_counts[1] < remaining_counts[0]
            controller.lost_request_count = 0

    monkeypatch.setattr("polefuse.adapters.controller_link.resolve_host", resolve_host)
    asyncio.run(interrupt_controller())


def test_malformed_host_affects_only_its_controller(monkeypatch):
    async def drive_both():
        controller = await start_controller()
        files = [build_settings(controller, host) for host in ("cabinet..invalid", HOST)]
        task = asyncio.create_task(drive_controllers(build_client(generate_empty_road), files))
        await wait_until(lambda: task.done() or controller.calls.count(0) > 2)
        assert not task.done()

    monkeypatch.setattr("polefuse.adapters.ntcip._STOP_TIMEOUT_S", 0.1, raising=False)
    asyncio.run(drive_both())


@pytest.mark.parametrize(
    ("clock_offset_s", "age_s"), list(itertools.product([-10, 2.4, 10], [0, 2.5]))
)
def test_age_is_measured_by_the_clock_of_the_site(clock_offset_s, age_s):
    async def read_calls():
        controller = await start_controller()
        client = build_client(
            lambda key: generate_empty_road(key, age_s - clock_offset_s), clock_offset_s
        )
        settings = ControllerSettings(0, HOST, "primary", ZONES, controller.port)
        task = asyncio.create_task(drive_controllers(client, [settings]))
        await wait_until(lambda: controller.calls[-3:] == [int(age_s > 1)] * 3)
        assert not task.done()

    asyncio.run(read_calls())


def test_slow_measurement_does_not_widen_the_bounds_and_a_step_replaces_them():
    clock, now_s = SiteClock(), time.monotonic()
    clock.add_measurement(1000, now_s - 0.01, now_s)
    clock.add_measurement(1000, now_s - 5, now_s)
    assert clock.get_time_s() - (time.monotonic() - now_s) == pytest.approx(1000, abs=0.5)
    clock.add_measurement(1004, now_s - 0.01, now_s)
    assert clock.get_time_s() - (time.monotonic() - now_s) == pytest.approx(1004, abs=0.5)
