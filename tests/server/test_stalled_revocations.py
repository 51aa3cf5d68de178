"""A node whose supervisor cannot adopt a revocation that has no revision."""

import signal

import pytest

from polefuse.admin.cluster_client import ClusterClient
from polefuse.admin.site_status import fetch_site_summary
from polefuse.config.access import hash_token
from polefuse.config.revocations import Revocations
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.key_accidents import add_token, fetch_token_statuses


@pytest.mark.processes
def test_stalled_node_stops_serving_a_token_that_was_revoked_without_a_round(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        token, nodes = add_token(cluster, "cabinet"), cluster.site.nodes
        client = ClusterClient(cluster.directory, "admin")
        client.add_revocations("", Revocations(frozenset({hash_token(token)})))
        cluster.processes["n2"].send_signal(signal.SIGSTOP)
        try:
            assert not client.push_configuration(nodes[:2], client.fetch_configuration(nodes[0]))
            wait_until(lambda: 200 not in (fetch_token_statuses(cluster, "n2", token) or ()))
            problems = fetch_site_summary(cluster.directory).problems
            assert any("node n2" in item and "access list" in item for item in problems)
            assert fetch_token_statuses(cluster, "n0", token) == {401}
        finally:
            cluster.processes["n2"].send_signal(signal.SIGCONT)
        wait_until(lambda: fetch_token_statuses(cluster, "n2", token) == {401})


@pytest.mark.processes
def test_stalled_spare_stops_serving_a_token_that_was_revoked_without_a_round(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        token, voters = add_token(cluster, "cabinet"), cluster.site.nodes
        address = f"127.0.0.1:{find_free_port()}"
        cluster.run_command("site", "add-node", "n3", address, "--workers", 1)
        cluster.start_node("n3")
        wait_until(lambda: fetch_token_statuses(cluster, "n3", token) == {200})
        client = ClusterClient(cluster.directory, "admin")
        client.add_revocations("", Revocations(frozenset({hash_token(token)})))
        cluster.processes["n3"].send_signal(signal.SIGSTOP)
        try:
            assert not client.push_configuration(voters, client.fetch_configuration(voters[0]))
            wait_until(lambda: fetch_token_statuses(cluster, "n3", token) == {503}, 15)
        finally:
            cluster.processes["n3"].send_signal(signal.SIGCONT)
        wait_until(lambda: fetch_token_statuses(cluster, "n3", token) == {401})


def test_rank_grows_with_every_merge_that_adds_a_revocation():
    sets = [Revocations(), Revocations(frozenset("a")), Revocations(frozenset("b"), {1: 1})]
    sets += [Revocations(oldest_generations={1: 2**62, 2: generation}) for generation in (1, 2)]
    for own in sets:
        for merged in (own | other for other in sets):
            assert (merged.compute_rank() > own.compute_rank()) == (merged != own)
