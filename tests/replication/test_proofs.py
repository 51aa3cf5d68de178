"""Either disk with a vote on a delivered outcome proves it, whatever its proposer could write."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.history.repair import HistoryCopier
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from polefuse.simulation.schedules.checkers import find_violations, index_first_deliveries
from polefuse.simulation.schedules.environment import ObservedDisk
from polefuse.simulation.schedules.schedule import (
    BUSY_UTILIZATION,
    DISTANT_LINK_DELAY_NS,
    FaultKind,
)
from polefuse.simulation.schedules.trace import OUTAGE_OUTCOME, get_capture_ns, get_frame
from polefuse.storage.requests import WriteHistory
from polefuse.storage.values import HistoryEntry
from tests.support.replication.clock_steps import (
    build_restart,
    install_backup,
    restore_site,
    take_backups,
)
from tests.support.replication.recovery import build_cluster, read_frame
from tests.support.replication.scripted_schedules import build_change, build_fault, disable_load

NODES = (0, 1, 2)
_STEP_NS = 100_000


@pytest.mark.parametrize(
    ("kind", "seed"),
    [
        pytest.param(ScheduleKind.REGISTER, 131000062, id="the owner's disk is full"),
        pytest.param(ScheduleKind.REGISTER, 131000655, id="the owner's disk recovers"),
        pytest.param(ScheduleKind.ACCIDENT, 131000159, id="a restarted member has promised"),
        pytest.param(ScheduleKind.ACCIDENT, 141000197, id="a checkpoint falls into a held vote"),
        pytest.param(ScheduleKind.COMPOUND, 131000003, id="a volume returns with an outage"),
    ],
)
def test_outcome_with_a_surviving_vote_is_not_lost(monkeypatch, kind, seed):
    assert check_seed(seed, kind)[0] == {}
    disable_load(monkeypatch)
    assert check_seed(seed, kind)[0] == {}


def start_faults(cluster, *faults):
    for fault in faults:
        cluster._start_fault(fault)
        cluster.environment.call_at(fault.at_ns + fault.duration_ns, cluster._end_fault, fault)


def run_to_condition(cluster, condition):
    environment = cluster.environment
    while not condition():
        assert environment.now_ns < 30 * SECOND_NS
        environment.run_until(environment.now_ns + _STEP_NS)
    return environment.now_ns / SECOND_NS


def lose_power_after_delivery(frame, empty_index, faults, expected_voters=(1, 2), **options):
    """Stop all nodes when frame is delivered, empty one voter's disk, and reread the frame."""
    cluster = build_cluster(*faults, is_single_fault=False, **options)
    environment = cluster.environment
    while frame not in index_first_deliveries(environment.trace):
        environment.run_until(max(environment.now_ns + _STEP_NS, get_capture_ns(frame)))
    delivery = index_first_deliveries(environment.trace)[frame]
    assert delivery.decision.author.node == 0
    failure_s = environment.now_ns / SECOND_NS
    start_faults(cluster, *build_restart(failure_s))
    voters = sorted(environment.trace.sync_times_ns[delivery.decision.outcome])
    assert voters == [*expected_voters]
    install_backup(cluster, failure_s + 0.5, voters[empty_index], {})
    cluster.environment.run_until(15 * SECOND_NS)
    assert read_frame(cluster, 0, frame).outcomes == [delivery.decision.outcome]


@pytest.mark.parametrize("link_delay_ns", [0, DISTANT_LINK_DELAY_NS])
@pytest.mark.parametrize("empty_index", [0, 1])
def test_result_of_an_owner_with_a_full_disk_survives_on_either_peer(empty_index, link_delay_ns):
    fault = build_fault(6, 1, FaultKind.FILL_DISK, 0)
    frame = get_frame(6 * SECOND_NS) + 1
    lose_power_after_delivery(frame, empty_index, [fault], link_delay_ns=link_delay_ns)


@pytest.mark.parametrize("empty_index", [0, 1])
def test_result_of_a_proposer_that_cannot_vote_survives_on_either_peer(empty_index, monkeypatch):
    frame, admit_vote = get_frame(6 * SECOND_NS), Acceptor._admit_vote

    def refuse_own_vote(acceptor, node, vote, request):
        is_own = node == acceptor._membership.node == 0 and vote[0] == frame
        is_first_run = acceptor._fence.witness_frame < frame
        return not (is_own and is_first_run) and admit_vote(acceptor, node, vote, request)

    monkeypatch.setattr(Acceptor, "_admit_vote", refuse_own_vote)
    lose_power_after_delivery(frame, empty_index, [])


@pytest.mark.parametrize(
    "options",
    [{}, {"link_delay_ns": DISTANT_LINK_DELAY_NS}, {"utilization": BUSY_UTILIZATION}],
    ids=["near", "distant", "busy"],
)
@pytest.mark.parametrize("empty_index", [0, 1])
def test_last_result_survives_on_the_owner_and_on_its_only_peer(empty_index, options):
    isolation = build_fault(4, 2.2, FaultKind.ISOLATE, 2)
    lose_power_after_delivery(get_frame(6 * SECOND_NS), empty_index, [isolation], (0, 1), **options)


@pytest.mark.parametrize("empty_node", [0, 1])
def test_outage_that_was_just_read_survives_on_either_voter(empty_node):
    faults = build_fault(3, 12, FaultKind.CRASH, 2), build_fault(4, 6, FaultKind.PAUSE, 1)
    cluster, frame = build_cluster(*faults, is_single_fault=False), get_frame(6 * SECOND_NS)
    rereads = cluster.environment.trace.rereads
    cluster.environment.run_until(10 * SECOND_NS)

    def is_read():
        cluster.processes[0].read_frames(frame, 1)
        return any(
            item.answer.first_frame == frame and item.answer.outcomes for item in rereads[-9:]
        )

    failure_s = run_to_condition(cluster, is_read)
    start_faults(cluster, *build_restart(failure_s)[:2])
    install_backup(cluster, failure_s + 0.5, empty_node, {})
    cluster.environment.run_until(22 * SECOND_NS)
    assert read_frame(cluster, 2, frame).outcomes == [OUTAGE_OUTCOME]


def leave_one_proof(down_s):
    """Return a cluster in which only node 1 has saved a frame, and the frame and its outcome.

    Nodes 0 and 2 stay down for down_s, which is by node.
    """
    cluster = build_cluster(build_fault(4, 2.2, FaultKind.ISOLATE, 2), is_single_fault=False)
    trace, frame = cluster.environment.trace, get_frame(6 * SECOND_NS)
    cluster.environment.run_until(get_capture_ns(frame))
    failure_s = run_to_condition(
        cluster, lambda: any(item.start == frame for item in trace.proofs[-9:])
    )
    start_faults(
        cluster,
        *(build_fault(failure_s, item, FaultKind.CRASH, key) for key, item in down_s.items()),
    )
    (outcome,) = (key for key, item in trace.proposed_frames.items() if item == frame)
    assert trace.sync_times_ns[outcome].keys() == {1}
    return cluster, frame, outcome


def test_result_on_one_disk_is_unavailable_until_a_second_member_has_saved_it():
    cluster, frame, outcome = leave_one_proof({0: 12, 2: 4})
    cluster.environment.run_until(8 * SECOND_NS)
    assert read_frame(cluster, 1, frame).status is ReadStatus.UNKNOWN
    cluster.environment.run_until(14 * SECOND_NS)
    assert [read_frame(cluster, node, frame).outcomes for node in (1, 2)] == [[outcome]] * 2
    start_faults(cluster, *build_restart(15)[1:])
    install_backup(cluster, 15.5, 1, {})
    cluster.environment.run_until(25 * SECOND_NS)
    assert read_frame(cluster, 0, frame).outcomes == [outcome]
    assert find_violations(cluster.run_schedule()) == {}


def test_proof_on_a_returning_volume_replaces_a_loss_only_from_two_disks():
    cluster, frame, outcome = leave_one_proof(dict.fromkeys(NODES, 1))
    original, cluster.disks[1] = cluster.disks[1], ObservedDisk(cluster.environment, 1)
    cluster.environment.run_until(19 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.LOST
    start_faults(cluster, build_fault(19.5, 0.5, FaultKind.CRASH, 1))
    cluster.disks[1] = original
    for index in range(500):
        cluster.environment.run_until(20 * SECOND_NS + index * SECOND_NS // 100)
        cluster.processes[1].read_frames(frame, 1)
    cluster.environment.run_until(28 * SECOND_NS)
    assert [read_frame(cluster, node, frame).outcomes for node in NODES] == [[outcome]] * 3
    assert "check_durability" not in find_violations(cluster.environment.trace)


def test_member_that_has_stored_a_loss_serves_the_proofs_of_its_peers():
    assert check_seed(181001316, ScheduleKind.ACCIDENT)[0] == {}


def test_cached_loss_does_not_hide_a_result_that_no_manifest_has_listed():
    cluster, frame = (
        build_cluster(*build_restart(5), is_single_fault=False),
        get_frame(5500 * 10**6),
    )
    cluster.environment.run_until(6 * SECOND_NS)
    process = cluster.processes[0]
    run_to_condition(cluster, lambda: frame in process.replica._learner.lost)
    process._storage.execute_requests([WriteHistory([HistoryEntry(frame, frame + 1, b"result")])])
    assert read_frame(cluster, 2, frame).outcomes == [b"result"]


def test_result_that_only_the_third_disk_holds_is_recovered():
    assert check_seed(556001359, ScheduleKind.COMPOUND)[0] == {}


def test_result_that_no_manifest_lists_is_served_and_copied():
    cluster = build_cluster(*build_restart(5), is_single_fault=False)
    frame, outcome = get_frame(5500 * 10**6), b"<result 99999>"
    cluster.environment.run_until(4 * SECOND_NS)
    storage = cluster.processes[0]._storage
    cluster.environment.run_until(5700 * 10**6)
    storage.execute_requests([WriteHistory([HistoryEntry(frame, frame + 1, outcome)])])
    cluster.environment.run_until(6 * SECOND_NS)
    run_to_condition(cluster, lambda: frame in cluster.processes[2].replica._learner.known)
    answer = read_frame(cluster, 2, frame - 1)
    assert (answer.status, answer.stop_frame) == (ReadStatus.LOST, frame)
    assert read_frame(cluster, 2, frame).outcomes == [outcome]
    cluster.environment.run_until(14 * SECOND_NS)
    assert cluster.environment.trace.sync_times_ns[outcome].keys() == {*NODES}


def test_former_member_retires_only_after_its_results_have_replaced_the_losses(monkeypatch):
    faults = *build_restart(15), build_fault(25, 1, FaultKind.CRASH, 2)
    changes = (build_change(30, (0, 1, 3)),)
    cluster = build_cluster(*faults, changes=changes, is_single_fault=False)
    backups, originals = take_backups(cluster, 5), take_backups(cluster, 15.2)
    original_times = cluster.disks[2].get_times("identity")
    for node in NODES:
        install_backup(cluster, 15.5, node, backups[node])
    for index in range(10):
        restore_site(cluster, 17 + index / 5)
    cluster.environment.run_until(24 * SECOND_NS)
    frame = get_frame(10 * SECOND_NS)
    assert read_frame(cluster, 1, frame).status is ReadStatus.LOST
    cluster.environment.run_until(round(25.5 * SECOND_NS))
    cluster.disks[2].roll_back_volume(originals[2])
    cluster.disks[2].get_times = lambda _: original_times
    list_offers = HistoryCopier._list_offers

    def skip_returned_disk(copier, missing, lost):  # as while a long copy is in progress
        return [offer for offer in list_offers(copier, missing, lost) if offer[0] != 2]

    with monkeypatch.context() as patch:
        patch.setattr(HistoryCopier, "_list_offers", skip_returned_disk)
        cluster.environment.run_until(45 * SECOND_NS)
    cluster.environment.run_until(60 * SECOND_NS)
    assert 2 not in cluster.processes
    outcome = index_first_deliveries(cluster.environment.trace)[frame].decision.outcome
    assert [read_frame(cluster, node, frame).outcomes for node in (0, 1, 3)] == [[outcome]] * 3
