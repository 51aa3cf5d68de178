"""Commits that do not wait for a slow owner or for two writes: see journal/stalled-owners.md."""

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from polefuse.replication.load.worker_load import WorkerLoad
from tests.support.sector_cluster import RADIO_DELAY_NS, start_cluster


def fix_utilization(monkeypatch, cluster, utilization):
    monkeypatch.setattr(WorkerLoad, "_finish_interval", lambda *_: None)
    for load in cluster.worker_loads.values():
        load.utilization = utilization


def test_peers_decide_the_late_proposal_of_a_busy_owner_that_then_stalls(monkeypatch):
    cluster = start_cluster()
    fix_utilization(monkeypatch, cluster, 0.6)
    owner = cluster.replicas[cluster.owner_node]
    cluster.filter_uplink = lambda _: RADIO_DELAY_NS + 92 * MILLISECOND_NS
    cluster.run_frames(4)
    proposal_count = owner.fused_frame_count
    while owner.fused_frame_count == proposal_count:
        cluster.run_frames(0.001)
    frame = owner.proposed_collection.frame
    del cluster.replicas[owner.identity.node]
    cluster.run_frames(0.05)  # One write, and too little for a takeover.
    assert frame in cluster.outcomes


def test_standby_with_time_takes_over_from_an_owner_that_has_long_been_slow(monkeypatch):
    cluster = start_cluster()
    fix_utilization(monkeypatch, cluster, 0.3)
    for node, replica in cluster.replicas.items():
        timing = replica._replica._timing
        for _ in range(16):
            timing.add_duration(160 * MILLISECOND_NS)
        # It was itself short of time until a moment ago.
        cluster.worker_loads[node]._contention_end_ns = 2**62
    cluster.timer_lags_ns[cluster.owner_node] = 260 * MILLISECOND_NS
    cluster.run_frames(8)
    assert len(cluster.latencies_ns) >= 6 and max(cluster.latencies_ns.values()) < DEADLINE_NS


def test_two_members_with_slow_disks_write_in_parallel(monkeypatch):
    cluster = start_cluster()
    del cluster.replicas[cluster.settings.members[2]]
    monkeypatch.setattr("tests.support.sector_cluster.DISK_DELAY_NS", 40 * MILLISECOND_NS)
    cluster.run_frames(30)
    cluster.latencies_ns.clear()
    cluster.run_frames(20)
    assert sorted(cluster.latencies_ns.values())[10] < RADIO_DELAY_NS + 60 * MILLISECOND_NS
