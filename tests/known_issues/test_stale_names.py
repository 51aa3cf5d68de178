"""Names from a node that is cut off from its peers."""

import msgspec

from polefuse.cli.client_options import resolve_intersection
from polefuse.client import RequestError
from polefuse.config.topology import SectorRoute
from tests.client.test_stale_topology import TOPOLOGY, URLS, run_client
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("the refusal of a limited token lists no other node")
def test_limited_token_with_one_url_resolves_current_names():
    async def fetch_body(url):
        if not url.endswith("/v1/site"):
            return msgspec.json.encode(SectorRoute(0, 0, TOPOLOGY.sectors[0].replicas))
        if url.startswith(tuple(URLS[:2])):
            raise RequestError(403, "limited", {0: "Elm", 1: "Oak"}, 1)
        raise RequestError(403, "limited", {0: "Oak", 1: "Elm"}, 2)

    async def resolve_name(client):
        client.connection.fetch_body = fetch_body
        return await resolve_intersection(client, "Elm")

    assert run_client(None, resolve_name, URLS[:1]) == 1
