"""Two processes with the identity of one node, on real peer links."""

import asyncio
import contextlib
import socket

import pytest
import uvloop
from msgspec.structs import replace

from polefuse.config.site import Replica
from polefuse.server.network.peer_links import PeerLinks
from polefuse.server.network.peer_processes import PeerProcesses, Verdict
from polefuse.server.runtime.environment import NodeEnvironment
from tests.support.process_cluster import load_tls_contexts
from tests.support.server import peer_links
from tests.support.server.peer_links import SITE, wait_until

directory = peer_links.directory
PEER = 0, 0


class Process:
    """One worker's links, and the payloads that it has received."""

    def __init__(self, directory, node):
        self.payloads, self.replacements = [], []
        tls = load_tls_contexts(directory, SITE.nodes[node])
        self.links = PeerLinks(Replica(node, 0), tls, self.record_messages, NodeEnvironment())
        self.links.handle_replacement = self.replacements.append
        self.listener = socket.create_server(("127.0.0.1", 0))
        port = self.listener.getsockname()[1] - 1
        self.node = replace(SITE.nodes[node], host="127.0.0.1", port=port)

    def record_messages(self, received):
        self.payloads += [payload for _, messages in received for _, payload in messages]
        self.links.flush_messages()

    def set_peers(self, *processes):
        self.links.set_peers({(item.node, 0) for item in processes})

    def is_connected(self, node):
        return self.links.is_connected(Replica(node, 0))

    def send_payload(self, node, payload):
        self.links.queue_message(Replica(node, 0), 7, payload, is_bulk=False)
        self.links.flush_messages()


@contextlib.asynccontextmanager
async def start_processes(directory, *nodes):
    processes = [Process(directory, node) for node in nodes]
    with contextlib.ExitStack() as stack:
        for process in processes:
            stack.callback((await process.links.start_server(process.listener)).close)
            stack.callback(process.links.peer_socket.close)
            stack.callback(process.set_peers)
        yield processes


def test_second_process_is_refused_and_named_while_the_first_keeps_its_link(directory):
    async def connect_both():
        async with start_processes(directory, 0, 0, 1) as (first, second, peer):
            first.set_peers(peer)
            await wait_until(lambda: first.is_connected(1))
            second.set_peers(peer)
            async with asyncio.timeout(30):
                while not (problems := peer.links.processes.list_problems()):
                    assert first.is_connected(1)
                    second.send_payload(1, b"second")
                    # The attempts of second set the pace, so that its entry does not expire.
                    await wait_until(lambda: second.links.processes.is_refused)
                    second.links.processes.clear_refusal()
                    for _ in range(4):
                        peer.links.processes.advance_interval()
            first.send_payload(1, b"first")
            await wait_until(lambda: peer.payloads)
            return peer.payloads, problems

    payloads, [problem] = uvloop.run(connect_both())
    assert payloads == [b"first"]
    assert "second process of the node with ID 0, which connects from 127.0.0.1" in problem


def test_process_that_one_peer_refuses_leaves_the_other_peer_to_the_first(directory):
    async def split_peers():
        async with start_processes(directory, 0, 0, 1, 2) as (first, second, peer_1, peer_2):
            first.set_peers(peer_1)
            second.set_peers(peer_2)
            await wait_until(lambda: first.is_connected(1) and second.is_connected(2))
            second.set_peers(peer_1, peer_2)
            await wait_until(lambda: not peer_2.is_connected(0))
            return first.is_connected(1), second.is_connected(1)

    assert uvloop.run(split_peers()) == (True, False)


@pytest.mark.parametrize("node", [0, 2])
def test_process_that_returns_after_its_successor_must_restart(directory, node):
    async def alternate_processes():
        async with start_processes(directory, node, node, 1) as (first, second, peer):
            for process in (first, second):
                process.set_peers(peer)
                peer.set_peers(process)
                await wait_until(lambda item=process: item.is_connected(1))
                await wait_until(lambda: peer.is_connected(node))
                process.set_peers()
                peer.set_peers()
                await wait_until(lambda item=process: not item.is_connected(1))
                await wait_until(lambda: not peer.is_connected(node))
            first.set_peers(peer)
            peer.set_peers(first)
            await wait_until(lambda: first.send_payload(1, b"vote") or first.replacements)
            return peer.payloads, second.replacements

    assert uvloop.run(alternate_processes()) == ([], [])


def test_process_at_the_configured_address_displaces_another_one():
    processes = PeerProcesses()
    assert processes.judge_process(PEER, 1, "192.0.2.9", is_connected=False) is Verdict.ADMITTED
    assert processes.judge_process(PEER, 2, "192.0.2.1", is_connected=True) is Verdict.DEFERRED
    processes.configured_addresses[0] = ["192.0.2.1"]
    assert processes.judge_process(PEER, 2, "192.0.2.1", is_connected=True) is Verdict.ADMITTED
    verdicts = [processes.judge_process(PEER, 1, "192.0.2.9", is_connected=True) for _ in range(2)]
    assert verdicts == [Verdict.DEFERRED, Verdict.DUPLICATE]


def test_restart_beside_a_link_that_has_yet_to_time_out_is_not_reported():
    processes = PeerProcesses()
    processes.judge_process(PEER, 1, "192.0.2.1", is_connected=False)
    for _ in range(8):
        processes.judge_process(PEER, 2, "192.0.2.1", is_connected=True)
        processes.advance_interval()
        assert processes.list_problems() == []
    assert processes.judge_process(PEER, 2, "192.0.2.1", is_connected=False) is Verdict.ADMITTED


@pytest.mark.parametrize("has_served", [False, True])
def test_returning_process_reveals_a_possible_fork_if_its_successor_served_alone(has_served):
    processes = PeerProcesses()
    processes.judge_process(PEER, 1, "192.0.2.1", is_connected=False)
    processes.record_sole_peer(PEER)
    processes.judge_process(PEER, 2, "192.0.2.9", is_connected=False)
    if has_served:
        processes.record_sole_peer(PEER)
    assert processes.list_problems() == []
    assert processes.judge_process(PEER, 1, "192.0.2.1", is_connected=False) is Verdict.REPLACED
    assert ["at 192.0.2.9" in item for item in processes.list_problems()] == [True] * has_served


def test_copy_that_keeps_being_refused_is_no_fork():
    processes, peer = PeerProcesses(), (1, 0)
    processes.configured_addresses[1] = ["original"]
    processes.judge_process(peer, 3, "copy", is_connected=False)
    processes.judge_process(peer, 5, "original", is_connected=True)
    for index in range(40):
        assert processes.judge_process(peer, 3, "copy", True) is not Verdict.ADMITTED
        processes.advance_interval()
        if index > 20:
            processes.record_sole_peer(peer)
    assert not [item for item in processes.list_problems() if "may differ" in item]
