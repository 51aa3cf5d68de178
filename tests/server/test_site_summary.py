"""`polefuse status` counts only the replicas that can vote together in the epoch in force."""

import pytest
from msgspec.structs import replace

from polefuse.admin.site_status import _summarize_site
from polefuse.config.site import Replica
from polefuse.config.topology import build_topology
from tests.support.server.statuses import build_node_status, build_replica_status
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site(1, 1, build_nodes(4, 1))
MEMBERS = (0, 1, 2)


def summarize_replicas(replicas, listed_ids=MEMBERS):
    """Return the summary, and the nodes whose loss it says that the site survives."""
    sector = replace(SITE.sectors[0], replicas=tuple(Replica(node, 0) for node in listed_ids))
    statuses = {node: build_node_status(node, replicas.get(node.id)) for node in SITE.nodes}
    summary = _summarize_site(build_topology(replace(SITE, sectors=(sector,))), statuses)
    return summary, [int(loss.lost[-1]) for loss in summary.losses if loss.survives]


def build_replicas(nodes):
    return {node: build_replica_status(node, MEMBERS) for node in nodes}


def test_healthy_site_survives_each_loss():
    summary, dispensable_ids = summarize_replicas(build_replicas(MEMBERS))
    assert (summary.problems, dispensable_ids) == ([], [0, 1, 2, 3])


def test_retiring_member_counts_and_its_successor_does_not():
    summary, dispensable_ids = summarize_replicas(build_replicas([0, 2, 3]), (0, 1, 3))
    assert (summary.sectors[0].ready_replica_count, dispensable_ids) == (2, [1, 3])


def test_member_without_a_replica_is_named_with_the_remedy():
    summary, dispensable_ids = summarize_replicas(build_replicas([0, 1, 3]), (0, 1, 3))
    assert dispensable_ids == [2, 3]
    assert any("ID 2" in text and "site restore" in text for text in summary.problems)


def test_replica_of_an_earlier_epoch_does_not_count():
    replicas = {node: build_replica_status(node, (0, 1, 3), revision=2) for node in (0, 3)}
    assert summarize_replicas(replicas | build_replicas([2]), (0, 1, 3))[1] == [1, 2]


@pytest.mark.parametrize("cut_links", [[(1, 2)], [(2, 1)], [(1, 2), (2, 1)]])
def test_survivors_must_reach_each_other(cut_links):
    cut = {node: build_replica_status(node, MEMBERS, [peer]) for node, peer in cut_links}
    summary, dispensable_ids = summarize_replicas(build_replicas(MEMBERS) | cut)
    assert dispensable_ids == [1, 2, 3]
    for node, peer in cut_links:
        assert any(f"n{node} receives nothing from node n{peer}" in x for x in summary.problems)


@pytest.mark.parametrize("running_ids", [[], [0]])
def test_site_with_a_stopped_sector_survives_no_loss(running_ids):
    assert summarize_replicas(build_replicas(running_ids))[1] == []


def test_corrupt_records_are_noted():
    damaged = {1: build_replica_status(1, MEMBERS, corrupt_record_count=7)}
    [note] = summarize_replicas(build_replicas(MEMBERS) | damaged)[0].notes
    assert note.startswith("node n1 has found 7 corrupt record(s)")
