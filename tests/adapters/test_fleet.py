import asyncio
import contextlib
import math
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import test_utils
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.controllers import HOST, start_mock_controllers
from polefuse.adapters.controller_file import ControllerSettings, Zone, select_shard
from polefuse.adapters.fleet import (
    _answer_standby,
    _build_application,
    _StandbyState,
    drive_controllers,
)
from polefuse.adapters.snmp import (
    SET_REQUEST,
    Message,
    encode_bindings,
    encode_message,
    parse_message,
)
from polefuse.client import RequestError, Unavailable
from tests.support.adapters.fixtures import build_client, build_result
from tests.support.process_cluster import find_free_port
from tests.support.server.peer_links import wait_until

TOKEN = "listener-token"
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
ZONES = [Zone("vehicle", 1, [(0, 0), (1, 0), (0, 1)])]
REMOVED_INTERSECTION = 2


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.integers(0, 2**31 - 1), st.integers(0, 40), st.integers(0, 3), st.binary(max_size=3))
def test_damaged_response_is_parsed_or_raises_value_error(request_id, start, length, insertion):
    values = {(1, 3, 1206, key): 255 for key in range(16)} | {(1, 3): b"text", (1, 4): None}
    message = Message(b"secret", SET_REQUEST, request_id, "", 0, encode_bindings(values))
    response = encode_message(message)
    assert parse_message(response) == message
    assert message.decode_bindings() == values
    with contextlib.suppress(ValueError):
        parse_message(response[:start] + insertion + response[start + length :]).decode_bindings()


async def generate_empty_road(intersection):
    if intersection == REMOVED_INTERSECTION:
        raise RequestError(404, "unknown intersection")
    while True:
        yield build_result([])
        await asyncio.sleep(0.1)


async def replace_primary(token):
    mocks, port = await start_mock_controllers(3), find_free_port()
    client, url = build_client(generate_empty_road), f"http://{HOST}:{port}"

    def start_adapter(community, **options):
        controllers = [
            ControllerSettings(key, HOST, community, ZONES, mock.port)
            for key, mock in enumerate(mocks)
        ]
        return asyncio.create_task(
            drive_controllers(client, controllers, listen_token=token, **options)
        )

    async def wait_for_only_writer(community):
        """Wait until the newest six writes to each controller have community and its calls."""
        async with asyncio.timeout(30):
            for key, mock in enumerate(mocks):
                expected = [(True, key == REMOVED_INTERSECTION)] * 6
                while [(community in data, data[-1]) for _, data in mock.writes[-6:]] != expected:
                    await asyncio.sleep(0.05)

    primary = start_adapter("primary", listen_address=(HOST, port))
    standby = start_adapter("standby", primary_url=url)
    await wait_for_only_writer(b"primary")
    headers = HEADERS if token else {}
    async with aiohttp.request("GET", f"{url}/metrics", headers=headers) as response:
        metrics = await response.text()
    for name, key in (("fail_safe", 2), ("writing", 0)):
        labels = f'controller="{HOST}:{mocks[key].port}",groups="vehicle-1",intersection="{key}"'
        assert f"{name}{{{labels}}} 1.0" in metrics
    primary.cancel()
    await wait_for_only_writer(b"standby")
    primary = start_adapter("primary", listen_address=(HOST, port))
    await wait_for_only_writer(b"primary")
    assert not primary.done() and not standby.done()


@pytest.mark.parametrize("token", [None, TOKEN])
def test_standby_writes_only_while_the_primary_does_not(token):
    asyncio.run(replace_primary(token))


async def take_over_second_file():
    [mock], port = await start_mock_controllers(1), find_free_port()
    client, url = build_client(generate_empty_road), f"http://{HOST}:{port}"
    pedestrian_zones = [Zone("pedestrian", 1, ZONES[0].polygon_m)]
    receive_datagram = mock.datagram_received
    mock.datagram_received = lambda data, address: (
        b"ignored" in data or receive_datagram(data, address)
    )

    def start_adapter(communities, **options):
        controllers = [
            ControllerSettings(0, HOST, community, zones, mock.port)
            for community, zones in zip(communities, (pedestrian_zones, ZONES), strict=True)
        ]
        return asyncio.create_task(
            drive_controllers(client, controllers, listen_token=TOKEN, **options)
        )

    def list_recent_writers():
        names = (b"primary", b"duplicate", b"standby")
        return [name for name in names if any(name in data for _, data in mock.writes[-12:])]

    tasks = [
        start_adapter(("primary", "ignored"), listen_address=(HOST, port)),
        start_adapter(("duplicate", "standby"), primary_url=url),
    ]
    async with asyncio.timeout(30):
        while list_recent_writers() != [b"primary", b"standby"]:
            await asyncio.sleep(0.05)
    async with aiohttp.request("GET", f"{url}/metrics", headers=HEADERS) as response:
        metrics = await response.text()
    labels = f'controller="{HOST}:{mock.port}",groups="vehicle-1",intersection="0"'
    assert f"writing{{{labels}}} 0.0" in metrics
    assert not any(task.done() for task in tasks)


def test_two_files_of_one_controller_have_their_own_metrics_and_leases():
    asyncio.run(take_over_second_file())


@pytest.mark.parametrize(
    ("path", "token"), [("/metrics", None), ("/metrics", TOKEN), ("/v3/controllers", TOKEN)]
)
@pytest.mark.parametrize("authorization", ["", "Bearer", "Bearer other", f"Basic {TOKEN}"])
def test_adapter_metrics_need_a_token(path, token, authorization, monkeypatch):
    if token is None:
        monkeypatch.setattr("aiohttp.web.Request.remote", "192.0.2.1")

    async def fetch_status():
        server = test_utils.TestServer(_build_application([], token))
        async with test_utils.TestClient(server) as client:
            method = "GET" if path == "/metrics" else "POST"
            return (
                await client.request(method, path, headers={"Authorization": authorization})
            ).status

    assert asyncio.run(fetch_status()) == 401


def test_adapter_without_a_token_serves_metrics_on_loopback():
    async def fetch_status():
        async with test_utils.TestClient(test_utils.TestServer(_build_application([]))) as client:
            return (await client.get("/metrics")).status

    assert asyncio.run(fetch_status()) == 200


def test_adapter_without_a_token_names_no_controller():
    settings = ControllerSettings(0, "cabinet", "private", ZONES)
    actuator = SimpleNamespace(settings=settings, remaining_lease_s=0.25)

    async def query_leases():
        server = test_utils.TestServer(_build_application([actuator]))
        async with test_utils.TestClient(server) as client:
            for method in ("GET", "POST"):
                response = await client.request(method, "/v3/controllers", json=[])
                assert "cabinet" not in await response.text()
            keys = [(key, (None, False)) for key in [(0, "other", "vehicle-1"), *settings.keys]]
            assert await (await client.post("/v3/controllers", json=keys)).text() == "[0,0.25]"

    asyncio.run(query_leases())


def test_shards_divide_the_controllers_evenly_and_keep_an_intersection_together():
    keys = [*range(1000), *(f"Main St & {number}th Ave" for number in range(1000))]
    controllers = [ControllerSettings(key, host, "private") for key in keys for host in "ab"]
    shards = [select_shard(controllers, index, 20) for index in range(20)]
    assert sum(map(len, shards)) == len(controllers) and max(map(len, shards)) < 1.3 * 200
    assert sum(len({item.intersection for item in shard}) for shard in shards) == len(keys)
    assert select_shard(controllers[:100], 3, 20) == [
        item for item in shards[3] if item in controllers[:100]
    ]


@pytest.mark.parametrize(("primary_silence_s", "expected_s"), [(math.inf, 0), (30, 0.5)])
def test_only_a_primary_without_any_outcome_yields_in_an_outage(primary_silence_s, expected_s):
    driver = SimpleNamespace(silence_s=primary_silence_s, remaining_lease_s=0.5)
    assert _answer_standby(driver, _StandbyState(20, False)) == expected_s


@pytest.mark.parametrize("can_standby_write", [True, False])
def test_primary_without_results_leaves_the_controller_to_a_standby_that_reaches_it(
    can_standby_write,
):
    async def generate_outage(intersection):
        while True:
            yield Unavailable(0.0, "no node answers")
            await asyncio.sleep(0.1)

    async def wait_for_writer():
        [mock], port = await start_mock_controllers(1), find_free_port()
        receive_datagram, standby_writes = mock.datagram_received, []

        def filter_datagram(data, address):
            standby_writes.extend([data] * (b"standby" in data))
            if can_standby_write or b"standby" not in data:
                receive_datagram(data, address)

        def start_adapter(community, subscribe, **options):
            controllers = [ControllerSettings(0, HOST, community, ZONES, mock.port)]
            return asyncio.create_task(
                drive_controllers(build_client(subscribe), controllers, **options)
            )

        mock.datagram_received = filter_datagram
        tasks = [
            start_adapter("primary", generate_outage, listen_address=(HOST, port)),
            start_adapter("standby", generate_empty_road, primary_url=f"http://{HOST}:{port}"),
        ]
        expected = b"standby" if can_standby_write else b"primary"
        await wait_until(lambda: len(standby_writes) > 3)
        mock.writes.clear()
        await wait_until(lambda: [expected in data for _, data in mock.writes[-6:]] == [True] * 6)
        assert not any(task.done() for task in tasks)

    asyncio.run(wait_for_writer())
