"""A change that only one node has saved takes effect on the others when that node fails."""

import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.process_cluster import Cluster, wait_until

pytestmark = pytest.mark.processes

# While the file "fault" exists, only n0 takes a configuration through its API, and nobody can fetch
# one from n0. The file names the further methods that fail, as "NODE:METHOD".
NODE_PROGRAM = """
import runpy, sys
from pathlib import Path
from aiohttp import web
from polefuse.server.api.node_endpoints import NodeEndpoints
from polefuse.server.configuration.gossip import ConfigurationGossip, ChunkRequest
from polefuse.server.configuration.sync import ConfigurationSynchronizer

fault_path = Path(sys.argv[sys.argv.index("--data") + 1]).with_name("fault")
node_name = next(name for name in ("n0", "n1", "n2") if name in sys.argv)

def has_fault(method_name):
    return fault_path.exists() and f"{node_name}:{method_name}" in fault_path.read_text()

def inject_refusal(method_name):
    handle_request = getattr(NodeEndpoints, method_name)
    async def refuse_during_fault(self, request):
        if has_fault(method_name):
            raise web.HTTPServiceUnavailable
        return await handle_request(self, request)
    setattr(NodeEndpoints, method_name, refuse_during_fault)

async def poll_unless_faulty(self, node, poll=ConfigurationSynchronizer._poll_node):
    if has_fault("all_polls") or (has_fault("poll") and node.id == 0):
        return False
    if fault_path.exists() and node.id == 0:  # The connection breaks after the headers.
        await self._fetch_document(node, "/v1/admin/configuration", {})
        return False
    return await poll(self, node)

def receive_unless_faulty(self, peer, payload, receive=ConfigurationGossip.receive_message):
    is_chunk_request = payload[1] == ChunkRequest.__struct_config__.tag
    if node_name == "n0" and is_chunk_request and fault_path.exists():
        return
    if not (has_fault("gossip") and peer.node == 0):
        receive(self, peer, payload)

inject_refusal("put_configuration")
inject_refusal("put_proposal")
ConfigurationSynchronizer._poll_node = poll_unless_faulty
ConfigurationGossip.receive_message = receive_unless_faulty
runpy.run_module("polefuse", run_name="__main__")
"""

FAULTS = {
    "announced": "n1:poll n2:poll",
    "polled": "n1:gossip n2:gossip",
    # Only n1 hears of the decision, and only n2 has accepted the proposal.
    "relayed": "n1:poll n2:poll n2:gossip n1:put_proposal",
}


class ClusterWithFaults(Cluster):
    node_command = (sys.executable, "-c", NODE_PROGRAM, "serve")


@pytest.mark.parametrize("fault", FAULTS)
def test_revocation_that_only_one_node_saved_is_enforced_and_stops_no_other(tmp_path, fault):
    with ClusterWithFaults(tmp_path, 1, 1) as cluster:

        def list_http_statuses(token):
            urls = [cluster.site.get_node(name).get_api_url() for name in ("n1", "n2")]
            headers = {"Authorization": f"Bearer {token}"}
            return [cluster.fetch(url, "/v1/site", headers)[0] for url in urls]

        valid_token = cluster.run_command("keys", "add-token", "valid").stdout.strip()
        revoked_token = cluster.run_command("keys", "add-token", "leaked").stdout.strip()
        wait_until(lambda: list_http_statuses(revoked_token) == [200, 200], 15)

        faults = f"n1:put_configuration n2:put_configuration {FAULTS[fault]}"
        (tmp_path / "fault").write_text(faults)
        cluster.run_command("keys", "revoke-token", "leaked")
        wait_until(lambda: list_http_statuses(revoked_token) != [200, 200], 15)
        cluster.kill_node("n0")

        wait_until(lambda: list_http_statuses(revoked_token) == [401, 401], 15)
        assert list_http_statuses(valid_token) == [200, 200]
        cluster.receive_results(cluster.site.get_node("n1").get_api_url(), 0, 3)


def test_revocation_that_only_one_node_knows_of_is_not_confirmed(tmp_path):
    with ClusterWithFaults(tmp_path, 1, 1) as cluster:
        token = cluster.run_command("keys", "add-token", "leaked").stdout.strip()
        (tmp_path / "fault").write_text(
            f"n1:put_configuration n2:put_configuration {FAULTS['announced']} {FAULTS['polled']}"
        )
        result = cluster.run_command("keys", "revoke-token", "leaked", expected_status=1)
        assert "may not be in effect on n1, n2" in result.stderr
        cluster.kill_node("n0")
        cluster.run_command("site", "pull", expected_status=1)

        (tmp_path / "fault").unlink()
        cluster.run_command("site", "pull")
        for node in cluster.site.nodes[1:]:
            headers = {"Authorization": f"Bearer {token}"}
            assert cluster.fetch(node.get_api_url(), "/v1/site", headers)[0] == 401


def test_pull_that_reaches_only_the_holder_of_a_revocation_saves_it_and_fails(tmp_path):
    with ClusterWithFaults(tmp_path, 1, 1) as cluster:
        cluster.run_command("keys", "add-token", "leaked")
        revision = cluster.directory.load_access().revision
        faults = f"n1:put_configuration n2:put_configuration {FAULTS['announced']} "
        (tmp_path / "fault").write_text(faults + FAULTS["polled"])
        cluster.run_command("keys", "revoke-token", "leaked", expected_status=1)
        cluster.kill_node("n1")
        cluster.kill_node("n2")
        result = cluster.run_command("site", "pull", expected_status=1)
        assert "may not be in effect on n1, n2" in result.stderr
        assert cluster.directory.load_access().revision == revision + 1


@pytest.mark.parametrize("relay_fault", ["", "n2:gossip"])
def test_node_that_missed_the_proposal_serves_while_one_source_is_silent(tmp_path, relay_fault):
    with ClusterWithFaults(tmp_path, 1, 1) as cluster, ThreadPoolExecutor() as executor:
        token = cluster.run_command("keys", "add-token", "leaked").stdout.strip()
        url, headers = (
            cluster.site.get_node("n1").get_api_url(),
            {"Authorization": f"Bearer {token}"},
        )
        (tmp_path / "fault").write_text(
            "n1:put_configuration n2:put_configuration n1:put_proposal n1:all_polls n2:all_polls "
            + relay_fault
        )
        command = executor.submit(cluster.run_command, "keys", "revoke-token", "leaked")

        def is_revoked():
            http_status = cluster.fetch(url, "/v1/site", headers)[0]
            http_statuses.add(http_status)
            return http_status == 401

        http_statuses = {200}
        wait_until(is_revoked, 30)
        command.result()
        assert http_statuses == {200, 401}  # A node that answers 503 has dropped its pole keys.
