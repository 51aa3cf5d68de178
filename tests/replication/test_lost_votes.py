"""A value that lost votes may have overruled is never served in place of the delivered one."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.history.repair import HistoryCopier
from polefuse.replication.interface import ReadStatus
from polefuse.replication.membership.group_view import MutableMembership
from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from polefuse.simulation.schedules.accidents import Accident, AccidentCluster, AccidentKind
from polefuse.simulation.schedules.checkers import check_agreement, index_first_deliveries
from polefuse.simulation.schedules.compound_accidents import generate_compound_accident
from polefuse.simulation.schedules.environment import ObservedDisk
from polefuse.simulation.schedules.schedule import (
    DISTANT_LINK_DELAY_NS,
    DiskState,
    FaultKind,
    Schedule,
)
from polefuse.simulation.schedules.trace import get_frame
from tests.support.replication.clock_steps import (
    build_restart,
    install_backup,
    restore_site,
    take_backups,
)
from tests.support.replication.planted_faults import allow_one_confirmer
from tests.support.replication.recovery import (
    build_cluster,
    corrupt_outcome,
    read_frame,
    run_cluster,
)
from tests.support.replication.scripted_schedules import build_change, build_fault

NODES = (0, 1, 2)


def run_until(cluster, time_s):
    cluster.environment.run_until(round(time_s * SECOND_NS))


def list_outcomes(cluster, start_s, stop_s):
    """Return the delivered outcomes of the frames captured in [start_s, stop_s), by frame."""
    deliveries = index_first_deliveries(cluster.environment.trace)
    frames = range(get_frame(round(start_s * SECOND_NS)), get_frame(round(stop_s * SECOND_NS)))
    outcomes = {
        frame: deliveries[frame].decision.outcome for frame in frames if frame in deliveries
    }
    assert outcomes
    return outcomes


def test_unmarked_snapshots_during_a_takeover_change_no_result():
    crashes = tuple(build_fault(9, 1, FaultKind.CRASH, node) for node in NODES)
    schedule = Schedule(1, (build_fault(6, 2, FaultKind.ISOLATE, 0), *crashes), (), False)
    for offset_ms in range(0, 300, 20):
        copy_times_ns = dict.fromkeys(NODES, (6000 + offset_ms) * SECOND_NS // 1000)
        kinds = dict.fromkeys(NODES, AccidentKind.SNAPSHOT)
        accident = Accident(schedule, kinds, crashes, (), copy_times_ns, False, is_traceless=True)
        assert list(check_agreement(AccidentCluster(accident).run_schedule())) == []


def test_corrupt_record_and_a_lost_disk_change_no_result():
    cluster = build_cluster(
        build_fault(3, 22, FaultKind.ISOLATE, 0),
        build_fault(24, 1, FaultKind.CRASH, 2, disk=DiskState.EMPTY),
        is_single_fault=False,
    )
    run_until(cluster, 24.5)
    outcomes = list_outcomes(cluster, 3, 3.3)
    for outcome in outcomes.values():
        corrupt_outcome(cluster.disks[1], outcome)
    run_until(cluster, 60)
    for frame, outcome in outcomes.items():
        assert read_frame(cluster, 0, frame).outcomes in ([], [outcome])


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(71000169, id="a member remembers that the frame was served"),
        pytest.param(71000877, id="all nodes are back while the frame is live"),
        pytest.param(84004605, id="a proposal arrives while its round waits for a witness"),
        pytest.param(225, id="a lone vote lies beside erased frames"),
        *(pytest.param(seed, id=f"grants pause briefly: {seed}") for seed in (639, 1671, 2601)),
        *(
            pytest.param(seed, id=f"a member remembers later writes: {seed}")
            for seed in (8193, 71000007, 71000565, 84002067)
        ),
        *(pytest.param(seed, id=f"back within 1 s: {seed}") for seed in (84000171, 84000297)),
        pytest.param(93001053, id="the third member is cut off just after the snapshots"),
    ],
)
def test_unmarked_snapshots_give_no_frame_another_outcome(seed):
    assert check_seed(seed, ScheduleKind.COMPOUND)[0] == {}


def test_earlier_restore_does_not_give_up_frames_that_become_unreadable_for_a_while():
    cluster = build_cluster(*build_restart(12), is_single_fault=False)
    for node, backup in enumerate(take_backups(cluster, 11.9)):
        install_backup(cluster, 12.5, node, backup)
    for index in range(10):
        restore_site(cluster, 14 + index / 5)
    run_until(cluster, 60)
    [(frame, outcome)] = list_outcomes(cluster, 3, 3.1).items()
    for node in NODES:
        corrupt_outcome(cluster.disks[node], outcome)
    for time_s in (61, 70):
        run_until(cluster, time_s)
        assert {read_frame(cluster, node, frame).status for node in NODES} == {ReadStatus.UNKNOWN}


@pytest.mark.parametrize("restarts_peers", [False, True])
def test_results_of_a_disk_that_returns_after_a_restore_reach_all_replicas(restarts_peers):
    faults = *build_restart(15), build_fault(25, 1, FaultKind.CRASH, 0)
    faults += (build_fault(45, 30, FaultKind.CRASH, 0),)
    if restarts_peers:  # They must remember which frames they have stored as lost.
        faults += tuple(build_fault(24.6, 1, FaultKind.CRASH, node) for node in (1, 2))
    cluster = build_cluster(*faults, is_single_fault=False)
    backups, originals = take_backups(cluster, 5), take_backups(cluster, 15.2)
    original_times = cluster.disks[0].get_times("identity")
    for node in NODES:
        install_backup(cluster, 15.5, node, backups[node])
    for index in range(10):
        restore_site(cluster, 17 + index / 5)
    run_until(cluster, 24)
    [(frame, outcome)] = list_outcomes(cluster, 10, 10.1).items()
    assert read_frame(cluster, 1, frame).status is ReadStatus.LOST
    run_until(cluster, 25.5)
    cluster.disks[0].roll_back_volume(originals[0])
    cluster.disks[0].get_times = lambda _: original_times
    run_until(cluster, 35)
    assert [read_frame(cluster, node, frame).outcomes for node in NODES] == [[outcome]] * 3
    run_until(cluster, 48)
    for frame, outcome in list(list_outcomes(cluster, 4, 14.8).items())[::9]:
        assert [read_frame(cluster, node, frame).outcomes for node in (1, 2)] == [[outcome]] * 2
    # No disk has this frame, and a replay can continue past it while a node is down.
    assert read_frame(cluster, 1, get_frame(16 * SECOND_NS)).status is ReadStatus.LOST


@pytest.mark.parametrize("members", [(0, 1, 3), (0, 3, 4)])
def test_restore_gives_up_a_damaged_frame_whose_voters_have_left(members):
    faults = [build_fault(20, 1, FaultKind.CRASH, node) for node in members]
    cluster = build_cluster(*faults, changes=(build_change(5, members),), is_single_fault=False)
    run_until(cluster, 19.9)
    [(frame, outcome)] = list_outcomes(cluster, 3, 3.1).items()
    corrupt_outcome(cluster.disks[0], outcome)
    backup = cluster.disks[0].take_snapshot()
    for node in members:
        install_backup(cluster, 20.5, node, {} if node else backup)
    for index in range(20):
        restore_site(cluster, 22 + index / 5)
    run_until(cluster, 35)
    assert {read_frame(cluster, node, frame).status for node in members} == {ReadStatus.LOST}
    assert read_frame(cluster, 3, frame + 1).status is ReadStatus.FOUND
    assert not any(cluster.processes[node].get_status().missing_frame_count for node in members)


@pytest.mark.parametrize("absent_node", NODES)
@pytest.mark.parametrize("failure_s", [8, 8.25, 8.5, 8.75])
def test_two_nodes_reread_every_result_after_a_power_failure(absent_node, failure_s):
    faults = [
        build_fault(failure_s, 1 + 100 * (node == absent_node), FaultKind.CRASH, node)
        for node in NODES
    ]
    cluster = build_cluster(*faults, is_single_fault=False)
    run_until(cluster, failure_s)
    deliveries = sorted(index_first_deliveries(cluster.environment.trace).items())
    run_until(cluster, failure_s + 10)
    for frame, delivery in deliveries[-20:]:
        answer = read_frame(cluster, (absent_node + 1) % len(NODES), frame)
        assert answer.outcomes == [delivery.decision.outcome]


def test_restore_keeps_the_frames_of_a_former_member_that_restarts_during_their_copy(monkeypatch):
    faults = [build_fault(8, 1, FaultKind.CRASH, node) for node in NODES]
    faults.append(build_fault(25, 3, FaultKind.CRASH, 2))
    cluster = build_cluster(*faults, changes=(build_change(10, (0, 1, 3)),), is_single_fault=False)
    run_until(cluster, 7.9)
    [(frame, outcome)] = list_outcomes(cluster, 3, 3.1).items()
    backup = cluster.disks[2].take_snapshot()
    for node in NODES:
        install_backup(cluster, 8.5, node, backup if node == 2 else {})
    with monkeypatch.context() as patch:
        patch.setattr(HistoryCopier, "resume_copy", lambda _: None)  # as with a long history
        for index in range(20):
            restore_site(cluster, 10 + index / 5, retiring_nodes=(2,))
        run_until(cluster, 28)
    assert cluster.processes[0].get_status().members == (0, 1, 3)
    run_until(cluster, 45)
    assert [read_frame(cluster, node, frame).outcomes for node in (0, 1, 3)] == [[outcome]] * 3


def test_repeated_restore_keeps_the_frames_of_a_former_member(monkeypatch):
    faults = [*build_restart(8), build_fault(25, 10, FaultKind.CRASH, 2)]
    faults += [build_fault(26, 1, FaultKind.CRASH, node) for node in (0, 1, 3)]
    cluster = build_cluster(*faults, changes=(build_change(10, (0, 1, 3)),), is_single_fault=False)
    backups = take_backups(cluster, 7.9)
    [(frame, outcome)] = list_outcomes(cluster, 3, 3.1).items()
    for node in NODES:
        install_backup(cluster, 8.5, node, backups[node] if node == 2 else {})
    with monkeypatch.context() as patch:
        patch.setattr(HistoryCopier, "resume_copy", lambda _: None)  # as with a long history
        for start_s in (10, 29):
            for index in range(20):
                restore_site(cluster, start_s + index / 5, retiring_nodes=(2,))
        run_until(cluster, 35)
    assert cluster.processes[0].get_status().members == (0, 1, 3)
    run_until(cluster, 55)
    assert [read_frame(cluster, node, frame).outcomes for node in (0, 1, 3)] == [[outcome]] * 3


def test_results_of_a_replacement_disk_read_as_lost_until_a_disk_with_them_returns(monkeypatch):
    allow_one_confirmer(monkeypatch)
    cluster = build_cluster(
        build_fault(3, 11, FaultKind.ISOLATE, 2),
        build_fault(5, 1, FaultKind.CRASH, 0, disk=DiskState.EMPTY),
        *(build_fault(13, 1, FaultKind.CRASH, node) for node in (0, 1)),
        build_fault(31, 1, FaultKind.CRASH, 1),
        is_single_fault=False,
    )
    run_until(cluster, 5.5)
    original, fingerprint = cluster.disks[0].take_snapshot(), cluster.disks[0].get_times("")
    run_until(cluster, 13.5)
    outcomes = list_outcomes(cluster, 10, 11)
    # The original disk returns on a new machine, and the replacement's witness loses its disk.
    witness_files = cluster.disks[1].take_snapshot()
    cluster.disks[0].roll_back_machine(original)
    cluster.disks[0].get_times = lambda _: fingerprint
    cluster.disks[1].restore_snapshot({})
    run_until(cluster, 24)
    assert {read_frame(cluster, 2, frame).status for frame in outcomes} == {ReadStatus.LOST}
    run_until(cluster, 31.5)
    cluster.disks[1].restore_snapshot(witness_files)
    run_until(cluster, 45)
    for frame, outcome in outcomes.items():
        assert read_frame(cluster, 2, frame).outcomes == [outcome]
    for process in cluster.processes.values():
        assert process.get_status().missing_frame_count == 0


def test_reads_continue_after_a_delayed_heartbeat_of_replacement_disks():
    assert check_seed(579, ScheduleKind.COMPOUND)[0] == {}


def test_replica_that_learns_of_its_replacement_is_not_ready(monkeypatch):
    monkeypatch.setattr(MutableMembership, "is_heartbeat_obsolete", lambda *_: False)
    cluster, states = AccidentCluster(generate_compound_accident(531)), set()
    for index in range(120, 150):
        run_until(cluster, index / 10)
        status = cluster.processes[2].get_status()
        states.add((status.is_ready, status.is_confirmed))
    assert (False, False) in states and (True, False) not in states


@pytest.mark.parametrize("restarted_nodes", [(), (0,), (0, 1), (1, 1)])
def test_later_restarts_turn_no_rollback_into_an_outage(restarted_nodes):
    crashes = tuple(build_fault(16, 1, FaultKind.CRASH, node) for node in (0, 1))
    faults = [build_fault(12, 20, FaultKind.CRASH, 2), *crashes]
    for index, node in enumerate(restarted_nodes):
        faults.append(build_fault(22 + 5 * index, 1, FaultKind.CRASH, node))
    cluster = build_cluster(*faults, is_single_fault=False)
    run_until(cluster, 4)
    snapshots = [(disk, disk.take_snapshot(), disk.read_host_record()) for disk in cluster.disks]
    run_until(cluster, 16.5)
    frame = max(list_outcomes(cluster, 14, 15))
    for disk, snapshot, host_record in snapshots[:2]:
        disk.roll_back_volume(snapshot)
        disk.write_host_record(host_record, is_synced=True)
    run_until(cluster, 60)
    assert list(check_agreement(cluster.environment.trace)) == []
    assert read_frame(cluster, 1, frame).status is ReadStatus.LOST


@pytest.mark.parametrize("link_delay_ns", [0, DISTANT_LINK_DELAY_NS])
@pytest.mark.parametrize("empty_node", [None, *NODES])
@pytest.mark.parametrize("failure_s", [8, 8.03, 8.06, 8.09, 8.12, 8.15])
def test_power_failure_loses_no_result_unless_only_a_distant_proposer_has_it(
    empty_node, failure_s, link_delay_ns
):
    disks = {
        node: DiskState.EMPTY if node == empty_node else DiskState.POWER_LOSS for node in NODES
    }
    faults = [build_fault(failure_s, 1, FaultKind.CRASH, node, disk=disks[node]) for node in NODES]
    cluster = build_cluster(*faults, is_single_fault=False, link_delay_ns=link_delay_ns)
    run_until(cluster, failure_s)
    outcomes, trace = list_outcomes(cluster, 6, 9), cluster.environment.trace
    newest = index_first_deliveries(trace)[max(outcomes)].decision
    voters = trace.sync_times_ns[newest.outcome].keys() - {newest.author.node}
    if link_delay_ns and voters == {empty_node}:
        del outcomes[newest.frame]
    run_cluster(cluster)
    for frame, outcome in outcomes.items():
        assert read_frame(cluster, frame % len(NODES), frame).outcomes == [outcome]


def test_last_result_outlives_a_volume_that_was_not_mounted_after_a_power_failure():
    # Without node 1, only node 2 votes for the distant owner.
    isolation = build_fault(7.5, 1, FaultKind.ISOLATE, 1)
    faults = isolation, *build_restart(8.05), build_fault(20, 1, FaultKind.CRASH, 2)
    cluster = build_cluster(*faults, is_single_fault=False, link_delay_ns=DISTANT_LINK_DELAY_NS)
    run_until(cluster, 8.5)
    frame, outcome = max(list_outcomes(cluster, 7, 9).items())
    assert cluster.environment.trace.sync_times_ns[outcome].keys() == {0, 2}
    original, cluster.disks[2] = cluster.disks[2], ObservedDisk(cluster.environment, 2)
    run_until(cluster, 19)
    assert read_frame(cluster, 0, frame).outcomes == [outcome]
    run_until(cluster, 20.5)
    cluster.disks[2] = original
    run_until(cluster, 27)
    assert [read_frame(cluster, node, frame).outcomes for node in NODES] == [[outcome]] * 3


@pytest.mark.parametrize("running_disk", ["intact", "empty", "copies"])
@pytest.mark.parametrize("absent_node", NODES)
def test_restore_without_a_member_resumes_after_a_blackout(absent_node, running_disk):
    faults = [
        build_fault(8, 30 if node == absent_node else 1, FaultKind.CRASH, node) for node in NODES
    ]
    cluster = build_cluster(*faults, is_single_fault=False)
    backups, nodes = take_backups(cluster, 8.5), sorted({*NODES} - {absent_node})
    outcomes = list_outcomes(cluster, 2, 5.5)
    install_backup(cluster, 8.5, absent_node, {})
    if running_disk != "intact":
        install_backup(
            cluster, 8.5, nodes[0], backups[nodes[0]] if running_disk == "copies" else {}
        )
    if running_disk == "copies":
        install_backup(cluster, 8.5, nodes[1], backups[nodes[1]])
    for index in range(8):
        restore_site(cluster, 12 + index / 2, step_s=5, absent_nodes=(absent_node,))
    assert cluster.processes[nodes[0]].get_status().is_ready == (running_disk == "intact")
    for index in range(12):
        restore_site(cluster, 16 + index / 2, absent_nodes=(absent_node,))
    for time_s in (24, 50):
        run_until(cluster, time_s)
        for node, process in cluster.processes.items():
            status = process.get_status()
            assert status.is_ready and status.missing_frame_count == 0
            assert read_frame(cluster, node, get_frame(9 * SECOND_NS)).status is ReadStatus.LOST
            for frame, outcome in list(outcomes.items())[::10]:
                assert read_frame(cluster, node, frame).outcomes == [outcome]
    assert len(cluster.processes) == 3
    assert list(check_agreement(cluster.environment.trace)) == []


def test_site_resumes_after_chown_of_all_data_directories():
    cluster = build_cluster(*build_restart(5), is_single_fault=False)
    run_until(cluster, 5.5)
    for disk in cluster.disks:
        disk.change_owner()
    run_until(cluster, 9)
    assert all(process.get_status().is_ready for process in cluster.processes.values())
    run_cluster(cluster)


def test_copies_of_all_stopped_directories_wait_for_a_restore_that_loses_no_result():
    cluster = build_cluster(*build_restart(5), is_single_fault=False)
    for node, backup in enumerate(take_backups(cluster, 5.5)):
        install_backup(cluster, 5.5, node, backup)
    run_until(cluster, 20)
    outcomes = list_outcomes(cluster, 2, 20)
    assert max(outcomes) <= get_frame(5 * SECOND_NS)
    assert "site restore" in cluster.processes[0].get_status().unready_reason
    for index in range(10):
        restore_site(cluster, 20 + index / 2)
    assert cluster.processes[0].get_status().is_ready
    for frame, outcome in outcomes.items():
        assert read_frame(cluster, frame % len(NODES), frame).outcomes == [outcome]
