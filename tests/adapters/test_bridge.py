"""What a consumer of the MQTT bridge can conclude, with Mosquitto and a scripted site."""

import asyncio
import contextlib
import itertools
import json
import socket
import time

import aiomqtt
import pytest
from msgspec.structs import replace

from polefuse.adapters.mqtt import BridgeSettings, publish_results
from polefuse.adapters.outbox import Outbox
from polefuse.cli.mqtt import run_command
from polefuse.errors import InputError
from polefuse.results.schema import ImpairedPole, UnobservedArea
from tests.support.adapters.fixtures import build_client, build_object, build_result, run_program
from tests.support.adapters.protocol_limits import (
    HOST,
    copy_stream,
    generate_results,
    is_listening,
    read_bridge_state,
)
from tests.support.process_cluster import find_free_port, wait_until


@pytest.fixture
def port():
    port = find_free_port()
    with run_program("mosquitto", "-p", port):
        wait_until(lambda: is_listening(port))
        yield port


@contextlib.asynccontextmanager
async def run_bridge(port, build_event, **site_options):
    """Yield the topics and payloads of a bridge for intersection 0, by build_event(frame)."""

    async def generate_events(_):
        for frame in itertools.count():
            yield replace(build_event(frame), frame=frame)
            await asyncio.sleep(0.02)

    async with aiomqtt.Client(HOST, port) as broker, asyncio.timeout(30):
        await broker.subscribe("test/#")
        client = build_client(generate_events, **site_options)
        settings = BridgeSettings(HOST, port, "test", 0.3, None, None, None)
        bridge = asyncio.create_task(publish_results(client, [0], settings))
        try:
            yield ((item.topic.value[5:], item.payload) async for item in broker.messages)
        finally:
            bridge.cancel()
            await asyncio.wait([bridge])


def read_first_status(port, build_event, **site_options):
    async def read_status():
        async with run_bridge(port, build_event, **site_options) as messages:
            async for topic, payload in messages:
                if topic == "0/status" and payload != b"unavailable":
                    return payload

    return asyncio.run(read_status())


@pytest.mark.parametrize(
    ("object_count", "is_incomplete", "expected"),
    [
        (0, False, b"result"),
        (0, True, b"incomplete"),
        (1, True, b"incomplete"),
        (257, False, b"incomplete"),
    ],
)
def test_result_that_may_lack_objects_has_its_own_status(
    port, object_count, is_incomplete, expected
):
    objects = [build_object("car", 0, 0, object_id=key) for key in range(object_count)]
    status = read_first_status(
        port, lambda _: replace(build_result(objects), is_incomplete=is_incomplete)
    )
    assert status == expected


def test_coverage_precedes_the_incomplete_status_and_follows_each_change(port):
    def build_event(frame):
        area = UnobservedArea([], [(0, 0, 2 + 2 * (frame >= 10), 2)])
        poles = [ImpairedPole(3, "silent")]
        return replace(
            build_result([]), is_incomplete=True, impaired_poles=poles, unobserved_area_m=area
        )

    async def read_messages():
        async with run_bridge(port, build_event) as messages:
            selected = (item async for item in messages if item[0] != "bridge")
            return [await anext(selected) for _ in range(4)]

    topics, payloads = zip(*asyncio.run(read_messages()), strict=True)
    assert topics == ("0/status", "0/coverage", "0/status", "0/coverage")
    assert payloads[::2] == (b"unavailable", b"incomplete")
    for east_m, payload in zip((2, 4), payloads[1::2], strict=True):
        assert json.loads(payload) == {
            "impaired_poles": [{"pole": 3, "reason": "silent"}],
            "unobserved_area_m": {"vehicles": [], "pedestrians": [[0, 0, east_m, 2]]},
        }


def test_status_expires_before_a_paused_bridge_is_online_again(port):
    pause_ends_s = []

    def build_event(frame):
        result = build_result([])
        if frame == 10:
            time.sleep(1.2)  # blocks the bridge's event loop
            pause_ends_s.append(time.time())
        return result

    async def read_first_message_after_pause():
        async with run_bridge(port, build_event) as messages:
            async for message in messages:
                if pause_ends_s:
                    return message

    assert asyncio.run(read_first_message_after_pause()) == ("0/status", b"unavailable")


@pytest.mark.parametrize("setting", ["retain_available false", "max_qos 0"])
def test_broker_that_refuses_the_will_is_explained(tmp_path, caplog, setting):
    port, path = find_free_port(), tmp_path / "mosquitto.conf"
    path.write_text(f"listener {port} {HOST}\nallow_anonymous true\n{setting}\n")

    async def wait_for_warning():
        settings = BridgeSettings(HOST, port, "test", 0.3, None, None, None)
        bridge = asyncio.create_task(publish_results(build_client(None), [0], settings))
        async with asyncio.timeout(30):
            while "reconnecting" not in caplog.text:
                await asyncio.sleep(0.1)
        bridge.cancel()

    with run_program("mosquitto", "-c", path):
        wait_until(lambda: is_listening(port))
        asyncio.run(wait_for_warning())
    assert "must allow retained messages and QoS 1" in caplog.text


@pytest.mark.parametrize("broker", ["127.0.0.1:1883", "mqtt://127.0.0.1", "[::1]:1883"])
def test_broker_with_a_port_or_a_scheme_is_refused(broker):
    with pytest.raises(InputError, match="give the port with --port"):
        run_command([0], broker)


def test_statuses_of_other_intersections_are_reset_before_the_bridge_is_online(port):
    async def read_statuses():
        async with aiomqtt.Client(HOST, port) as broker:
            for name in ("7", "8", "other"):
                await broker.publish(f"test/{name}/status", "result", qos=1, retain=True)
        states = {}
        async with run_bridge(port, lambda _: build_result([])) as messages:
            while "bridge" not in states:
                states.update([await anext(messages)])
        return [states[f"{name}/status"] for name in ("7", "8", "other")]

    assert asyncio.run(read_statuses()) == [b"unavailable", b"unavailable", b"result"]


def test_reference_position_changes_in_the_frame_in_which_the_centre_moves(port):
    def build_event(frame):
        return build_result([build_object("car", frame / 10, 0)])

    async def read_latitudes():
        latitudes = {}
        async with run_bridge(port, build_event, move_frame=30) as messages:
            while max(latitudes, default=0) < 60:
                topic, payload = await anext(messages)
                if topic == "0/sdsm":
                    value = json.loads(payload)["value"]
                    frame = value["objects"][0]["detObjCommon"]["pos"]["offsetY"]
                    latitudes[frame] = value["refPos"]["lat"]
        return latitudes

    latitudes = asyncio.run(read_latitudes())
    assert latitudes == {frame: 10**7 * (frame >= 30) for frame in latitudes}


@pytest.mark.parametrize("clock_offset_s", [-10, 10])
def test_bridge_with_a_wrong_clock_publishes_only_fresh_results(port, clock_offset_s):
    def build_event(frame):
        age_s = 2.5 if frame < 50 else 0
        result = build_result([], int((time.time() + clock_offset_s - age_s) * 1000))
        return replace(result, is_incomplete=not age_s)

    assert read_first_status(port, build_event, clock_offset_s=clock_offset_s) == b"incomplete"


def test_batches_grow_again_after_the_round_trip_has_risen():
    async def send_batches():
        outbox = Outbox()
        for round_trip_s in [0.001] * 10 + [0.2] * 30:
            for intersection in range(100):
                outbox.add_event(intersection, None)
            event_count = len(await outbox.take_batch())
            outbox.observe_batch(event_count, round_trip_s)
        return event_count

    assert asyncio.run(send_batches()) >= 100


def test_bridge_for_many_intersections_comes_online_over_a_distant_link(port):
    async def proxy_connection(reader, writer):
        broker_reader, broker_writer = await asyncio.open_connection(HOST, port)
        answers = asyncio.create_task(copy_stream(broker_reader, writer))
        while data := await reader.read(1 << 16):
            asyncio.get_running_loop().call_later(0.5, broker_writer.write, data)
        answers.cancel()

    async def read_first_state():
        proxy = await asyncio.start_server(proxy_connection, HOST, 0)
        proxy_port = proxy.sockets[0].getsockname()[1]
        settings = BridgeSettings(HOST, proxy_port, "test", 0, None, None, None)
        client = build_client(generate_results)
        bridge = asyncio.create_task(publish_results(client, range(100), settings))
        state = await read_bridge_state(port)
        bridge.cancel()
        await asyncio.wait([bridge])
        return state

    assert asyncio.run(read_first_state()) == b"online"


def test_connection_that_ends_just_after_a_publication_logs_no_traceback(port, monkeypatch, caplog):
    async def lose_connection(broker, *_):
        connection = broker._client
        connection.publish("test/bridge", "online")
        connection.socket().shutdown(socket.SHUT_RD)
        connection.loop_read()
        await asyncio.sleep(0.1)
        raise InterruptedError

    monkeypatch.setattr("polefuse.adapters.mqtt._reset_statuses", lose_connection)
    settings = BridgeSettings(HOST, port, "test", 0.3, None, None, None)
    with pytest.raises(InterruptedError):
        asyncio.run(publish_results(build_client(generate_results), [0], settings))
    assert "Bad file descriptor" not in caplog.text
