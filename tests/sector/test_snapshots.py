"""A gap that no two running processes have witnessed reads as lost, whatever its cause."""

import pytest

from polefuse.config.site import Replica
from polefuse.replication.interface import ReadStatus
from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from tests.support.replication.planted_faults import disable_witnesses
from tests.support.sector.snapshots import restart_nodes, roll_back_nodes
from tests.support.sector_cluster import list_fused_poles, start_cluster


def read_statuses(cluster, frames):
    return {answer.status for answer in cluster.read_frames(frames)}


def assert_results_reread(cluster, outcomes):
    for answer in cluster.read_frames(outcomes):
        assert answer.outcomes == [outcomes[answer.first_frame]]


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="machines"),
        pytest.param({"keeps_host_records": False}, id="volumes without host records"),
        pytest.param({"drops_grants": True}, id="the grants end with the snapshots"),
    ],
)
@pytest.mark.parametrize("served_frame_count", [8, 50])
def test_results_after_unmarked_snapshots_read_as_lost(served_frame_count, options):
    assert roll_back_nodes(served_frame_count, **options) == {ReadStatus.LOST}


def test_planted_witnesses_turn_the_lost_results_into_an_outage(monkeypatch):
    disable_witnesses(monkeypatch)
    assert roll_back_nodes(8) == {ReadStatus.FOUND}


@pytest.mark.parametrize("reboots_poles", [False, True])
def test_power_failure_loses_only_its_own_frames(reboots_poles):
    cluster = start_cluster()
    outcomes = dict(cluster.outcomes)
    frames = restart_nodes(cluster, reboots_poles=reboots_poles)
    assert read_statuses(cluster, frames[1:]) == {ReadStatus.LOST}
    assert_results_reread(cluster, outcomes)


def test_two_running_processes_save_a_gap_as_an_outage():
    cluster = start_cluster()
    del cluster.replicas[2]
    paused = cluster.replicas.pop(1)
    cluster.run_frames(40)
    frames = range(cluster.frame - 35, cluster.frame - 8)
    cluster.replicas[1] = paused
    cluster.run_frames(60)
    outcomes = [unpack_outcome(*answer.outcomes) for answer in cluster.read_frames(frames)]
    assert {outcome.abstain_reasons[0] for outcome in outcomes} == {AbstainReason.OUTAGE}


@pytest.mark.parametrize("restarted_nodes", [(), (1,), (1, 2)])
def test_gap_is_unknown_until_the_third_member_returns(restarted_nodes):
    cluster = start_cluster()
    outcomes = dict(cluster.outcomes)
    frames = restart_nodes(cluster, (1, 2))[1:]
    for node in restarted_nodes:
        cluster.start_replica(node, disk=cluster.disks[node])
        cluster.run_frames(30)
    assert read_statuses(cluster, frames) == {ReadStatus.UNKNOWN}
    cluster.start_replica(0, disk=cluster.disks[0])
    cluster.run_frames(60)
    assert read_statuses(cluster, frames) == {ReadStatus.LOST}
    assert_results_reread(cluster, outcomes)


def test_power_failure_at_a_sealed_frame_loses_only_its_own_frames():
    cluster = start_cluster()
    cluster.change_sector(replicas=tuple(Replica(node, 0) for node in (0, 1, 3)))
    cluster.start_replica(3)
    while cluster.replicas[1]._replica._acceptor.get_sealed_frame() is None:
        cluster.run_frames(0.5)
    cluster.replicas.clear()
    cluster.run_frames(40)
    frames, outcomes = range(cluster.frame - 38, cluster.frame), dict(cluster.outcomes)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    assert list_fused_poles(cluster.run_frames(100)[-10:]) == set(cluster.agents)
    assert read_statuses(cluster, frames) == {ReadStatus.LOST}
    assert_results_reread(cluster, outcomes)
