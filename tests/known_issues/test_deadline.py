"""Outcomes that arrive after the deadline, in virtual time."""

import itertools

from benchmarks.overload_schedules import Case, count_outcomes
from polefuse.constants import DEADLINE_NS, MILLISECOND_NS, SECOND_NS
from polefuse.results.tables import AbstainReason
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.replication.clock_steps import build_steps
from tests.support.replication.recovery import build_cluster
from tests.support.sector.ownership import run_overload
from tests.support.sector.shared_workers import PROFILED_COSTS_MS, SharedWorkers
from tests.support.sector_cluster import start_cluster


def list_late_frames(workers, frames):
    """Return (sector, frame, latency in ms) of each late outcome; None if it is missing."""
    workers.run_frames(10)
    return [
        (sector, frame, latency_ns and latency_ns // MILLISECOND_NS)
        for sector, cluster in enumerate(workers.clusters)
        for frame in frames
        if (latency_ns := cluster.latencies_ns.get(frame)) is None or latency_ns > DEADLINE_NS
    ]


@mark_known_issue("a frame in flight at the fault needs a takeover after 150 ms")
def test_node_fault_among_overloaded_workers_is_on_time():
    workers = SharedWorkers()
    workers.set_cost_factor(2.0)
    workers.run_frames(90)
    workers.kill_node(0)
    assert list_late_frames(workers, workers.run_frames(20)) == []


@mark_known_issue("a frame after the first five is still late")
def test_overload_of_175_ms_gives_abstains_on_time_after_the_onset():
    cluster = start_cluster(bundle="dense")
    run_overload(cluster, upload_lag_ms=30, frame_lag_ms=175)
    assert max(list(cluster.latencies_ns.values())[5:]) < DEADLINE_NS


# A cost factor of 1.65 saturates the three workers.
@mark_known_issue("shedding starts only after frames have been late")
def test_first_seconds_of_an_overload_are_on_time():
    workers = SharedWorkers()
    workers.set_cost_factor(2.0)
    assert list_late_frames(workers, workers.run_frames(40)) == []


@mark_known_issue("the abstains alone nearly fill the workers, so the backlog drains slowly")
def test_lasting_overload_of_twice_the_capacity_gives_abstains_on_time():
    workers = SharedWorkers()
    workers.set_cost_factor(3.3)
    workers.run_frames(40)
    assert list_late_frames(workers, workers.run_frames(40)) == []


@mark_known_issue("a shed frame costs a third of a result: see journal/overload-results.md")
def test_overload_of_twice_the_capacity_serves_four_fifths_of_that_capacity():
    counts = count_outcomes(Case("measured", demand=2.0, has_fault=False), seed=1)
    assert counts["overloaded_frames", AbstainReason.NONE] >= 0.4 * counts["overloaded_frames"]


@mark_known_issue("a returning member adds load, and owns no frame for 3 to 5 s")
def test_overload_ends_within_4_s_of_the_return_of_a_lost_node():
    workers = SharedWorkers(PROFILED_COSTS_MS)
    workers.set_cost_factor(2.5)
    workers.kill_node(0)
    workers.run_frames(40)
    workers.start_node(0, PROFILED_COSTS_MS)
    frames = workers.run_frames(63)[40:60]
    check_precondition(workers.clusters[0].replicas[0].owner_node is not None, "node 0 has joined")
    assert workers.compute_outcome_shares(frames).keys() == {"result"}


@mark_known_issue("the frames up to the earlier time are saved already, and so final")
def test_backward_step_of_all_clocks_pauses_no_result():
    cluster = build_cluster(*build_steps(3, 40, -2), is_single_fault=False)
    cluster.environment.run_until(30 * SECOND_NS)
    times_ns = [item.time_ns for item in cluster.environment.trace.deliveries]
    assert max(later - earlier for earlier, later in itertools.pairwise(times_ns)) < SECOND_NS
