"""Takeovers whose round trips and writes do not fit into the deadline, in virtual time."""

from random import Random

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from tests.support.known_issues import mark_known_issue
from tests.support.sector_cluster import start_cluster
from tests.support.simulation.virtual_run import compute_report


@mark_known_issue("a takeover needs three writes in turn: see journal/stalled-owners.md")
def test_takeover_in_a_radio_spike_with_slow_writes_is_on_time(monkeypatch):
    monkeypatch.setattr("tests.support.sector_cluster.DISK_DELAY_NS", 40 * MILLISECOND_NS)
    cluster = start_cluster()
    cluster.filter_uplink = lambda _: 110 * MILLISECOND_NS
    cluster.run_frames(30)
    del cluster.replicas[cluster.owner_node]
    cluster.run_frames(10)
    assert max(cluster.latencies_ns.values()) <= DEADLINE_NS


@mark_known_issue("the last member's takeover needs five one-way trips", is_deterministic=False)
def test_takeover_by_a_distant_last_member_in_a_radio_spike_is_on_time():
    random = Random(9009)
    at_s, pause = 8 + random.random() / 10, {"kind": "pause_node", "duration_s": 1.2}
    document = {
        "seed": 9009,
        "duration_s": 11,
        "site": {"intersections": 2},
        "cluster": {"zones": 3, "zone_round_trip_ms": 60},
        "radio": {"spike_fraction": 0.25},
        "events": [
            pause | {"node": 1, "at_s": at_s - 4.3 - 2 * random.random()},
            pause | {"node": "primary:0", "at_s": at_s},
        ],
    }
    assert compute_report(document).deadline_miss_count == 0
