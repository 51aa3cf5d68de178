"""A node without replicas whose supervisor cannot adopt a revocation that has no revision."""

import signal

import pytest

from polefuse.config.access import hash_token
from polefuse.config.revocations import Revocations
from polefuse.server.admin.cluster_client import ClusterClient
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.server.cluster import Cluster, find_free_port, wait_until
from tests.server.test_key_accidents import add_token, fetch_token_statuses


@pytest.mark.processes
@mark_known_issue("only the peer links carry the revocation rank, and a spare node has none")
def test_stalled_spare_stops_serving_a_token_that_was_revoked_without_a_round(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        try:
            token, voters = add_token(cluster, "cabinet"), cluster.site.nodes
            address = f"127.0.0.1:{find_free_port()}"
            cluster.run_command("site", "add-node", "n3", address, "--workers", 1)
            cluster.start_node("n3")
            wait_until(lambda: fetch_token_statuses(cluster, "n3", token) == {200})
        except AssertionError as error:
            check_precondition(False, f"n3 serves the token: {error}")
        client = ClusterClient(cluster.directory, "admin")
        client.revocations |= Revocations(frozenset({hash_token(token)}))
        cluster.processes["n3"].send_signal(signal.SIGSTOP)
        try:
            failures = client.push_configuration(voters, client.fetch_configuration(voters[0]))
            check_precondition(not failures, "the voters have saved the revocation")
            wait_until(lambda: fetch_token_statuses(cluster, "n3", token) == {503}, 15)
        finally:
            cluster.processes["n3"].send_signal(signal.SIGCONT)
