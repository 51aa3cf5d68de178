"""Rounds among voters whose data directories lack changes that their cache directories record."""

import time

import pytest

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.proposer import ConfigurationProposer
from tests.support.server.configuration_rounds import (
    INITIAL,
    MEMBERS,
    SITE,
    ReliableCluster,
    change_budget,
    empty_data_directory,
)

OTHER = change_budget(INITIAL, 9)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    return ReliableCluster(tmp_path, 0)


def decide_changes(cluster, count, voter_ids=MEMBERS):
    """Return INITIAL and its count successors, which only voter_ids have."""
    revisions = [INITIAL]
    for index in range(count):
        proposer = ConfigurationProposer(cluster, revisions[-1], voter_ids)
        revisions.append(proposer.decide_successor(change_budget(revisions[-1], 5 + index)))
        cluster.push_configuration(list(map(SITE.get_node, voter_ids)), revisions[-1])
    return revisions


def create_proposer(cluster, voter_ids, restored_ids):
    return ConfigurationProposer(cluster, INITIAL, voter_ids, restored_ids, lambda _: "bundle")


@pytest.mark.parametrize("proposed", [INITIAL, OTHER])
@pytest.mark.parametrize("change_count", [1, 2])
def test_only_a_restored_voter_lets_a_round_give_up_lost_changes(cluster, change_count, proposed):
    decide_changes(cluster, change_count)
    for node in MEMBERS:
        empty_data_directory(cluster, node)
    for voter_ids, restored_ids in ((MEMBERS, ()), (MEMBERS[:2], MEMBERS), (MEMBERS, ())):
        with pytest.raises(ClusterError, match=r"needs its data volume.*nothing was changed"):
            create_proposer(cluster, voter_ids, restored_ids).decide_successor(proposed)
        for node in MEMBERS:
            cluster.restart_node(node)
    assert create_proposer(cluster, MEMBERS, MEMBERS[:1]).decide_successor(proposed) == proposed
    cluster.push_configuration(list(map(SITE.get_node, MEMBERS)), proposed)
    last = change_budget(proposed, 8)
    assert ConfigurationProposer(cluster, proposed, MEMBERS[:2], ()).decide_successor(last) == last


def test_change_that_a_data_directory_holds_is_never_given_up(cluster):
    first = change_budget(INITIAL, 5)
    assert ConfigurationProposer(cluster, INITIAL, MEMBERS).decide_successor(first) == first
    for node in MEMBERS[1:]:
        empty_data_directory(cluster, node)
    assert create_proposer(cluster, MEMBERS, MEMBERS).decide_successor(OTHER) == first


def test_promise_on_an_earlier_base_keeps_the_vote_of_a_later_round(cluster):
    _, base, last = decide_changes(cluster, 2, MEMBERS[1:])
    empty_data_directory(cluster, MEMBERS[1])
    with pytest.raises(ClusterError, match="has lost a later revision"):
        ConfigurationProposer(cluster, INITIAL, MEMBERS[:2]).decide_successor(OTHER)
    proposer = ConfigurationProposer(cluster, base, MEMBERS[:2])
    assert proposer.decide_successor(change_budget(base, 9)) == last
