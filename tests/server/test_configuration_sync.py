"""What a node concludes from the headers of a peer's answer."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from polefuse.server.api.node_endpoints import CONFIGURATION_TAG_HEADER, GENERATION_HEADER
from polefuse.server.configuration.sync import ConfigurationSynchronizer
from tests.support.server.configuration_rounds import INITIAL, SITE, change_budget

CHANGED = change_budget(INITIAL, 5)
RESTORED = INITIAL.start_generation(INITIAL.access, 0)


@pytest.mark.parametrize(
    ("own", "peer", "is_ignored"),
    [(RESTORED, CHANGED, True), (CHANGED, RESTORED, False), (CHANGED, INITIAL, False)],
)
def test_only_a_peer_of_an_older_generation_is_ignored(own, peer, is_ignored):
    async def describe_peer():
        context, configuration = Mock(node=SITE.nodes[0]), SimpleNamespace(site=own.site)
        synchronizer = ConfigurationSynchronizer(context, Mock(), Mock(), lambda: configuration)
        await synchronizer._session.close()
        return synchronizer._describe_older_generation(
            {
                GENERATION_HEADER: peer.site.generation,
                CONFIGURATION_TAG_HEADER: f'"{peer.site.revision}-{peer.access.revision}-c0"',
            }
        )

    assert bool(asyncio.run(describe_peer())) == is_ignored
