"""A takeover in a radio delay spike, while every disk is slow."""

from polefuse.constants import MILLISECOND_NS
from tests.support.sector_cluster import start_cluster


def measure_slowest_takeover_ns(monkeypatch, write_ms, offset_frames):
    monkeypatch.setattr("tests.support.sector_cluster.DISK_DELAY_NS", write_ms * MILLISECOND_NS)
    cluster = start_cluster()
    cluster.filter_uplink = lambda _: 110 * MILLISECOND_NS
    cluster.run_frames(30 + offset_frames)
    del cluster.replicas[cluster.owner_node]
    cluster.run_frames(10)
    return max(cluster.latencies_ns.values())
