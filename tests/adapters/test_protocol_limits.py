"""Behaviour that MQTT and SNMP permit their servers, but that a healthy run never shows."""

import asyncio
import contextlib
import json
import socket
import statistics
import time

import aiomqtt

from polefuse.adapters.controller_file import ControllerSettings, Zone
from polefuse.adapters.mqtt import BridgeSettings, publish_results
from polefuse.adapters.ntcip import ControllerDriver
from tests.support.adapters.fixtures import (
    build_client,
    build_result,
    run_program,
    run_snmp_agent,
)
from tests.support.adapters.protocol_limits import (
    HOST,
    copy_stream,
    generate_results,
    is_listening,
    read_bridge_state,
)
from tests.support.process_cluster import find_free_port, wait_until

# The broker closes a silent connection after 3 s, and checks for that every few seconds.
WILL_TIMEOUT_S = 10


async def generate_no_events():
    return
    yield


async def read_state_after_half_open_connection(broker_port):
    bridge_writers, broker_writers = asyncio.Queue(), []

    async def proxy_connection(reader, writer):
        broker_reader, broker_writer = await asyncio.open_connection(HOST, broker_port)
        broker_writers.append(broker_writer)
        bridge_writers.put_nowait(writer)
        await asyncio.gather(copy_stream(reader, broker_writer), copy_stream(broker_reader, writer))

    proxy = await asyncio.start_server(proxy_connection, HOST, 0)
    settings = BridgeSettings(HOST, proxy.sockets[0].getsockname()[1], "test", 0, None, None, None)
    client = build_client(generate_results)
    bridge = asyncio.create_task(publish_results(client, [0], settings))
    first_writer = await bridge_writers.get()
    assert await read_bridge_state(broker_port) == b"online"
    first_writer.close()
    second_writer = await bridge_writers.get()
    await asyncio.sleep(WILL_TIMEOUT_S)
    state = await read_bridge_state(broker_port)
    bridge.cancel()
    await asyncio.wait([bridge])
    for resource in (second_writer, *broker_writers, proxy):
        resource.close()
    return state


def test_will_of_a_half_open_connection_does_not_overwrite_online():
    port = find_free_port()
    with run_program("mosquitto", "-p", port):
        assert asyncio.run(read_state_after_half_open_connection(port)) == b"online"


def test_bridge_repeats_online_after_the_will_of_a_previous_process():
    port = find_free_port()

    async def wait_for_online_after_will():
        settings = BridgeSettings(HOST, port, "test", 0, None, None, None)
        bridge = asyncio.create_task(publish_results(build_client(None), [], settings))
        async with aiomqtt.Client(HOST, port) as broker, asyncio.timeout(30):
            await broker.subscribe("test/bridge", qos=1)
            await anext(broker.messages)
            await broker.publish("test/bridge", "offline", qos=1, retain=True)
            while (await anext(broker.messages)).payload != b"offline":
                pass
            message = await anext(broker.messages)
        bridge.cancel()
        return message.payload

    with run_program("mosquitto", "-p", port):
        wait_until(lambda: is_listening(port))
        assert asyncio.run(wait_for_online_after_will()) == b"online"


def test_idle_bridge_reconnects_before_the_next_object():
    port = find_free_port()

    async def generate_empty_results(_):
        while True:
            yield build_result([])
            await asyncio.sleep(0.1)

    async def wait_for_status():
        while True:
            with contextlib.suppress(aiomqtt.MqttError):
                async with aiomqtt.Client(HOST, port) as broker:
                    await broker.subscribe("test/0/status")
                    async for message in broker.messages:
                        if message.payload == b"result":
                            return
            await asyncio.sleep(0.1)

    async def read_states_across_restart():
        settings = BridgeSettings(HOST, port, "test", 0, None, None, None)
        client, states = build_client(generate_empty_results), []
        bridge = asyncio.create_task(publish_results(client, [0], settings))
        for _ in range(2):
            with run_program("mosquitto", "-p", port):
                await asyncio.wait_for(wait_for_status(), 30)
                states.append(await read_bridge_state(port))
        bridge.cancel()
        return states

    assert asyncio.run(read_states_across_restart()) == [b"online"] * 2


def test_refused_write_names_the_detector_group(tmp_path, caplog):
    zones = [Zone("vehicle", detector, [(0, 0), (1, 0), (0, 1)]) for detector in (1, 17)]

    def write_calls(port):
        settings = ControllerSettings(0, HOST, "secret", zones, port)
        asyncio.run(ControllerDriver(settings).drive_controller(generate_no_events()))
        return "noSuchName" in caplog.text

    with run_snmp_agent(tmp_path) as port:
        wait_until(lambda: write_calls(port))
    assert "noSuchName for vehicle detector group 3" in caplog.text


def test_requests_for_all_detectors_fit_the_minimum_snmp_message_size():
    zones = [
        Zone(kind, detector, [(0, 0), (1, 0), (0, 1)])
        for kind in ("vehicle", "pedestrian")
        for detector in range(1, 256)
    ]
    with socket.socket(type=socket.SOCK_DGRAM) as agent:
        agent.bind((HOST, 0))
        agent.settimeout(30)
        settings = ControllerSettings(0, HOST, "c" * 64, zones, agent.getsockname()[1])
        asyncio.run(ControllerDriver(settings).drive_controller(generate_no_events()))
        for _ in range(4):
            assert len(agent.recv(4096)) <= 484


def test_slow_link_skips_results_and_reports_congestion():
    broker_port, intersection_count = find_free_port(), 40

    async def proxy_connection(reader, writer):
        """Carry 50 kB/s to the broker, about a fifth of the demand."""
        broker_reader, broker_writer = await asyncio.open_connection(HOST, broker_port)
        answers = asyncio.create_task(copy_stream(broker_reader, writer))
        while data := await reader.read(1000):
            broker_writer.write(data)
            await asyncio.sleep(len(data) / 50_000)
        answers.cancel()

    async def collect_messages():
        proxy = await asyncio.start_server(proxy_connection, HOST, 0)
        port = proxy.sockets[0].getsockname()[1]
        settings = BridgeSettings(HOST, port, "test", 0, None, None, None)
        sites = range(intersection_count)
        ages_ms, topics, states = [], set(), set()
        async with aiomqtt.Client(HOST, broker_port) as broker, asyncio.timeout(60):
            await broker.subscribe([("test/+/sdsm", 0), ("test/bridge", 0)])
            client = build_client(generate_results)
            bridge = asyncio.create_task(publish_results(client, sites, settings))
            while len(ages_ms) < 300:
                message = await anext(broker.messages)
                if message.topic.matches("test/bridge"):
                    states.add(message.payload)
                    continue
                capture_ms = json.loads(message.payload)["value"]["sDSMTimeStamp"]["second"]
                ages_ms.append((time.time() * 1000 - capture_ms) % 60_000)
                topics.add(message.topic.value)
        bridge.cancel()
        return statistics.median(ages_ms[150:]), len(topics), states

    with run_program("mosquitto", "-p", broker_port):
        wait_until(lambda: is_listening(broker_port))
        age_ms, topic_count, states = asyncio.run(collect_messages())
    assert age_ms < 1000
    assert (topic_count, b"congested" in states) == (intersection_count, True)
