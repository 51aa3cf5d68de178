"""Takeovers whose round trips and writes do not fit into the deadline, in virtual time."""

from random import Random

from polefuse.constants import DEADLINE_NS
from tests.support.known_issues import mark_known_issue
from tests.support.sector.slow_disks import measure_slowest_takeover_ns
from tests.support.simulation.virtual_run import compute_report


@mark_known_issue("the last member's takeover needs five one-way trips", is_deterministic=False)
def test_takeover_by_a_distant_last_member_in_a_radio_spike_is_on_time():
    random = Random(9038)
    at_s, pause = 8 + random.random() / 10, {"kind": "pause_node", "duration_s": 1.2}
    document = {
        "seed": 9038,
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


@mark_known_issue("two writes in turn do not always fit either", is_deterministic=False)
def test_takeover_in_a_radio_spike_with_writes_of_40_ms_is_on_time_at_any_instant(monkeypatch):
    for offset_frames in (0.3, 0.6):
        assert measure_slowest_takeover_ns(monkeypatch, 40, offset_frames) <= DEADLINE_NS
