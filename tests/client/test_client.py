"""The client and its commands against three scripted replicas."""

import asyncio
import json
import subprocess
import sys
import time
from contextlib import aclosing
from types import SimpleNamespace
from unittest import mock

import pyarrow.parquet as pq
import pytest
from aiohttp import web
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.cli.client_options import parse_frame, resolve_intersection
from polefuse.client import Client, Gap, RequestError, Result, ServiceUnavailableError, Unavailable
from polefuse.client.event_stream import iterate_result_events
from polefuse.errors import InputError
from polefuse.results.schema import parse_result
from tests.support.client.client import (
    ScriptedReplica,
    render_line,
    render_record,
    run_against_replicas,
)


async def collect_until_silence(client, urls, last_frame=5):
    events = []
    async with aclosing(client.subscribe(0)) as stream:
        async for event in stream:
            if not isinstance(event, Unavailable):
                events.append(event.frame if isinstance(event, Result) else event)
            elif events[-1:] == [last_frame]:
                return events


def test_subscription_drops_duplicates_and_reports_gap_and_silence():
    events = run_against_replicas([[], [1, 2, 5], [1, 2]], collect_until_silence)
    assert events == [1, 2, Gap(3, 4), 5]


def test_prompt_consumer_gets_all_frames_of_a_burst(monkeypatch):
    monkeypatch.setattr("polefuse.client.subscription._MIN_PENDING_S", 60)  # on any machine
    events = run_against_replicas([range(1, 41)], lambda *site: collect_until_silence(*site, 40))
    assert events == [*range(1, 41)]


@pytest.mark.parametrize("binary", [False, True])
def test_both_streams_yield_the_same_result(binary):
    async def receive_result(client, urls):
        async with aclosing(client.subscribe(0, binary=binary)) as stream:
            return await anext(event async for event in stream if isinstance(event, Result))

    assert run_against_replicas([[1]], receive_result) == parse_result(render_line(1))


@pytest.mark.parametrize("live_replica_count", [1, 2])
def test_route_is_requested_again_only_without_two_live_replicas(monkeypatch, live_replica_count):
    requests, get_route = [], ScriptedReplica.get_route

    async def record_request(replica, request):
        requests.append(request)
        return await get_route(replica, request)

    async def subscribe_with_failed_replica(client, urls):
        attempts = asyncio.Queue()
        async with await asyncio.start_server(
            lambda _, writer: attempts.put_nowait(writer.close()), "127.0.0.1"
        ) as failed:
            urls.insert(1, f"http://127.0.0.1:{failed.sockets[0].getsockname()[1]}")
            async with aclosing(client.subscribe(0)) as stream, asyncio.timeout(30):
                await anext(stream)
                for _ in range(18):
                    await attempts.get()

    async def stream_without_end(replica, request):
        await (response := web.StreamResponse()).prepare(request)
        while True:
            await response.write(render_record(int(time.monotonic() * 10)))
            await asyncio.sleep(0.05)

    monkeypatch.setattr(ScriptedReplica, "get_route", record_request)
    monkeypatch.setattr(ScriptedReplica, "stream_results", stream_without_end)
    run_against_replicas([[1]] * live_replica_count, subscribe_with_failed_replica)
    assert (len(requests) == 1) == (live_replica_count == 2)


def test_unreachable_replica_is_replaced_by_a_new_route(monkeypatch):
    async def replace_third_replica(client, urls):
        async with await asyncio.start_server(
            lambda _, writer: writer.close(), "127.0.0.1"
        ) as failed:
            new_url, urls[2] = urls[2], f"http://127.0.0.1:{failed.sockets[0].getsockname()[1]}"
            async with aclosing(client.subscribe(0)) as stream, asyncio.timeout(30):
                results = (event.frame async for event in stream if isinstance(event, Result))
                first_frame, urls[2] = await anext(results), new_url
                return first_frame, await anext(results)

    monkeypatch.setattr("polefuse.client.subscription.ROUTE_LIFETIME_RANGE_S", (0.6, 0.6))
    assert run_against_replicas([[1], [1], [2]], replace_third_replica) == (1, 2)


def test_unavailable_event_names_the_connection_error():
    async def subscribe_with_tls(_, urls):
        async with (
            Client(urls[0].replace("http:", "https:"), "secret") as client,
            aclosing(client.subscribe(0)) as stream,
            asyncio.timeout(30),
        ):
            return await anext(event.last_error async for event in stream if event.last_error)

    assert "SSL" in run_against_replicas([[1]], subscribe_with_tls)


def test_client_does_not_load_numba():
    script = "import sys, polefuse.client; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


def test_plain_http_is_refused_except_on_loopback():
    with pytest.raises(InputError, match="unencrypted"):
        Client("http://alpha.invalid:7400", "secret")


def test_wrong_token_ends_the_subscription():
    with pytest.raises(RequestError, match="invalid token") as raised:
        run_against_replicas([[1]], collect_until_silence, token="wrong")
    assert raised.value.http_status == 401


def test_reread_asks_every_replica_before_reporting_unavailability():
    async def reread_frame(client, urls):
        return await client.get_result_json(0, 3)

    assert run_against_replicas([[], None, [3]], reread_frame) == render_line(3)
    with pytest.raises(ServiceUnavailableError, match="none of 3 addresses"):
        run_against_replicas([[], [], []], reread_frame)


def test_replay_resumes_on_another_replica():
    async def replay_frames(client, urls):
        return [result.frame async for result in client.replay_results(0, 2, 6)]

    assert run_against_replicas([range(4), [], range(9)], replay_frames) == [2, 3, 4, 5, 6]


def test_export_formats_hold_the_same_results_and_a_failure_leaves_no_file(tmp_path, monkeypatch):
    monkeypatch.setenv("POLEFUSE_TOKEN", "secret")

    def export_file(name, last_frame):
        async def run_command(client, urls):
            arguments = f"-m polefuse export 0 {name} --from 1 --to {last_frame} --url {urls[0]}"
            return await asyncio.to_thread(
                subprocess.call, [sys.executable, *arguments.split()], cwd=tmp_path
            )

        return run_against_replicas([range(5)], run_command)

    exports = [("a.jsonl", 3), ("a.parquet", 3), ("a.jsonl", 2), ("b.jsonl", 9)]
    assert [export_file(*export) for export in exports] == [0, 0, 2, 1]
    lines = (tmp_path / "a.jsonl").read_bytes().splitlines()
    assert lines == [render_line(frame) for frame in (1, 2, 3)]
    expected = [json.loads(line) for line in lines]
    absent_fields = {"duplicate_of": None, "alternative_class": None}
    for result in expected:
        result["objects"] = [absent_fields | item for item in result["objects"]]
        if area := result.get("unobserved_area_m"):
            area.setdefault("is_provisional", None)
    assert pq.read_table(tmp_path / "a.parquet").to_pylist() == expected
    assert sorted(path.name for path in tmp_path.iterdir()) == ["a.jsonl", "a.parquet"]


def test_export_keeps_a_file_that_appears_while_it_runs(tmp_path, monkeypatch):
    stream_results = ScriptedReplica.stream_results

    async def create_file(replica, request):
        (tmp_path / "a.jsonl").write_text("other")
        return await stream_results(replica, request)

    async def run_command(client, urls):
        command = f"-m polefuse export 0 a.jsonl --from 1 --to 3 --url {urls[0]}".split()
        return await asyncio.to_thread(subprocess.call, [sys.executable, *command], cwd=tmp_path)

    monkeypatch.setenv("POLEFUSE_TOKEN", "secret")
    monkeypatch.setattr(ScriptedReplica, "stream_results", create_file)
    assert run_against_replicas([range(5)], run_command) == 2
    assert [path.read_text() for path in tmp_path.iterdir()] == ["other"]


def test_numeric_name_is_not_taken_for_an_id():
    names = ["4711", "2", "Mesa"]
    intersections = [SimpleNamespace(id=key, name=name) for key, name in enumerate(names)]
    client = mock.AsyncMock()
    client.get_topology.return_value.sectors = [SimpleNamespace(intersections=intersections)]
    for text, expected in {"4711": 0, "1": 1, "id:2": 2, "Mesa": 2, "9": 9}.items():
        assert asyncio.run(resolve_intersection(client, text)) == expected
    with pytest.raises(InputError, match="matches 2 intersections"):
        asyncio.run(resolve_intersection(client, "2"))
    client.get_topology.side_effect = RequestError(403, "limited", {0: "4711", 2: "Mesa"})
    for text, expected in {"4711": 0, "Mesa": 2, "2": 2}.items():
        assert asyncio.run(resolve_intersection(client, text)) == expected


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 2**40), max_size=5), st.integers(0, 300))
def test_truncated_stream_yields_only_complete_events(frames, length):
    events = [b": note\nevent: gap\ndata: {}\n\nid: %d\ndata: [1]\n\n" % frame for frame in frames]

    async def iterate_lines():
        for line in b"".join(events)[:length].splitlines(keepends=True):
            yield line

    async def parse_events():
        return [event async for event in iterate_result_events(iterate_lines())]

    expected = [
        (frame, b"[1]")
        for index, frame in enumerate(frames)
        if len(b"".join(events[: index + 1])) <= length
    ]
    assert asyncio.run(parse_events()) == expected


def test_frame_is_a_number_or_a_time_with_offset():
    assert parse_frame("17") == parse_frame("1970-01-01T01:00:01.75+01:00") == 17
    for text in ("2027-01-08 14:03", "01/02/2027", ""):
        with pytest.raises(InputError, match="time"):
            parse_frame(text)


def test_event_may_have_several_data_lines_and_the_default_type():
    async def iterate_lines():
        for line in b"event: message\r\nid: 7\r\ndata: [1,\r\ndata:2]\r\n\r\n".splitlines(True):
            yield line

    async def parse_events():
        return [event async for event in iterate_result_events(iterate_lines())]

    assert asyncio.run(parse_events()) == [(7, b"[1,\n2]")]
