"""Steps of several wall clocks at once, while the nodes run and across a restart."""

import itertools

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.history.service_record import ServiceRecord
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.checkers import check_agreement
from polefuse.simulation.schedules.schedule import DiskState, FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.support.replication.clock_steps import (
    ALL_NODES,
    build_restart,
    build_steps,
    install_backup,
    restore_site,
    take_backups,
)
from tests.support.replication.recovery import (
    DAY_S,
    assert_on_time,
    build_cluster,
    get_status_at,
    read_frame,
    run_cluster,
)
from tests.support.replication.scripted_schedules import build_fault


@pytest.mark.parametrize("nodes", [(0, 1), ALL_NODES])
@pytest.mark.parametrize("step_s", [0.3, -2, 3600, -3600, 3 * DAY_S])
def test_running_group_serves_through_a_step_and_reports_it(step_s, nodes):
    cluster = build_cluster(*build_steps(3, 6, step_s, nodes), retention_frames=200)
    status = get_status_at(cluster, 6, 2)
    assert not status.is_ready
    assert f"most clocks are {step_s:+.1f} s" in status.unready_reason
    assert get_status_at(cluster, 11, 2).is_ready
    assert read_frame(cluster, 0, get_frame(2 * SECOND_NS)).status is ReadStatus.FOUND
    assert_on_time(run_cluster(cluster), 2, 11)


def test_nodes_that_restart_in_turn_during_a_long_step_keep_the_time_of_the_group():
    restarts = [
        build_fault(6 + 8 * node, 0.5, FaultKind.CRASH, node, disk=DiskState.EMPTY)
        for node in ALL_NODES
    ]
    cluster = build_cluster(*build_steps(3, 60, 3 * DAY_S), *restarts, is_single_fault=False)
    assert_on_time(run_cluster(cluster), 2, 63)


@pytest.mark.parametrize("step_s", [-4.5, 4.5])
def test_small_lasting_step_is_followed_and_its_correction_costs_under_ten_seconds(step_s):
    cluster = build_cluster(*build_steps(3, 40, step_s), is_single_fault=False)
    status = get_status_at(cluster, 35, 0)
    assert status.is_ready
    assert abs(status.clock_offset_ns) < SECOND_NS // 100
    cluster.environment.run_until(56 * SECOND_NS)
    assert_on_time(run_cluster(cluster), 51, 55)


def test_each_of_two_small_steps_is_followed():
    cluster = build_cluster(*build_steps(3, 30, 3), *build_steps(33, 60, 6), is_single_fault=False)
    status = get_status_at(cluster, 60, 0)
    assert status.is_ready
    assert abs(status.clock_offset_ns) < SECOND_NS // 100


@pytest.mark.parametrize("steps_s", [(4, 8, 12, 0), (-4, -8, -12, 0), (4.5, -4.5)])
def test_large_step_is_refused_also_if_it_undoes_small_ones(steps_s):
    starts_s = range(3, 3 + 24 * len(steps_s), 24)
    faults = [
        fault
        for start_s, step_s in zip(starts_s, steps_s, strict=True)
        for fault in build_steps(start_s, 24, step_s)
    ]
    cluster = build_cluster(*faults, is_single_fault=False)
    reason = get_status_at(cluster, starts_s[-1] + 23.5, 0).unready_reason
    assert f"most clocks are {steps_s[-1] - steps_s[-2]:+.1f} s" in (reason or "")
    times_ns = [item.time_ns for item in cluster.environment.trace.deliveries]
    times_ns = [item for item in times_ns if item > (starts_s[-1] - 1) * SECOND_NS]
    times_ns.append(cluster.environment.now_ns)
    assert max(later - earlier for earlier, later in itertools.pairwise(times_ns)) < SECOND_NS / 4


def test_restart_with_clocks_beyond_the_retention_period_expires_nothing():
    faults = *build_restart(5), *build_steps(5.5, 100, 3 * DAY_S)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=200)
    frame = get_frame(2 * SECOND_NS)
    assert get_status_at(cluster, 21, 0).is_ready
    assert read_frame(cluster, 0, frame).status is ReadStatus.FOUND
    cluster.environment.run_until(26 * SECOND_NS)
    assert read_frame(cluster, 0, frame).status is ReadStatus.EXPIRED
    assert list(check_agreement(cluster.environment.trace)) == []


def test_restart_with_clocks_behind_the_history_waits_for_their_correction():
    cluster = build_cluster(*build_restart(5), *build_steps(5.5, 6, -3600), is_single_fault=False)
    assert "behind the newest saved frame" in get_status_at(cluster, 10, 0).unready_reason
    cluster.environment.run_until(17 * SECOND_NS)
    assert_on_time(run_cluster(cluster), 14, 16)


def test_retention_skips_gaps_and_bounds_their_number():
    assert ServiceRecord([0, 100, 5000, 5030]).advance_expiry(0, 50) == 79
    record = ServiceRecord([0, 10, *range(5000, 6000)])
    assert record.advance_expiry(0, 2000) == 0
    assert len(record.frames.bounds) == 130
    assert 10 not in record.frames


def test_backups_that_are_installed_in_turn_undo_a_start_with_clocks_ahead():
    faults = [
        *build_restart(5),
        *build_steps(5.5, 5, DAY_S),
        *build_restart(10),
        *build_restart(30),
    ]
    faults += [build_fault(14 + 3 * node, 1, FaultKind.CRASH, node) for node in ALL_NODES]
    cluster = build_cluster(*faults, is_single_fault=False)
    backups = take_backups(cluster, 4.9)
    assert "behind the newest saved frame" in get_status_at(cluster, 13, 0).unready_reason
    for node in ALL_NODES:
        install_backup(cluster, 14.5 + 3 * node, node, backups[node])
    assert "run `polefuse site restore`" in get_status_at(cluster, 23, 0).unready_reason
    for index in range(10):
        restore_site(cluster, 23 + index / 5)
    cluster.environment.run_until(38 * SECOND_NS)
    assert_on_time(cluster.environment.trace, 27, 29)
    assert_on_time(cluster.environment.trace, 35, 37)
    assert read_frame(cluster, 0, get_frame(2 * SECOND_NS)).status is ReadStatus.FOUND
    assert list(check_agreement(cluster.environment.trace)) == []
