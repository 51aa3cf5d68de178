"""Unmarked snapshots of several machines read as lost frames, and a power failure as an outage."""

import pytest

from polefuse.config.site import Replica
from polefuse.replication.interface import ReadStatus
from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from tests.support.replication.planted_faults import disable_witnesses
from tests.support.sector.snapshots import restart_nodes, roll_back_nodes
from tests.support.sector_cluster import list_fused_poles, start_cluster


def read_abstain_reasons(cluster, frames):
    answers = cluster.read_frames(frames)
    assert {answer.status for answer in answers} == {ReadStatus.FOUND}
    return {unpack_outcome(*answer.outcomes).abstain_reasons[0] for answer in answers}


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="machines"),
        pytest.param({"keeps_host_records": False, "reboots_machines": False}, id="volumes"),
        pytest.param({"reboots_machines": False}, id="containers"),
        pytest.param({"reboots_poles": True}, id="without a witness"),
    ],
)
@pytest.mark.parametrize("served_frame_count", [8, 50])
def test_results_after_unmarked_snapshots_read_as_lost(served_frame_count, options):
    assert roll_back_nodes(served_frame_count, **options) == {ReadStatus.LOST}


def test_outage_without_a_witness_is_found(monkeypatch):
    disable_witnesses(monkeypatch)
    assert roll_back_nodes(8) == {ReadStatus.FOUND}


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="poles"),
        pytest.param({"reboots_machines": False, "reboots_poles": True}, id="kernels"),
    ],
)
def test_witnesses_confirm_an_outage(options):
    cluster = start_cluster()
    frames = restart_nodes(cluster, **options)
    assert read_abstain_reasons(cluster, frames) == {AbstainReason.OUTAGE}


def test_member_that_returns_late_gets_the_reports_of_the_poles():
    cluster = start_cluster()
    primary, *standbys = cluster.settings.members
    frames = restart_nodes(cluster, standbys)
    cluster.run_frames(200)
    assert {answer.status for answer in cluster.read_frames(frames)} == {ReadStatus.UNKNOWN}
    cluster.start_replica(primary, disk=cluster.disks[primary])
    cluster.run_frames(60)
    assert read_abstain_reasons(cluster, frames) == {AbstainReason.OUTAGE}


@pytest.mark.parametrize("restarted_node", [0, 1])
@pytest.mark.parametrize("failed_nodes", [(0, 1, 2), (0, 2)])
def test_restart_before_the_third_member_returns_keeps_the_reports(failed_nodes, restarted_node):
    cluster = start_cluster()
    for node in failed_nodes:
        del cluster.replicas[node]
    cluster.run_frames(40)
    frames, cluster.boot_ns = range(cluster.frame - 35, cluster.frame), cluster.now_ns
    for nodes in (failed_nodes[:-1], [restarted_node], [2]):
        for node in nodes:
            cluster.start_replica(node, disk=cluster.disks[node])
        cluster.run_frames(60)
    assert read_abstain_reasons(cluster, frames) == {AbstainReason.OUTAGE}


def test_poles_confirm_an_outage_that_begins_with_a_sealed_frame():
    cluster = start_cluster()
    cluster.change_sector(replicas=tuple(Replica(node, 0) for node in (0, 1, 3)))
    cluster.start_replica(3)
    while cluster.replicas[1]._replica._acceptor.get_sealed_frame() is None:
        cluster.run_frames(0.5)
    cluster.replicas.clear()
    cluster.run_frames(40)
    frames, cluster.boot_ns = range(cluster.frame - 39, cluster.frame), cluster.now_ns
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    assert list_fused_poles(cluster.run_frames(100)[-10:]) == set(cluster.agents)
    assert read_abstain_reasons(cluster, frames) == {AbstainReason.OUTAGE}
