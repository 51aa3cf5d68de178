"""A node whose API is unreachable for changes learns them over its peer links."""

import sys

import pytest

from tests.support.process_cluster import Cluster, wait_until

pytestmark = pytest.mark.processes

# Node n0 cannot poll, and takes no configuration through its API. The small chunks need many
# requests. While the file "refuse" exists, its supervisor adopts nothing.
NODE_PROGRAM = """
import runpy, sys
from pathlib import Path
from aiohttp import web
from polefuse.server.api.node_endpoints import NodeEndpoints
from polefuse.server.configuration.store import ConfigurationStore
from polefuse.server.configuration.sync import ConfigurationSynchronizer
from polefuse.server.runtime import worker

async def fail_fetch(*_):
    return 503, b""

async def refuse_request(*_):
    raise web.HTTPServiceUnavailable

def adopt_unless_refused(store, offered, adopt=ConfigurationStore.adopt_configuration):
    if Path(sys.argv[sys.argv.index("--data") + 1]).with_name("refuse").exists():
        raise OSError("injected failure")
    adopt(store, offered)

if gossip := sys.modules.get("polefuse.server.configuration.gossip"):
    gossip._CHUNK_BYTES = 100
if "n0" in sys.argv:
    ConfigurationSynchronizer._fetch_document = fail_fetch
    NodeEndpoints.put_configuration = NodeEndpoints.put_proposal = refuse_request
    ConfigurationStore.adopt_configuration = adopt_unless_refused
runpy.run_module("polefuse", run_name="__main__")
"""


class ClusterWithoutPolls(Cluster):
    node_command = (sys.executable, "-c", NODE_PROGRAM, "serve")


def test_node_that_cannot_poll_enforces_revocations_and_catches_up(tmp_path):
    with ClusterWithoutPolls(tmp_path, 2, 2) as cluster:
        url = cluster.site.get_node("n0").get_api_url()

        def get_http_status(token):
            return cluster.fetch(url, "/v1/site", {"Authorization": f"Bearer {token}"})[0]

        def list_owners():
            sectors = cluster.fetch_status("n1")["sectors"]
            return [sector["state"]["replica"]["owner_node"] for sector in sectors]

        token = cluster.run_command("keys", "add-token", "leaked").stdout.strip()
        wait_until(lambda: get_http_status(token) == 200, 15)
        wait_until(lambda: 0 in list_owners())

        (tmp_path / "refuse").touch()
        cluster.run_command("keys", "revoke-token", "leaked")
        wait_until(lambda: cluster.fetch(url, "/v1/site")[0] == 503, 15)
        assert get_http_status(token) in (401, 503)  # 401 once n0 has merged the revocation
        wait_until(lambda: 0 not in list_owners(), 15)
        assert cluster.fetch(url, "/readyz")[0] == 503

        (tmp_path / "refuse").unlink()
        wait_until(lambda: get_http_status(token) == 401, 15)
        cluster.wait_until_ready()
        wait_until(lambda: 0 in list_owners())
