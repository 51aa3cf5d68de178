"""Outcomes that arrive after the deadline, in virtual time."""

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from tests.support.known_issues import mark_known_issue
from tests.support.sector.ownership import run_overload
from tests.support.sector.shared_workers import SharedWorkers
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
