"""What live subscribers get when frames are decided out of order."""

from itertools import pairwise

import pytest

from polefuse.constants import DEADLINE_NS
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_capture_ns
from tests.support.replication.recovery import build_cluster, run_cluster
from tests.support.replication.scripted_schedules import build_fault

START_S = 3


def play_double_fault(kind, duration_s, nodes):
    faults = [build_fault(START_S, duration_s, kind, node) for node in nodes]
    return run_cluster(build_cluster(*faults, is_single_fault=False))


def count_gaps(trace):
    return [
        sum(item.frame > previous.frame + 1 for previous, item in pairwise(publications))
        for publications in trace.publications.values()
    ]


def list_delayed_publications(trace):
    """Return the late publications of results that the same process had decided on time."""
    timely = {
        (item.incarnation, item.decision.frame)
        for item in trace.deliveries
        if item.time_ns <= get_capture_ns(item.decision.frame) + DEADLINE_NS
        and b"result" in item.decision.outcome
    }
    return [
        item
        for incarnation, publications in trace.publications.items()
        for item in publications
        if (incarnation, item.frame) in timely
        and item.time_ns > get_capture_ns(item.frame) + DEADLINE_NS
    ]


@pytest.mark.parametrize("nodes", [(0, 1), (1, 2)])
@pytest.mark.parametrize("duration_s", [0.95, 1.5, 3, 8])
def test_streams_skip_no_frame_after_a_pause_of_the_quorum(duration_s, nodes):
    trace = play_double_fault(FaultKind.PAUSE, duration_s, nodes)
    assert count_gaps(trace) == [0, 0, 0] and not list_delayed_publications(trace)


def test_streams_skip_a_long_outage_without_waiting():
    trace = play_double_fault(FaultKind.PAUSE, 12, (0, 1))
    assert all(count_gaps(trace)) and not list_delayed_publications(trace)


@pytest.mark.parametrize("nodes", [(0, 1), (1, 2)])
def test_lost_frames_delay_no_later_result(nodes):
    trace = play_double_fault(FaultKind.CRASH, 2, nodes)
    assert not list_delayed_publications(trace)
