"""The rate and the message sizes of the history copy."""

import heapq

import pytest

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.replication.history.copy_budget import CopyBudget
from polefuse.replication.interface import ReadStatus
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad
from polefuse.simulation.schedules.checkers import find_violations
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import DiskState, FaultKind, Schedule
from polefuse.simulation.schedules.trace import FIRST_FRAME
from tests.support.replication.scripted_schedules import build_fault

MEBIBYTE = 1 << 20
FRAME_BYTES = 8400


def measure_rates(sector_count, compute_cpu_share, link_rate=100 * MEBIBYTE):
    """Return the MiB copied in each of 12 seconds by sectors that share one budget."""
    budget, byte_counts = CopyBudget(), [0] * 24
    requests_ns = [0] * sector_count
    while (now_ns := requests_ns[0]) < 12 * SECOND_NS:
        index = 2 * now_ns // SECOND_NS
        byte_count = max(budget.start_message(now_ns), FRAME_BYTES)
        byte_counts[index] += byte_count
        # A source's report is a second old.
        cpu_share = compute_cpu_share(index / 2, 2 * byte_counts[index - 2] / MEBIBYTE)
        end_ns = now_ns + byte_count * SECOND_NS // link_rate
        heapq.heapreplace(
            requests_ns, budget.charge_message(now_ns, end_ns, byte_count, 0.7 - cpu_share)
        )
    return [sum(byte_counts[index : index + 2]) / MEBIBYTE for index in range(0, 24, 2)]


@pytest.mark.parametrize("sector_count", [1, 4, 16])
def test_copy_starts_slowly_and_reaches_the_same_rate_for_any_sector_count(sector_count):
    rates = measure_rates(sector_count, lambda time_s, rate: 0.0)
    assert sum(rates[:2]) < 0.4
    assert rates[6:] == pytest.approx([32] * 6, rel=0.02)


@pytest.mark.parametrize("live_share", [0.2, 0.45, 0.55])
def test_copy_leaves_cpu_time_for_live_frames(live_share):
    share_per_rate = 0.035
    rates = measure_rates(4, lambda time_s, rate: live_share + share_per_rate * rate)
    assert 0.5 < live_share + share_per_rate * max(rates) < 0.65


@pytest.mark.parametrize("live_share", [0.2, 0.45, 0.55, 0.6, 0.65])
def test_copy_by_a_standby_does_not_make_plans_cheaper(live_share):
    load, request_ns, pending_ns = WorkerLoad(), 0, 0
    step_ns, cost_ns_per_mebibyte = MILLISECOND_NS, 35 * MILLISECOND_NS
    for now_ns in range(0, 20 * SECOND_NS, step_ns):
        if now_ns >= request_ns:
            byte_count = max(load.copy_budget.start_message(now_ns), FRAME_BYTES)
            pending_ns += cost_ns_per_mebibyte * byte_count // MEBIBYTE
            request_ns = load.copy_budget.charge_message(
                now_ns, now_ns, byte_count, load.copy_share, load.copy_share
            )
        pending_ns += round(live_share * step_ns)
        load.record_work(now_ns - min(pending_ns, step_ns), now_ns)
        pending_ns = max(pending_ns - step_ns, 0)
        assert load.level < LoadLevel.ECONOMY


def test_copy_yields_to_a_rising_load_but_never_stops():
    rates = measure_rates(4, lambda time_s, rate: 0.9 if time_s >= 6 else 0.0)
    assert rates[6] < rates[5] / 2
    assert rates[9:] == pytest.approx([1] * 3, rel=0.05)


def test_copy_does_not_saturate_a_slow_link():
    rates = measure_rates(4, lambda time_s, rate: 0.0, link_rate=3 * MEBIBYTE)
    assert rates[4:] == pytest.approx([2] * 8, rel=0.1)


@pytest.mark.parametrize(
    ("receiver", "cpu_shares", "is_slow"),
    [
        (0, {}, False),
        (0, {1: 0.6}, True),
        (0, {0: 0.6}, True),
        (2, {2: 0.3}, False),
        (2, {2: 0.6}, False),
        (2, {2: 0.9}, True),
    ],
)
def test_busy_source_or_receiver_slows_a_rebuild_but_not_reads(receiver, cpu_shares, is_slow):
    fault = build_fault(60, 1, FaultKind.CRASH, receiver, disk=DiskState.EMPTY)
    cluster = Cluster(Schedule(1, (fault,), outcome_bytes=FRAME_BYTES))
    cluster.environment.run_until(61 * SECOND_NS)
    for node, cpu_share in cpu_shares.items():
        cluster.processes[node].worker_load.utilization = cpu_share
    cluster.environment.run_until(65 * SECOND_NS)
    missing_frame_count = cluster.processes[receiver].get_status().missing_frame_count
    assert missing_frame_count > 300 if is_slow else missing_frame_count == 0
    answers = []
    for frame in range(FIRST_FRAME + 20, FIRST_FRAME + 600):
        cluster.processes[receiver].read_frames(frame, 1, answers.append)
    cluster.environment.run_until(65 * SECOND_NS + 100 * MILLISECOND_NS)
    assert [answer.status for answer in answers] == [ReadStatus.FOUND] * 580
    assert find_violations(cluster.run_schedule()) == {}


@pytest.mark.parametrize("kind", [FaultKind.CRASH, FaultKind.ISOLATE])
@pytest.mark.parametrize("seed", range(5))
def test_returning_replica_does_not_fetch_the_live_frames_that_it_missed(kind, seed):
    log, fault = [], build_fault(2, 3 + seed / 7, kind, 2)
    assert find_violations(Cluster(Schedule(seed, (fault,)), log.append).run_schedule()) == {}
    assert sum("2 -> 0 Prepare" in line for line in log) <= 1
