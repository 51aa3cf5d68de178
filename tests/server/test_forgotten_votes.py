"""Rounds with a voter that has lost its data directory and its host directory."""

import os
import shutil
import time

import msgspec
import pytest

from polefuse.admin.cluster_client import ClusterError, Failure
from polefuse.admin.proposer import UnknownVotesError
from polefuse.config.votes import Proposal
from polefuse.server.configuration.files import StoredConfiguration
from polefuse.server.configuration.store import ConfigurationStore
from tests.support.process_cluster import Cluster, wait_until
from tests.support.server import forgotten_votes
from tests.support.server.configuration_rounds import (
    INITIAL,
    MEMBERS,
    SITE,
)
from tests.support.server.forgotten_votes import FIRST, OTHER, decide_change, replace_machine
from tests.support.server.key_accidents import add_token, fetch_token_statuses

cluster = forgotten_votes.cluster


@pytest.mark.parametrize("is_distributed", [False, True])
def test_revision_keeps_its_content_after_a_forgotten_vote(cluster, is_distributed):
    assert decide_change(cluster, MEMBERS[1:], FIRST) == FIRST
    if is_distributed:
        cluster.push_configuration(list(map(SITE.get_node, MEMBERS[1:])), FIRST)
    replace_machine(cluster, MEMBERS[1])
    for _ in range(2):
        cluster.recover_vote(MEMBERS[1], MEMBERS[:1])
        with pytest.raises(ClusterError, match=r"no record of its earlier.*nothing was changed"):
            decide_change(cluster, MEMBERS[:2], OTHER)
        cluster.restart_node(MEMBERS[1])
    assert decide_change(cluster, MEMBERS, OTHER) == FIRST


def test_node_that_has_caught_up_reports_the_change_that_it_forgot(cluster):
    decide_change(cluster, MEMBERS[1:], FIRST)
    replace_machine(cluster, MEMBERS[1])
    cluster.recover_vote(MEMBERS[1], MEMBERS)
    cluster.restart_node(MEMBERS[1])
    assert decide_change(cluster, MEMBERS[:2], OTHER) == FIRST


def test_vote_of_another_round_lets_no_node_catch_up(cluster):
    decide_change(cluster, MEMBERS[1:], FIRST)
    cluster.push_configuration([SITE.get_node(MEMBERS[2])], FIRST)
    replace_machine(cluster, MEMBERS[1])
    cluster.recover_vote(MEMBERS[1], MEMBERS)
    assert cluster.stores[MEMBERS[1]].get_vote().lacks_earlier_votes


def test_ballot_from_before_the_loss_is_not_accepted(cluster):
    checksum = INITIAL.compute_checksum()
    cluster.request_votes(list(map(SITE.get_node, MEMBERS)), Proposal(checksum, (1, 0)))
    decide_change(cluster, MEMBERS[1:], FIRST)
    replace_machine(cluster, MEMBERS[1])
    vote = cluster.stores[MEMBERS[1]].record_vote(Proposal(checksum, (1, 0), OTHER))
    assert vote.promised != (1, 0)


def test_copied_vote_on_a_new_machine_does_not_count(cluster):
    path = cluster.path / f"{MEMBERS[1]}/configuration-vote.json"
    content = path.read_bytes()
    decide_change(cluster, MEMBERS[1:], FIRST)
    shutil.rmtree(cluster.path / f"host-{MEMBERS[1]}")
    path.write_bytes(content)
    os.utime(path, (0, time.time() - 60))
    cluster.restart_node(MEMBERS[1])
    with pytest.raises(ClusterError, match="no record of its earlier votes"):
        decide_change(cluster, MEMBERS[:2], OTHER)


@pytest.mark.parametrize("includes_host", [False, True])
def test_vote_of_a_snapshot_counts_only_after_it_has_caught_up(cluster, includes_host):
    data_path, host_path = cluster.path / str(MEMBERS[1]), cluster.path / f"host-{MEMBERS[1]}"
    paths = [data_path / "configuration-vote.json", *host_path.glob("votes/*")]
    contents = {path: path.read_bytes() for path in paths}
    decide_change(cluster, MEMBERS[1:], FIRST)
    for path, content in contents.items():
        path.write_bytes(content)
    if includes_host:
        (data_path / "restored").touch()
    else:
        shutil.rmtree(host_path)
    for _ in range(2):
        cluster.restart_node(MEMBERS[1])
        (data_path / "restored").unlink(missing_ok=True)
        with pytest.raises(ClusterError, match="no record of its earlier votes"):
            decide_change(cluster, MEMBERS[:2], OTHER)
    cluster.recover_vote(MEMBERS[1], MEMBERS)
    assert decide_change(cluster, MEMBERS[:2], OTHER) == FIRST


def test_upgraded_node_that_has_never_voted_counts(tmp_path):
    content = msgspec.json.encode(StoredConfiguration(0, INITIAL))
    (tmp_path / "configuration.json").write_bytes(content)
    for _ in range(2):
        assert not ConfigurationStore(tmp_path, 0, INITIAL, tmp_path).get_vote().lacks_earlier_votes


@pytest.mark.processes
def test_replaced_machine_votes_only_after_it_has_caught_up(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        token = add_token(cluster, "cabinet")
        options = ("--site", shutil.copytree(cluster.directory.path, tmp_path / "site-copy"))
        cluster.kill_node("n0")
        cluster.run_command("keys", "revoke-token", "cabinet")
        for name in ("n1", "n2"):
            cluster.processes[name].terminate()
            cluster.processes.pop(name).wait()
        shutil.rmtree(tmp_path / "n1")
        cluster.start_node("n0")
        with monkeypatch.context() as patch:
            patch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "new-host"))
            cluster.start_node("n1")
        cluster.wait_until_ready("/healthz")
        refusal = cluster.run_command("keys", "add-pole", "id:1", *options, expected_status=1)
        assert "n1 has no record of its earlier votes" in refusal.stderr
        cluster.start_node("n2")
        cluster.wait_until_ready()
        wait_until(lambda: fetch_token_statuses(cluster, "n1", token) == {401})
        wait_until(lambda: not cluster.fetch_status("n1")["workers"][0]["problems"])
        cluster.kill_node("n2")
        cluster.run_command("keys", "revoke-pole", "id:1", *options)
        assert fetch_token_statuses(cluster, "n0", token) == {401}


@pytest.mark.parametrize(("is_excluded", "max_pause_s"), [(True, 1), (False, 64)])
def test_slow_vote_does_not_multiply_the_pauses(cluster, monkeypatch, is_excluded, max_pause_s):
    replace_machine(cluster, MEMBERS[1])
    durations_s, request_votes = [], cluster.request_votes

    def delay_first_request(nodes, proposal, is_sufficient):
        if not durations_s:
            durations_s.append(20)
        stalled = {node: Failure("timed out") for node in nodes if node.id == MEMBERS[2]}
        return request_votes([node for node in nodes if node not in stalled], proposal) | stalled

    monkeypatch.setattr(cluster, "request_votes", delay_first_request)
    monkeypatch.setattr(time, "sleep", durations_s.append)
    monkeypatch.setattr(time, "monotonic", lambda: sum(durations_s))
    monkeypatch.setattr("random.uniform", max)
    with pytest.raises(UnknownVotesError):
        decide_change(cluster, MEMBERS if is_excluded else MEMBERS[:2], FIRST)
    assert sum(durations_s[1:]) <= max_pause_s
