"""Delivered results that reread differently, or not at all."""

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.accidents import AccidentCluster
from polefuse.simulation.schedules.checkers import index_first_deliveries
from polefuse.simulation.schedules.compound_accidents import (
    PATTERNS,
    draw_destroyed_node,
    generate_compound_accident,
)
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.replication.recovery import build_cluster, read_frame
from tests.support.replication.scripted_schedules import build_fault
from tests.support.sector.snapshots import restart_nodes, roll_back_nodes
from tests.support.sector_cluster import start_cluster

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
    check_precondition(outcomes, f"frames from {start_s} s to {stop_s} s were delivered")
    return outcomes


@mark_known_issue("the poles' grants end within the tolerance of a true outage")
def test_unmarked_snapshots_just_before_the_grants_end_change_no_result():
    assert roll_back_nodes(served_frame_count=8, drops_grants=True) == {ReadStatus.LOST}


@mark_known_issue("the machines are back so soon that the last grants match a true outage")
def test_unmarked_snapshots_that_return_within_a_second_change_no_result():
    for seed in (84000171, 84000297):
        assert AccidentCluster(generate_compound_accident(seed)).find_violations() == {}


@mark_known_issue("the third member knows no write after a snapshot, and poles confirm its votes")
def test_unmarked_snapshots_just_before_a_member_is_cut_off_change_no_result():
    assert AccidentCluster(generate_compound_accident(93001053)).find_violations() == {}


@mark_known_issue("a restore drops a value of which only one copy holds a vote")
def test_restore_beside_a_destroyed_node_keeps_the_results_from_before_the_copies():
    for seed in range(PATTERNS.index(draw_destroyed_node), 200 * len(PATTERNS), len(PATTERNS)):
        cluster = AccidentCluster(generate_compound_accident(seed))
        assert "check_newest_losses" not in cluster.find_violations(), f"seed {seed}"


@mark_known_issue("both nodes are fenced for the frames that only their vote logs hold")
def test_two_nodes_reread_every_result_after_a_power_failure():
    for failure_s in (8, 8.5, 9, 9.5):
        faults = [
            build_fault(failure_s, 1 + 100 * (node == 0), FaultKind.CRASH, node) for node in NODES
        ]
        cluster = build_cluster(*faults, is_single_fault=False)
        run_until(cluster, failure_s + 10)
        for frame, outcome in list_outcomes(cluster, failure_s - 2, failure_s).items():
            assert read_frame(cluster, 1, frame).outcomes == [outcome]


@mark_known_issue("nothing can tell the outage from a rollback, so its frames are declared lost")
def test_power_failure_of_all_nodes_and_poles_is_saved_as_an_outage():
    cluster = start_cluster()
    frames = restart_nodes(cluster, reboots_poles=True)
    cluster.run_frames(200)
    assert {answer.status for answer in cluster.read_frames(frames)} == {ReadStatus.FOUND}


@mark_known_issue("the reports of the poles are kept only in memory")
def test_power_failure_and_two_later_restarts_are_saved_as_an_outage():
    cluster = start_cluster()
    frames = restart_nodes(cluster, NODES[:2])
    for node in NODES:
        cluster.start_replica(node, disk=cluster.disks[node])
        cluster.run_frames(60)
    assert {answer.status for answer in cluster.read_frames(frames)} == {ReadStatus.FOUND}


@mark_known_issue("retention counts only the frames that were served")
def test_result_expires_on_time_after_an_outage():
    faults = [build_fault(5, 100, FaultKind.PAUSE, node) for node in NODES]
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=300)
    run_until(cluster, 115)
    assert read_frame(cluster, 0, get_frame(3 * SECOND_NS)).status is ReadStatus.EXPIRED
