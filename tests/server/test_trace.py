import os

import pytest

from polefuse.admin.frame_traces import explain_frame
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.replication.interface import Decision
from polefuse.results.tables import AbstainReason
from polefuse.sector.collection import FrameCollection
from polefuse.sector.frame_plan import FramePlan
from polefuse.sector.trace import TRACED_FRAME_COUNT, FrameTrace, TraceRing
from polefuse.server.runtime.core_wait import CoreWaitMeter
from polefuse.storage.values import Owner


def record_frame(ring, frame, published_ms=41, author_node=0):
    capture_ns, plan = frame * FRAME_PERIOD_NS, FramePlan((0, 1), 32 * MILLISECOND_NS)
    collection = FrameCollection(frame, capture_ns, plan, owner_node=0)
    collection.direct_logs.append(b"uploads")
    times_ns = [capture_ns + ms * MILLISECOND_NS for ms in (33, 37, 40, published_ms)]
    if author_node == 0:
        ring.record_proposal(collection, *times_ns[:2])
    decision = Decision(frame, b"", b"", None, Owner(author_node, 1))
    ring.record_publication(decision, collection, *times_ns[2:])


def test_ring_returns_each_stage_of_a_frame():
    ring = TraceRing(node=0, phase_ns=0)
    assert (ring.list_traces([0, 50]), ring.find_notable_frames(0, 9)) == ([], [])
    ring.record_vote_write(2 * MILLISECOND_NS)
    record_frame(ring, 50)
    ring.record_abstains(50, [0, AbstainReason.OVERLOAD, AbstainReason.OVERLOAD])
    expected = FrameTrace(50, 0, 0, 1, 0, 32, 33, 37, 40, 41, 2, 0, None, {"overload": 2})
    assert ring.list_traces([49, 50, 51]) == [expected]


def test_ring_lists_slow_skipped_taken_over_and_newly_abstaining_frames():
    ring = TraceRing(node=0, phase_ns=0)
    for frame in {*range(10, 30)} - {14}:
        record_frame(ring, frame, 3000 if frame == 12 else 41, author_node=int(frame == 16))
        if frame >= 20:
            ring.record_abstains(frame, [AbstainReason.NO_EVIDENCE])
    assert ring.find_notable_frames(150, 9) == [12, 14, 16, 20]
    assert ring.find_notable_frames(150, 2) == [16, 20]
    assert ring.list_traces([14]) == [FrameTrace(14)]


def test_ring_counts_the_core_wait_since_the_capture_of_a_late_frame():
    ring = TraceRing(node=0, phase_ns=0)
    for frame, published_ms, total_ms in ((10, 41, 500), (11, 180, 600), (12, 120, 630)):
        time_ns = frame * FRAME_PERIOD_NS + published_ms * MILLISECOND_NS
        ring.record_core_wait(time_ns, total_ms * MILLISECOND_NS)
        record_frame(ring, frame, published_ms)
    assert [trace.core_wait_ms for trace in ring.list_traces([10, 11, 12])] == [None, 100, 130]


def test_meter_adds_the_run_queue_time_to_the_steal_time_of_its_own_core(tmp_path):
    (tmp_path / "self").mkdir()
    (tmp_path / "self/schedstat").write_text("900 700 3\n")
    tick_counts = {"cpu ": 9000, "cpu1": 2 * os.sysconf("SC_CLK_TCK"), "cpu10": 4000}
    lines = [f"{name} 1 2 3 4 5 6 7 {count} 0 0\n" for name, count in tick_counts.items()]
    (tmp_path / "stat").write_text("".join(lines))
    assert CoreWaitMeter(tmp_path, [1]).read_total_ns(0) == 2 * SECOND_NS + 700


def test_ring_forgets_a_frame_after_an_hour():
    ring = TraceRing(node=0, phase_ns=0)
    record_frame(ring, 5)
    ring.record_abstains(5, [AbstainReason.OUTAGE])
    record_frame(ring, 5 + TRACED_FRAME_COUNT)
    (trace,) = ring.list_traces([5, 5 + TRACED_FRAME_COUNT])
    assert (trace.frame, trace.abstain_counts) == (5 + TRACED_FRAME_COUNT, {})


@pytest.mark.parametrize(
    ("author_fields", "voter_fields", "expected"),
    [
        ({"closed_ms": 190, "proposed_ms": 195}, {}, "uploads were slow or lost"),
        ({"closed_ms": 190, "proposed_ms": 195, "timer_lag_ms": 150}, {}, "behind its timers"),
        ({"closed_ms": 190, "proposed_ms": 195, "missing_receiver_node": 1}, {}, "through node 1"),
        ({"planned_close_ms": 180, "closed_ms": 190, "proposed_ms": 195}, {}, "until 180 ms"),
        ({"closed_ms": 33, "proposed_ms": 195}, {}, "fusion on node 0 took 162 ms"),
        ({"closed_ms": 33, "proposed_ms": 37}, {"vote_write_ms": 160}, "disk of node 1"),
        ({"closed_ms": 33, "proposed_ms": 37}, {"vote_write_ms": 1}, "the network"),
        ({"closed_ms": 190, "proposed_ms": 195}, {"core_wait_ms": 110}, "node 1 waited 110 ms"),
        ({"closed_ms": 33, "proposed_ms": 195, "core_wait_ms": 150}, {}, "node 0 waited 150 ms"),
        ({"closed_ms": 33, "proposed_ms": 37}, {"core_wait_ms": 120}, "node 1 waited 120 ms"),
        (
            {"closed_ms": 33, "proposed_ms": 37},
            {"vote_write_ms": 100, "core_wait_ms": 70},
            "node 1 waited 70 ms",
        ),
        (
            {"closed_ms": 33, "proposed_ms": 37},
            {"vote_write_ms": 160, "core_wait_ms": 20},
            "disk of node 1",
        ),
    ],
)
def test_explanation_names_the_slow_stage(author_fields, voter_fields, expected):
    common = {"planned_close_ms": 32, "decided_ms": 199, "published_ms": 200}
    fields = author_fields, voter_fields
    traces = {node: FrameTrace(7, 0, 0, **common | fields[node]) for node in (0, 1)}
    explanation = explain_frame(3, 7, traces)
    assert sum(explanation.stages_ms.values()) == explanation.latency_ms == 200
    (cause,) = explanation.causes
    assert expected in cause


def test_explanation_names_a_missing_owner_and_the_abstains():
    trace = FrameTrace(7, 0, 1, published_ms=90, abstain_counts={"failover": 2})
    assert explain_frame(3, 7, {2: trace}).causes == [
        "node 1 took over: node 0 has no record of the frame, so it was down, paused or cut off",
        "the stages are unknown, because node 1 is down or has restarted",
        "2 abstained (failover): a standby decided the frame without its uploads",
    ]
