import asyncio
import gc
import ssl
import time
from types import SimpleNamespace

import pytest
import uvloop

from polefuse.config.site_directory import write_site_directory
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.server.runtime.environment import NodeEnvironment
from tests.support.process_cluster import load_tls_contexts
from tests.support.server import peer_links
from tests.support.server.peer_links import CLIENT, SERVER, SITE, open_links, wait_until

directory = peer_links.directory


class FilteredNetwork(NodeEnvironment):
    def __init__(self, blocks_datagrams=False):
        self.blocks_datagrams, self.stream_byte_count = blocks_datagrams, 0

    def wrap_datagrams(self, node, send):
        return (lambda _: None) if self.blocks_datagrams else send

    def wrap_stream(self, node, write):
        def count_bytes(data):
            self.stream_byte_count += len(data)
            write(data)

        return count_bytes


def send_message(links, peer, payload, is_bulk=False):
    links.queue_message(peer, 7, payload, is_bulk)
    links.flush_messages()


@pytest.mark.parametrize("has_offload", [True, False])
def test_frame_traffic_moves_to_datagrams(directory, monkeypatch, has_offload):
    if not has_offload:
        monkeypatch.setattr("polefuse.server.network.peer_socket._UDP_SEGMENT", 999)
    payloads = [bytes([size % 251]) * size for size in (1, 1200, 16_384, 50_001)]
    network = FilteredNetwork()

    async def exchange_messages():
        async with open_links(directory, environment=network) as (client, _, messages):
            await wait_until(lambda: client.is_connected(SERVER))

            def avoids_stream():
                network.stream_byte_count = 0
                send_message(client, SERVER, b"probe")
                return network.stream_byte_count == 0

            await wait_until(avoids_stream)
            for payload in payloads:
                send_message(client, SERVER, payload)
            await wait_until(lambda: [item[3] for item in messages[-len(payloads) :]] == payloads)
            return network.stream_byte_count, client.list_stream_only_nodes()

    assert uvloop.run(exchange_messages()) == (0, [])


def test_messages_of_any_size_arrive_in_order_in_both_directions_without_udp(directory):
    payloads = [bytes([size % 251]) * size for size in (1, 16_384, 700_001, 2)]

    async def exchange_messages():
        network = FilteredNetwork(blocks_datagrams=True)
        async with open_links(directory, environment=network) as (client, server, messages):
            await wait_until(lambda: server.flush_messages() and server.list_stream_only_nodes())
            for payload in payloads:
                send_message(client, SERVER, payload)
                send_message(server, CLIENT, payload)
            await wait_until(lambda: len(messages) == 2 * len(payloads))
            return sorted(messages, key=lambda message: message[0])

    assert uvloop.run(exchange_messages()) == [
        (node, 0, 7, item) for node in (0, 1) for item in payloads
    ]


def test_bulk_queue_is_bounded_and_a_commit_overtakes_it(directory):
    async def flood_bulk_link():
        async with open_links(directory) as (client, server, messages):
            await wait_until(lambda: send_message(client, SERVER, b"probe", True) or messages)
            await wait_until(lambda: server.is_connected(CLIENT))
            client.dropped_message_count = 0
            for _ in range(100):
                send_message(client, SERVER, bytes(1 << 20), True)
            send_message(client, SERVER, b"commit")
            accepted_count = 100 - client.dropped_message_count
            assert 1 < accepted_count < 20
            await wait_until(lambda: sum(len(item[3]) > 9 for item in messages) == accepted_count)
            assert b"commit" in [message[3] for message in messages[:-1]]

    uvloop.run(flood_bulk_link())


def test_silent_connection_is_replaced(directory):
    async def withhold_heartbeats():
        async with open_links(directory) as (client, server, messages):
            await wait_until(lambda: server.is_connected(CLIENT))
            await wait_until(lambda: client.check_liveness() or not client.is_connected(SERVER))
            await wait_until(lambda: send_message(client, SERVER, b"again") or messages)
            return messages[0]

    assert uvloop.run(withhold_heartbeats()) == (0, 0, 7, b"again")


def test_closed_connections_release_their_buffers_without_the_cyclic_collector(directory):
    def count_tls_connections():
        return sum(type(item) is ssl.SSLObject for item in gc.get_objects())

    async def reconnect_repeatedly():
        async with open_links(directory) as (client, _, _):
            for _ in range(8):
                await wait_until(lambda: client.is_connected(SERVER))
                await wait_until(lambda: client.check_liveness() or not client.is_connected(SERVER))
            return count_tls_connections()

    gc.disable()
    try:
        initial_count = count_tls_connections()
        # Both ends of one commit link and one bulk link.
        assert uvloop.run(reconnect_repeatedly()) <= initial_count + 4
    finally:
        gc.enable()


@pytest.mark.parametrize("certificate", ["other_node", "other_site"])
def test_wrong_certificate_delivers_nothing(directory, tmp_path, certificate):
    if certificate == "other_node":
        tls = load_tls_contexts(directory, SITE.nodes[2])
    else:
        tls = load_tls_contexts(write_site_directory(tmp_path / "other", SITE), SITE.nodes[0])
        tls.peer_client.load_verify_locations(directory.ca_path)

    async def connect_repeatedly():
        async with open_links(directory, tls) as (client, server, messages), asyncio.timeout(30):
            closed_connections, remove_connection = [], client.remove_connection

            def record_removal(connection):
                closed_connections.append(connection)
                remove_connection(connection)

            client.remove_connection = record_removal
            add_connection = client.add_connection

            def send_vote(connection):
                """Send it right behind the greeting, without waiting for the answer."""
                add_connection(connection)
                connection.queue_message(7, b"vote")
                connection.flush_messages()

            client.add_connection = send_vote
            while len(closed_connections) < 2:
                assert not (client.is_connected(SERVER) or server.is_connected(CLIENT))
                await asyncio.sleep(0)
            return messages

    assert uvloop.run(connect_repeatedly()) == []


def test_node_that_listens_on_a_secondary_address_exchanges_datagrams(directory):
    async def wait_for_channels():
        async with open_links(directory, client_host="127.0.0.2") as (client, server, _):

            def are_confirmed():
                send_message(client, SERVER, b"probe")
                send_message(server, CLIENT, b"probe")
                channels = [
                    item for end in (client, server) for item in end._endpoint.channels.values()
                ]
                return [item.is_confirmed for item in channels] == [True, True]

            await wait_until(are_confirmed)

    uvloop.run(wait_for_channels())


def test_periodic_message_waits_a_frame_period_for_another_one(directory, monkeypatch):
    clock = SimpleNamespace(monotonic_ns=lambda: now_ns)
    now_ns = time.monotonic_ns()
    monkeypatch.setattr("polefuse.server.network.peer_links.time", clock)

    async def exchange_messages():
        nonlocal now_ns
        network = FilteredNetwork(blocks_datagrams=True)
        async with open_links(directory, environment=network) as (client, _, messages):
            await wait_until(lambda: client.is_connected(SERVER))
            for payload in (b"shared", b"alone"):
                network.stream_byte_count = 0
                client.queue_message(SERVER, 7, payload, is_bulk=False, is_periodic=True)
                now_ns += FRAME_PERIOD_NS - 1
                client.flush_messages()
                assert network.stream_byte_count == 0
                if payload == b"shared":
                    send_message(client, SERVER, b"vote")
            now_ns += 1
            client.flush_messages()
            await wait_until(lambda: len(messages) == 3)
            return [item[3] for item in messages]

    assert uvloop.run(exchange_messages()) == [b"shared", b"vote", b"alone"]
