"""Each revision has one content, whatever happens to the commands that propose it."""

import itertools
import shutil
import time

import pytest
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.proposer import ConfigurationProposer
from polefuse.config.access import AccessList
from polefuse.config.configuration import merge_configurations, validate_successor
from polefuse.config.revisions import is_decided, seal_revision
from polefuse.config.site import Replica
from polefuse.config.site_file import format_site, parse_site
from polefuse.config.votes import Proposal, compute_vote_weights
from polefuse.errors import InputError
from polefuse.server.configuration import files
from polefuse.server.configuration.store import ConfigurationStore
from polefuse.server.runtime.worker_configuration import build_worker_configurations
from tests.support.server.configuration_rounds import (
    INITIAL,
    MEMBERS,
    SITE,
    SPARES,
    LossyCluster,
    ReliableCluster,
    change_budget,
    empty_data_directory,
)
from tests.support.sites import build_nodes, build_test_site


def replace_two_members(site):
    replicas = tuple(Replica(node, 0) for node in (MEMBERS[0], *SPARES))
    return replace(site, sectors=(replace(site.sectors[0], replicas=replicas),))


@pytest.fixture
def count_violations(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    monkeypatch.setattr(files, "replace_file", lambda path, content: path.write_bytes(content))

    def run_schedules(has_pulls=False):
        violation_count = revision_count = 0
        for seed in range(200 if has_pulls else 100):
            cluster = LossyCluster(tmp_path / str(seed), seed, has_pulls)
            try:
                while cluster.command_count < 12:
                    cluster.run_command()
            except InputError:
                violation_count += 1
            revision_count += len(cluster.decided)
            for checksums in cluster.decided.values():
                violation_count += len(checksums) > 1 or bool(checksums & cluster.refused)
        assert revision_count > 300
        return violation_count

    return run_schedules


def test_no_revision_has_two_contents_and_no_refused_change_applies(count_violations):
    assert count_violations() == 0


def test_change_that_a_pull_has_not_shown_never_applies(count_violations):
    assert count_violations(has_pulls=True) == 0


@pytest.mark.parametrize("is_acceptor_down", [False, True])
def test_pull_finishes_or_voids_an_interrupted_change(tmp_path, is_acceptor_down):
    cluster, interrupted = ReliableCluster(tmp_path, 0), change_budget(INITIAL, 5)
    cluster.stores[MEMBERS[0]].record_vote(
        Proposal(INITIAL.compute_checksum(), (1, 0), interrupted)
    )
    for node in MEMBERS[1:]:
        cluster.stores[node].record_vote(Proposal(INITIAL.compute_checksum(), (1, 0)))
    proposer = ConfigurationProposer(cluster, INITIAL, MEMBERS[is_acceptor_down:])
    assert proposer.decide_successor(INITIAL) == (INITIAL if is_acceptor_down else interrupted)
    later = change_budget(INITIAL, 6)
    decided = ConfigurationProposer(cluster, INITIAL, MEMBERS[:2]).decide_successor(later)
    assert decided == (later if is_acceptor_down else interrupted)


@pytest.mark.parametrize("change_count", [2, 18])
def test_overtaken_command_is_not_applied(tmp_path, change_count):
    cluster, newest = ReliableCluster(tmp_path, 0), INITIAL
    for index in range(change_count):
        newest = change_budget(newest, 30 + index)
    cluster.push_configuration(list(map(SITE.get_node, MEMBERS)), newest)
    proposer, proposed = ConfigurationProposer(cluster, INITIAL, MEMBERS), change_budget(INITIAL, 5)
    assert not proposer.was_applied(proposed, proposer.decide_successor(proposed))


@pytest.mark.parametrize(
    "sizes", [(1, 1, 1), (2, 1, 1), (5, 1, 1), (3, 2, 1), (3, 1, 1, 1), (2, 2, 2)]
)
def test_quorum_survives_the_loss_of_any_zone(sizes):
    zones = [f"z{index}" for index, size in enumerate(sizes) for _ in range(size)]
    nodes = [
        replace(node, zone=zone) for node, zone in zip(build_nodes(len(zones)), zones, strict=True)
    ]
    weights = compute_vote_weights(build_test_site(10, 1, nodes))
    assert len(weights) == len(nodes)
    for zone in zones:
        lost_weight = sum(weight for node, weight in weights.items() if node.zone == zone)
        assert 2 * lost_weight < sum(weights.values())


def test_schedules_find_acceptors_that_do_not_report_accepted_proposals(
    count_violations, monkeypatch
):
    record_vote = ConfigurationStore.record_vote
    monkeypatch.setattr(
        ConfigurationStore,
        "record_vote",
        lambda *items: replace(record_vote(*items), accepted=None),
    )
    assert count_violations() > 0


def test_written_site_file_is_decided_until_it_is_edited():
    text = format_site(change_budget(INITIAL, 5).site)
    assert is_decided(parse_site(text))
    assert not is_decided(parse_site(text.replace("budget_mbit_s = 5", "budget_mbit_s = 6")))
    assert not is_decided(parse_site(text.replace("revision = 2", "revision = 1")))


def test_edited_file_runs_no_sector_and_yields_to_a_lower_decided_revision(tmp_path):
    edited = replace(INITIAL, site=replace(replace_two_members(SITE), revision=9))
    with pytest.raises(InputError, match="site revision 9 was edited by hand"):
        merge_configurations(INITIAL, edited)
    store = ConfigurationStore(tmp_path, SPARES[0], edited, tmp_path)
    (worker,) = build_worker_configurations(store.configuration, SITE.get_node(SPARES[0]), None)
    assert worker.site.sectors == ()
    store.adopt_configuration(INITIAL)
    assert store.configuration == INITIAL
    store.save_configuration()
    assert ConfigurationStore(tmp_path, SPARES[0], edited, tmp_path).configuration == INITIAL


@pytest.mark.parametrize("stored", [INITIAL, change_budget(INITIAL, 5)])
@pytest.mark.parametrize("text", ['"heading_deg":9', '"revision":', '"node":'])
def test_damaged_file_is_neither_used_nor_replaced_until_a_peer_answers(tmp_path, stored, text):
    ConfigurationStore(tmp_path, 0, stored, tmp_path)
    path = tmp_path / "configuration.json"
    content = bytearray(path.read_bytes())
    content[content.index(text.encode()) + len(text)] ^= 4
    path.write_bytes(content)
    for _ in range(2):
        store = ConfigurationStore(tmp_path, 0, INITIAL, tmp_path / "new-host")
        assert (store.configuration, store.is_verified) == (INITIAL, False)
    store.adopt_configuration(stored)
    store.save_configuration()
    store = ConfigurationStore(tmp_path, 0, INITIAL, tmp_path)
    assert (store.configuration, store.is_verified) == (stored, True)


def test_conflict_of_the_sites_does_not_delay_a_revocation(tmp_path):
    store = ConfigurationStore(tmp_path, 0, change_budget(INITIAL, 5), tmp_path)
    access = seal_revision(AccessList(revoked_poles=frozenset({1})), INITIAL.access)
    with pytest.raises(InputError, match="already has other content"):
        store.adopt_configuration(replace(change_budget(INITIAL, 6), access=access))
    assert store.configuration.access == access


def test_vote_is_never_durable_before_its_base(tmp_path):
    store, base = ConfigurationStore(tmp_path, 0, INITIAL, tmp_path), change_budget(INITIAL, 5)
    store.adopt_configuration(base)
    store.record_vote(Proposal(base.compute_checksum(), (7, 0)))
    store.save_configuration()
    restarted = ConfigurationStore(tmp_path, 0, INITIAL, tmp_path)
    assert restarted.record_vote(Proposal(base.compute_checksum(), (1, 0))).promised == (7, 0)


def test_revision_from_another_branch_is_refused():
    other = change_budget(change_budget(INITIAL, 6), 7)
    with pytest.raises(InputError, match="does not follow from the revision in use, 2"):
        merge_configurations(change_budget(INITIAL, 5), other)


@pytest.mark.parametrize("change_count", [17, 100])
def test_distant_revision_is_accepted_only_from_the_same_branch(change_count):
    other = first = change_budget(INITIAL, 6)
    for index in range(change_count):
        other = change_budget(other, 7 + index)
    assert merge_configurations(first, other) == other
    with pytest.raises(InputError, match="does not follow from the revision in use, 2"):
        merge_configurations(change_budget(INITIAL, 5), other)


def test_acceptor_refuses_a_step_that_replaces_two_members():
    successor = replace(INITIAL, site=seal_revision(replace_two_members(SITE), SITE))
    with pytest.raises(InputError, match="only one replica"):
        validate_successor(INITIAL, successor)


def test_vote_outlives_the_data_directory(tmp_path):
    cluster, first = ReliableCluster(tmp_path, 0), change_budget(INITIAL, 5)
    assert ConfigurationProposer(cluster, INITIAL, MEMBERS[1:]).decide_successor(first) == first
    empty_data_directory(cluster, MEMBERS[1])
    proposer = ConfigurationProposer(cluster, INITIAL, MEMBERS[:2])
    assert proposer.decide_successor(change_budget(INITIAL, 6)) == first


def decide_changes(cluster, voter_ids, successors):
    """Decide each of successors on voter_ids alone, starting from INITIAL."""
    for base, successor in itertools.pairwise((INITIAL, *successors)):
        proposer = ConfigurationProposer(cluster, base, voter_ids)
        assert proposer.decide_successor(successor) == successor
        cluster.push_configuration(list(map(SITE.get_node, voter_ids)), successor)


def lose_both_configurations(cluster, node):
    """Leave node with only the host's copy of its vote."""
    shutil.rmtree(cluster.path / f"host-{node}/configurations")
    empty_data_directory(cluster, node)


@pytest.mark.parametrize("emptied_count", [1, 2, 3])
def test_decided_revisions_outlive_all_data_directories(tmp_path, emptied_count):
    cluster, first = ReliableCluster(tmp_path, 0), change_budget(INITIAL, 5)
    decide_changes(cluster, MEMBERS[1:], (first, last := change_budget(first, 6)))
    for node in MEMBERS[::-1][:emptied_count]:
        empty_data_directory(cluster, node)
    for voter_ids in (MEMBERS[:2], MEMBERS[::2], MEMBERS):
        proposer = ConfigurationProposer(cluster, INITIAL, voter_ids)
        assert proposer.decide_successor(change_budget(INITIAL, 7)) == last


def test_node_that_lost_the_base_of_its_vote_votes_only_in_that_round(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    cluster, first = ReliableCluster(tmp_path, 0), change_budget(INITIAL, 5)
    decide_changes(cluster, MEMBERS[1:], (first, last := change_budget(first, 6)))
    lose_both_configurations(cluster, MEMBERS[1])
    for _ in range(2):
        proposer = ConfigurationProposer(cluster, INITIAL, MEMBERS[:2])
        with pytest.raises(ClusterError, match=r"has lost a later revision.*nothing was changed"):
            proposer.decide_successor(change_budget(INITIAL, 7))
        cluster.restart_node(MEMBERS[1])
    proposer = ConfigurationProposer(cluster, first, MEMBERS[:2])
    assert proposer.decide_successor(change_budget(first, 9)) == last


def test_newer_access_list_does_not_hide_a_lost_site_revision(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    cluster, first = ReliableCluster(tmp_path, 0), change_budget(INITIAL, 5)
    access = seal_revision(AccessList(revoked_poles=frozenset({1})), INITIAL.access)
    decide_changes(cluster, MEMBERS[1:], (first, replace(first, access=access)))
    lose_both_configurations(cluster, MEMBERS[1])
    base = replace(INITIAL, access=access)
    cluster.push_configuration(list(map(SITE.get_node, MEMBERS[:2])), base)
    with pytest.raises(ClusterError, match="has lost a later revision"):
        ConfigurationProposer(cluster, base, MEMBERS[:2]).decide_successor(change_budget(base, 7))
