"""Site changes neither wait for a dead node nor keep the running ones from serving."""

import pytest
from msgspec.structs import replace

from polefuse.constants import FRAMES_PER_SECOND, SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.replication.limits import EPOCH_HORIZON_FRAMES
from polefuse.replication.membership.epochs import EpochList
from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from polefuse.simulation.schedules.checkers import (
    find_violations,
    index_first_deliveries,
)
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import DiskState, FaultKind
from polefuse.simulation.schedules.trace import FIRST_FRAME, get_frame
from polefuse.storage.values import Epoch, EpochSettings
from tests.support.replication.clock_steps import build_restart
from tests.support.replication.planted_faults import allow_one_confirmer
from tests.support.replication.recovery import build_cluster, get_status_at, read_frame, run_cluster
from tests.support.replication.scripted_schedules import (
    FORGOTTEN_EPOCH,
    build_change,
    build_fault,
    disable_load,
)
from tests.support.replication.site_changes import (
    accept_losses,
)
from tests.support.simulation.virtual_run import compute_report


def is_serving(cluster, time_s):
    """Return whether each frame of the second before time_s gets a result."""
    cluster.environment.run_until((time_s + 1) * SECOND_NS)
    deliveries = index_first_deliveries(cluster.environment.trace)
    stop = get_frame(time_s * SECOND_NS)
    return all(
        frame in deliveries and deliveries[frame].decision.outcome.startswith(b"<result")
        for frame in range(stop - FRAMES_PER_SECOND, stop)
    )


def build_epochs(*first_frames, expiry_frame=0):
    epochs = EpochList()
    epochs.merge_epochs(
        Epoch(frame, EpochSettings(frame, (0, 1, 2), 1, 1, b""), expiry_frame=expiry_frame)
        for frame in first_frames
    )
    return epochs


@pytest.mark.parametrize("members", [(0, 1, 2), (0, 1, 3), (3, 4, 5)])
@pytest.mark.parametrize(("down_node", "restarted_nodes"), [(1, [0]), (2, [0, 1]), (0, [1, 2])])
def test_two_nodes_resume_after_a_crash_during_a_site_change(members, down_node, restarted_nodes):
    for offset_ms in range(0, 1000, 50):
        crash_s = 4 + offset_ms / 1000
        cluster = build_cluster(
            *(build_fault(crash_s, 1, FaultKind.CRASH, node) for node in restarted_nodes),
            build_fault(crash_s, 8, FaultKind.CRASH, down_node),
            changes=(build_change(4, members),),
            is_single_fault=False,
        )
        assert is_serving(cluster, 10), f"crash at {crash_s} s"
        run_cluster(cluster)


def test_restart_during_a_move_resumes_within_seconds():
    for offset_ms in range(0, 2000, 200):
        stop_s, changes = 4 + offset_ms / 1000, (build_change(4, (3, 1, 2)),)
        cluster = build_cluster(*build_restart(stop_s), changes=changes, is_single_fault=False)
        cluster.environment.run_until(round((stop_s + 0.5) * SECOND_NS))
        for disk in cluster.disks:
            disk.write_host_record(b"")
        assert is_serving(cluster, 13), f"stop at {stop_s} s"


def test_node_that_was_rebuilt_long_ago_confirms_an_empty_peer_only_with_the_third():
    cluster = build_cluster(
        build_fault(3, 1, FaultKind.CRASH, 0, disk=DiskState.EMPTY),
        build_fault(12, 15, FaultKind.CRASH, 2),
        build_fault(14, 1, FaultKind.CRASH, 1, disk=DiskState.EMPTY),
        is_single_fault=False,
    )
    assert not is_serving(cluster, 20)
    assert is_serving(cluster, 32)
    run_cluster(cluster)


def test_node_that_has_joined_by_a_move_confirms_an_empty_peer_only_with_the_third():
    cluster = build_cluster(
        build_fault(12, 15, FaultKind.CRASH, 2),
        build_fault(14, 1, FaultKind.CRASH, 1, disk=DiskState.EMPTY),
        changes=(build_change(3, (3, 1, 2)),),
        is_single_fault=False,
    )
    assert not is_serving(cluster, 20)
    assert is_serving(cluster, 32)
    run_cluster(cluster)


@pytest.mark.parametrize("node", range(3))
@pytest.mark.parametrize("kind", [FaultKind.CRASH, FaultKind.DROP_RECEIVED, FaultKind.FILL_DISK])
def test_change_that_keeps_the_members_does_not_wait_for_one(kind, node):
    cluster = build_cluster(build_fault(2, 9, kind, node), changes=(build_change(4, (2, 1, 0)),))
    assert get_status_at(cluster, 8, (node + 1) % 3).revision == 2
    run_cluster(cluster)


def test_change_of_members_waits_for_all_of_them():
    fault = build_fault(2, 9, FaultKind.CRASH, 2)
    cluster = build_cluster(fault, changes=(build_change(4, (0, 1, 3)),))
    assert get_status_at(cluster, 10, 0).revision == 1
    run_cluster(cluster)


def test_forgotten_epoch_applies_only_after_the_grants_of_the_previous_one_have_ended(monkeypatch):
    allow_one_confirmer(monkeypatch)
    cluster = Cluster(FORGOTTEN_EPOCH)
    trace = cluster.run_schedule()
    plans = {item.decision.frame: item.decision.plan for item in trace.deliveries if item.node == 2}
    old_frame = max(frame for frame, plan in plans.items() if plan.startswith(b"1"))
    assert old_frame > get_frame(10 * SECOND_NS)
    new_frames = (
        item.decision.frame for item in trace.deliveries if item.decision.plan.startswith(b"2")
    )
    assert min(item for item in new_frames if item > old_frame) > old_frame + EPOCH_HORIZON_FRAMES
    for process in cluster.processes.values():
        assert process.replica.get_verified_epoch(old_frame) is None
    assert any(item.revision < item.decided_revision for item in trace.deliveries)
    assert find_violations(trace) == {}


def test_equally_many_epochs_do_not_include_other_ones():
    epochs, others = build_epochs(1, 30), build_epochs(1, 50)
    assert not epochs.includes_epochs(others.checksum)
    assert not epochs.includes_epochs(build_epochs(1, 40, 50).checksum, others.items[-1])
    assert epochs.includes_epochs(build_epochs(1, 30, 50).checksum, others.items[-1])


def test_dropped_epochs_do_not_return_from_a_lagging_replica():
    epochs, lagging = build_epochs(1, 30, 50, 70, 90, expiry_frame=70), build_epochs(1, 30, 50)
    assert [epoch.first_frame for epoch in epochs.items] == [1, 70, 90]
    assert not epochs.merge_epochs(lagging.items)
    assert lagging.merge_epochs(epochs.items)
    assert lagging.checksum == epochs.checksum


def test_next_change_drops_the_epochs_whose_frames_have_expired():
    changes = tuple(build_change(at_s, (0, 1, 2)) for at_s in range(3, 60, 5))
    fault = build_fault(62, 1, FaultKind.CRASH, 1, disk=DiskState.EMPTY)
    cluster = build_cluster(fault, changes=changes, retention_frames=40)
    run_cluster(cluster)
    for node, process in cluster.processes.items():
        assert process.replica.get_epoch(FIRST_FRAME) is None
        assert process.replica.get_epoch(get_frame(40 * SECOND_NS)) is None
        assert read_frame(cluster, node, FIRST_FRAME).status is ReadStatus.EXPIRED
        assert read_frame(cluster, node, FIRST_FRAME - 1).status is ReadStatus.BEFORE_START


@pytest.mark.parametrize("restart_s", [None, 9])
@pytest.mark.parametrize("destruction_s", [5.5, 6, 7, 7.5, 8, 9])
def test_last_member_resumes_after_a_second_destruction(destruction_s, restart_s):
    cluster = build_cluster(
        build_fault(3, 0, FaultKind.DESTROY, 0),
        build_fault(destruction_s, 0, FaultKind.DESTROY, 1),
        *([build_fault(restart_s, 0.5, FaultKind.CRASH, 2)] if restart_s else []),
        changes=(build_change(4, (3, 1, 2)), build_change(10, (3, 4, 2))),
        is_single_fault=False,
    )
    assert is_serving(cluster, 19)
    if restart_s:  # Node 2 has forgotten since when node 0 cannot have voted.
        accept_losses(cluster)
    run_cluster(cluster)


def test_frames_that_two_destroyed_members_may_have_decided_wait_for_a_restore():
    cluster = build_cluster(
        build_fault(3, 2, FaultKind.ISOLATE, 2),
        *(build_fault(5, 0, FaultKind.DESTROY, node) for node in (0, 1)),
        changes=(build_change(6, (3, 4, 2)),),
        is_single_fault=False,
    )
    frame = get_frame(4 * SECOND_NS)
    assert is_serving(cluster, 15)
    assert read_frame(cluster, 2, frame).status is ReadStatus.UNKNOWN
    accept_losses(cluster)
    assert get_status_at(cluster, 22, 2).missing_frame_count == 0
    assert read_frame(cluster, 2, frame).status is ReadStatus.LOST


def test_sector_resumes_after_two_nodes_are_destroyed_and_replaced_within_seconds():
    events = []
    for node, at_s in ((0, 1), (1, 3)):
        replacement = {"kind": "replace_node", "node": node, "by": node + 3, "destroyed": True}
        events += [
            {"kind": "kill_node", "node": node, "at_s": at_s},
            replacement | {"at_s": at_s + 1},
        ]
    document = {"duration_s": 30, "site": {"intersections": 1}, "cluster": {"nodes": 5}}
    assert compute_report(document | {"events": events}).longest_gap_frames < 200


def test_owner_that_lacks_the_site_file_yields_until_it_has_it():
    cluster = build_cluster()
    assert get_status_at(cluster, 8, 1).owner_node == 0
    configuration = cluster.processes[0].replica.get_epoch(get_frame(0)).configuration
    target = replace(configuration, revision=2)
    for node in (1, 2):
        cluster.processes[node].replica.set_target(target)
    assert get_status_at(cluster, 10, 1).owner_node == 0
    assert all(is_serving(cluster, time_s) for time_s in range(10, 15))
    status = get_status_at(cluster, 15, 1)
    assert (status.revision, status.owner_node) == (2, 1)
    cluster.processes[0].replica.set_target(target)
    assert get_status_at(cluster, 17, 1).owner_node == 0


def test_missed_epoch_that_a_later_one_has_ended_uses_one_budget(monkeypatch):
    assert check_seed(131000052)[0] == {}
    disable_load(monkeypatch)
    assert check_seed(131000052)[0] == {}


def test_member_of_an_epoch_that_it_has_not_learned_does_not_retire():
    assert check_seed(554001309)[0] == {}


def test_members_do_not_wait_for_node_0_after_it_has_left_as_the_last_owner():
    assert check_seed(706000629, ScheduleKind.REGISTER)[0] == {}


def test_member_that_stops_receiving_soon_after_a_move_makes_no_frame_late():
    assert check_seed(811001720, ScheduleKind.REGISTER)[0] == {}


@pytest.mark.parametrize("members", [(3, 0, 1), (0, 3, 2), (3, 4, 5), (3, 4, 0)])
def test_joining_member_learns_the_last_frames_of_an_owner_that_cannot_receive(members):
    for offset_ms in range(0, 400, 50):
        fault = build_fault(4.97 + offset_ms / 1000, 2, FaultKind.DROP_RECEIVED, 0)
        run_cluster(build_cluster(fault, changes=(build_change(2, members),)))
