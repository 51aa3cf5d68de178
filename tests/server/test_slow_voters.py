"""A voter that answers status requests, but is slow to save, delays no change of a quorum."""

import signal
import threading
import time

import msgspec
import pytest
from msgspec.structs import replace

from polefuse.admin import cluster_client
from polefuse.admin.access_changes import change_access
from polefuse.admin.cluster_client import ClusterClient, Failure
from polefuse.admin.connection import SiteConnection
from polefuse.admin.proposer import ConfigurationProposer
from polefuse.config.configuration import SharedConfiguration
from polefuse.config.votes import Proposal
from tests.support.process_cluster import Cluster
from tests.support.server.configuration_rounds import INITIAL, MEMBERS, SITE, ReliableCluster
from tests.support.server.forgotten_votes import FIRST, replace_machine
from tests.support.server.key_accidents import add_token, fetch_token_statuses

NODES = list(map(SITE.get_node, MEMBERS))
STALL_S = 60


class StalledClient(ClusterClient):
    """Calls the stores of cluster. The last member answers after is_resumed, or after stall_s."""

    def __init__(self, cluster, stall_s=STALL_S):
        self.stores, self.stall_s, self._revocations = cluster.stores, stall_s, {}
        self.is_resumed, self.lock = cluster.is_resumed, threading.Lock()
        self.expired_stall_count, self.fails_acceptance = 0, False

    def _send_request(self, node, path, body_type, timeout_s, content):
        if node == NODES[2] and not self.is_resumed.wait(self.stall_s):
            self.expired_stall_count += 1
        store = self.stores[node.id]
        with self.lock:
            if path.endswith("bundles"):
                return "hash"
            if path.endswith("configuration"):
                shared = msgspec.json.decode(content, type=SharedConfiguration)
                store.adopt_configuration(shared.configuration)
                return {}
            proposal = msgspec.json.decode(content, type=Proposal)
            if self.fails_acceptance and proposal.successor and node == NODES[1]:
                self.is_resumed.set()
                return Failure("connection refused")
            return store.record_vote(proposal)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_client, "_VOTE_GRACE_PERIOD_S", 0)
    monkeypatch.setattr(cluster_client, "_PUSH_GRACE_PERIOD_S", 0)
    cluster, threads = ReliableCluster(tmp_path, 0), set(threading.enumerate())
    cluster.is_resumed = threading.Event()
    yield cluster
    cluster.is_resumed.set()
    for thread in set(threading.enumerate()) - threads:
        thread.join(STALL_S)


@pytest.mark.parametrize("is_preempted", [False, True])
def test_quorum_decides_and_saves_without_the_stalled_voter(cluster, is_preempted):
    if is_preempted:
        cluster.request_votes(NODES, Proposal(INITIAL.compute_checksum(), (7, 0)))
    client = StalledClient(cluster)
    proposer = ConfigurationProposer(client, INITIAL, MEMBERS)
    assert proposer.decide_successor(FIRST) == FIRST
    assert list(client.push_configuration(NODES, FIRST, proposer.can_skip_slow_nodes)) == NODES[2:]
    assert client.push_bundle(NODES, b"archive") == "hash"
    assert not client.expired_stall_count


def test_skipped_voter_counts_after_another_one_fails(cluster):
    client = StalledClient(cluster)
    client.fails_acceptance = True
    assert ConfigurationProposer(client, INITIAL, MEMBERS).decide_successor(FIRST) == FIRST
    assert not client.expired_stall_count


def test_slow_voter_is_awaited_if_another_has_lost_its_votes(cluster):
    assert ConfigurationProposer(cluster, INITIAL, MEMBERS[1:]).decide_successor(FIRST) == FIRST
    replace_machine(cluster, MEMBERS[1])
    proposer = ConfigurationProposer(StalledClient(cluster, 0.3), INITIAL, MEMBERS)
    assert proposer.decide_successor(INITIAL) == FIRST


def test_slow_voter_is_awaited_before_a_restore(cluster):
    client = StalledClient(cluster, 0.3)
    proposer = ConfigurationProposer(client, INITIAL, MEMBERS, awaits_restore=True)
    assert not client.push_configuration(NODES, FIRST, proposer.can_skip_slow_nodes)


@pytest.mark.processes
def test_revocation_does_not_wait_for_a_stalled_supervisor(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_client, "_DOCUMENT_TIMEOUT_S", STALL_S)
    with Cluster(tmp_path, 1, 1) as cluster:
        token, messages = add_token(cluster, "guest"), []
        connection = SiteConnection(cluster.directory, messages.append)
        tokens = tuple(item for item in connection.access.tokens if item.name != "guest")
        cluster.processes["n2"].send_signal(signal.SIGSTOP)
        try:
            start_s = time.monotonic()
            change_access(connection, replace(connection.access, tokens=tokens))
            assert time.monotonic() - start_s < STALL_S
            for name in ("n0", "n1"):
                assert fetch_token_statuses(cluster, name, token) == {401}
            assert any("Node n2 will fetch the change later" in item for item in messages)
        finally:
            cluster.processes["n2"].send_signal(signal.SIGCONT)
