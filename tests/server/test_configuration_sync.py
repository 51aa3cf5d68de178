"""Which peers a node asks, and what it concludes from the headers of their answers."""

import asyncio
import itertools
import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polefuse.server.api.node_endpoints import CONFIGURATION_TAG_HEADER, GENERATION_HEADER
from polefuse.server.configuration import sync
from polefuse.server.configuration.sync import ConfigurationSynchronizer
from tests.support.server.configuration_rounds import INITIAL, SITE, change_budget
from tests.support.sites import build_nodes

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


def run_in_large_site(monkeypatch, run_synchronizer, answer_request):
    """Return the node IDs that node 0 of 200 asks in each group of concurrent requests."""
    site = replace(SITE, nodes=tuple(build_nodes(200)))
    configuration = Mock(site=site, vote_weights=dict.fromkeys(site.nodes[:101], 1))
    groups, pending_ids = [], set()

    async def fetch_document(node, *_):
        if not pending_ids:
            groups.append([])
        groups[-1].append(node.id)
        pending_ids.add(node.id)
        await asyncio.sleep(0)
        pending_ids.remove(node.id)
        return answer_request(node, len(groups))

    async def submit_request(kind, chunks):
        configuration.lacks_earlier_votes = len(json.loads(chunks[0])) < 100

    async def run():
        context, supervisor = Mock(node=site.nodes[0]), Mock(submit_request=submit_request)
        synchronizer = ConfigurationSynchronizer(context, Mock(), supervisor, lambda: configuration)
        await synchronizer._session.close()
        synchronizer._fetch_document = fetch_document
        await run_synchronizer(synchronizer)

    monkeypatch.setattr(sync, "_VOTE_POLL_INTERVAL_S", 0)
    asyncio.run(run())
    return groups


def test_new_node_of_a_large_site_asks_each_voter_once_and_few_at_a_time(monkeypatch):
    recover_vote = ConfigurationSynchronizer.recover_vote
    groups = run_in_large_site(monkeypatch, recover_vote, lambda *_: (200, b"{}"))
    assert [*map(len, groups)] == [20] * 5
    assert sorted(itertools.chain(*groups)) == [*range(1, 101)]


@pytest.mark.parametrize(("answer_count", "sizes"), [(2, [3, 12]), (9, [3, 12, 48, 136])])
def test_poll_asks_more_nodes_only_while_all_fail(monkeypatch, answer_count, sizes):
    def answer_request(_, group_count):
        return 304 if group_count == answer_count else 503, b""

    groups = run_in_large_site(monkeypatch, ConfigurationSynchronizer.poll_nodes, answer_request)
    assert [*map(len, groups)] == sizes


def poll_site(answering_ids, untrusted_ids, needs_quorum, poll_count=1):
    """Return the synchronizer of node 0 of six, and the nodes that answered before it returned.

    Node 1, which is in its zone, answers first.
    """
    site, answered_ids = replace(SITE, nodes=tuple(build_nodes(6))), []
    configuration = Mock(site=site, vote_weights=dict.fromkeys(site.nodes, 1))
    configuration.access.revision = 7

    async def run():
        context = Mock(node=site.nodes[0])
        synchronizer = ConfigurationSynchronizer(context, Mock(), Mock(), lambda: configuration)
        await synchronizer._session.close()

        async def fetch_document(node, *_):
            for _ in range(10 * node.id):
                await asyncio.sleep(0)
            synchronizer._untrusted_ids.update({node.id} & {*untrusted_ids})
            answered_ids.extend({node.id} & {*answering_ids})
            return 304 if node.id in answering_ids else 503, b""

        synchronizer._fetch_document = fetch_document
        await synchronizer.poll_nodes(needs_quorum)
        first_ids = [*answered_ids]
        for _ in range(poll_count - 1):
            await asyncio.gather(*synchronizer._requests)
            await synchronizer.poll_nodes()
        return synchronizer, first_ids

    return asyncio.run(run())


@pytest.mark.parametrize(
    ("answering_ids", "expected_ids"),
    [((1, 2, 3, 4, 5), [1, 2, 3]), ((1, 4, 5), [1, 4, 5]), ((1,), [1])],
)
def test_starting_node_waits_for_a_quorum_if_there_is_one(answering_ids, expected_ids):
    synchronizer, answered_ids = poll_site(answering_ids, (), needs_quorum=True)
    assert answered_ids == expected_ids and not synchronizer._has_missed_authority


@pytest.mark.parametrize(("needs_quorum", "poll_count"), [(True, 1), (True, 5), (False, 2)])
@pytest.mark.parametrize(("answering_ids", "is_stopped"), [((1,), True), ((1, 2, 3), False)])
def test_only_a_quorum_serves_beside_an_unknown_authority(
    answering_ids, is_stopped, needs_quorum, poll_count
):
    untrusted_ids = {*range(1, 6)} - {*answering_ids}
    synchronizer, _ = poll_site(answering_ids, untrusted_ids, needs_quorum, poll_count)
    assert synchronizer._has_missed_authority == is_stopped
