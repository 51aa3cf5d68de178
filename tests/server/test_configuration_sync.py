"""What a node concludes from the headers of a peer's answer."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from polefuse.server.api.node_endpoints import (
    ACCESS_REVISION_HEADER,
    CONFIGURATION_TAG_HEADER,
    CONFIRMED_HEADER,
    format_configuration_tag,
)
from polefuse.server.configuration.sync import ConfigurationSynchronizer
from tests.support.server.configuration_rounds import INITIAL, SITE


def build_configuration(revocations_checksum, checksum="c0"):
    return SimpleNamespace(
        site=SITE,
        access=INITIAL.access,
        checksum=checksum,
        revocations_checksum=revocations_checksum,
    )


@pytest.mark.parametrize(
    ("own_checksum", "peer_checksum"), [("", ""), ("", "a1"), ("a1", ""), ("a1", "b2")]
)
def test_serving_peer_needs_the_same_revisions_but_not_the_same_revocations(
    own_checksum, peer_checksum
):
    async def detect_serving_peer(peer_configuration, is_confirmed=True):
        context, own = Mock(node=SITE.nodes[0]), build_configuration(own_checksum)
        synchronizer = ConfigurationSynchronizer(context, Mock(), Mock(), lambda: own)
        await synchronizer._session.close()
        headers = {
            ACCESS_REVISION_HEADER: f"{SITE.compute_identity()}-{own.access.revision}",
            CONFIGURATION_TAG_HEADER: format_configuration_tag(peer_configuration),
        } | ({CONFIRMED_HEADER: "1"} if is_confirmed else {})
        synchronizer._record_revision(SITE.nodes[1], headers)
        return synchronizer.has_serving_peer

    assert asyncio.run(detect_serving_peer(build_configuration(peer_checksum)))
    assert not asyncio.run(detect_serving_peer(build_configuration(peer_checksum), False))
    assert not asyncio.run(detect_serving_peer(build_configuration(peer_checksum, "d3")))
